# Access that is withdrawn must stay withdrawn

**Partly superseded** by [restore-opens-closed](restore-opens-closed.md). A restore no longer waits for a quorum of workers.

## The problem

Three kinds of access came back or never ended. A signed address that `unshare` had ended worked again
after a new `share`, since it named only a token and a job. In-place files were read after their root was
withdrawn, since roots were checked only at load. And read-only tokens outlived the token that made them,
so whoever stole a token could make one and keep reading.

## Choices

| question | options | chosen, and why |
|---|---|---|
| telling shares apart | count the `unshare`s; or give each share a random id | the id. A count starts again after a restore, and is 0 both for a share of 0.1.0 that was ended and for the next one |
| ending made tokens | delete them along with their maker; or look for the maker at each use | the look, at one more read. Deleting first lets a thief who keeps making tokens hold off the revocation, and deleting afterwards leaves them alive if the coordinator crashes in between |
| `--keep-made` | for any caller; or not for the token itself | not for itself, or a thief could revoke the stolen token and keep what it had made |
| read-only tokens of 0.1.0 | end them with any of the team's tokens; or leave them | left, and listed with the maker `unknown`. Their maker was never recorded, and guessing would stop trainers |
| where to check roots | at submit; or where a job's inputs are opened | there, since rebuilds and jobs that were queued pass through it too. Running jobs and exports look again every 2 s |

Looking for others of the kind found two. An export went on writing to a withdrawn root. And the signed list
of roots that a load shows to workers had no expiry, so it held for as long as its upload was kept open.

## After a restore

A backup holds the tokens of its moment, so a restore revived every token that had been revoked since, and only printed
a warning. The revocation has to be kept somewhere that outlives etcd, and a restore already needs the workers' disks.

| option | verdict |
|---|---|
| restore no tokens | safe and simple, but every trainer of every team stops until a person has given it a new token, on the worst day |
| a small blob for each revocation | it needs an owner that never ends, and three copies would be lost over the years unless the healer learnt of it |
| one list on every worker, which only grows | chosen. A union needs no agreement, and any one disk that has been up since is enough |

A revoked token keeps its key in etcd, with an empty record. A restore never overwrites a key, so it only has to fetch the
lists before it writes tokens. It insists on most machines, although one would nearly always do, because the first to boot
may be one that was off at the revocation. What a later machine knows still takes effect within 5 s. A revocation takes
effect before any worker is asked, and is [confirmed once half of the machines have it](bugs/restores/many-revocations.md).

Shares and roots at first still came back. They can be given again after they were withdrawn, so we thought that a list
that only grows could not describe them. It can, once each giving has a random id: the list then names a giving, and the
next one is another. Restoring none of them was rejected as it was for tokens. Numbering the withdrawals needs no stored
id, but then a restore must see the whole backup before it judges a record, and it gets a hundred entries at a time.
The price is that `unshare` now asks every worker, as a revocation does, and adds 64 bytes to each one's list.

Only the chosen options were built.
