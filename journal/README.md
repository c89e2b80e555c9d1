# The journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. Entries describe the code as it
was when they were written. [The manual](../docs/internals/README.md) describes it as it is. [The bugs](bugs/README.md) have their own entries, with the lessons of each area.
An entry whose design has been replaced says so at its top, and here.
The developers, testers and reviewers that entries mention are all models.

[rare-cases](rare-cases.md) has the rules of 0.6.0 that are too fine for the manual.

To understand the design, read the first entry of each group, in this order.

## The order

| entry | what it found |
|---|---|
| [order](order.md) | Capping or redrawing a full bucket changes the odds. Sorting by a keyed cipher does not, and lets the work be cut up in any way. |
| [uniformity](uniformity.md) | A scatter plot misses four of five biased schemes, so each statistical test is shown to reject one. |
| [mixtures](mixtures.md) | An epoch that takes only some records needs a witness that shares no code with the filter. |
| [filters](filters.md) | Not in the product. A filter belongs where lines are cut. Parsing whole lines more than doubled the local command's work, so long strings are passed over. |
| [holdout-by-a-key](holdout-by-a-key.md) | A rewritten Parquet file moved a holdout by content. Workers now read one field of each record, in pieces. |
| [holdout-by-content](holdout-by-content.md) | With a holdout by position, removing one line put nearly all validation records into training. |

## The exchange

| entry | what it found |
|---|---|
| [push-or-pull](push-or-pull.md) | Both were built. Senders keep sorted runs, and receivers pull. |
| [runs](runs.md) | One form of run, written in parts, serves small workers and filtered rebuilds. |
| [one-source-of-blocks](one-source-of-blocks.md) | One place says whether a block is readable, awaited or lost, so that any engine can use it. |
| [filling-the-wire](filling-the-wire.md) | Why the first engine used only 61% of its links, and each change that raised it. |
| [streaming](streaming.md) | Pulling while the runs are still being made overlaps the disk and the link. *Superseded by [waves-again](waves-again.md).* |
| [task-sizes](task-sizes.md) | Pieces number runs times order tasks, so both must grow with the data. |
| [waves](waves.md) | Two passes over the disk in place of four took 1.11 to 1.18 times the floor. *Superseded by [waves-again](waves-again.md).* |
| [weaving](weaving.md) | Checking a woven blob by its own CRCs, and merging its notes, frees waves from any limit of memory. |
| [waves-again](waves-again.md) | Waves with one list of runs, one task for each worker, and one detector of stragglers. *Partly superseded by [flow-of-runs](flow-of-runs.md).* |
| [flow-of-runs](flow-of-runs.md) | No wave waits for another: senders keep pace with their median receiver, and pulls grow when a task lags. |
| [driving-at-full-size](driving-at-full-size.md) | Placing each wave when it opens, and one call for each worker, let one coordinator drive 1 PB without stalling. |
| [engine-on-one-machine](engine-on-one-machine.md) | Where cores bind, 0.4.0 is as fast as 0.3.0 or faster, but a tiny job takes a few milliseconds longer. |
| [losses-in-waves](losses-in-waves.md) | Repeated waves need the disks and new ones the links, so after a loss they go together. *Partly superseded by [splits](splits.md).* |
| [picking](picking.md) | A run for a few places reads and holds little more than their records. |
| [small-workers](small-workers.md) | Runs borrow a small worker's idle memory. What uneven records and wide jobs need of the sizes. |
| [reading-woven](reading-woven.md) | What the segments that waves write cost their readers. |
| [dealing-segments](dealing-segments.md) | Readers go through an epoch together, so a worker must not hold an unbroken stretch of it. |
| [relay](relay.md) | Among 1,000 small workers, the requests cost more than their bytes. *Superseded by [seats](seats.md).* |
| [compression](compression.md) | Only compressing each record once, at the load, spares the disks as well as the links. |
| [dictionaries](dictionaries.md) | A dictionary is stored once with its dataset, not with every epoch. |
| [cost-of-compression](cost-of-compression.md) | What compression cost loads and reads where cores bind, and how much came back. |
| [cluster-cpu](cluster-cpu.md) | Where a job's processor time goes. |
| [cost-of-a-byte](cost-of-a-byte.md) | With all cores busy, passes over main memory cost more than the cipher and the wake-ups. |
| [passes-over-memory](passes-over-memory.md) | Runs are written past the cache and large blobs past the page cache. What is left is mostly the kernel. |
| [large-workers](large-workers.md) | Workers of many cores get fewer order tasks and larger pulls, which halves the work of their event loop. Cheaper wake-ups gained no speed, and the cost of a byte binds. |
| [one-machine](one-machine.md) | `eshuf shuffle` numbers records as it reads them, and holds all its threads to one memory limit. |
| [spilling](spilling.md) | On a slow disk, one read and then one write is the floor. |

