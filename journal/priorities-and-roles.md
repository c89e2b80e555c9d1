Priorities, weights, roles and the rereading of certificates are not in the product. The history has their code and tests.

# Priorities, weights and roles

## Priorities

An urgent job of 1.2 s waited 25 s behind its team's sweep, and then said that it took 2 s. Jobs start by their turn, which counts a team's bytes.
A priority must change the order within a team, and give the team nothing.

| option | outcome |
|---|---|
| The urgent job keeps its late turn, and starts in the place of an early one. | Not built. The turn being served would jump to the sweep's end, and other teams' new jobs would queue behind all of it. |
| It gets an early turn, and the others keep theirs. | Not built. Each priority would be a share of its own. |
| The two jobs swap their turns. | Not built. It takes a write of a second record, and is exact only for equal sizes. |
| It gets an early turn, and the coordinator remembers how far the team has been served. | Chosen. A new coordinator forgets only what the running jobs do not show. |

An earlier turn is not enough, since the sweep fills the window. So a job ignores its team's jobs of lower priority, and may use the half window that is kept for teams with nothing running.
The first version always allowed that. In the model of `admission_test.cc`, one of ten teams then got 60 of 200 jobs by giving each a higher priority than the last. Now a team
may be only one job ahead of one that waits, and gets its 20, within 3.

In the simulator (`sim/priorities_test.cc`), 12 workers have a sweep of 16 jobs of 42 MB, which ends 13.2 s after an urgent job is submitted. One of the same size commits after 2.6 s,
and one of 100 kB after 0.22 s, before any job of the sweep ends.

At first, jobs that had started still went by age, for seats and in the line of waves. So a large urgent job waited for the two or more that fill the window.
Now a team's bids, and its places in that line, change places among themselves. Moving the urgent job to the front would have put other teams' jobs back.
The urgent job of 42 MB now commits after 2.0 s in place of 2.6, and one job of the sweep ends before it in place of two. On three workers, where jobs go in waves, it takes 2.1 s of the sweep's 18.3.
Workers still make the runs of a team's jobs in order of arrival. The job that has the turn is not stopped, since it would lose all its work.

## Roles

Monitors and further administrators need tokens that can be revoked, and that no restore brings back. Teams' tokens have all that, by closing teams and by the workers' memory.
A new kind of token under the team `admin`, which is never closed, would have needed a second form of each. So a role is a field of a team, and nothing in restores changed.
A role is fixed, because no worker would remember that it was taken away. Only the secret's token makes administrators, or a stolen one could make its own successor.

The cost is that a monitor's token needs a quorum. To trust it from memory meanwhile would let a coordinator that is cut off accept a revoked token, so scrapes fail instead, and `EshufNoMetrics` fires.

A fixed role was not quite enough. If `ops` is removed after a backup and an ordinary team takes its name, a restore brings the administrators' team back, and `team confirm ops` printed an administrator's token
for the operator to hand on. It now refuses a team with a role that workers remember as removed. Such a team has no data, so nothing is lost.
