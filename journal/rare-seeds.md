# What long sweeps found after the rewrite

Healing, the commit rule, compression and admission had all changed at once, and each had been swept with a
few thousand seeds. Three sweeps of 40,000 seeds, at `b65a24a`, `79bd72e` and `f78a593`, had six failures each.
A seed belongs to one commit, so a fix is not proved by its seed passing afterwards. Each cause below was
traced on the commit where it failed, unless the row says otherwise.

## Faults of the system

| seed | complaint | cause | fix |
|---|---|---|---|
| 49055 | a worker deleted the only good copy of a segment | a reader had a damaged file open, a rebuild put a good one in its place, and the reader then dropped "the damaged file" by its name | a drop is skipped if the name has been committed since the file was opened (`be6af36`) |
| 14526 | a block had no good listed copy | evening out moved a block's last copy, where it should have been copied, and onto a damaged machine | a blob that lacks copies is not moved (`f78a593`) |
| 51594 | a block listed a copy that was gone, and not one that existed | a healer that had been cut off applied its old choice of holders to a newer document, after another had deleted the copy that it chose | holders are only added, unless the record is the one that was surveyed (`81b463e`) |
| 50066 | a block had no listed copy | while machines came back from a blackout, the healer took an old document in place of one whose holder it had not heard yet. This was read from the lists, and not traced step by step | another document of a dataset is taken only if all its blocks are found (`81b463e`) |
| 91160 | under an old etcd, three jobs failed and their epochs were deleted | they kept asking for a lost document. The healer waited behind them, at its low priority, for the one turn to fetch it, and so did not begin to search in 30 s | that turn goes by arrival (`8c4fbc7`) |
| 15484 | a worker's event loop waited for its disk | one lane of a read failed, and cancelled another in the middle of a disk call | the lanes share a gate (`6962665`) |
| 28983 | runs were never freed | an epoch whose dataset had lost a block was shuffled again every 20 s, since the block's listed holders were live | the healer asks the workers before a scan (`b13fdd3`) |

Only the first destroyed a good copy, and that was of a segment, which can be rebuilt.

An earlier seed had shown reclaiming delete a listed copy of a block, by treating a finished dataset as an
upload. `fbe6cec` closed that: an upload with all its parts is left alone, and the parts' records stay for as
long as the dataset does, so a finished one always counts as such. No sweep has shown it since.

## Where the simulator was wrong

These changed the checks or the work, and not the system.

| seed | why the complaint was wrong | now |
|---|---|---|
| 1226 | healing had moved a copy under an old etcd. When the true one came back, three copies existed but only two were listed | after that swap, copies count on any worker, in the same number |
| 72674 | a deletion that the old etcd justified arrived just after the swap | for one second, deletions of segments are judged as under the old one |
| 75664 | a restored backup held an upload that had expired since | it may come back |
| 84904, 86133 | mixtures made epochs of 13 and 20 MB, read in steps of 16 kB with calls of up to 40 ms. A healthy cluster cannot do that in 45 s. Two more slow reads, 44059 and 97023, look the same | where calls are slow, a lane grows to as much as a 256th of the epoch, which changes nothing under 4 MB |

For the first I considered having each commit ask the workers whether the dataset's listed copies exist. That
is a request to every holder for each job, to guard against a case in which no copy is missing.

The slow reads also showed that a small buffer for coded records gave three eighths of itself to a scratch
that was then too small to use. It is now filled whole.

## Not fixed

In 107669 and 115853, a machine became slow for good, and read an epoch without spares so slowly that a read
passed the 45 s. That is how the logs read; I did not trace each step. Nothing rebuilds a segment whose only
holder still answers. Rebuilding whatever readers complain of for ten seconds would cover most such seeds, but
it would also start rebuilds on a cluster that is merely overloaded, so I did not build it. It was [fixed later](bugs/outputs/slow-sole-holder.md).