## Scheduling and stragglers

| entry | what it found |
|---|---|
| [splits](splits.md) | Splitting the task that would end last is the one remedy for a slow, stalled or dead worker. A held-back share costs a steady job a tenth. |
| [slow-senders](slow-senders.md) | Pulls from slow senders filled the windows, and a slow holder had all its blocks in one part of the job. Why the unsteady fleets still miss their targets. |
| [rounds-of-splits](rounds-of-splits.md) | An heir's held pull stopped its worker's other task. Splits now come in a few rounds, priced by the disks' time for a scan. |
| [second-attempts](second-attempts.md) | Repeating late work elsewhere needs no verdict on who is to blame. *Superseded by [splits](splits.md).* |
| [stragglers](stragglers.md) | On full links every worker looks slow now and then, and each wrong verdict throws work away. *Superseded by [second-attempts](second-attempts.md).* |
| [slow-machine](slow-machine.md) | One dead and one slow machine nearly doubled the time of 72 jobs. *Superseded by [second-attempts](second-attempts.md).* |
| [worker-states](worker-states.md) | One pure function gives every verdict on a worker, and the rest only observe. *Partly superseded by [splits](splits.md).* |
| [what-membership-keeps](what-membership-keeps.md) | Without their slack, jobs on stalling workers never commit. Scores and jobs of one wave stay too. |
| [collapse](collapse.md) | Jobs that judged lateness alone made each other late. One budget for extra work ended that. |
| [overload](overload.md) | Where cores were short, calls that timed out made more work. Waits now grow with the stalls. |
| [seats](seats.md) | One scheduler, admission by bytes, and fewer workers with tasks. |
| [many-teams](many-teams.md) | A job of middling size must not spread over every worker. |
| [crowd-costs](crowd-costs.md) | What thirty teams cost beyond their bytes. |
| [priorities-and-roles](priorities-and-roles.md) | Not in the product. A priority must give its team nothing. Monitors and administrators are teams with a role, so restores need nothing new. |
| [one-team-and-the-others](one-team-and-the-others.md) | Five ways in which one team stalled the others. |
| [one-count-for-a-quota](one-count-for-a-quota.md) | A count that can only allow needs no upkeep. Loads reserve in shared writes, and a refusal ends the load first. |

## Copies and healing

