# Starting etcd members that may have forgotten

## The problem

Raft counts on a member to remember its log and its votes. A member with a rolled-back disk starts and
votes without complaint, and one with an empty disk may found a second cluster. A commit in etcd is our
commit, so either could make a committed epoch vanish. Nothing on a disk says that it is the latest
version of itself, and there is no operator to ask.

All runs below used etcd 3.4.23 with three members on loopback, on a 32-core machine that was busy with
other work (load 30 to 70). Times are for `eshuf cluster up`.

## While the others have a quorum: always rejoin

Every restart is treated as doubtful. The member is removed, added as a learner with a new id, and
promoted. Each step can be begun again from the top, and the disk is dropped only after the add has
committed. A rejoin takes about 0.4 s, or about 1.7 s if the member had been the leader. The price is a
moment with two voters.

Promotion is the coordinators' job. The launcher turns into etcd by `exec`, so that the pid in `status` is
etcd's own, and a local cluster has no supervisor that could do it later.

`--strict-reconfig-check` is off. As we know etcd's rule, it refuses an add while any voter is down, which
would keep a member of five out for as long as another is dead. We did not run it switched on.

## When nobody has a quorum

The test: member C is killed, A and B commit a write, B is killed, A's disk is rolled back, and all three
start together. Only B has the write.

| rule | commit | write kept on all members | time |
|---|---|---|---|
| every member starts from its own disk | bddea50 | 7 of 20 | 0.4 to 1.3 s |
| a bare majority starts, which includes the longest log; the rest rejoin | 292af12 | 20 of 20 | 1.7 to 2.9 s |

The first rule is what etcd does unaided, and we had meant to keep it and state the gap. But A and C elect
one of themselves about two times in three, even with B present. In 4 of the 13 losses B went on serving
the key that the other two lacked.

With exactly a majority running, a leader needs every vote, that of the longest log too. etcd does not
serve its status without a quorum, so the launcher reads the end of the write-ahead log itself, and tells
it to the other launchers on the peer port, under the same certificates. That ties us to six fields of
etcd's format.

## When a member stays away

At first the rest started without it after 10 s, since a dead machine and a power loss should need no
operator. The docs admitted the price: run the test above with B paused instead of killed, and A and C
elect a leader that lacks the write. Rereading that caveat, we also found that the 10 s counted from the
first majority, so a member that came late made all three start at once, without the rule of the longest log.

A and C see the same disks in two worlds: all three stopped together, or C stopped, A and B went on, and A
was put back to the moment when C stopped. Only something outside those two disks can tell them apart. We
weighed these, and built only the last.

| option | what it leaves open |
|---|---|
| workers remember the highest revision in their heartbeats | the writes of the last half second, unless every commit waits for a worker's disk. In a cluster of three machines, the witnesses are A, B and C again |
| stored documents name their revision | they are written before the commit that matters, and a revoke or a removal has none |
| trust a disk whose files are unchanged since this boot | nothing after a power loss, and a volume swapped for its snapshot looks unchanged |
| go on if the two logs end alike | that is the very case above, on an idle cluster |
| remove a silent member, so that the other two hold every write | helps only if it died well before. If it was merely cut off, losing a second leaves no quorum where there would have been one |
| wait until one old disk among those that answer can hide no write | a dead host of three and a restart of another need a replacement machine, or an operator |

Waiting is the only one that is right by argument and not by odds, and it costs time, which the promises
allow. A write is on a majority, so it survives if those away and one more are fewer than that: none may be
away of three, and one of five. A power loss, an empty disk, an old disk and a dead host each still need
no operator; a dead host and a restart together now do, or five members. The operator's `resume-anyway`
is the old rule, chosen by someone who knows whether a disk was put back.

With B paused for over 12 s, the test failed 12 times of 12 under the old rule, and passed 12 of 12 under
the new one, at a load of 100 to 200.

## Founding

Founding on a majority of empty disks would let two emptied members replace a cluster whose third is only
away, so it takes all of them. But the first to start etcd stops answering as a launcher, and the others
must still be able to follow.

Our first answer asked the running etcd for `/members`: no client URLs there meant that it had never had a
quorum. We knew that a restarted etcd looks the same while it replays its log, and guessed that the moment
was too short to matter. A test with two emptied members hit it on its first run; only etcd's own "already
been bootstrapped" check stopped them. Now a launcher founds only if it has itself seen all members waiting
and new, and it stays until the others say that they have seen the same (3aecab9).

## Losing the majority

| way | commit | result |
|---|---|---|
| `--force-new-cluster` on the survivor | 72a4815 | lost the last acknowledged write in its one test run |
| an emptied member votes under its old id | 3aecab9 | keeps it |

Our reading of the loss is that the flag keeps only entries marked committed on disk, and that the mark
lags. An empty voter lets the survivor win an election and commit its whole log. It needs an operator's
file, because the survivor may be behind. Two empty voters that started together were not ready after 60 s,
probably because a starting etcd holds its port open unanswered while it asks its peers. One at a time works.

## Election timeout

We expected a saturated machine to cause elections at the default of 1 s. With the members of four nearly
idle clusters pinned to one core, beside 30, 100 and 250 busy loops for 25 s each, there was no election at
0.5, 1, 1.3 or 2 s. A stalled disk was not tried. The timeout is 1.3 s with pre-vote: some margin over the
default, while an election still starts within 2.6 s, inside the 4 s that a read waits.

## Random faults

Four seeds of 40 rounds, under a steady writer. A round kills one, two or three members, and may empty or
roll back one. Three rounds in ten also kill everything part-way through the restart. After each round, all
members had every acknowledged write (16,505 in all), and `up` took 0.3 to 7.3 s. These were process
kills, so unsynced writes survived. The script was not kept; `tests/test_launch.py` has each kind of round
as a fixed case.