Seeds 1 to 50,000 had one failure at `0a6ffea` (15484 above), and seeds 50,001 to 100,000 had none at `b3238f5`.

## A spilled range on a slow disk

At `25b37e5`, seed 5058 of the first 20,000 had a job that stayed at partitioning. It waited for memory that a
task of a cancelled job still held, as I had suspected. But nothing had leaked, and the wait had an end. The old
task had spilled 1.2 MB. It read that back with up to three disk calls for each record, all in one piece of
offloaded work, which cannot be stopped. On the slowed disk, that piece took 67 s.

The first pass over the spill file now reads 256 KiB at a time. The segment is then written in steps of 64
spilled records, and a task that was given up stops between two steps. A range that fits in memory is still one
step. A flag for the work to poll would have been less code, but the simulator does such work at one instant,
and so could not test it. I did not measure what the steps cost on real disks. The seed takes the same course up
to the spill, and passes. `sim/spill_test.cc` failed in one of its 30 runs before the change.

The simulator made the case worse than it is. Its disk was slow for only one more second, but a piece of work
pays for all its calls at the speed at which it began. I left that as it is. The scattered reads of a block, for
a small sample or a rebuild, are also one piece of work. The size of a block bounds them, and I left those too.

## Two in 100,000 at `b7747a2`

In 41593 a job was cancelled just after a blackout, by a coordinator that was four weeks behind and heard no other
clock. Its day of keeping was over as soon as the clock was right. Judging an expiry already waited for two
machines, but setting one did not. Now it does too, and the janitor sets it later. Refusing the cancel would have
been less code, but a job must be cancellable while the workers are down.

In 50845 a block of no document stayed past the 90 s. Two machines were destroyed, and a third was drained while it
was down after a blackout. The restarted coordinator remembered machines, but drains name workers, so it counted
three silent machines for ten minutes, and three may hide a document. It now remembers each machine's workers too.
The simulator writes a drain straight to the store. The API would have refused that name as unknown, which was the
same gap, and now takes it.

Both changes shift the seeds' courses, so each has a scenario test. Seed 4697 then met an older race: an upload's
parts were joined while a drain's check healed them, and the drain ended with the dataset listing the drained
worker. A drain now needs a clear check before it lists the writers, as well as one after.

## Planted bugs

At `0a6ffea` all 15 patches applied, and each made a seed fail. The rarest was reclaiming during a load, with
3 of 1,550 seeds, so a run of 2,000 will miss it now and then.

## A browser test that hung

The test of the status page waited ten minutes in several runs. The browsers' profiles showed that the token had
been forgotten, so I blamed a late refusal of the first token for removing the second. That race exists, and
is now closed. But the cause was plainer: from `785d9c6` to `63cd38e` the refusal said "wrong, expired or
revoked", and the test waited for "wrong or revoked".

*The commit b7747a2 is not in the history. It was joined into 1b4e970, which has the code that was kept.*

## After the engine went in waves

Six failures had been noted without a trace: three seeds that ran too long, two loads, and a restore. All their seeds passed at `f2080d2`, which shows
nothing, since seeds shift with the code. Two things worked better. A sweep kept each program that it ran, so that a failure could be replayed later.
And a failure that was known only by its description was provoked, by adding its kind of fault to every seed. The load beside a failing disk then came
in one of 200 seeds. Seeds from 2,000,000,000 on now all have data for waves, and those from 3,000,000,000 on end with a restore.

About 50,000 fresh seeds ran on a dozen commits, while the engine changed. The last 11,000, with all these fixes, passed.