| entry | what it found |
|---|---|
| [storage](storage.md) | Everything stored is an immutable blob on the workers' own disks. |
| [spare-copies](spare-copies.md) | An epoch can commit on one copy, since it can be rebuilt from its dataset. |
| [good-copies](good-copies.md) | Five losses each lay between two ways of counting copies. One function now counts, and one gate deletes. |
| [several-disks](several-disks.md) | Not in the product: a worker joins its disks below the store, and a dead one is an old disk with damage. |
| [healing](healing.md) | A document's holders are only a hint, so the healer asks the workers. |
| [source-as-last-copy](source-as-last-copy.md) | Lost blocks are read again by their record numbers, and another zstd changes more than one blob. |
| [rebuilding](rebuilding.md) | The segments that readers wait for are rebuilt first. |
| [reclaiming](reclaiming.md) | Never deleting single blobs doubled the disk use after one rolling restart. |
| [few-sets-of-holders](few-sets-of-holders.md) | Eight rings of machines make the loss of a block 50 times rarer, and nothing has to be stored. |
| [draining](draining.md) | Three ways in which "can be stopped" was false. |
| [no-quiet-moment](no-quiet-moment.md) | Each change of a worker restarted all healing. Copies now outlive their plan, and a drain is judged by its own data. |
| [losses-in-a-row](losses-in-a-row.md) | The healer used a quarter of its links while machines vanished. Copies now leave the fixed sets for the emptiest free link. |
| [a-standing-queue](a-standing-queue.md) | Copying goes on while the healer plans, and the largest group of blocks with the same holders goes first. |
| [shared-links](shared-links.md) | On each worker, the bytes of repairs pay for those of jobs. That replaced a gate that counted copies, and the pause of all jobs. |
| [notices-beside-jobs](notices-beside-jobs.md) | Steady notices leave a job too little of the links to end, and drains fall behind. Copying for the oldest drain first did not help. |
| [sending-from-the-source](sending-from-the-source.md) | A machine that joins stores a cache's block from its source and sends it, and so does any while a holder is gone. |
| [progress-only-grows](progress-only-grows.md) | A job copies finished segments only once losses recur, and keeps its cuts, so its end is no race. |
| [coming-and-going](coming-and-going.md) | Notice, maintenance and forgetting, for machines that nobody watches. *Partly superseded by [saying-stop](saying-stop.md).* |
| [saying-stop](saying-stop.md) | The operator says that a cluster stops, nodes no longer guess it, and a probe says when the next machine may go. |
| [one-list-of-risks](one-list-of-risks.md) | `health` and the workers' `/readyz` ask one function what the next loss would cost. |
| [disk-space](disk-space.md) | Free space is a hint, and a job that runs out gives way. |
| [room-for-rebuilds](room-for-rebuilds.md) | One function lists the promised losses, and a job costs their survivors its size wherever it goes. |

## Metadata

| entry | what it found |
|---|---|
| [control-plane](control-plane.md) | Coordinators keep nothing, and a commit is one compare-and-swap in etcd. |
| [etcd-members](etcd-members.md) | A member cannot tell that its disk was rolled back, so it rejoins as a learner. |
| [stale-reads](stale-reads.md) | etcd 3.4.23 can answer with old data after a pause, so reads go to a majority. |
| [etcd-versions](etcd-versions.md) | A node checks the cluster's version before its member drops any data. |
| [coordinator-heap](coordinator-heap.md) | Parsed documents were most of a coordinator's heap. |
| [documents-at-scale](documents-at-scale.md) | Workers list hashes, and a dataset's blocks are stored as columns. |
| [a-petabyte](a-petabyte.md) | Surveys judge sets of holders instead of blocks, and one call heals several blocks. |
| [many-epochs](many-epochs.md) | With thousands of kept epochs, most of the time went into reading etcd again. |
| [stored-versions](stored-versions.md) | An older program must refuse newer data, and not take it for damage. |
| [folder-version-5](folder-version-5.md) | 0.3.0 committed an epoch of a format that it did not know, so new fields alone needed a new version. |
| [earlier-formats](earlier-formats.md) | The stored formats of earlier releases, which eshuf still reads. |
| [upgrading](upgrading.md) | What a rolling upgrade from 0.1.0 does. |

## Getting data in

| entry | what it found |
|---|---|
| [loading](loading.md) | The client carries a load's state and sends each byte once. |
| [quicker-loads](quicker-loads.md) | One large file left all cores but one idle, and small files spent their time on threads and names. |
| [shares-of-a-load](shares-of-a-load.md) | Reading need not show a slow link, so workers test their links before a cache is dealt out. |
| [formats](formats.md) | Every format cuts records in place, with one copy and one scan. |
| [input-rules](input-rules.md) | Guesses about inputs are one table of named rules, and none can reach a repair. |
| [text-checks](text-checks.md) | Which text is refused, and how the guessing grew too far. |
| [parts-and-splits](parts-and-splits.md) | Two mistakes that put more into an input than was meant. |
| [one-set](one-set.md) | Each guess at what a shell had expanded had a hole. One rule on the list of files replaced them. |
| [tar](tar.md) | A record is the archive's own bytes, which libarchive does not give. |
| [parquet](parquet.md) | Arrow cannot live in a small worker, so rows travel as plain records. |
| [parquet-by-workers](parquet-by-workers.md) | Not in the product. A helper process only encodes, so an export of Parquet is a usual one. |
| [many-columns](many-columns.md) | Wide tables are read and written column by column, with the same bytes. |
| [parquet-schemas](parquet-schemas.md) | A row's bytes depend on its values, and not on its file's schema. |
| [token-documents](token-documents.md) | An epoch of token documents is already one stream to cut into sequences. |
| [changing-a-run](changing-a-run.md) | One key says all that a stopped epoch has given. |
| [named-runs](named-runs.md) | A job stores its run's name, and the cluster alone says which epochs go. |
| [object-stores](object-stores.md) | Keys that expire, and stores that differ from MinIO. |
| [store-to-store](store-to-store.md) | On one machine, a shuffle between stores is bound by CPU time, of which checksums took much. |
| [one-command](one-command.md) | For one epoch, records stay plain where disks allow, and each shard stays on one worker. |

