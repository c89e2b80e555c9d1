# A restore opens closed

**Problem.** A backup cannot know what was withdrawn after it. Release 0.5.0 tried to find out: a withdrawal was confirmed only once half of the machines of every backup had recorded it,
and a restore waited until it had heard one of those. The entries under `bugs/restores/` that begin with `restore-` show how that went. Each fix added a list or a count, and two leaks stayed open.
In the first, the disks that answer are exactly as they would be if nothing had followed the backup, so no rule over those disks can tell. `vote-empty` lost withdrawals too, and asked nobody.
The price was a 503 on every removal during an outage, which is when an operator most wants to revoke or free something.

**Decision.** The administrator says what comes back. A restore, `vote-empty` and `resume-anyway` close every team, and `team confirm` opens one.

| option | for | against |
|---|---|---|
| More quorum rules | No new step for the operator. | Cannot close the first leak. |
| Strip tokens, shares and roots from the entries as they are restored | About 15 lines, and both open tests passed in a sketch. | Nothing is left to list or to put back, and a forced start has no entries to strip. |
| Move the access to fields of its own | Nothing has to check a mark. | A forced start would rewrite every record while the cluster serves. A missing root would fail other teams' jobs for good. |
| **One mark for each team, checked where access is used** | Closing is one small write. The administrator prunes with the usual `revoke`, `unshare` and `team set`. | Five places check it: tokens, shares, roots, the board and the janitor. It adds one read to a token's check, and two each to a job's start and commit. |

**What stays.** Workers still keep the revoked hashes and finished ids, and are told before a request is answered, but nothing counts them. They only shorten the list that the administrator
reviews. Folding them in once and then dropping them would have saved about 350 lines more, but `--keep-access` would then put back every token that was revoked since the backup, even with all workers up.
Orphans, `keeps_blobs` and withheld datasets, which stop a restore from deleting newer data, are unchanged. A job that a worker knows to be finished is removed by the restore itself, also
in a closed team: its blobs are gone already, and the healer would otherwise rebuild them.

**What went.** The lists of witnesses and their cohorts, `--machines`, the note that a cluster has no backup, the 503 on a repeated removal that finds nothing, and sweeps.
Sweeps ended grants by name, which is how a returning worker ended a new root after `--afresh`.

**Forced starts.** Writing the marks after etcd has its quorum leaves a moment in which coordinators trust the older tokens. So the member first tells the coordinators, which sync a random id and
refuse to use the catalog until they have closed the teams under that id. A coordinator whose host is away is not told, and could serve for that moment if it reaches the new quorum first.

**Smaller choices.**

- A closed team's token gets a 401, and not a 503, since it may never come back. So trainers no longer outlast a restore.
- A share needs both teams' `--keep-access`, so that a confirmation without it leaves no share in either direction.
- The team `admin` is never closed. Its token follows from the secret, and whoever restores has that.
- Lost metadata is now told from a new cluster by the cluster's id in the folders, which made the lists of witnesses needless for that too.
- A backup names the workers whose drains had ended. The restore takes their drains as over if no undrain has followed, and only if it has heard all other workers; otherwise it waits, as before.
- A worker that returns late may repeat a drain, but never end one. Without a quorum, its marks can be older than a drain that was given since.

**Tried by an independent tester (a model).** On real processes, these held: a download and signed addresses from before a restore and from before `--afresh`; a backup taken while teams were closed;
an older and then a newer backup, with confirmations between; concurrent confirmations; `--keep-last` across one; a backup and folders of 0.5.0; draining and losing the holders of a closed team's cache;
and `resume-anyway` and `vote-empty` on five hosts.

- **Fixed.** A job of an open team on a closed team's dataset waited as a *running* job. Sixty of them kept their team's next job queued, and one was enough to make every drain wait.
  The administrator's job on a closed team's files in place did the same, and had only the usual two minutes of patience. Both now stand aside, like any job whose input is away.
- **Shown, and left open.** A coordinator that missed a `resume-anyway` accepted a revoked token while the two that were told were paused. It takes a disk that was rolled back, which the manual rules out
  for that step. `vote-empty` is not affected, since it starts only when no member is away. etcd cannot be given a mark before it has a quorum, and serves as soon as it has one. Asking most coordinators
  after every election would close the gap, but then a lone coordinator could no longer serve.
- **Kept.** The restore removes a closed team's job if a worker remembers its end. Only a request or an expiry that had already taken effect can cause that memory.