| complaint | cause | age |
|---|---|---|
| a drain ended with blocks on two machines | [another machine had given notice](bugs/drains/drain-ends-beside-a-notice.md) | old |
| a document stayed in two racks | [the third was full between two of the healer's rounds](bugs/healing/rack-that-was-briefly-full.md) | old |
| a load ran too long | [two workers could not reach each other](bugs/loads/load-slow-beside-a-feud.md) | old |
| a load gave up after a fault had ended | [most blocks had no last try](bugs/loads/load-gives-up-without-a-last-try.md) | old |
| a read ran too long, twice | [a slow sole holder](bugs/outputs/slow-sole-holder.md), which once held the whole epoch | old |
| a job whose input was lost never ended | it stood aside for a source that it did not have, which began its 90 s anew | new |
| a worker's event loop waited for its disk, twice | a failed cut of a segment cancelled the others (`ada1803f`) | new |

That is one old failure in about 10,000 seeds, and most of the causes were seen only once. So a sweep of 100,000 will probably find more.

**Not found.** A restore was once refused since "only 0 of 0" machines answered, which is what it says if no worker answers at all. Over 6,000 seeds
of that range did not show it. Of those, 900 left only one worker up during the restore, 500 added a drain, and 300 cut a coordinator off from all
workers. Nothing showed again either that could be told as one of the three seeds that ran too long.

## Before 0.4.0

182,000 seeds ran on three builds while the last fixes were made. Of those, 2,000 came from each of the three special ranges. Thirteen failed, and none
with a loss or a wrong answer. Each was replayed on the build where it failed. Each fix was first applied to that build, so that its seed took the same course up to the change.

| seeds | complaint | cause | now |
|---|---|---|---|
| 82915 | a job stayed at committing | [it tried every block on a machine that could fetch none](bugs/jobs/commit-tries-every-block-in-vain.md) | fixed |
| 13802 | a job ran too long | [a machine reached only half of the others](bugs/jobs/slow-way-round-a-feud.md) | open |
| 33933 | a download ran too long | [it went through a slow worker](bugs/outputs/download-stays-with-slow-worker.md) | open |
| 79510 | a segment had one copy | It had two. The simulated operator's drains leave no marks, so a restore undid one, and the check still left that machine out. | the operator drains before the backup |
| 131619, 154736 | the process never ended | On a cut link, the fake network counted bytes as arrived that it would not give. A real socket cannot do that. | it counts none |
| six | a read ran too long | My new simulated ranks waited in turn for one dead worker, 10 s each. | they stop at the first failure |
| 164004 | a load ran too long, with no fault | The seed has the slowest links, four copies, and a client without buffers. Its 95 blocks take 53 s, and 8 s with the usual buffers. | a load in such a seed gets the time that its blocks need on its links |

### The seeds that were never traced

Their commit was not noted, so I built about 25 commits of that hour, and replayed the three seeds on each. The compiler's cache made that a matter of seconds.

- **21687** fails at `38400115`, and [its cause was still there](bugs/loads/document-waits-for-a-rebooted-worker.md). It had passed for hours only because the dice had shifted.
- **22221** fails on a commit from before a rebase. It reads an epoch without spares beside a machine that is slow for good, and nothing is rebuilt. From the log,
  that is the [slow sole holder](bugs/outputs/slow-sole-holder.md).
- **30502** failed on none, so its cause is unknown. Its scenario, ten reboots with notice, passed 600 times with other dice on the old code, and 3,000 times on the new.
- **"0 of 0"** was [a right refusal with a wrong number](bugs/restores/restore-needs-0-of-0.md).

### Planted bugs in the new mechanisms

There are 13 more patches, and 40 in all. They break woven segments, syncs, shelves, the joining and saving of documents, reading a source again, holder sets, notice,
exclusions, relays and the holders' caches. They showed two gaps in the simulator.

- No seed read as a rank does, so relays and caches had never met a fault. A fifth of the drawn reads now do, and 8% of seeds have a worker that can relay.
- A woven segment that is read unchecked failed only one of 1,115 seeds. A scenario now flips a bit in each.

Seeds check neither the number of holder sets nor how soon a leaving machine is emptied, so those patches name the scenarios that do.
