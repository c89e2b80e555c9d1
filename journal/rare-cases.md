# Rules for rare cases

The pages of [the internals](../docs/internals/README.md) had grown to 22,000 words, and corner cases hid their main paths. So they now give
the design, and this entry keeps the finer rules that they had. [Its last section](#cut-from-the-user-manual) does the same for the user manual.
The rules are those of 0.6.0. Where one disagrees with the code, the code is right.

## Scheduling

- A job with a higher `--priority` takes its team's next turn, and the team's other jobs move back by its size. It starts as if those did not exist,
  so usually at once, unless its team is already ahead of one that waits. A team spends its share of the workers by `--priority` and then by age.
- A worker answers the driver's call when a task has news, or after 0.4 s. While the open waves hold enough work, workers gather their news into fewer answers, to spare the coordinator.
- However many workers are lost at once, a job in waves reads its input at most once more.
- A block that a mixture repeats more than 16 times may be read several times, each time for some of its appearances. Otherwise its one run could be larger than any disk.
- Each order task has about one pull open at a source, and first tries the sources that no other task is using. While a block's last copy is being rescued, or losses
  pile up, it has one pull open in all. A task that began after a wave opened has that wave opened again.
- On a worker of under about 120 MB, runs in waves also borrow task memory, and move to disk when a task needs it. Data that is too large to stay in the page
  cache is read and written with direct I/O where that pays. The exchange never looks inside a record, except for a holdout's key.

## Stragglers

- A worker is credited for waiting longer for senders than most do. A pause puts it behind, but does not lower its measured speed.
- The first round of splits comes after a twelfth of the work if much of the fleet is idle. Later rounds are up to a third of the job apart.
- A round must gain more for each heir that already runs, and once splits have wasted much. The gap in speed must be beyond the noise in that worker's measurements.
  The disks must be able to read the waves again before the task would end, going by how long runs have taken. `task_split` gives these figures.
- A new driver reads from the running tasks how far a split had come. Among other jobs, only a stall is worth splitting a task of one wave.
- A link must be down for longer to count as broken in a large cluster or a long job. Blocks that only the left-out worker holds are read from their source.
- While other machines are leaving, a worker counts as dead once both its heartbeat and its answer are overdue.
- Repeated silences of 12 to 60 s count as stalls only for jobs, so that healing and drains never wait that long for a worker that may be dead.
  A commit also stores copies on workers that stall, if it has no others.
- Jobs on in-place datasets add nothing to scores, because their mount may be what is slow.
- At the commit, a job gives up a finished segment only if its holder is silent, has a failing disk, or has got no further for about as long as making the segment again would take.
- The log has `task_split`, `worker_late`, `worker_failed`, `worker_suspect` and `links_broken`, and at the end `second_attempts`, with the share of cells that moved.

## Waiting for input

- A holder that is drained while it is silent is not expected back. One that falls silent during its drain is, for ten minutes. A new coordinator cannot tell the two apart, and waits that long for both.
- Holders that got the block after the job began are awaited too. A holder whose whole disk fails is awaited until it is drained. A block that otherwise sound disks cannot read is lost after 90 s.
- A server refuses all calls under the common parent of hanging folders if the file system itself is silent, or once there is one such folder for each 10 MiB of its memory, or 64.
- A coordinator serves teams with few open requests before teams with many.

## Healing

- A draining worker hands on a running job's segments at once. Once two machines have been lost within a minute, a job on a cache or on files in place gives every
  segment a second copy, one at a time from each worker. The commit needs each segment on one live machine.
- No copy and no drain waits for a block to be read from its source. Beside a large job, spares trickle in a share of their own, and speed up only if no drain waits.
- An urgent copy that takes four times as long as similar ones goes to another worker.
- When a holder changes, the healer plans anew. The copies under way go on, and the new plan lists the old one's copies while it makes its own.
- While machines are leaving or have just been lost, neither a survey nor a copy waits for a worker whose heartbeat is overdue, unless no other has the blob.
- When losses follow each other, and have taken one worker in 64, blocks leave their copysets. Each copy then goes to the emptiest worker whose link is free.
- A drain's surveys run beside the copying. A notice does not wait for a job that has no task and no last copy on its worker, and that job's commit counts no copy there.
  A loading client looks for the copies that a drain has made of its blocks before it ends.
- Evening out first times a few calls to each worker, and passes over those that are three times as slow as the median, and late. It waits while a large job runs, and keeps
  the blocks of a cache's file together, unless one disk is filling up long before another. If large jobs keep running, blocks return to their copysets in one pass every five minutes.
- No document lists a running load's blocks, so a load from a pipe replaces lost copies itself. When a holder is back, the load has a coordinator delete the copy that it made in its
  place. That needs a permit too, and the part must have no other load.
- A second copy may use a disk's reserve only while no segment is lost.

## Workers and etcd

- Every `eshuf node` calls every coordinator every 2 s, and twice a second once it is leaving. A running load has its blocks moved too, and holds a leaving node up for at most about 35 s.
- A leaving metadata host stays until every other node has finished its drain, has said 5 s later that it has no notice, or has been silent for 30 s.
  Only its own coordinator can tell, so the host also stays while that is down.
- `eshuf cluster stop` is stored nowhere. One coordinator puts it in its replies until all nodes have confirmed it, or for 7 s, and each node keeps it in memory.
- A drain follows a worker's id to a new address, and does not pass to a replacement. A worker's maintenance ends if another takes its name.
- Each etcd member carries the list of hosts in its name. If a host with an empty disk finds a quorum with another list, its node ends.
- A member that keeps failing waits 30 s, so that the others can start without it. A coordinator removes a member that is not in the list, once all listed ones vote.
- If the only two members that are up differ, the third starts from its own disk, and decides between them.

## Sources

- Each part's record has the format that its files were read with. Since digests decide, a worker also reads a file whose version has changed.
- A repeated `dataset add` uses the code that reads a source again. Blocks are named after their place in the input and their bytes, so it can ask the workers which ones they already hold.
- If no disk has room for all that is wanted of a file, several workers read it in turn. What only the healer wants leaves the disks their reserve.
- A worker sends from the source in the place of a holder that is not late only if it has lately run out of work. Unless it has joined since the load, it must also be quick, the
  holder several waves behind, and no other holder missing. It copies the rest of the block's unit or compressed file too, and begins only within the first half of that.
- Such a block stays out of its wave until the copy is there, and goes to its holder after all if that runs out of work. A worker whose copy fails logs `source_not_copied`, and makes no more for that job.
- The sample that proves a cache has one file from each folder and a few more, but at most 512 files or 16 objects, and takes at most 3 s. Moving a cache takes such a sample too.
- The client deals units to workers as they have room, and a machine that joins gets a share of what is left. Workers measure their links by fetching filler from each other. If the
  links would carry the whole load within seconds, or the dataset is no cache, shares follow the speeds of reading. Speeds within a factor of 1.4 count as equal, and speed gives no
  worker more than a third of its free space.
- A worker reads about one unit for each core, as far as its memory allows, for loads and repairs together. Free turns compress the blocks of a large file. A unit gives its turn to
  another team or bucket once its store has held it up for a second, and for as long as it has worked in that turn. It later begins again, and keeps the blocks that it has stored.
- While it reads for a team, a worker asks a coordinator for the team's roots twice a second, and stops after two minutes without an answer. If a root is gone, the unit is
  checked against the others. A coordinator checks a part's files once more before it records the part.
- A mirror deletes nothing of an upload, since a later backup may need it. A coordinator checks its mirror for damage as it starts, and every six hours.
- The parts of a dataset share the first dictionary, unless it does not shrink them enough.

## Input and output

- A Parquet footer's offsets count from the start of its own file. If N bytes before the footer are unused, the file's first N bytes are searched for the
  start of another Parquet file. Unused bytes alone prove nothing, since writers keep indexes there.
- Two of Megatron's files are different sets if:
  - one begins with all the documents of the other, as a merged file or a copy does;
  - one is named as a partition of the other, is smaller, and either has the number 0 or begins with lengths that the other has in a row;
  - their documents have the same uneven lengths, as tokens and their labels do, and their paths differ in more than numbers;
  - they have equally many documents, and their names begin with the same word but end with different fields, such as `_text_document`.
- The checks of a file's bytes belong to its format's reader. When a source is read again, digests replace the checks for holes, so that a dataset which an earlier release accepted
  still comes back. `:unchecked` also turns off the checks of a table's last row, of a header that is glued to a row, and of the index beside tokens.
- A table's first row looks like data if it resembles the rows below it, and like a header if it has names above numbers or sentences.
- A later row with a byte order mark looks like a joined file's header if it has another width, a field that is one of the header's names, or only fields such as `user_id` and
  `Full Name`, which may be in another script if the header is. With `keep-headers` it is a record all the same.
- An exported shard whose storage stands still gives up its memory and its thread if other work waits for them. It begins again later, with twice the timeout.
- Objects above 8 MiB are uploaded in at most 2,000 pieces, which are of equal size because Cloudflare R2 requires it. Object Lock also keeps an export's progress objects as old versions.

## Trainers

- A place's `order` is a hash of the manifest without its shards, and of the CRC of all records. The start of a pass fits any epoch, and the last step of a pass ends at the start of the
  next. Its `match` is a hash of a request with patterns, and the datasets and amounts that it came to. States up to 0.5.0 have no `number`, and `tests/trainers/old_states.jsonl` has some of each release.
- A loop that resumes after a pass's last batch is not counted, since it reads nothing. A rank that reads on alone after a failed read leaves out that comparison and the next.
  A rank that has left a loop early says so when it begins the next, and a rank that makes only that next loop then counts on from there.
- `take` in the main thread compares each pass once more, in the order of training.
- torchrun keeps the store through a restart, so keys belong to a round. A rank begins a new round if its number is taken in the present
  one, or if that began before the rank's process did. The second rule needs clocks that agree to within the time that a restart takes.
- The workers of another loader have no connection to the store, so they may read an `EpochDataset` only where there is nothing to compare.
- `EpochCallback` reads and sets the positions of the iterators that Lightning itself has made, so no other loop over a loader counts. It saves other stateful loaders as they were at the
  last optimizer step. While a resume makes its loaders, `current_epoch` is the epoch in which the unbroken run made them.
- A dataset cannot see which loader reads it, so it refuses all others once Lightning is imported or an `Accelerator` exists. Under Accelerate `set_epoch` raises too, which stops
  Hugging Face's `Trainer`. A wrapper hides both. So on several ranks, a process's first loops are refused while Accelerate lists a stream among the loaders that it is reading.
- `EpochTrainer` turns off the trainer's skipping, and its callback takes each step's ticket and ends the epoch. The schedule's length assumes that later epochs are as long as the first.
  The run itself ends with its last epoch.
- conda-forge's JAX does not fit beside the tests' PyTorch, so `scripts/tools jax` installs it apart.

## The simulator and the checker

- A seed's links take 20 µs to 10 ms, and carry 2 MB/s to 1 GB/s. It has 1 to 3 copies, and workers of 19.5 to 80 MB, or 800 MB for a relay. Datasets have up to 3 parts. Jobs have mixtures,
  exclusions, `--after`, cancels and removals, and are read before and after the commit. A seed with a cache may find a file changed, and a seed restores only if its faults allow that.
- In `full_job`, `stall` is the event loop's longest turn, `offload` the longest call on another thread, and `busy` the loop's share of the step's time. Above 100%, a real job would take longer.
- In `churn_sweep`, the links have `--capacity` times what the copies need. `reader_waits` has 16 machines. `unsteady` uses only the public API, and checks the epoch:

  ```sh
  build/unsteady both mixed --seeds 1 2 3 --datasets stored cached    # Real workers: 16 of them, in 10 GB.
  build/unsteady both --timeline --verbose                            # Each link in each second, and the log.
  build/unsteady borrowed --workers 48 --seconds 20                   # 25 GB.
  build/full_job --loaded --workers 4000 --gb-each 30 --fleet both    # Stand-ins.
  ```

- With the checker's `--cache`, a job or a read may fail only while a file is spoiled, and must name the file.
- `checker restore` also confirms the teams. Between SIGUSR2 and SIGCONT, only one team of each `run` goes on loading, submitting and removing. The restore may forget what that team added
  after the backup began and before the loss, and nothing else.
- A census lists the workers that run and are not drained. With fewer than three machines it wants a copy on each, and a cache or an epoch without spares needs one copy. Some tests take one just after
  a drain or a notice, when racks do not count. At the end of a test it is repeated until nothing is missing or the time is up. Elsewhere its first result counts. `run` by itself and the drill with `--cache` take none.
- In the drill's storm, machines, links and the store fail at random and at the same time, and machines get notice or go into maintenance. Most faults last up to 25 s. Those of the step
  `outage` last 65 to 130 s, as does about one in seven of the storm's while `--storm-seconds` leaves time for it. The counts that begin with `logged` show whether the servers felt the faults, and whether jobs ran in waves.

## Cut from the user manual

The manual was also shortened, by a fifth. A comparison of each page's old and new text put back what a user can be hurt by not knowing. This is the rest.

### Inputs and outputs

- Shards of `lines` are named `.tsv` only if all inputs were. The side files of img2dataset and Energon count as well-known metadata.
- `lost-partitions` reads one folder such as `label=pos/` alone, with a note, but not as a `--part`. Parquet gets the column, unless that folder is far above the input.
- `uncommitted` refuses a `part-0-tid-7-*` beside `_started_7` without `_committed_7`. `energon-splits` refuses a tar that `.nv-meta/split.yaml` does not list under `train`, beside one that it does.
  `copies` also knows `a.jsonl.gz`, `a (1).jsonl` and a path that is reached twice. An input is read twice only if it is given twice in the same spelling.
- `tar --concatenate`, a large `--blocking-factor` and joined empty tars can end a tar with as many zeros as a stopped download. It then needs `webdataset:unchecked`.
- A `.npy` file without a header can be read as `fixed:BYTES`. TFRecord's CRCs are checked, and so are those of Parquet pages that have one.
- A token file is refused if it disagrees with its header, or if its tokens look like another type, such as `int64`. The indexes that it is compared with are Dolma's `N.csv.gz`, datatrove's
  `.ds.index` and Megatron's `.idx`. They differ from the cuts at EOS if each turn of a chat ends with EOS, or if BOS and EOS are one id. `:unchecked` also reads Megatron's files whose index is damaged.
- An EOS is added after llm.c's last one only if the file has llm.c's header, and the id is 50256 or 128000.
- Megatron's documents need not end with any token. The manifest's format names their type, as in `megatron:uint16`. Megatron's `PREFIX/cache` is left out of inputs, and allowed in an output.
- Among Parquet files, any file other than a document or a picture is refused. The schema of a file without rows is ignored. `__index_level_0__` is dropped only if some files of one
  command lack it. A dataset that 0.4.0 or earlier loaded is not refused for another time zone.
- Parquet's zstd has level 1, and does not change the shards' names. Row groups are smaller if lists and structs have over 4 million nulls. The default number of shards counts eshuf's own encoding of the rows.
- A recipe refuses a seed, epoch, shard count or mixture beside it. `skip_headers` lists the files that were read with `skip-headers` if `read_as` has `keep-headers`, and `keep_remainders`
  those without `:drop-remainder` if `read_as` has it. `renames` has each renamed column's old name. `types` covers the names, types and class names of all fields, and `categories` their values in the order of their codes.
- If a store refuses a machine's time, eshuf signs by the store's clock. `request_payer` in a profile does what `AWS_REQUEST_PAYER` does. A later run removes unfinished uploads only if it may list them.

### Jobs and runs

- A repeat must be above 0, and a holdout below 1. `--size` takes tokens with K, M, B or T. `shuffle --dry-run` reads its inputs. A holdout's key decides alike in Parquet and JSON lines.
- `--weights`, `--repeat` and `--consumed` take one value for each dataset, or for each name or pattern. `vision/web-*` matches what the team `vision` has shared.
- The limit on excluding a tenth of a weighted source spares a later epoch, one with `--after`, `--consumed` or a `match`, one whose `--run` has epochs already, and a recipe.
- After JOB has been removed, the same request with `--after JOB` still finds its job. For `shuffle --after`, an input has the name of the dataset whose files it has or once had.
- In a run without a name, `--keep-last` never removes an epoch that the chain of `--after` has skipped. A dry run lists the run's other epochs of the same number in `twins`.
- A failed or cancelled job frees its space at once. If the quota refuses one part of a load, the other parts stay, and of two parts that do not fit together the lower goes on.
- An interrupted load of over 100 MB keeps its blocks if it met an outage, or was killed after its first half minute.
- With `--no-spare`, an epoch also gets spares if its cache has lost its root by the commit. The room for rebuilding is 125% of such an epoch on two or four racks, and 250% on three.
  A reader can wait ten seconds and more for a rebuild if several epochs without spares are being read.
- `shuffle --cluster` compresses records only if the disks are small or slow for their cores. Its `--memory`, `--threads` and `--scratch` do not concern the workers. With `--json`, its counts of
  what was skipped are null if an earlier run has read the input.
- `show` reads and checks the whole shard of a folder.

### Training

- A process that a launcher has started as one of several raises an error if it has neither a process group nor `RANK` and `WORLD_SIZE`. The ranks' slices differ by at most one record.
- A resume draws no random numbers. Without `match`, a bookmark still brings back the saved datasets, but only after the cluster has shuffled others, and not with a read-only token.
- `take` raises an error unless its step is the next one. A bookmark fits with or without `with_sources()`.
- `causal_lm_inputs` takes `input_ids`, `labels` and the masks, and refuses other columns. In `cu_seqlens()`, a packed row's padding counts as one more record.
- From a disk, Parquet's large flat columns are read by pages. Positions in evenly spaced runs are read ahead too.

### Operating

- A host gives tasks to one worker for each core, and to at least four. Any others only hold data.
- Without TLS, a node that is no metadata host advertises its address by default. A node rereads its certificate and key every 2 s, and keeps the earlier pair while they are unusable.
- After a restore, the drain of a worker that is off waits, unless it had ended before the backup, or the worker has since shown that it holds nothing newer.
- `team confirm` refuses a team with a role that was removed after the backup. Remove it again.
- Signed addresses give way to tokens under `--max-rate`, and their burst may be only 1.5 times the rate.
- The report of `eshuf health` is at most a few seconds old. If checking a cache's files takes over 3 s, a later call tells the result. A worker's lateness halves every 15 s.
- Counts of copies may be absent from the metrics while they are being checked. The audit trail does not record abandoned uploads.
- Scratch files have no names, so `df` can show more than `du`. They go within 30 s of their job's end.
- The Helm chart was tested with Kubernetes 1.34, local volumes, a stand-in for DNS and an image that Buildah made. `workers.replicas=0` only stops all workers.
  The systemd unit and the Slurm script were tried with systemd 252 and Slurm 22.05.