## Getting data out

| entry | what it found |
|---|---|
| [interfaces](interfaces.md) | Every way in and out beside its limit, and what held each back. |
| [reading](reading.md) | Stalled readers, small slices, and a reader on every machine. |
| [readers-first](readers-first.md) | Pausing pulls for readers could nearly starve a job, and was taken back. A slow first batch waits in the links' queues, and not for a dead coordinator. |
| [silent-machines](silent-machines.md) | A reader should wait for a silent machine only once. |
| [publishing](publishing.md) | Locks do not hold across mounts, so each writer has a draft of its own. |
| [trainers](trainers.md) | A global batch is a stretch of positions, so a loader's state is one number. *Partly superseded by [a-stated-place](a-stated-place.md).* |
| [reading-by-index](reading-by-index.md) | Reading ahead for samplers that index, and a state that fits any number of shards. |
| [many-ranks](many-ranks.md) | Thousands of ranks share their reads of etcd, and of segments. |
| [relays](relays.md) | One worker fetches the tiny slices of many neighbouring loaders. |
| [ranks-on-cold-disks](ranks-on-cold-disks.md) | Ranks spread over holders, and a laggard does not make the disk read ahead. |
| [python-hand-overs](python-hand-overs.md) | Readers in Python are bound by handing the interpreter over. |
| [trainer-frameworks](trainer-frameworks.md) | How Lightning and Accelerate went wrong with ranks and resumes. *Superseded by [a-stated-place](a-stated-place.md).* |
| [a-stated-place](a-stated-place.md) | Reading moves no place. Only a bookmark does, when the trainer gives it a batch. |
| [prefetchers-behind-follow](prefetchers-behind-follow.md) | A wrapper that reads ahead is refused. A loop that does so itself cannot be seen. |
| [packed-records](packed-records.md) | A model gets packed rows only after a trial has shown that it keeps their records apart. |
| [a-runs-past](a-runs-past.md) | A match saves the mixtures and what was taken, so a resume works out nothing anew. |
| [takedown-lines](takedown-lines.md) | A line from `locate` has its dataset's digest, which is checked and never stored. |
| [a-trainers-place](a-trainers-place.md) | One frozen value replaced 15 fields, but a loader still had to guess which loop trains. *Superseded by [a-stated-place](a-stated-place.md).* |
| [more-trainers](more-trainers.md) | Hugging Face's trainer is shown no length, records are packed by best fit, and JAX's processes compare too. |
| [trainers-by-public-hooks](trainers-by-public-hooks.md) | A callback and a bookmark replaced the guesses at what a framework was doing. *Partly superseded by [a-stated-place](a-stated-place.md).* |

## Access

| entry | what it found |
|---|---|
| [encryption](encryption.md) | Among 1,000 workers a handshake matters as much as a byte. |
| [encryption-review](encryption-review.md) | A review by another model changed three things, and found no way in. |
| [going-back-in-time](going-back-in-time.md) | A revision cannot show a rollback for long, and a run's own last write can. Four of five hosts cannot rule out two old disks. |
| [restore-opens-closed](restore-opens-closed.md) | No quorum of workers could tell a restore what had been withdrawn, so the administrator confirms each team. |
| [ending-access](ending-access.md) | Three kinds of access came back after they were withdrawn. *Partly superseded by [restore-opens-closed](restore-opens-closed.md).* |
| [clusters-apart](clusters-apart.md) | Each call names its cluster in its pass, and two restores of one backup draw different ids. |
| [cluster-identity](cluster-identity.md) | Empty metadata may be new or lost, so a cluster draws its id only when it is used. |
| [audit-and-health](audit-and-health.md) | A trail for each team and kind, and one answer to "is it healthy?". |
| [cloud-roles](cloud-roles.md) | A root's profile needs nothing stored, and botocore checks the mocks that check the program. |

