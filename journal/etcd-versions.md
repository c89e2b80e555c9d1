# Which etcd may join

## The problem

A member that restarts is removed, drops its data and comes back as a learner. eshuf accepted 3.4, 3.5 and 3.6,
each on its own. So a host of a cluster on 3.5 that restarted with the packaged 3.4.23 dropped its data, and only
then did etcd refuse to join. The second such host ended the quorum.

## Where to learn the cluster's version

| option | verdict |
|---|---|
| keep the old data until etcd has joined | no help: the member has been removed by then, so its data has no vote |
| a file in the member's folder alone | folders of 0.2.0 and empty disks have none, and it would forbid taking back a single upgraded host, which etcd allows |
| read the version from etcd's own files | it is in the bbolt file and in the snapshot of the v2 store, so it needs two more parsers |
| `/version` on the running members' peer ports, and the file only if none runs | chosen |

The node asks before it starts anything, so that it can end with the cause. The member's launcher asks again just
before it removes itself, since the others may have come up later, and does not rejoin without an answer.

Neither Debian 12 nor conda-forge has an etcd 3.5. The loss and its cure were run with a copy of 3.4.23 in which the
strings `3.4.23` and `3.4.0` were changed to `3.5.30` and `3.5.0`. With 0.2.0, that showed the same failure as the
real 3.5.30 had: one member's data dropped, and then 0 of 3 voting. Now both hosts are refused, keep their data, and
vote again with the newer program. 3.6 has still never been run.

## Which one to ship

3.4 is past its end of life. Debian 12 and its backports have only 3.4.23, conda-forge 3.4.16, Debian 13 has 3.5.16, and Debian's unstable 3.5.30.
None has 3.6 or 3.7.

| option | verdict |
|---|---|
| 3.5.16 | It lacks the same fixes of stale reads and of defragmentation, and adds the lost promotions below, which every restart here would plant. The step cannot be undone |
| 3.5.30 | It is the best of them, but unstable keeps no version for good, so a build could not be repeated, and might one day bring a 3.6 that no cluster on 3.4 can take |
| stay, say so, and accept later ones | chosen |

3.7 was refused because it drops `--experimental-peer-skip-client-san-verification`. By etcd's guide to that upgrade, 3.6 has the same flag without
the prefix, and 3.7 wants members of 3.6.11 or later. Both rules follow from reading alone.

## What etcd's changelogs say

| fault | fixed in | what it means here |
|---|---|---|
| A learner's promotion is not written to the v3 store (etcd's issue 19557) | 3.5.20; from 3.5.1 on, and never in 3.4 | Every restart here is a promotion. But 3.5 takes its members from the v2 store, so nothing shows until 3.6, which then fails with "too many learner members" |
| The wrong entry spreads through snapshots (20793); removed members stay in the v3 store (pull 20995) | 3.5.24; 3.5.26 | the same, and etcd's guide now asks for 3.5.26 before 3.6 |
| Taking in a snapshot during a defragmentation can corrupt the file (20271) | 3.4.38, 3.5.23 | reachable: a full etcd is defragmented at once, and the cure for a full etcd is to restart members, which then take in a snapshot |
| A panic when defragmentation meets an error (pull 18842) | 3.5.17 | the member ends, and rejoins |

Refusing 3.5.16 to 3.5.19 was the first idea. It would have shut out Debian 13, whose etcd is 3.5.16, for a fault
that does no harm within 3.5. So it is the step to 3.6 that is refused.

Giving up automatic defragmentation would leave a full etcd refusing all writes until a person came. Instead a member
is defragmented only straight after it has served a linearizable read. A learner serves none, and a member that has
just served one is not the thousands of entries behind at which the leader sends a snapshot. This follows from
reading; the corruption itself was not reproduced.