## The runtime

| entry | what it found |
|---|---|
| [tasks-and-errors](tasks-and-errors.md) | Destroying a task cancels it, and errors are thrown. |
| [event-loop](event-loop.md) | The loop is judged by system calls for each message, which led from Asio to bare epoll. |
| [waiting-for-files](waiting-for-files.md) | Four ways in which a slow file stopped a whole worker. |
| [worker-slack](worker-slack.md) | Where the last megabytes of a 64 MB worker went. |
| [layout](layout.md) | The folders show three programs that never include each other. |
| [base-times](base-times.md) | Waits are derived from fourteen bases. Tests can safely scale only the longest. |
| [packaging](packaging.md) | One symbol and two libraries kept the program on Debian. On Kubernetes a pod must tell a restart from its removal. |
| [following-the-manual](following-the-manual.md) | The manual worked as printed, except for a chart value that only failed on the second upgrade. |
| [error-codes](error-codes.md) | Not in the product. Errors and problems had stable names. A code is lost where an error is thrown again with another kind. |

## Testing and measuring

| entry | what it found |
|---|---|
| [simulator](simulator.md) | Faults are tied to moments, not to times, and planted bugs show that it notices. |
| [simulated-fleets](simulated-fleets.md) | Stalls, unequal machines and churn in virtual time cost about what they cost real processes. |
| [rare-seeds](rare-seeds.md) | What long sweeps found, and where the simulator itself was wrong. |
| [fault-testing](fault-testing.md) | Clients are recorded under faults, and the record is checked against the promises. |
| [checker-counts-copies](checker-counts-copies.md) | The checker counts copies on the disks, where it had asked the cluster, and its faults outlast the time limits. |
| [promises-checked](promises-checked.md) | Each promise of 0.4.0 and its check. Overlapping faults under 32 teams showed four bugs, and no loss. |
| [operating-checked](operating-checked.md) | Closed restores, notices, churn and foreign folders under load broke no promise. Drains were slow to end. |
| [exchange-checked](exchange-checked.md) | Stalls, splits, churn and failing disks under load broke no promise. Three planted bugs needed new tests. |
| [changed-tests-checked](changed-tests-checked.md) | Which changes made tests weaker, and their repair. |
| [changed-tests-reviewed](changed-tests-reviewed.md) | A later review of changed tests, and what it restored. |
| [cost-of-correctness](cost-of-correctness.md) | Checking whole files, and the other first fixes after 0.4.0, cost no time that could be measured. |
| [fixes-tested-after-040](fixes-tested-after-040.md) | What testers made of those fixes, and the leads that remain. |
| [promises-restored](promises-restored.md) | Promises had vanished from the manual that the programs still kept. |
| [unsteady-benchmarks](unsteady-benchmarks.md) | Real processes on unsteady fleets take two to four times the ideal. The baselines before a new exchange. |
| [where-the-time-goes](where-the-time-goes.md) | The main job on 497 real machines, phase by phase, beside its limit. |
| [slower-than-050](slower-than-050.md) | Reads of etcd in turn, halved stripes and the nodes' calls had made small jobs and the wide test slower. |
| [three-releases](three-releases.md) | Every run of 0.6.0 on one machine, beside 0.5.0, 0.1.0 and other tools. |
| [bed-runs](bed-runs.md) | The runs on real machines behind the performance page. |
| [deep-bed](deep-bed.md) | On 60 real machines one pass takes little more than half as long as two. Lost packets stalled the waves until more of them were open. |
| [baseline](baseline.md), [against-the-first-release](against-the-first-release.md), [earlier-figures](earlier-figures.md) | Figures of earlier versions. |
