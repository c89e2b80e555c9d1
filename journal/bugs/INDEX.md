# Index of the bugs

`python3 scripts/index_bugs.py` writes this page. [The overview](README.md) explains its columns.

## drains

| bug | severity | fixed in |
|---|---|---|
| [The chart could cost spot workers their disks undrained](drains/chart-costs-spot-workers-their-disks.md) | loss | 0.6.0 |
| [The chart's own steps to stop and to upgrade destroyed datasets](drains/charts-stop-destroys-datasets.md) | loss | 0.6.0 |
| [Machines that kept leaving took blocks with them](drains/churn-loses-blocks.md) | loss | 0.6.0 |
| [A drain beside jobs lost blocks to its deadline](drains/drain-beside-jobs-loses-blocks.md) | loss | 0.4.0 |
| [A drain ended before a returning machine had its copies](drains/drain-ends-as-a-machine-returns.md) | loss | 0.6.0 |
| [A drain ended early while another machine rebooted with notice](drains/drain-ends-beside-a-notice.md) | loss | 0.4.0 |
| [A drain ended beside a rebooting machine](drains/drain-ends-beside-reboot.md) | loss | 0.3.0 |
| [After a restore, a drain still released some newer data](drains/drain-releases-data-newer-than-a-restore.md) | loss | 0.5.0 |
| [After a restore, a drain released the only copies of newer data](drains/drain-releases-orphans.md) | loss | 0.5.0 |
| [A drain ended at once while the metadata was lost](drains/drain-without-metadata.md) | loss | 0.3.0 |
| [A drained host took data again, and left with the only copies](drains/drained-host-takes-data-again.md) | loss | 0.5.0 |
| [A draining worker's copy left the list before it was replaced](drains/draining-copy-unlisted-early.md) | loss | 0.3.0 |
| [Drains went by name](drains/drains-go-by-name.md) | loss | 0.3.0 |
| [A maintenance that had just ended let a node stop undrained](drains/ended-maintenance-ends-a-drain.md) | loss | 0.5.0 |
| [Nodes gave up their drains on the word of coordinators that lacked the register](drains/farewell-before-the-register.md) | loss | 0.5.0 |
| [Another cluster at a failed host's address ended notices at once](drains/foreign-host-ends-a-notice.md) | loss | 0.6.0 |
| [The healer idled after half of the machines had left](drains/healer-idles-after-departures.md) | loss | 0.5.0 |
| [A host left under drains if a fault began just before its SIGTERM](drains/host-leaves-after-an-early-fault.md) | loss | 0.5.0 |
| [The new rule for notices lost data in three more ways](drains/host-leaves-under-drains.md) | loss | 0.5.0 |
| [A host left under drains that its new coordinator had not heard of](drains/host-misses-a-restart.md) | loss | 0.5.0 |
| [A host that has just started does not wait for a paused node](drains/new-host-misses-a-paused-node.md) | loss | 0.6.0 |
| [Nodes gave no minute to a host that had been signalled long before them](drains/no-minute-beside-a-staying-host.md) | loss | 0.5.0 |
| [A node gave up its notice at a brief fault](drains/notice-given-up-at-a-brief-fault.md) | loss | 0.5.0 |
| [A node gave up its notice because it guessed that the cluster was stopping](drains/notice-given-up-for-a-guess.md) | loss | 0.5.0 |
| [A notice moved nothing of a running load](drains/notice-moves-nothing-of-a-load.md) | loss | 0.5.0 |
| [A notice was spent on caches](drains/notice-spent-on-caches.md) | loss | 0.5.0 |
| [Notice beside a restart of the metadata host was taken for a stop of the cluster](drains/notice-taken-for-a-stop.md) | loss | 0.6.0 |
| [A paused node gave up its drain on waking](drains/paused-node-gives-up-on-waking.md) | loss | 0.5.0 |
| [A rollout on `/readyz` destroyed a cache whose source was gone](drains/probe-ignores-a-lost-source.md) | loss | 0.6.0 |
| [`/readyz` passed although the next machine held all the metadata](drains/probe-ignores-the-only-metadata-host.md) | loss | 0.6.0 |
| [A rollout on the workers' only probe destroyed a dataset](drains/rollout-outruns-healing.md) | loss | 0.6.0 |
| [The shipped settings gave a drain too little time](drains/shipped-notices-too-short.md) | loss | 0.5.0 |
| [After a restore, the drain of silent workers released newer data](drains/silent-holders-of-newer-data.md) | loss | 0.5.0 |
| [One slow receiver made notices run out](drains/slow-receiver-outlasts-notices.md) | loss | 0.5.0 |
| [Nodes gave up their drains beside a worker that they had never asked](drains/stayer-without-an-address.md) | loss | 0.5.0 |
| [Nodes gave up their drains beside workers that a host still heard](drains/stayers-behind-a-cut.md) | loss | 0.5.0 |
| [Stopping the whole cluster took the whole notice, and a host's restart ended notices](drains/whole-cluster-stops-slowly.md) | loss | 0.5.0 |
| [A paused host believed an old word that it was drained](drains/word-from-before-a-pause.md) | loss | 0.5.0 |
| [A dead worker's drain waited for another's maintenance](drains/dead-drain-beside-maintenance.md) | failure | 0.5.0 |
| [A drain did not end on an overloaded machine](drains/drain-starves-on-overloaded-host.md) | failure | 0.3.0 |
| [A drain never ended while a cache could not be read again](drains/drain-waits-for-a-changed-source.md) | failure | 0.4.0 |
| [A finished drain held up `/readyz` again](drains/finished-drain-waits-again.md) | failure | 0.6.0 |
| [`vote-empty` undid drains, and brought back maintenances](drains/forced-start-undoes-drains.md) | failure | 0.6.0 |
| [A metadata host left in the middle of a waking node's drain](drains/host-leaves-for-a-waking-node.md) | failure | 0.6.0 |
| [A drain was undone for good if the workers started after the restore](drains/late-workers-drain-is-undone.md) | failure | 0.6.0 |
| [Notices to most machines a few seconds apart ran out](drains/later-notices-run-out.md) | failure | 0.5.0 |
| [Nobody was forgotten while a worker was away in maintenance](drains/maintenance-stops-forgetting.md) | failure | 0.5.0 |
| [After long stalls, a notice waited for a job that waited for a dead worker](drains/notice-waits-for-a-stalled-job.md) | failure | 0.5.0 |
| [Nodes with notice took a piped load's newest blocks away](drains/pipe-lost-when-few-stay.md) | failure | 0.5.0 |
| [A node that is briefly cut off in a stop waits for its whole notice](drains/cut-node-misses-the-farewell.md) | minor | 0.6.0 |
| [A deletion on a machine that had left held up the next notice](drains/deletion-holds-up-a-notice.md) | minor | 0.5.0 |
| [A sound cluster's stop takes the whole notice beside a node that stops at once](drains/empty-machine-slows-a-stop.md) | minor | 0.6.0 |
| [The last metadata host in maintenance waits out its notice](drains/last-host-in-maintenance-waits-out-its-notice.md) | minor | 0.6.0 |
| [A node in maintenance logged `node_drained` with all its data](drains/maintained-node-says-drained.md) | minor | 0.6.0 |
| [A very slow disk reopened its finished drain](drains/slow-disk-reopens-its-drain.md) | minor | 0.5.0 |
| [A host left undrained, and its last word was `node_drained`](drains/undrained-host-logs-drained.md) | minor | 0.5.0 |

## healing

| bug | severity | fixed in |
|---|---|---|
| [A load takes the room that is kept in an absent rack](healing/absent-rack-lets-a-load-take-its-room.md) | loss | open |
| [Machines cloned from one image passed for one worker](healing/cloned-folders-share-an-id.md) | loss | 0.3.0 |
| [The healer deleted good copies in favour of damaged ones](healing/damaged-copy-displaces-good-one.md) | loss | 0.3.0 |
| [A disk that was replaced during maintenance was never healed](healing/disk-replaced-in-maintenance.md) | loss | 0.5.0 |
| [Other bytes under a document's name let the healer delete the blocks that it lists](healing/document-hidden-by-its-namesake.md) | loss | 0.3.0 |
| [A drain of one of three machines or racks ended the room for two losses](healing/drain-ends-the-room-for-two-losses.md) | loss | 0.6.0 |
| [Copies on a disk that has failed its test still counted](healing/failing-disk-still-counts.md) | loss | 0.5.0 |
| [A worker's folder was not synced into its parent](healing/folder-not-synced.md) | loss | 0.3.0 |
| [Copies on a disk whose syncs hang still counted](healing/hanging-disk-still-counts.md) | loss | 0.5.0 |
| [With several workers on a machine, last copies crawled beside large jobs](healing/last-copies-crawl-beside-sibling-workers.md) | loss | 0.6.0 |
| [A last copy beside workers in maintenance got no second one](healing/last-copy-beside-maintenance.md) | loss | 0.5.0 |
| [The last copy of a segment that nothing could rebuild counted as a spare](healing/last-segment-counts-as-a-spare.md) | loss | 0.6.0 |
| [A load was confirmed with no copy in a rack whose room was kept](healing/load-skips-the-smallest-rack.md) | loss | 0.6.0 |
| [Losses in a row took blocks that the links could have saved](healing/losses-in-a-row-take-blocks.md) | loss | 0.6.0 |
| [A machine that got a silent one's address still made the cluster forget that one](healing/moved-address-forgets-machine.md) | loss | 0.3.0 |
| [A host with a node for each disk held several copies of a block](healing/node-for-each-disk.md) | loss | 0.4.0 |
| [Nodes of one host at different addresses counted as several machines](healing/one-host-at-several-addresses.md) | loss | 0.5.0 |
| [Copies from a raised `--copies` were deleted by a lower flag](healing/raised-copies-deleted.md) | loss | 0.3.0 |
| [Beside large jobs, repairs got a few percent of the links](healing/repairs-starve-beside-jobs.md) | loss | 0.6.0 |
| [A rack with new disks never got its blocks back](healing/replaced-rack-gets-no-blocks.md) | loss | 0.6.0 |
| [While caches were read again, nothing else was healed](healing/reread-stops-healing.md) | loss | 0.5.0 |
| [A worker at another's old address made the cluster forget that machine](healing/reused-address-forgets-machine.md) | loss | 0.3.0 |
| [Damage on a shelf showed only when its document was needed](healing/shelves-are-never-checked.md) | loss | 0.5.0 |
| [Two running workers of one name counted as one machine](healing/two-workers-under-one-name.md) | loss | 0.3.0 |
| [A woken coordinator could undo a newer epoch](healing/unfenced-deletion-and-publication.md) | loss | 0.3.0 |
| [An unreadable sector was never healed](healing/unreadable-sector-never-healed.md) | loss | 0.3.0 |
| [An upload of thousands of parts held up its own healing, and lost confirmed parts](healing/upload-of-many-parts-is-not-healed.md) | loss | 0.6.0 |
| [Losses beside a job can take a block at twice the capacity](healing/worst-losses-beside-a-job.md) | loss | open |
| [Other bytes under a blob's name counted as a copy](healing/wrong-bytes-count-as-a-copy.md) | loss | 0.3.0 |
| [One wrong clock and one restart removed epochs that had a week to live](healing/wrong-clock-expires-epochs.md) | loss | 0.3.0 |
| [A restart forgot a silent worker](healing/silent-worker-forgotten.md) | wrong answer | 0.3.0 |
| [A read-only disk took all tries of each repair](healing/bad-disk-attracts-copies.md) | failure | 0.3.0 |
| [After two losses of three, an epoch of a cache could not be read](healing/cache-needs-half-of-the-machines.md) | failure | 0.6.0 |
| [A new worker did not rescue a cluster that caches had filled](healing/caches-never-even-out.md) | failure | 0.5.0 |
| [Copies after one loss, or for a drain, took the room for rebuilds](healing/copies-take-the-room-for-the-second-loss.md) | failure | 0.6.0 |
| [A damaged disk that turned read-only stopped reads and jobs](healing/damaged-read-only-disk.md) | failure | 0.3.0 |
| [The last free space of a dead machine counted for ever](healing/dead-machines-count-as-room.md) | failure | 0.6.0 |
| [A full cluster does not fill a machine again that returns from a drain](healing/emptied-machine-is-not-filled-again.md) | failure | open |
| [An epoch without spares is admitted without the room for its own rebuild](healing/epoch-admitted-without-its-own-room.md) | failure | 0.6.0 |
| [A worker that was heard once in 10 s was never healed or drained](healing/flapping-worker-never-healed.md) | failure | 0.5.0 |
| [A full cluster cannot rebuild the segments that lose their spares too](healing/full-cluster-loses-both-copies.md) | failure | 0.6.0 |
| [One full disk and one lost machine left an epoch unreadable](healing/full-disk-stops-rebuilds.md) | failure | 0.3.0 |
| [Full metadata disks kept a cache from being read again](healing/full-shelves-freeze-caches.md) | failure | 0.5.0 |
| [The room for rebuilds stopped the repairs that it was for](healing/kept-room-stops-repairs.md) | failure | 0.6.0 |
| [Beside one large machine, the room for rebuilds stopped loads](healing/large-disk-stops-loads.md) | failure | 0.3.0 |
| [On full disks, looks made way for each other for ever](healing/looks-make-way-for-each-other.md) | failure | 0.6.0 |
| [A WebDataset's lost keys came back only for a cache](healing/lost-keys-stay-lost.md) | failure | 0.5.0 |
| [Lost racks left no room to rebuild epochs without spares](healing/lost-racks-leave-no-room-to-rebuild.md) | failure | 0.5.0 |
| [A lost segment fitted on no disk, though together they had room](healing/lost-segment-fits-nowhere.md) | failure | 0.4.0 |
| [A missing source file held up a job long after it was back](healing/missing-file-waits-for-memory.md) | failure | 0.6.0 |
| [An empty machine in a new rack stopped all jobs](healing/new-rack-stops-all-jobs.md) | failure | 0.6.0 |
| [No room was kept to read a cache again](healing/no-room-to-read-a-cache-again.md) | failure | 0.6.0 |
| [Full disks left epochs without spares unreadable](healing/no-room-to-rebuild.md) | failure | 0.3.0 |
| [A rack that was full for a moment never got its copies](healing/rack-that-was-briefly-full.md) | failure | 0.4.0 |
| [One read-only disk of three stopped all documents](healing/read-only-disk-stops-documents.md) | failure | 0.3.0 |
| [A failed rebuild was never tried again](healing/rebuild-never-tried-again.md) | failure | 0.5.0 |
| [A rebuild on very slow links never ended](healing/rebuild-on-slow-links-never-ends.md) | failure | 0.3.0 |
| [Copies took the room for the next loss while a rebuild ran](healing/rebuilds-hide-the-room-for-the-next-loss.md) | failure | 0.6.0 |
| [Machines with new names counted twice](healing/regrouped-machines-unheard.md) | failure | 0.3.0 |
| [A removed cache's epoch was lost if its file was written again with the same bytes](healing/removed-cache-with-a-rewritten-file.md) | failure | 0.5.0 |
| [Reading a source again needed one roomy disk, and took the reserve](healing/rereading-and-full-disks.md) | failure | 0.5.0 |
| [A restart forgot the room for rebuilds](healing/restart-forgets-the-room-for-rebuilds.md) | failure | 0.6.0 |
| [A restart let a waiting load take the room for rebuilds](healing/restart-lets-a-load-take-the-room.md) | failure | 0.6.0 |
| [Room was kept for the average loss of equal disks and racks](healing/room-was-kept-for-the-average-loss.md) | failure | 0.6.0 |
| [Between two losses, epochs in place took the room for rebuilds](healing/second-copies-in-place-take-the-room.md) | failure | 0.6.0 |
| [After two losses, healing took the room for rebuilds](healing/second-copies-take-the-room-for-rebuilds.md) | failure | 0.5.0 |
| [One small disk stopped jobs and loads](healing/small-disk-stops-jobs-and-loads.md) | failure | 0.3.0 |
| [A smaller worker stopped every rebuild](healing/small-workers-cannot-rebuild.md) | failure | 0.3.0 |
| [A source was lost with the working folder, or when a link was turned](healing/source-depends-on-the-working-folder.md) | failure | 0.5.0 |
| [A source was read again with another part's options](healing/source-read-with-another-parts-options.md) | failure | 0.5.0 |
| [An unreadable folder was never healed](healing/unreadable-folder-never-healed.md) | failure | 0.3.0 |
| [A worker could not restart on a full disk](healing/worker-cannot-start-on-full-disk.md) | failure | 0.3.0 |
| [Workers could not read an ordinary zstd file again](healing/zstd-window-too-large-to-read-again.md) | failure | 0.5.0 |
| [A busy cluster never moved blocks to the fixed sets](healing/busy-cluster-never-regroups.md) | minor | 0.5.0 |
| [A cache whose document was lost everywhere gave no usable cause](healing/cache-without-its-index.md) | minor | 0.5.0 |
| [Healing all but stopped with many kept epochs or datasets](healing/healing-slow-with-many-epochs.md) | minor | 0.3.0 |
| [Leads on caches whose files move](healing/leads-on-moved-caches.md) | minor | not changed |
| [A moment without descriptors marked a disk as failing for good](healing/missing-file-marks-disk.md) | minor | 0.3.0 |
| [On two machines, moved copies were never deleted](healing/moved-copies-on-two-machines.md) | minor | 0.5.0 |
| [On full links, repairs began 20 s late](healing/repairs-begin-late-on-full-links.md) | minor | 0.6.0 |
| [No epoch was repaired until all had been looked at](healing/repairs-wait-for-all-looks.md) | minor | 0.6.0 |
| [The scrubber skipped a blob](healing/scrubber-skips-a-blob.md) | minor | 0.4.0 |
| [A stray file stopped reclaiming](healing/stray-file-stops-reclaiming.md) | minor | 0.3.0 |
| [Leftovers stayed after a survey that missed a worker, and lost epochs were retried without end](healing/tidy-after-a-missed-worker.md) | minor | 0.3.0 |

## inputs

| bug | severity | fixed in |
|---|---|---|
| [An argument in brackets was read as a list](inputs/an-argument-in-brackets-is-a-list.md) | wrong answer | 0.6.0 |
| [Rows with an escaped line break were cut in two](inputs/backslash-before-line-break.md) | wrong answer | 0.3.0 |
| [Bare partitions still lost their column under other names](inputs/bare-partitions-under-other-names.md) | wrong answer | 0.6.0 |
| [Binary data that was named as text was cut at each LF](inputs/binary-named-as-text.md) | wrong answer | 0.4.0 |
| [Shards that the user had compressed lost their format](inputs/compressed-shards-lose-format.md) | wrong answer | 0.3.0 |
| [Data beside a README vanished if Parquet lay in a subfolder](inputs/data-at-top-of-repository.md) | wrong answer | 0.3.0 |
| [Files that Databricks had overwritten were read](inputs/databricks-leftovers-are-read.md) | wrong answer | 0.5.0 |
| [A dataset in one JSON value became one record](inputs/dataset-as-one-json-value.md) | wrong answer | 0.3.0 |
| [Documents were cut at an EOS within them, though an index knew better](inputs/documents-torn-against-index.md) | wrong answer | 0.5.0 |
| [A glob took in earlier epochs if the data was itself an output](inputs/epochs-beside-an-output.md) | wrong answer | 0.3.0 |
| [A glob took in earlier epochs that lay one folder deeper](inputs/epochs-in-a-subfolder.md) | wrong answer | 0.3.0 |
| [A shell's glob took in earlier epochs that lay in a folder for each run](inputs/epochs-in-run-folders.md) | wrong answer | 0.3.0 |
| [Hugging Face's feature of a list was lost after a file of empty lists](inputs/feature-in-list-lost.md) | wrong answer | 0.3.0 |
| [Up to four lines that ended with CR became one record](inputs/few-foreign-lines-joined.md) | wrong answer | 0.3.0 |
| [A glob passed over dead links and hidden folders](inputs/glob-passes-dead-link.md) | wrong answer | 0.3.0 |
| [A glob took in an earlier epoch once one more output had arrived](inputs/glob-takes-epoch-of-some-outputs.md) | wrong answer | 0.3.0 |
| [A gzip download that stopped after a member was read short](inputs/gzip-read-short-after-a-member.md) | wrong answer | 0.6.0 |
| [A gzip file lost its unwritten members in silence](inputs/gzip-with-unwritten-members.md) | wrong answer | 0.5.0 |
| [A first row was taken for a header or a record in silence](inputs/header-or-record.md) | wrong answer | 0.3.0 |
| [An unfinished download lost records in silence](inputs/hole-of-zeros.md) | wrong answer | 0.5.0 |
| [A load in place judged files by their links' targets](inputs/in-place-judged-by-link-target.md) | wrong answer | 0.3.0 |
| [An incomplete output was accepted as an input](inputs/incomplete-output-as-input.md) | wrong answer | 0.3.0 |
| [A Parquet column became the index](inputs/index-named-like-column.md) | wrong answer | 0.3.0 |
| [An input vanished if a folder above it was named `_temporary`](inputs/input-below-temporary.md) | wrong answer | 0.3.0 |
| [Five kinds of input gave wrong records in silence](inputs/inputs-misread-in-silence.md) | wrong answer | 0.6.0 |
| [A torn JSON line swallowed the next record](inputs/jsonl-appended-after-crash.md) | wrong answer | 0.3.0 |
| [A shell's glob of several levels read a file twice](inputs/link-under-deeper-shell-glob.md) | wrong answer | 0.3.0 |
| [Megatron's partitions were read twice, and labels became documents](inputs/megatron-sets.md) | wrong answer | 0.5.0 |
| [Indexes and containers were shuffled as tokens](inputs/other-files-as-tokens.md) | wrong answer | 0.3.0 |
| [Tables in TFRecord or in text of other names lost their partitions](inputs/other-tables-lose-their-partitions.md) | wrong answer | 0.6.0 |
| [An output was read as an input without a look at its CRCs](inputs/output-as-input-ignores-crc.md) | wrong answer | 0.3.0 |
| [A shell's `data/*/*.jsonl` took in earlier outputs](inputs/output-under-deeper-shell-glob.md) | wrong answer | 0.3.0 |
| [A shell's glob took in earlier outputs](inputs/output-under-shell-glob.md) | wrong answer | 0.3.0 |
| [pandas read floats after `int64` was joined with `Int64`](inputs/pandas-integers-become-floats.md) | wrong answer | 0.3.0 |
| [Categories had other codes in each shard](inputs/parquet-category-codes.md) | wrong answer | 0.3.0 |
| [Tensors changed their shape in Parquet](inputs/parquet-extension-parameters.md) | wrong answer | 0.3.0 |
| [Every Parquet row got another row's id](inputs/parquet-range-index.md) | wrong answer | 0.3.0 |
| [Parquet with an unwritten stretch gave wrong values](inputs/parquet-with-a-hole.md) | wrong answer | 0.5.0 |
| [Time zones were joined, and list views became lists](inputs/parquet-zones-and-views.md) | wrong answer | 0.5.0 |
| [A partition's column was lost if the files lay in a subfolder](inputs/partition-above-input-lost.md) | wrong answer | 0.3.0 |
| [The advice for a partition mixed the test split into training](inputs/partition-advice-mixes-splits.md) | wrong answer | 0.3.0 |
| [Partitioned text that was read as lines lost its column](inputs/partitioned-lines-lose-a-column.md) | wrong answer | 0.6.0 |
| [Three kinds of partition lost or doubled a column](inputs/partitions-lose-or-double-a-column.md) | wrong answer | 0.6.0 |
| [pandas' range index was dropped if its name was a number](inputs/range-index-named-by-number.md) | wrong answer | 0.3.0 |
| [A read error put zeros into a record](inputs/read-error-becomes-zeros.md) | wrong answer | 0.5.0 |
| [A README made a whole input vanish beside Parquet](inputs/readme-hides-input.md) | wrong answer | 0.3.0 |
| [Records of several lines were torn apart](inputs/records-of-several-lines.md) | wrong answer | 0.4.0 |
| [New keys differed between one machine and a cluster](inputs/rekey-differs-on-cluster.md) | wrong answer | 0.3.0 |
| [New keys differed from those of 0.2.0](inputs/rekey-keys-changed.md) | wrong answer | 0.3.0 |
| [New keys tore samples that span two tars](inputs/rekey-tears-samples.md) | wrong answer | 0.3.0 |
| [A row that equalled the header was misjudged](inputs/row-equal-to-header.md) | wrong answer | 0.4.0 |
| [An object that marks a folder in S3 was read as a file](inputs/s3-folder-marker.md) | wrong answer | 0.3.0 |
| [One input reached the same file twice](inputs/same-file-twice.md) | wrong answer | 0.3.0 |
| [A second input let a shell's glob take in earlier epochs](inputs/second-input-hides-glob.md) | wrong answer | 0.3.0 |
| [A comma in a name was taken for the separator](inputs/separator-within-header-name.md) | wrong answer | 0.3.0 |
| [A shell's `data/**/` read each file once for every folder above it](inputs/shell-glob-of-folders-doubles.md) | wrong answer | 0.3.0 |
| [A shell's glob read Spark's leftovers as records](inputs/shell-glob-reads-leftovers.md) | wrong answer | 0.3.0 |
| [A shell's `epoch-0/*` made records of the manifest and the index](inputs/shell-glob-reads-own-index.md) | wrong answer | 0.3.0 |
| [Training and test splits were mixed](inputs/splits-mixed.md) | wrong answer | 0.3.0 |
| [A table that was cut short, or joined without a line end, was read](inputs/table-cut-or-glued.md) | wrong answer | 0.5.0 |
| [Hudi and Delta tables were read with their deleted rows](inputs/table-log-above-input.md) | wrong answer | 0.5.0 |
| [A link in a tar left a sample without its data](inputs/tar-link-leaves-sample-short.md) | wrong answer | 0.3.0 |
| [A tar of tars gave one sample for each](inputs/tar-of-tars.md) | wrong answer | 0.3.0 |
| [Text that was cut by `split -b` had torn lines](inputs/text-split-by-size.md) | wrong answer | 0.3.0 |
| [Tokens of two widths were mixed](inputs/tokens-of-two-widths.md) | wrong answer | 0.3.0 |
| [A quoted TSV field was cut if each of its lines had all columns](inputs/tsv-field-with-all-columns.md) | wrong answer | 0.3.0 |
| [`--format tsv` tore a header that had a quoted line break](inputs/tsv-header-with-line-break.md) | wrong answer | 0.3.0 |
| [A quoted TSV field was cut before an indented line](inputs/tsv-indented-second-line.md) | wrong answer | 0.3.0 |
| [`--format tsv` tore the quoted line breaks of a table with one column](inputs/tsv-of-one-column-torn.md) | wrong answer | 0.3.0 |
| [Rows of empty fields were dropped from tables with tabs](inputs/tsv-row-of-empty-fields.md) | wrong answer | 0.3.0 |
| [Shards that the manifest did not list were read unchecked](inputs/unlisted-shards-as-input.md) | wrong answer | 0.3.0 |
| [UTF-16 without a mark was cut at its LF bytes](inputs/utf16-without-mark.md) | wrong answer | 0.3.0 |
| [Tokens of 32 bits passed as two of 16 after a long first document](inputs/wider-tokens-after-long-document.md) | wrong answer | 0.5.0 |
| [No Parquet could be read from a bucket named `data`](inputs/bucket-named-data.md) | failure | 0.5.0 |
| [A list of `ClassLabel` was refused beside a file of empty lists](inputs/class-names-beside-empty-lists.md) | failure | 0.3.0 |
| [Parquet files that pyarrow reads together were refused](inputs/compatible-parquet-refused.md) | failure | 0.3.0 |
| [Concatenated tars were refused with a false cause](inputs/concatenated-tars-refused.md) | failure | 0.5.0 |
| [A Parquet page without values was taken for the end of its column](inputs/empty-parquet-page.md) | failure | 0.3.0 |
| [llm.c's files lost their last document](inputs/llmc-loses-last-documents.md) | failure | 0.5.0 |
| [`csv` and `csv:semicolon` were never mixed](inputs/named-separator-refused.md) | failure | 0.3.0 |
| [One ordinary part got its whole folder refused](inputs/one-part-refuses-folder.md) | failure | 0.4.0 |
| [Ordinary text was refused, even eshuf's own output](inputs/ordinary-text-refused.md) | failure | 0.3.0 |
| [Two different outputs were refused because they had as many records](inputs/outputs-of-equal-size-refused.md) | failure | 0.3.0 |
| [A glob is refused if one of its outputs has all its records in the others](inputs/overlapping-outputs-refused.md) | failure | 0.4.0 |
| [pandas could not read shards that were partitioned by an `Int64` column](inputs/pandas-partition-type.md) | failure | 0.3.0 |
| [New keys were refused for pictures of two kinds](inputs/rekey-refuses-mixed-pictures.md) | failure | 0.3.0 |
| [Checks for damage refused sound files](inputs/sound-files-taken-for-damaged.md) | failure | 0.6.0 |
| [Sound tables were refused as torn](inputs/sound-tables-refused.md) | failure | 0.3.0 |
| [An output and another source were refused although each had its weight](inputs/weighted-inputs-taken-for-a-glob.md) | failure | 0.3.0 |
| [fairseq's sound index was called damaged](inputs/fairseq-index-called-damaged.md) | minor | 0.5.0 |
| [Prose in folders such as `lang=en` was refused as a table](inputs/prose-in-partitions-refused.md) | minor | 0.6.0 |
| [A wide CSV header failed obscurely](inputs/wide-header-fails-obscurely.md) | minor | 0.3.0 |

## jobs

| bug | severity | fixed in |
|---|---|---|
| [A commit counted a worker that had come back with an old folder](jobs/commit-counts-old-folder.md) | loss | 0.3.0 |
| [A commit counted copies on silent machines](jobs/commit-counts-silent-machines.md) | loss | 0.3.0 |
| [A commit counted copies that no document listed](jobs/commit-counts-unlisted-copies.md) | loss | 0.3.0 |
| [A job committed with one copy on a cache whose root was withdrawn](jobs/commit-leans-on-a-withdrawn-cache.md) | loss | 0.5.0 |
| [A job committed on an old count of copies, or failed while it waited](jobs/commit-on-a-stale-count.md) | loss | 0.3.0 |
| [An epoch committed with two copies when the third fitted nowhere](jobs/commit-with-two-copies-when-full.md) | loss | 0.3.0 |
| [One lost disk destroyed an epoch of files in place](jobs/in-place-without-spares.md) | loss | 0.5.0 |
| [A read-only request for spares got a job without them](jobs/read-only-request-lacks-spares.md) | wrong answer | 0.3.0 |
| [A commit and `wait --all-copies` counted files that had vanished](jobs/vanished-files-count-as-copies.md) | wrong answer | 0.6.0 |
| [One bad disk failed or stopped jobs on several WebDataset datasets](jobs/bad-disk-stops-key-check.md) | failure | 0.3.0 |
| [A job on a cache failed while the only machines with its mount rebooted](jobs/cache-job-fails-while-its-mounts-reboot.md) | failure | 0.5.0 |
| [One hung disk stopped every job on a cache](jobs/cache-waits-for-a-hung-disk.md) | failure | 0.5.0 |
| [Thirty teams made a large cluster collapse](jobs/collapse-under-many-teams.md) | failure | 0.3.0 |
| [A job failed if its commit could not store its document for two minutes](jobs/commit-gives-up-after-two-minutes.md) | failure | 0.3.0 |
| [A disk that drops writes fails jobs](jobs/disk-drops-writes.md) | failure | open |
| [A job was refused for disks that had not been heard of](jobs/false-can-never-fit.md) | failure | 0.3.0 |
| [Full workers kept their seats](jobs/full-workers-keep-their-seats.md) | failure | 0.3.0 |
| [A job beside a hanging disk waited for disk space](jobs/hanging-disk-is-called-full.md) | failure | 0.6.0 |
| [One hanging disk among three machines stopped every job](jobs/hung-disk-of-three-stops-jobs.md) | failure | 0.3.0 |
| [One folder that hung stopped the work in its neighbours](jobs/hung-folder-stops-neighbours.md) | failure | 0.3.0 |
| [A hung mount held up other jobs and all rebuilds](jobs/hung-mount-holds-up-others.md) | failure | 0.3.0 |
| [Many jobs on a mount that hangs held up another team's job](jobs/hung-mount-jobs-keep-their-room.md) | failure | 0.3.0 |
| [A job on an in-place file with an unreadable sector never ended](jobs/in-place-bad-sector-never-ends.md) | failure | 0.3.0 |
| [A cached page hid a mount's outage, and an in-place job failed](jobs/in-place-cached-page-hides-outage.md) | failure | 0.3.0 |
| [An in-place job failed while the only worker that saw its files was silent](jobs/in-place-job-fails-while-reader-restarts.md) | failure | 0.3.0 |
| [A mapped page hid a mount's outage, and an in-place job failed](jobs/in-place-mapped-page-hides-outage.md) | failure | 0.3.0 |
| [A job gave up blocks whose holders were only rebooting](jobs/job-calls-moved-blocks-lost.md) | failure | 0.5.0 |
| [A job failed after 90 s without any holder of a block](jobs/job-fails-after-long-absence.md) | failure | 0.3.0 |
| [A job failed when it had given way a hundred times](jobs/job-fails-after-many-give-ways.md) | failure | 0.3.0 |
| [A job gave up input that would have come back](jobs/job-gives-up-intact-input.md) | failure | 0.5.0 |
| [A job gave way every 10 s beside one full disk](jobs/job-gives-way-for-its-document.md) | failure | 0.3.0 |
| [A job that gave way twice kept its segments, and waited for their space](jobs/job-that-gave-way-twice-keeps-segments.md) | failure | 0.3.0 |
| [Two large jobs took the turn from each other for ever](jobs/large-jobs-take-the-turn-for-ever.md) | failure | 0.6.0 |
| [While most workers stalled for long, no job committed](jobs/long-stalls-stop-all-jobs.md) | failure | 0.5.0 |
| [A job that named 2,000 datasets could not be submitted on a busy machine](jobs/many-names-outlast-submit.md) | failure | 0.3.0 |
| [A job on a missing in-place file never failed beside unlike workers](jobs/missing-file-beside-unlike-workers.md) | failure | 0.3.0 |
| [One missing mount left a job to the largest worker alone](jobs/missing-mount-leaves-largest-worker.md) | failure | 0.3.0 |
| [A job without a source stood aside for ever](jobs/no-source-taken-for-a-hanging-one.md) | failure | 0.4.0 |
| [One machine without the mount failed every in-place job](jobs/one-missing-mount-fails-jobs.md) | failure | 0.3.0 |
| [An expired credential failed a job for good](jobs/refusal-taken-for-a-lost-source.md) | failure | 0.5.0 |
| [A small dataset that was repeated often waited for ever for room](jobs/repeated-block-fits-no-disk.md) | failure | 0.5.0 |
| [A rolling remount failed an in-place job](jobs/rolling-remount-fails-job.md) | failure | 0.3.0 |
| [Runs went round among workers that no longer held their blocks](jobs/runs-follow-old-holders.md) | failure | 0.4.0 |
| [On tmpfs, runs of a job in waves overwrote each other](jobs/runs-overwrite-each-other-in-spare-files.md) | failure | 0.4.0 |
| [On equally slow disks, a job kept redoing its work](jobs/slow-disks-derail-waves.md) | failure | 0.5.0 |
| [A job on slow disks could not commit](jobs/slow-disks-never-commit.md) | failure | 0.3.0 |
| [A job could take minutes to get round a machine that reached only some others](jobs/slow-way-round-a-feud.md) | failure | 0.5.0 |
| [A smaller worker failed jobs](jobs/small-worker-fails-a-job.md) | failure | 0.3.0 |
| [Two short outages failed a job](jobs/two-short-outages-fail-a-job.md) | failure | 0.3.0 |
| [A worker that was heard but could not be reached failed jobs on three machines](jobs/unreachable-worker-fails-job.md) | failure | 0.3.0 |
| [A job ran for ever if no copy of a block could be read](jobs/unreadable-block-hangs-a-job.md) | failure | 0.3.0 |
| [A job in waves kept out the reading that it waited for](jobs/waves-shut-out-a-reread.md) | failure | 0.4.0 |
| [In waves, brief stalls of different workers add up (open)](jobs/brief-stalls-add-up.md) | minor | open |
| [A job committed although a segment was known to be lost](jobs/commit-beside-a-lost-segment.md) | minor | 0.5.0 |
| [On disks that seek, the commit gave up sound workers](jobs/commit-fails-workers-that-seek.md) | minor | 0.5.0 |
| [A commit tried every block on a machine that could fetch none](jobs/commit-tries-every-block-in-vain.md) | minor | 0.4.0 |
| [After a takeover, a job in waves crawls at its slow senders](jobs/crawl-after-a-takeover.md) | minor | open |
| [A coordinator that was cut off a third time kept its jobs](jobs/cut-off-coordinator-keeps-its-jobs.md) | minor | 0.5.0 |
| [A worker that was cut off from some others made one of them a suspect](jobs/cut-off-worker-makes-another-a-suspect.md) | minor | 0.6.0 |
| [A failed cut held up a worker's event loop](jobs/failed-cut-cancels-its-neighbours.md) | minor | 0.4.0 |
| [On slow links, a job's first pulls made a worker seem gone](jobs/first-pulls-silence-a-worker.md) | minor | 0.5.0 |
| [A job in waves waits for minutes if half of the disks hang](jobs/half-of-the-disks-hang.md) | minor | open |
| [The heir that seemed quickest ended last](jobs/heirs-are-chosen-by-chance-leads.md) | minor | 0.6.0 |
| [A large mixture was read and written twice](jobs/large-sample-takes-two-passes.md) | minor | 0.5.0 |
| [A late worker's runs were given up again and again](jobs/late-worker-better-than-itself.md) | minor | 0.4.0 |
| [On evenly slow links, workers are taken for late](jobs/long-pulls-make-workers-late.md) | minor | 0.6.0 |
| [A job sought moved blocks on machines that had vanished](jobs/moved-block-sought-on-vanished-holders.md) | minor | 0.6.0 |
| [Runs stayed on a dead worker that had just answered](jobs/runs-stayed-on-a-worker-that-had-just-answered.md) | minor | 0.6.0 |
| [On slow disks, the healer's question about a dataset derailed a job](jobs/slow-listing-derails-a-job.md) | minor | 0.5.0 |
| [A worker with slow cores was taken back again and again](jobs/slow-worker-is-taken-back.md) | minor | 0.5.0 |
| [Small jobs in a crowd made healthy workers suspects](jobs/small-jobs-make-suspects.md) | minor | 0.4.0 |
| [Workers that hardly run set a job's pace (open)](jobs/starved-workers-set-the-pace.md) | minor | open |
| [A takeover at the commit repeated most of a job](jobs/takeover-at-the-commit-repeats-the-job.md) | minor | 0.6.0 |
| [After a takeover, a task that is nearly done is split](jobs/takeover-splits-a-task-that-is-nearly-done.md) | minor | 0.6.0 |
| [Verdicts on slow receivers flickered](jobs/verdicts-on-receivers-flicker.md) | minor | 0.4.0 |

## loads

| bug | severity | fixed in |
|---|---|---|
| [A cache was confirmed with its document on one shelf](loads/cache-confirmed-on-one-shelf.md) | loss | 0.5.0 |
| [A cache of a file that only one machine saw was confirmed](loads/cache-that-one-machine-sees.md) | loss | 0.5.0 |
| [The last part confirmed a dataset whose earlier parts had lost copies](loads/join-counts-no-copies.md) | loss | 0.3.0 |
| [WebDataset keys were confirmed with too few copies](loads/keys-lack-copies.md) | loss | 0.3.0 |
| [A permit that came late could delete a copy that another load counted](loads/late-permit-deletes-a-counted-copy.md) | loss | 0.5.0 |
| [A load counted the copies on a disk that was known to be dead](loads/load-counts-dead-disk.md) | loss | 0.3.0 |
| [A load counted the copies on a disk that had died seconds before](loads/load-counts-disk-that-just-died.md) | loss | 0.5.0 |
| [A load counted the copies on a slow disk that had just died](loads/load-counts-slow-disk-that-died.md) | loss | 0.5.0 |
| [A load counted receipts for blocks that were gone](loads/load-counts-stale-receipts.md) | loss | 0.3.0 |
| [A load settled for the machines that answered](loads/load-settles-for-machines-heard.md) | loss | 0.3.0 |
| [A moved cache could not be read again](loads/moved-cache-keeps-old-offsets.md) | loss | 0.6.0 |
| [A stored part was confirmed with one copy, if another part was in place](loads/part-beside-one-in-place-counts-no-copies.md) | loss | 0.6.0 |
| [A repair could end with copies on a drained worker](loads/repair-counts-drained-copies.md) | loss | 0.5.0 |
| [A repeated load succeeded while the dataset had one copy of three](loads/repeated-load-confirms-one-copy.md) | loss | 0.5.0 |
| [A repeated load said "Already have" of a dataset that had lost records](loads/repeated-load-hides-loss.md) | loss | 0.3.0 |
| [A repeated load said "Already have" although blocks had no copy](loads/repeated-load-trusts-vanished-files.md) | loss | 0.6.0 |
| [A load's test of disks passes a holder that has just died](loads/seal-ignores-a-refused-call.md) | loss | 0.5.0 |
| [Two images with other records were taken for one](loads/images-are-taken-for-one.md) | wrong answer | 0.6.0 |
| [Records in another order passed for the same](loads/reload-in-other-order.md) | wrong answer | 0.3.0 |
| [The same files were loaded as two parts](loads/same-files-as-two-parts.md) | wrong answer | 0.3.0 |
| [A file's size and time stood for its content](loads/size-and-time-stand-for-content.md) | wrong answer | 0.6.0 |
| [A paused helper held up a load or an export of Parquet for good](loads/a-paused-helper-holds-up-its-worker.md) | failure | 0.6.0 |
| [A store that was away for less than a minute ended a load](loads/a-store-that-is-away-ends-a-load.md) | failure | 0.4.0 |
| [The administrator's local files are no source](loads/administrators-files-are-no-source.md) | failure | open |
| [`shuffle --cluster` failed on some files, loaded inputs in turn, and waited without a word](loads/cluster-shuffle-loads-badly.md) | failure | 0.6.0 |
| [A failing load ended another of its name](loads/failed-load-ends-another.md) | failure | 0.3.0 |
| [A load or a job was refused on old news of the disks](loads/final-answers-on-old-news.md) | failure | 0.5.0 |
| [One worker's hung disk stopped loads that workers read](loads/hung-disk-stops-loads.md) | failure | 0.3.0 |
| [One compressed file filled every disk](loads/large-file-fills-every-disk.md) | failure | 0.6.0 |
| [A read-only disk failed the last part of a WebDataset](loads/last-part-cannot-read-keys.md) | failure | 0.3.0 |
| [The last part of a WebDataset cache sought keys on a lost worker](loads/last-part-seeks-keys-on-a-lost-worker.md) | failure | 0.6.0 |
| [A load kept calling a worker whose disk was known to hang](loads/load-calls-a-hung-disk.md) | failure | 0.3.0 |
| [A load gave up after 60 s without a coordinator](loads/load-gives-up-after-a-minute.md) | failure | 0.3.0 |
| [A load gave up without a last try](loads/load-gives-up-without-a-last-try.md) | failure | 0.3.0 |
| [One lost worker failed a load of tars as a cache](loads/lost-worker-fails-a-load-of-tars.md) | failure | 0.6.0 |
| [A load in parts could not end while a holder was in maintenance](loads/maintenance-fails-a-load-in-parts.md) | failure | 0.5.0 |
| [New checks of input refused to repair what an earlier release had loaded](loads/new-checks-refuse-a-repair.md) | failure | 0.5.0 |
| [A damaged dataset of 0.2.0 could not be repaired](loads/old-dataset-cannot-be-repaired.md) | failure | 0.5.0 |
| [Brief pauses fill the disks with a piped load's surplus copies](loads/pauses-fill-a-piped-loads-disks.md) | failure | 0.5.0 |
| [A load from a pipe got its lost copies back only at its end](loads/piped-load-mends-only-at-its-end.md) | failure | 0.5.0 |
| [A piped load is not mended for a holder that is back at once with an old disk](loads/piped-load-misses-a-quick-return.md) | failure | 0.5.0 |
| [A repeated load counted a copy that the healer had moved](loads/repair-trusts-a-moved-copy.md) | failure | 0.6.0 |
| [A repair that loses a worker waits for the healer](loads/repair-waits-for-the-healer.md) | failure | 0.5.0 |
| [A repeated load failed beside a maintenance, or for another part's losses](loads/repeated-load-waits-for-too-much.md) | failure | 0.5.0 |
| [One slow disk among three machines failed loads](loads/slow-disk-fails-loads.md) | failure | 0.3.0 |
| [A load on a slow, steady link failed](loads/slow-link-fails-load.md) | failure | 0.3.0 |
| [Syncs of 5 s failed loads that need that machine](loads/slow-syncs-fail-loads.md) | failure | 0.5.0 |
| [One download that trickled stalled a load](loads/trickling-download-stalls-a-load.md) | failure | 0.6.0 |
| [Two faults minutes apart ended a load that made progress](loads/two-faults-end-a-load.md) | failure | 0.3.0 |
| [Saving a document waited 40 s for a worker that was long back](loads/document-waits-for-a-rebooted-worker.md) | minor | 0.4.0 |
| [A piped load kept the copies that its failed calls had left](loads/failed-call-leaves-a-copy.md) | minor | 0.6.0 |
| [A load that ends in its last step keeps its name](loads/load-keeps-its-name.md) | minor | open |
| [A load onto full disks waited without a word](loads/load-onto-full-disks-says-nothing.md) | minor | 0.6.0 |
| [A load lost a second for block after block](loads/load-slow-beside-a-feud.md) | minor | 0.4.0 |
| [Parts that load at once give up sound copies](loads/parts-give-up-sound-copies.md) | minor | 0.4.0 |
| [A load that was paused for minutes blamed a disk that had long recovered](loads/paused-load-blames-a-disk.md) | minor | 0.3.0 |
| [A load that had been paused was said to be denied](loads/paused-load-said-to-be-denied.md) | minor | 0.3.0 |
| [A piped load replaced a lost copy one round late](loads/pipe-mends-by-an-old-grant.md) | minor | 0.6.0 |
| [A piped load kept the copies whose receipts it never got](loads/piped-load-keeps-unanswered-copies.md) | minor | 0.6.0 |
| [A refused load waits for its idle pipe](loads/refused-load-waits-for-its-pipe.md) | minor | 0.6.0 |
| [A refused part's blocks stay while another part loads](loads/refused-part-keeps-its-blocks.md) | minor | open |
| [The same columns of a wider table were called different records](loads/wider-table-is-called-different.md) | minor | 0.6.0 |

## memory

| bug | severity | fixed in |
|---|---|---|
| [`shuffle --after FOLDER` passed `--memory`](memory/after-a-folder-passes-memory.md) | failure | 0.5.0 |
| [Default memory ignored `memory.high`](memory/cgroup-limits-ignored.md) | failure | 0.3.0 |
| [Every epoch held its own dictionaries](memory/dictionaries-in-every-epoch.md) | failure | 0.3.0 |
| [A large file named manifest.json took a coordinator's memory](memory/export-reads-a-huge-manifest.md) | failure | 0.3.0 |
| [Workers with few descriptors stalled jobs and healing](memory/few-descriptors-stall-workers.md) | failure | 0.5.0 |
| [`get` aborted when it ran out of descriptors](memory/get-aborts-without-descriptors.md) | failure | 0.5.0 |
| [Idle connections took a server's last descriptors](memory/idle-connections-take-descriptors.md) | failure | 0.3.0 |
| [In-place records of the promised size failed after memory was lowered](memory/in-place-records-after-lower-memory.md) | failure | 0.3.0 |
| [WebDataset keys did not fit after memory was lowered](memory/keys-after-lower-memory.md) | failure | 0.3.0 |
| [A large categorical passed `--memory` before it was refused](memory/large-categorical-passes-memory.md) | failure | 0.5.0 |
| [Listing very many blobs of one dataset aborted a worker](memory/listing-many-blobs-aborts-a-worker.md) | failure | 0.3.0 |
| [`shuffle` passed `--memory` before it said that it was too little](memory/listing-passes-memory.md) | failure | 0.3.0 |
| [A long marker of Databricks took `shuffle` past its memory](memory/long-marker-passes-memory.md) | failure | 0.5.0 |
| [The manifest of an earlier output passed `--memory`](memory/manifest-of-an-input-passes-memory.md) | failure | 0.5.0 |
| [A task listed too many blocks](memory/many-blocks-in-one-task.md) | failure | 0.3.0 |
| [A reply about thousands of runs aborted a worker](memory/many-runs-abort-a-worker.md) | failure | 0.3.0 |
| [`shuffle` of many tars passed the memory that it had asked for](memory/many-tars-pass-memory.md) | failure | 0.3.0 |
| [`shuffle` refused inputs that fit in its memory](memory/memory-refused-too-soon.md) | failure | 0.3.0 |
| [A million shards took a coordinator's memory, and kept `verify` busy for minutes](memory/million-shards.md) | failure | 0.3.0 |
| [Mixed work took workers past their memory](memory/mixed-work-passes-memory.md) | failure | 0.3.0 |
| [Parquet with many nulls passes the memory of writers and readers](memory/nulls-swell-row-groups.md) | failure | 0.5.0 |
| [Parquet with very many nulls passed the memory](memory/parquet-nulls-pass-the-memory.md) | failure | 0.5.0 |
| [Runs used up a worker's descriptors](memory/runs-use-up-descriptors.md) | failure | 0.3.0 |
| [`shuffle` passed `--memory` with many files, shards or row groups, and with large Parquet rows](memory/shuffle-passes-its-memory.md) | failure | 0.3.0 |
| [The healer named every block that a large load had sent](memory/strays-of-a-large-load.md) | failure | 0.4.0 |
| [Stalled TLS downloads took a worker past its memory](memory/tls-downloads-pass-memory.md) | failure | 0.3.0 |
| [Two types of one name shared a destructor](memory/two-types-of-one-name.md) | failure | 0.6.0 |
| [`verify` started a thread for each core of the machine](memory/verify-ignores-cpu-limits.md) | failure | 0.3.0 |

## metadata

| bug | severity | fixed in |
|---|---|---|
| [An etcd member that skipped every write went unnoticed](metadata/etcd-member-stands-still.md) | loss | 0.3.0 |
| [An abandoned attempt undid later requests](metadata/late-attempt-undoes-later-requests.md) | loss | 0.3.0 |
| [Five metadata hosts lost writes to two bad disks](metadata/late-fifth-host-loses-writes.md) | loss | 0.6.0 |
| [A member erased its metadata to join another cluster](metadata/metadata-erased-by-another-cluster.md) | loss | 0.3.0 |
| [A new cluster stored its data on another cluster's workers](metadata/new-cluster-takes-running-workers.md) | loss | 0.6.0 |
| [A host with another accepted etcd dropped its data, and could not rejoin](metadata/older-etcd-drops-data.md) | loss | 0.3.0 |
| [One flipped bit on one etcd member deleted data, or changed a seed](metadata/one-etcd-member-believed.md) | loss | 0.3.0 |
| [A request whose answer was lost acted twice](metadata/repeated-request-acts-twice.md) | loss | 0.3.0 |
| [A reused id of an attempt destroyed another epoch](metadata/reused-attempt-id.md) | loss | 0.6.0 |
| [A cluster that was once restored displaced newer metadata](metadata/stale-restore-displaces-metadata.md) | loss | 0.3.0 |
| [A write could be confirmed by an etcd of its own](metadata/write-confirmed-by-a-stranger.md) | loss | 0.3.0 |
| [One replacement of a metadata host in ten still left silent workers](metadata/late-coordinator-lists-replaced-worker.md) | wrong answer | 0.3.0 |
| [A repeated request created its team, token or job again](metadata/repeated-creation-acts-twice.md) | wrong answer | 0.3.0 |
| [Replacing a metadata host left a silent worker](metadata/replaced-host-leaves-silent-worker.md) | wrong answer | 0.3.0 |
| [`health` said "3 of 3 voting" of five voters](metadata/voters-that-health-did-not-count.md) | wrong answer | 0.6.0 |
| [Writes landed in another cluster's etcd](metadata/writes-land-in-another-etcd.md) | leak | 0.6.0 |
| [One damaged etcd file kept two sound members from a quorum](metadata/ending-etcd-keeps-cluster-down.md) | failure | 0.3.0 |
| [A restarted etcd member dropped its data although there was no room for the copy](metadata/etcd-member-drops-data-on-full-disk.md) | failure | 0.3.0 |
| [An etcd member ran without ever serving](metadata/etcd-member-never-serves.md) | failure | 0.3.0 |
| [Hosts that listed each other in different orders never founded etcd](metadata/hosts-in-another-order-never-found.md) | failure | 0.6.0 |
| [A second host's forced start closed the teams again](metadata/late-forced-start-closes-twice.md) | failure | 0.6.0 |
| [A left-over `resume-anyway` forced a later start](metadata/left-over-file-forces-a-start.md) | failure | 0.6.0 |
| [A node refused a new cluster as one of etcd 3.0](metadata/new-cluster-has-etcd-3.0.md) | failure | 0.3.0 |
| [Two sound etcd members elect no leader after a stop just after a promotion](metadata/no-leader-after-promotion.md) | failure | 0.3.0 |
| [eshuf's own data filled the disk that it shares with etcd](metadata/own-data-starves-etcd.md) | failure | 0.3.0 |
| [Three of five members waited for each other for good](metadata/rejoin-waits-for-most-hosts.md) | failure | 0.3.0 |
| [A replaced host that named itself kept evicting its replacement](metadata/replaced-host-believes-itself.md) | failure | 0.3.0 |
| [A replaced host took its place back while its replacement was down](metadata/replaced-host-boots-beside-a-stopped-replacement.md) | failure | 0.5.0 |
| [A replaced metadata host kept evicting its replacement](metadata/replaced-host-evicts-replacement.md) | failure | 0.3.0 |
| [A replaced host with its real address in `/etc/hosts` kept evicting its replacement](metadata/replaced-host-with-own-hosts-line.md) | failure | 0.3.0 |
| [A replaced metadata host lost its etcd quota](metadata/replacement-loses-etcd-quota.md) | failure | 0.3.0 |
| [On several hosts, a full etcd refused writes for ever](metadata/space-alarm-stays-on-several-hosts.md) | failure | 0.6.0 |
| [The recipe `vote-empty` could wait for ever](metadata/vote-empty-never-ends.md) | failure | 0.3.0 |
| [Hundreds of wide jobs stopped healing and listings](metadata/wide-jobs-stop-listings.md) | failure | 0.5.0 |
| [With hundreds of wide tables, a metadata host did not rejoin, and `backup` failed](metadata/wide-tables-stop-rejoin-and-backup.md) | failure | 0.3.0 |
| [A host took its own rejoining for a replacement](metadata/own-rejoin-taken-for-a-replacement.md) | minor | 0.6.0 |
| [A replaced host could leave one process running](metadata/replaced-host-leaves-a-process.md) | minor | 0.3.0 |
| [Looking for epochs to trim read every series](metadata/trimming-reads-all-series.md) | minor | 0.6.0 |

## operating

| bug | severity | fixed in |
|---|---|---|
| [A downgrade with a damaged identity file deleted newer blobs](operating/downgrade-with-damaged-identity.md) | loss | 0.3.0 |
| [A coordinator of 0.4.0 joined an upgraded cluster, and removed an epoch](operating/old-coordinator-becomes-janitor.md) | loss | 0.5.0 |
| [A new machine inherited a drain that 0.2.0 had made](operating/old-drain-inherited.md) | loss | 0.3.0 |
| [A folder of 0.5.0 joined the first cluster that started it](operating/old-folder-joins-any-cluster.md) | loss | 0.6.0 |
| [0.4.0 ran on folders that later code had used](operating/old-release-runs-on-new-folders.md) | loss | 0.5.0 |
| [`/readyz` passed while `health` names a cache's lost source](operating/probe-passes-beside-a-lost-source.md) | loss | 0.6.0 |
| [`cluster up` on a copied folder took loads from the running cluster](operating/up-on-a-copied-folder.md) | loss | 0.3.0 |
| [Upgrading from 0.1.0 one node at a time removed another seed's epoch, and hung a request](operating/upgrade-one-node-at-a-time.md) | loss | 0.3.0 |
| [An upgrade undrained the workers that it renamed](operating/upgrade-undrains-renamed-workers.md) | loss | 0.3.0 |
| [`health` passed a certificate that had the node's address only as a name](operating/certificate-with-address-as-name.md) | wrong answer | 0.3.0 |
| [`all_copies` stayed true beside a disk that had failed](operating/count-outlasts-a-disk.md) | wrong answer | 0.5.0 |
| [`health` passed while an expired certificate failed reads](operating/expired-certificate-passes-health.md) | wrong answer | 0.3.0 |
| [`health` never noticed a deleted object in a distant store](operating/health-drops-slow-checks.md) | wrong answer | 0.5.0 |
| [`health` passed for two seconds after a host had stopped](operating/health-from-before-a-restart.md) | wrong answer | 0.3.0 |
| [`health` passed while another coordinator's disk was full](operating/health-misses-a-full-coordinator.md) | wrong answer | 0.5.0 |
| [`health` passed just after `--copies` was raised](operating/health-passes-after-copies-are-raised.md) | wrong answer | 0.5.0 |
| [`health` passed beside a worker that got no large packets, or whose download port was blocked](operating/health-passes-beside-network-faults.md) | wrong answer | 0.5.0 |
| [After a restore, `health` passed beside orphans](operating/health-passes-beside-orphans.md) | wrong answer | 0.5.0 |
| [`health` passed while most disks hang](operating/health-passes-while-most-disks-hang.md) | wrong answer | 0.3.0 |
| [`health` passed while the metadata was lost](operating/health-passes-without-orphans.md) | wrong answer | 0.5.0 |
| [`health` passed while etcd refused loads for space](operating/health-while-etcd-is-full.md) | wrong answer | 0.3.0 |
| [`health` passed with a certificate that is not yet valid](operating/health-with-certificate-not-yet-valid.md) | wrong answer | 0.3.0 |
| [`health` passed with a certificate that clients refuse](operating/health-with-unusable-certificate.md) | wrong answer | 0.3.0 |
| [A dataset without its document counted as whole](operating/lost-document-counts-as-whole.md) | wrong answer | 0.4.0 |
| [Lost metadata raised no critical alert](operating/lost-metadata-has-no-critical-alert.md) | wrong answer | 0.5.0 |
| [`/readyz` passed during a restore](operating/readyz-during-a-restore.md) | wrong answer | 0.5.0 |
| [`eshuf workers` named the wrong worker as slowest](operating/wrong-worker-named-slowest.md) | wrong answer | 0.4.0 |
| [Two stored formats had one number](operating/two-formats-had-one-number.md) | leak | 0.6.0 |
| [A command gave up at once on a cluster that had answered it](operating/a-greeting-did-not-count-as-an-answer.md) | failure | 0.4.0 |
| [A load waited 105 s for a paused coordinator, though another one worked](operating/answer-vouches-for-another-coordinator.md) | failure | 0.6.0 |
| [An empty chunked body that came in pieces aborted any server](operating/chunked-body-aborts-server.md) | failure | 0.3.0 |
| [A node with `--machine` and a full disk did not start after the upgrade](operating/full-disk-stops-an-upgraded-node.md) | failure | 0.5.0 |
| [A full standard error aborted a command](operating/full-standard-error-aborts.md) | failure | 0.3.0 |
| [Going back after an upgrade of one node at a time gave no quorum](operating/going-back-after-rolling-upgrade.md) | failure | 0.3.0 |
| [After an upgrade from 0.1.0, `health` answered "bad JSON request"](operating/health-fails-on-report-of-0-1-0.md) | failure | 0.3.0 |
| [One expired certificate made a brief outage final](operating/one-bad-certificate-ends-commands.md) | failure | 0.5.0 |
| [A coordinator's `/readyz` passed while it could take no job](operating/ready-coordinator-takes-no-job.md) | failure | 0.6.0 |
| [A requeued Slurm job could not start](operating/requeued-slurm-job.md) | failure | 0.3.0 |
| [A node that restarts at once after `kill -9` can find its port in use](operating/restart-finds-port-in-use.md) | failure | 0.3.0 |
| [A rollout of the chart did not wait for a lost host](operating/rollout-passes-a-lost-host.md) | failure | 0.6.0 |
| [The Slurm script printed port 7400 whatever `--port` said](operating/slurm-script-wrong-port.md) | failure | 0.5.0 |
| [An open status page kept the probes failing](operating/status-page-keeps-probes-failing.md) | failure | 0.6.0 |
| [`cluster up` reported success beside a running cluster of 0.4.0](operating/up-beside-an-earlier-release.md) | failure | 0.5.0 |
| [An upgrade just after a drain invents a silent machine](operating/upgrade-after-drain-invents-machine.md) | failure | 0.3.0 |
| [An upgrade soon after a restart of 0.2.0 invented a silent machine](operating/upgrade-after-restart-invents-machine.md) | failure | 0.4.0 |
| [A root with a link in it admitted nothing after the upgrade](operating/upgrade-voids-linked-root.md) | failure | 0.3.0 |
| [A request's target aborted any server](operating/url-aborts-server.md) | failure | 0.3.0 |
| [A job's end was sometimes missing from the metrics and the log](operating/ended-job-not-counted.md) | minor | 0.3.0 |
| [Terminal escapes in a file's name reached standard error](operating/escapes-in-error-messages.md) | minor | 0.3.0 |
| [A worker's folder gained a file without a new version](operating/folder-gained-a-file-without-a-version.md) | minor | 0.3.0 |
| [`health` took over two seconds each time, long after an overload](operating/health-waits-beside-large-jobs.md) | minor | 0.3.0 |
| [A worker whose disk hung ignored SIGTERM](operating/hung-worker-ignores-sigterm.md) | minor | 0.3.0 |
| [A node of another release was not counted among the versions](operating/other-release-is-not-counted.md) | minor | 0.5.0 |
| [`status` hid exclusions and an expiry, and `jobs` hid shared jobs](operating/status-hides-takedowns.md) | minor | 0.6.0 |
| [`cluster up` could return before a restarted worker ran](operating/up-returns-before-worker.md) | minor | 0.3.0 |

## outputs

| bug | severity | fixed in |
|---|---|---|
| [A write that failed at `close` counted as done](outputs/error-at-close-ignored.md) | loss | 0.3.0 |
| [An export succeeded onto one host's own disk](outputs/export-onto-bare-mount-point.md) | loss | 0.3.0 |
| [An export to `s3://bucket//prefix` overwrote the user's shards](outputs/export-to-a-doubled-slash.md) | loss | 0.3.0 |
| [DuckDB read a folder's manifest in place of its JSON lines](outputs/duckdb-reads-the-manifest.md) | wrong answer | 0.6.0 |
| [A repeated export said "Exported" over a damaged index](outputs/export-trusts-a-damaged-index.md) | wrong answer | 0.3.0 |
| [A repeated export said "Exported" over a damaged shard](outputs/export-trusts-a-short-shard.md) | wrong answer | 0.3.0 |
| [A late worker with another zstd spoilt a finished export](outputs/export-with-two-zstd-versions.md) | wrong answer | 0.3.0 |
| [A late writer of one export got into the next](outputs/late-export-overwrites-another.md) | wrong answer | 0.3.0 |
| [A late upload replaced the `.idx` of another export](outputs/late-megatron-index.md) | wrong answer | 0.5.0 |
| [`load_dataset` changed dates, and cut lines at a CR](outputs/load-dataset-changes-records.md) | wrong answer | 0.5.0 |
| [`load_dataset` dropped backslashes of `csv:backslash`](outputs/load-dataset-drops-backslashes.md) | wrong answer | 0.3.0 |
| [`load_dataset` gave another folder's records](outputs/load-dataset-gives-another-folder.md) | wrong answer | 0.3.0 |
| [`load_dataset` of an output failed for most seeds, or changed values](outputs/load-dataset-guesses-types.md) | wrong answer | 0.4.0 |
| [A profile of `aws login` became another identity](outputs/login-profile-passed-over.md) | wrong answer | 0.6.0 |
| [A Parquet export took shards of another schema for its own](outputs/parquet-export-keeps-old-schema.md) | wrong answer | 0.3.0 |
| [A refused rerun left every record twice in a finished folder](outputs/refused-rerun-doubles-a-folder.md) | wrong answer | 0.6.0 |
| [An interrupted write to S3 left unmarked shards](outputs/s3-interrupt-leaves-shards.md) | wrong answer | 0.3.0 |
| [Past 100,000 shards, names sorted out of order](outputs/shard-names-out-of-order.md) | wrong answer | 0.3.0 |
| [`verify` called good copies bad](outputs/verify-calls-good-copies-bad.md) | wrong answer | 0.6.0 |
| [`verify` passed a copy with a damaged page checksum](outputs/verify-skips-page-checksums.md) | wrong answer | 0.3.0 |
| [webdataset ended a shard short with no error](outputs/webdataset-ends-short.md) | wrong answer | 0.3.0 |
| [A busy issuer of keys ended a read](outputs/busy-issuer-ends-a-read.md) | failure | 0.6.0 |
| [`cat` failed while holders were only paused](outputs/cat-fails-while-holders-are-paused.md) | failure | 0.3.0 |
| [Megatron could not open an empty shard](outputs/empty-megatron-shard.md) | failure | 0.5.0 |
| [A repeated export deleted the sound shards of a folder without `_index`](outputs/export-deletes-sound-shards.md) | failure | 0.3.0 |
| [An export failed at once while its only possible writer stalled](outputs/export-gives-up-on-stalled-writer.md) | failure | 0.3.0 |
| [A client that polled never heard how its export ended](outputs/export-outcome-never-told.md) | failure | 0.3.0 |
| [An export never gave up, or gave up at once](outputs/export-patience.md) | failure | 0.3.0 |
| [An export waited without end, and without a word, while all disks hung](outputs/export-waits-while-all-disks-hang.md) | failure | 0.5.0 |
| [An export failed on a worker that remembered its folder as missing](outputs/export-with-cached-lookups.md) | failure | 0.3.0 |
| [A lease that had just been taken looked free](outputs/fresh-lease-looks-free.md) | failure | 0.6.0 |
| [A full worker could not serve epochs with many dictionaries](outputs/full-worker-many-dictionaries.md) | failure | 0.3.0 |
| [Borrowed dictionaries starved trainers](outputs/full-workers-starve-trainers.md) | failure | 0.3.0 |
| [A trainer beside a hung disk could download no shard](outputs/hung-disk-stops-downloads.md) | failure | 0.3.0 |
| [One worker's hung disk stopped every export](outputs/hung-disk-stops-exports.md) | failure | 0.3.0 |
| [An export that hung held up jobs and other exports](outputs/hung-export-holds-up-waves.md) | failure | 0.5.0 |
| [An instance's keys failed without their cause](outputs/instance-keys-refused.md) | failure | 0.6.0 |
| [A writer that was killed while it bid blocked its S3 folder](outputs/killed-bid-blocks-s3-folder.md) | failure | 0.3.0 |
| [A killed worker's unfinished file kept an export from ever fitting](outputs/leftover-fills-an-exports-disk.md) | failure | 0.3.0 |
| [`load_dataset` failed on an epoch with more shards than records](outputs/load-dataset-fails-on-empty-shards.md) | failure | 0.3.0 |
| [A Parquet export that 0.2.0 made from pandas' files could not be finished or repeated](outputs/old-pandas-export-refused.md) | failure | 0.3.0 |
| [A Parquet export of 0.2.0 could not be repeated](outputs/old-parquet-export-refused.md) | failure | 0.3.0 |
| [One worker with a wrong clock or a full TMPDIR stopped every export](outputs/one-worker-stops-every-export.md) | failure | 0.3.0 |
| [A repeated Parquet export deleted its shard and then refused the folder](outputs/parquet-export-locks-itself-out.md) | failure | 0.5.0 |
| [Parts of a Parquet export refused each other](outputs/parquet-parts-refuse-each-other.md) | failure | 0.3.0 |
| [Stores' passing errors were taken for final](outputs/passing-store-errors.md) | failure | 0.6.0 |
| [A trainer died when its S3 keys were renewed](outputs/python-keeps-old-s3-keys.md) | failure | 0.3.0 |
| [Read errors passed for a loss](outputs/read-errors-pass-for-a-loss.md) | failure | 0.5.0 |
| [A read was refused for a root that had been given back](outputs/read-refused-for-a-root-given-back.md) | failure | 0.5.0 |
| [A read was told that its records were lost, while their holder rebooted](outputs/read-told-of-loss-during-reboot.md) | failure | 0.4.0 |
| [Readers were told of a loss while the holders only restarted](outputs/reader-told-of-a-loss-too-soon.md) | failure | 0.5.0 |
| [A failure after the status 200 of CompleteMultipartUpload ended a shuffle](outputs/s3-completion-fails-after-200.md) | failure | 0.3.0 |
| [An S3 prefix must sometimes be emptied by hand](outputs/s3-prefix-emptied-by-hand.md) | failure | open |
| [Some passing refusals of a store were final, and one turned a safeguard off](outputs/s3-refusals-that-pass.md) | failure | 0.5.0 |
| [No output could be written with Ceph keys limited to a prefix](outputs/s3-refuses-missing-keys.md) | failure | 0.3.0 |
| [S3 settings differed from botocore's](outputs/s3-settings-differ-from-botocore.md) | failure | 0.3.0 |
| [Stores that botocore handles were refused](outputs/s3-stores-refused.md) | failure | 0.4.0 |
| [A minute of SlowDown ended a whole shuffle or load](outputs/s3-throttling-ends-shuffle.md) | failure | 0.4.0 |
| [A stopped `shuffle --cluster` could not always go on](outputs/stopped-shuffle-cannot-go-on.md) | failure | 0.6.0 |
| [Two `shuffle --cluster` commands destroyed each other's work](outputs/two-shuffles-destroy-each-other.md) | failure | 0.6.0 |
| [The package does not wait for an instance that answers 500 or 503](outputs/unavailable-instance-ends-a-read.md) | failure | open |
| [`verify` failed a correct Parquet shard of one row](outputs/verify-fails-one-row-shard.md) | failure | 0.3.0 |
| [One wrong clock failed exports to S3, and refused caches of S3](outputs/wrong-clock-refused-by-s3.md) | failure | 0.5.0 |
| [Parquet and zstd shards have other bytes under another version of a library (open)](outputs/bytes-depend-on-library-versions.md) | minor | open |
| [An HTTP download stays with a slow worker](outputs/download-stays-with-slow-worker.md) | minor | open |
| [SIGUSR1 and other signals left a draft behind](outputs/draft-stays-after-other-signals.md) | minor | 0.3.0 |
| [A repeated export left a wrong card](outputs/export-mends-card-wrongly.md) | minor | 0.3.0 |
| [A refused export named a path that does not exist](outputs/export-names-a-marked-path.md) | minor | 0.6.0 |
| [An export beside hanging disks waited for two more minutes](outputs/export-renews-its-patience.md) | minor | 0.6.0 |
| [A killed draft stayed if its folder was made before the repeat](outputs/killed-draft-stays.md) | minor | 0.3.0 |
| [Python waited 25 s for a committed epoch beside a frozen coordinator](outputs/long-poll-to-a-frozen-coordinator.md) | minor | 0.6.0 |
| [Parquet with repeated prompts grew from 1 MB to 52](outputs/parquet-repeated-texts-grow.md) | minor | 0.4.0 |
| [A rerun mixed two compressions in one folder of Parquet](outputs/parquet-rerun-mixes-compressions.md) | minor | 0.6.0 |
| [One frozen machine stalled a Python reader again and again](outputs/python-waits-for-a-frozen-machine.md) | minor | 0.3.0 |
| [A read whose source was refused blamed a connection](outputs/reader-hides-a-refused-source.md) | minor | 0.5.0 |
| [A reader kept asking a slow holder beside a fast one](outputs/reader-stays-with-slow-holder.md) | minor | 0.3.0 |
| [A failed upload left a part in S3](outputs/s3-abort-overtakes-a-part.md) | minor | 0.6.0 |
| [S3's refusal came without its reason](outputs/s3-refusal-without-reason.md) | minor | 0.3.0 |
| [An export left unfinished uploads in S3](outputs/s3-uploads-left-unfinished.md) | minor | 0.3.0 |
| [A killed run with the same seed locks out a finished folder's own command](outputs/same-seed-locks-out-a-finished-folder.md) | minor | open |
| [After a restore, a repeated shuffle fails on its own withheld dataset](outputs/shuffle-fails-on-its-withheld-dataset.md) | minor | open |
| [A signal does not end a shuffle to S3 while its issuer of keys is silent](outputs/signal-waits-for-a-silent-issuer.md) | minor | open |
| [A full worker fell silent while it borrowed dictionaries slowly (partly open)](outputs/slow-borrowing-silences-a-worker.md) | minor | open |
| [A slow holder was asked four times for everything](outputs/slow-holder-is-asked-four-times.md) | minor | 0.3.0 |
| [A slow sole holder never led to a rebuild](outputs/slow-sole-holder.md) | minor | 0.4.0 |
| [`job.wait` ignored its timeout](outputs/wait-ignores-its-timeout.md) | minor | 0.3.0 |

## restores

| bug | severity | fixed in |
|---|---|---|
| [A folder from an abandoned history removed a live epoch](restores/abandoned-folder-removes-jobs.md) | loss | 0.3.0 |
| [A backup is replaced although only it lists a confirmed dataset](restores/backup-replaced-after-another-part.md) | loss | 0.5.0 |
| [A backup replaced the only one that had a confirmed dataset](restores/backup-replaces-finished-load.md) | loss | 0.5.0 |
| [`backup` exited 0 without writing where it was told](restores/backup-to-no-local-file.md) | loss | 0.3.0 |
| [A cancelled job committed after a restore, and `--keep-last` removed the run's only epoch](restores/cancelled-job-commits-after-a-restore.md) | loss | 0.6.0 |
| [A half-finished restore was open to every change](restores/changes-during-a-restore.md) | loss | 0.3.0 |
| [After a loss of the metadata, `backup` replaced a good file that had teams but no datasets](restores/empty-backup-replaces-teams.md) | loss | 0.3.0 |
| [After a rollback, a load's later part was no orphan](restores/later-part-is-no-orphan-after-a-rollback.md) | loss | 0.6.0 |
| [A load that ended after the restored backup was no orphan](restores/later-part-is-no-orphan.md) | loss | 0.6.0 |
| [A lent worker made its own cluster delete every epoch](restores/lent-worker-deletes-epochs.md) | loss | 0.6.0 |
| [After all metadata was lost, `health` passed and the next backup replaced the good one](restores/lost-metadata-looks-healthy.md) | loss | 0.3.0 |
| [Restoring an older backup deleted a dataset that a newer backup's epoch needed](restores/old-backup-deletes-kept-dataset.md) | loss | 0.3.0 |
| [Restoring an old backup deleted an epoch that a newer one had](restores/old-backup-deletes-newer-epoch.md) | loss | 0.3.0 |
| [One wrong clock removed the epochs of a restored backup of 0.2.0](restores/old-backup-restored-on-one-machine.md) | loss | 0.3.0 |
| [Restoring an older backup first destroyed a cache](restores/older-backup-drops-a-caches-document.md) | loss | 0.5.0 |
| [A part in a backup was lost once its document's holders had been drained](restores/part-lost-after-drains.md) | loss | 0.3.0 |
| [A restore deleted a live dataset, for a removal that the cluster had lost](restores/restore-deletes-dataset-for-lost-removal.md) | loss | 0.3.0 |
| [A restore forgot the machines that were off](restores/restore-forgets-machines.md) | loss | 0.3.0 |
| [A restore lost a cache whose source was intact](restores/restore-loses-a-cache.md) | loss | 0.5.0 |
| [A restore revived a maintenance that had been ended](restores/restore-revives-maintenance.md) | loss | 0.5.0 |
| [A restore undid a drain that was given after the metadata's loss](restores/restore-undoes-drain-after-loss.md) | loss | 0.3.0 |
| [A restore undrained workers that were safe to stop](restores/restore-undrains-workers.md) | loss | 0.3.0 |
| [Two restores of one backup repeated each other's removals](restores/restored-copies-share-an-id.md) | loss | 0.6.0 |
| [A refused backup made lost metadata look like a new cluster](restores/backup-hides-lost-metadata.md) | wrong answer | 0.5.0 |
| [A restored cluster without teams never asked a machine that came late](restores/late-witness-unheard-without-teams.md) | wrong answer | 0.5.0 |
| [Lost metadata gave final answers](restores/lost-metadata-gives-final-answers.md) | wrong answer | 0.5.0 |
| [A backup of 0.2.0 drained a worker that had been undrained since](restores/old-backup-drains-undrained-worker.md) | wrong answer | 0.3.0 |
| [A restore that repeated its last request brought back removed jobs](restores/restore-repeats-its-last-step.md) | wrong answer | 0.3.0 |
| [A restore gave a removed dataset to new jobs](restores/restore-revives-dataset.md) | wrong answer | 0.4.0 |
| [A restore brought back a removed team](restores/restore-revives-team.md) | wrong answer | 0.5.0 |
| [A restore undrained a worker that was newer than the backup, and off](restores/restore-undrains-absent-newer-worker.md) | wrong answer | 0.3.0 |
| [A restore brought back an epoch that retention had removed](restores/retention-removes-without-witnesses.md) | wrong answer | 0.5.0 |
| [A coordinator that had missed a forced start accepted a revoked token](restores/absent-coordinator-misses-forced-start.md) | leak | 0.6.0 |
| [A restore undid what only the coordinators had recorded](restores/coordinators-confirmed-endings-alone.md) | leak | 0.5.0 |
| [A worker's earlier disk passed for the replacement of its later one](restores/earlier-disk-answers-for-a-witness.md) | leak | 0.5.0 |
| [Emptied workers counted as witnesses of a restore](restores/emptied-workers-witness-a-restore.md) | leak | 0.3.0 |
| [A new, empty worker counted as a witness against a rollback](restores/empty-worker-witnesses-a-rollback.md) | leak | 0.6.0 |
| [A long list of revocations was not recorded](restores/many-revocations.md) | leak | 0.3.0 |
| [A restore heard a machine, but not its worker that knew of a revocation](restores/neighbour-answers-for-a-witness.md) | leak | 0.5.0 |
| [Any new or drained worker passed for the replacement of an absent witness](restores/new-worker-answers-for-a-witness.md) | leak | 0.5.0 |
| [A worker with an old snapshot counted as a restore's witness](restores/old-disk-witnesses-a-restore.md) | leak | 0.5.0 |
| [A share that a removal had ended came back with a restore](restores/removal-answers-before-workers-know.md) | leak | 0.3.0 |
| [A restore revived a token after the cluster had grown](restores/restore-after-growth.md) | leak | 0.4.0 |
| [A restore believed machines that had been given up](restores/restore-believes-outdated-disks.md) | leak | 0.5.0 |
| [A restore, or a forced start of etcd, brought back withdrawn access](restores/restore-believes-replaced-machines.md) | leak | 0.6.0 |
| [A restore did not wait for most machines](restores/restore-does-not-wait-for-machines.md) | leak | 0.3.0 |
| [A restore that hears only replaced machines undoes what the new ones recorded](restores/restore-on-none-but-replaced-machines.md) | leak | 0.6.0 |
| [A restore revived revoked tokens, shares and signed addresses](restores/restore-revives-access.md) | leak | 0.3.0 |
| [A restore brought back a removed epoch, and its signed addresses](restores/restore-revives-epoch.md) | leak | 0.3.0 |
| [A restore revived the share of a removed epoch](restores/restore-revives-share-of-removed-job.md) | leak | 0.3.0 |
| [A restore brought back the administrator's signed addresses](restores/restore-revives-signed-address.md) | leak | 0.6.0 |
| [A restore undid withdrawals, removals and drains that few machines had heard of](restores/restore-undoes-what-few-heard.md) | leak | 0.5.0 |
| [The review after a restore left out a token that then worked](restores/review-omits-a-kept-token.md) | leak | 0.6.0 |
| [A rollback of all of etcd's disks brought back withdrawn access](restores/rollback-revives-access.md) | leak | 0.6.0 |
| [A restore undid a withdrawal that an older backup had given nothing to end](restores/withdrawal-between-two-restores.md) | leak | 0.5.0 |
| [A restore undid a withdrawal from a dataset or team that had been added again](restores/withdrawal-from-a-namesake.md) | leak | 0.5.0 |
| [A backup at a starting coordinator counted 4,294,967,294 machines](restores/backup-at-start-counts-no-machines.md) | failure | 0.3.0 |
| [`backup` failed beyond 512 MiB of metadata](restores/backup-of-large-metadata.md) | failure | 0.4.0 |
| [Every backup failed from about 300,000 keys on](restores/backup-of-many-keys.md) | failure | 0.3.0 |
| [After a restore into a cleared cluster, no backup could be restored](restores/backup-with-issuer-twice.md) | failure | 0.3.0 |
| [A backup with one wide table could not be restored](restores/backup-with-wide-table.md) | failure | 0.3.0 |
| [Backups to one file that started together failed](restores/backups-at-once-fail.md) | failure | 0.5.0 |
| [A restore failed an epoch that had committed under its second token](restores/commit-of-two-tokens-not-witnessed.md) | failure | 0.5.0 |
| [A sweep that the workers heard only in part ended roots that nobody withdrew](restores/half-heard-sweep-ends-kept-roots.md) | failure | 0.5.0 |
| [A restore undid an undrain if the workers started after it](restores/late-workers-undrain-is-undone.md) | failure | 0.6.0 |
| [A new load was confirmed into an upload that had been removed](restores/load-into-withheld-upload.md) | failure | 0.5.0 |
| [Lost metadata ended an export for a root that still stood](restores/lost-metadata-withdraws-roots.md) | failure | 0.5.0 |
| [A backup from before the upgrade loses the roots that the upgrade resolved](restores/old-backup-drops-resolved-root.md) | failure | 0.5.0 |
| [A backup of 0.5.0 under a new secret shut out all workers](restores/old-backup-under-a-new-secret.md) | failure | 0.6.0 |
| [After a restore, a refused part counted as an orphan](restores/refused-part-is-an-orphan.md) | failure | 0.6.0 |
| [A restore whose last answer was lost could not be repeated](restores/restore-cannot-be-repeated.md) | failure | 0.3.0 |
| [A restore counted machines that had left, in spite of `--machines`](restores/restore-counts-machines-that-left.md) | failure | 0.5.0 |
| [After a restore, a team lacked a root that had been widened](restores/restore-drops-widened-root.md) | failure | 0.5.0 |
| [A restore ended the tokens that `--keep-made` had kept](restores/restore-ends-kept-tokens.md) | failure | 0.3.0 |
| [A restore failed a job that had committed before a withdrawal](restores/restore-fails-epoch-that-had-committed.md) | failure | 0.5.0 |
| [The restore of hundreds of wide tables never ended](restores/restore-of-wide-tables-never-ends.md) | failure | 0.3.0 |
| [A restore timed out if thousands of the backup's jobs had been removed since](restores/restore-times-out-on-removed-jobs.md) | failure | 0.3.0 |
| [Workers refused a job from a backup](restores/restored-job-refused-by-workers.md) | failure | 0.3.0 |
| [After a restore, a retired worker's drain waited unseen](restores/retired-workers-drain-waits-unseen.md) | failure | 0.6.0 |
| [A root that was never withdrawn was lost over two restores](restores/root-ends-with-a-wider-one.md) | failure | 0.5.0 |
| [`team rm` in older metadata stranded the team's newer data](restores/team-rm-strands-newer-data.md) | failure | 0.5.0 |
| [The first load after a restore into used metadata lost 5 s](restores/first-load-after-a-restore-stalls.md) | minor | 0.6.0 |
| [A killed `backup` left its draft for ever](restores/killed-backup-leaves-draft.md) | minor | 0.5.0 |
| [A restore was refused because "only 0 of 0" machines answered](restores/restore-needs-0-of-0.md) | minor | 0.4.0 |
| [A rollback undoes an undrain](restores/rollback-undoes-an-undrain.md) | minor | open |

## runs

| bug | severity | fixed in |
|---|---|---|
| [An ablation of later mixtures removed another run's epochs](runs/annealing-ablation-removes-epochs.md) | loss | 0.6.0 |
| [`--keep-last` let a fork remove the main run's epoch](runs/fork-removes-plain-epoch.md) | loss | 0.5.0 |
| [`--keep-last` removed the only epoch of another branch](runs/keep-last-removes-another-branch.md) | loss | 0.5.0 |
| [`--keep-last` removed later epochs for earlier ones](runs/keep-last-removes-later-epochs.md) | loss | 0.3.0 |
| [Runs whose mixtures began alike removed each other's epochs](runs/mixtures-that-begin-alike.md) | loss | 0.6.0 |
| [Under a full quota, `epochs` removed an epoch that `keep_last` keeps](runs/quota-removes-kept-epochs.md) | loss | 0.3.0 |
| [A Python run removed the epochs of other runs](runs/run-removes-another-runs-epoch.md) | loss | 0.5.0 |
| [Unnamed runs removed each other's epochs](runs/unnamed-runs-remove-each-other.md) | loss | 0.6.0 |
| [A run forgot the gaps in a pass](runs/a-gap-in-a-pass-is-forgotten.md) | wrong answer | 0.6.0 |
| [A later stage on a changed copy trained on the holdout](runs/a-later-stage-on-a-changed-copy.md) | wrong answer | 0.6.0 |
| [A pattern picked up new datasets although the match was given](runs/a-pattern-matches-anew-in-a-later-stage.md) | wrong answer | 0.6.0 |
| [A run trained on the rest of a document that it had just excluded](runs/carry-of-an-excluded-document.md) | wrong answer | 0.5.0 |
| [A copy of a dataset passed for a new source, and its excluded records came back](runs/copy-of-a-dataset-is-a-new-source.md) | wrong answer | 0.5.0 |
| [Dask's row numbers made a holdout by content go by position](runs/dask-index-in-holdout.md) | wrong answer | 0.5.0 |
| [A chain could use an epoch number twice](runs/epoch-number-comes-twice.md) | wrong answer | 0.5.0 |
| [A list of exclusions became data, or was passed over](runs/exclusion-list-becomes-data.md) | wrong answer | 0.5.0 |
| [Fixed amounts after a mixture repeated records](runs/fixed-amounts-after-a-mixture.md) | wrong answer | 0.6.0 |
| [A chain of folders forgot where its sources started](runs/folder-forgets-its-starts.md) | wrong answer | 0.5.0 |
| [A holdout by content went by position for two kinds of record](runs/holdout-by-content-has-places.md) | wrong answer | 0.3.0 |
| [A holdout by content moves when another tool rewrites Parquet](runs/holdout-by-physical-type.md) | wrong answer | 0.6.0 |
| [Held-out records were trained on after the data changed](runs/holdout-moves-with-data.md) | wrong answer | 0.3.0 |
| [A folder without records of a source let a changed one pass](runs/idle-source-changes-unseen.md) | wrong answer | 0.5.0 |
| [An inherited holdout by content went by row numbers](runs/inherited-holdout-unchecked.md) | wrong answer | 0.5.0 |
| [A later stage went on in a changed dataset](runs/later-stage-misses-changed-data.md) | wrong answer | 0.5.0 |
| [`locate` named the wrong documents after a change in mid-epoch](runs/locate-ignores-the-carry.md) | wrong answer | 0.5.0 |
| [A saved match let a changed dataset pass](runs/match-lacks-a-counted-dataset.md) | wrong answer | 0.5.0 |
| [A mixture that was decided during a run was ignored](runs/mixture-decided-during-a-run.md) | wrong answer | 0.6.0 |
| [A later stage with `mixture` took part of a changed dataset](runs/mixture-stage-takes-changed-data.md) | wrong answer | 0.5.0 |
| [New weights at a resume repeated records](runs/new-weights-at-a-resume.md) | wrong answer | 0.6.0 |
| [An older folder hid a change among the records to come](runs/old-folder-hides-a-change.md) | wrong answer | 0.6.0 |
| [The unchanged files of a rewritten folder came twice](runs/partly-rewritten-folder-comes-twice.md) | wrong answer | 0.6.0 |
| [A pattern changed its datasets during a run](runs/pattern-matched-anew.md) | wrong answer | 0.3.0 |
| [A run on a pattern trained on another run's datasets](runs/pattern-takes-another-runs-datasets.md) | wrong answer | 0.3.0 |
| [A pattern took a dataset that was also named](runs/pattern-takes-dataset-twice.md) | wrong answer | 0.3.0 |
| [A run with a mixture for each epoch dropped exclusions](runs/phases-drop-exclusions.md) | wrong answer | 0.5.0 |
| [A run with a mixture for each epoch matched its patterns anew](runs/phases-match-anew.md) | wrong answer | 0.5.0 |
| [The Python package misread masks, dicts, sets and tensors](runs/python-misreads-arguments.md) | wrong answer | 0.5.0 |
| [A recipe accepted categories in another order](runs/recipe-accepts-other-codes.md) | wrong answer | 0.5.0 |
| [A recipe accepted Parquet with other labels](runs/recipe-accepts-other-labels.md) | wrong answer | 0.5.0 |
| [Beside a recipe, a takedown was ignored](runs/recipe-ignores-a-takedown.md) | wrong answer | 0.5.0 |
| [A changed source in a later phase got another holdout](runs/renamed-source-leaves-the-holdout.md) | wrong answer | 0.6.0 |
| [An epoch with new weights repeated earlier records](runs/replay-after-new-weights.md) | wrong answer | 0.3.0 |
| [`shuffle --after JOB` ended the takedown of a changed source that had rested](runs/resting-source-loses-its-takedown.md) | wrong answer | 0.5.0 |
| [A resumed run took the amounts of its validation job](runs/resume-takes-validations-amounts.md) | wrong answer | 0.3.0 |
| [A dataset's own folder passed for a new source](runs/rewritten-folder-is-a-new-source.md) | wrong answer | 0.5.0 |
| [Shared files and exclusions upset an epoch's shares](runs/shares-upset-in-silence.md) | wrong answer | 0.6.0 |
| [`--size 1B` planned an empty epoch](runs/size-in-billions.md) | wrong answer | 0.3.0 |
| [`--after` brought excluded records back](runs/submit-drops-a-takedown.md) | wrong answer | 0.6.0 |
| [A takedown ended when its source was loaded again](runs/takedown-ends-with-a-reload.md) | wrong answer | 0.5.0 |
| [A takedown from a replaced dataset hit other records](runs/takedown-from-a-replaced-dataset.md) | wrong answer | 0.6.0 |
| [`locate --exclusions` on a shared job hit the reader's own dataset](runs/takedown-from-a-shared-job.md) | wrong answer | 0.5.0 |
| [A resume with one more takedown lost its match](runs/takedown-loses-the-saved-match.md) | wrong answer | 0.5.0 |
| [An excluded record came back under a second name](runs/takedown-misses-a-second-name.md) | wrong answer | 0.5.0 |
| [A sum of repeats was refused as `consumed`](runs/consumed-sum-refused.md) | failure | 0.3.0 |
| [A run died when its epoch expired](runs/epoch-expires-under-trainer.md) | failure | 0.3.0 |
| [`shuffle --after JOB` refused a new source for the name of its file](runs/new-source-taken-for-a-moved-one.md) | failure | 0.5.0 |
| [A run's next stage refused the bookmark's match](runs/next-stage-refuses-the-match.md) | failure | 0.5.0 |
| [A request with a pattern lost its job once that of `after` was removed](runs/pattern-after-a-removed-job.md) | failure | 0.5.0 |
| [Python refused a pattern beside a recipe](runs/pattern-beside-a-recipe.md) | failure | 0.5.0 |
| [A resumed run with changing mixtures filled its quota](runs/phases-leave-epochs-behind.md) | failure | 0.5.0 |
| [At a tight quota, a resume after a takedown removes the job that it needs](runs/quota-removes-the-checkpoints-job.md) | failure | open |
| [A recipe could not read some unchanged files again](runs/recipe-forgets-how-files-were-read.md) | failure | 0.5.0 |
| [A recipe called unchanged files different](runs/recipe-lacks-some-files.md) | failure | 0.5.0 |
| [A recipe called tars different that got new keys in parts](runs/recipe-of-rekeyed-parts.md) | failure | 0.5.0 |
| [A small holdout with a large repeat stalled workers](runs/repeated-holdout-stalls-workers.md) | failure | 0.3.0 |
| [After a folder, a resting source's long list was both needed and refused](runs/resting-long-list-refused.md) | failure | 0.5.0 |
| [Under a tight quota, a resumed run never passed the next epoch](runs/resume-under-tight-quota.md) | failure | 0.3.0 |
| [A mixture that resumes after a takedown leaves an epoch behind](runs/resumed-mixture-leaves-an-epoch.md) | failure | open |
| [`shuffle --after` took every object in S3 for a moved file](runs/s3-source-counts-as-moved.md) | failure | 0.5.0 |
| [A run that was resumed with a new takedown lost its match](runs/takedown-loses-the-match.md) | failure | 0.5.0 |
| [A run's list was refused once an epoch left out one of its sources](runs/takedown-names-a-dropped-source.md) | failure | 0.6.0 |
| [A broken recipe was only called "not a recipe"](runs/broken-recipe-hides-its-cause.md) | minor | 0.5.0 |
| [Empty keys fell on one side of a holdout without a word](runs/empty-keys-held-out.md) | minor | 0.6.0 |
| [Lists from Windows got messages that hid the cause](runs/exclusion-lists-from-windows.md) | minor | 0.5.0 |
| [A small holdout by content with a huge repeat took minutes on a cluster](runs/holdout-by-content-huge-repeat.md) | minor | 0.3.0 |
| [After a takedown, a run keeps its old epochs](runs/takedown-keeps-old-phases.md) | minor | 0.5.0 |
| [A resume after a takedown failed with two hashes](runs/takedown-stops-a-resume.md) | minor | 0.6.0 |
| [An epoch that was shuffled on a wrong guess was never removed](runs/wrong-guess-is-never-removed.md) | minor | 0.6.0 |

## teams

| bug | severity | fixed in |
|---|---|---|
| [Removing a team left another team's epoch without its source](teams/team-rm-unprotects-epoch.md) | loss | 0.5.0 |
| [A download outlived its job, or its token](teams/download-outlives-access.md) | leak | 0.3.0 |
| [An export outlived its token and its share](teams/export-outlives-access.md) | leak | 0.3.0 |
| [`health` told a new team of a removed team's cache](teams/health-tells-a-later-team.md) | leak | 0.5.0 |
| [Other teams' unfinished jobs outlived `dataset rm`](teams/jobs-of-others-outlive-dataset-rm.md) | leak | 0.5.0 |
| [Keeping a token, or a restore after that, revived an expired one](teams/keeping-revives-an-expired-token.md) | leak | 0.6.0 |
| [A coordinator kept a wrong clock that a second machine contradicted](teams/lone-clock-kept.md) | leak | 0.3.0 |
| [A new team saw the metrics of its removed namesake](teams/namesake-sees-metrics.md) | leak | 0.5.0 |
| [A node sent tokens and records in the clear by default](teams/plain-http-by-default.md) | leak | 0.3.0 |
| [A queued job read a dataset after it was unshared](teams/queued-job-outlives-unshare.md) | leak | 0.5.0 |
| [A rebuild from files in place went on after their root was withdrawn](teams/rebuild-outlives-its-root.md) | leak | 0.5.0 |
| [A team that replaced its root by a link could read and write any file](teams/root-replaced-by-link.md) | leak | 0.3.0 |
| [Every node left the secret in its folder](teams/secret-left-in-every-folder.md) | leak | 0.6.0 |
| [A shared job gave away more than its epoch held](teams/share-gives-more-than-its-epoch.md) | leak | 0.6.0 |
| [A shared epoch gave away records that it left out](teams/shared-epoch-gives-away-dictionary.md) | leak | 0.5.0 |
| [A request that raced with `team rm` left its data to the next team of that name](teams/team-removal-races.md) | leak | 0.3.0 |
| [Read-only tokens of 0.1.0 outlived their maker](teams/tokens-of-first-release-outlive-maker.md) | leak | 0.3.0 |
| [Repairs and loads went on reading a withdrawn root](teams/withdrawn-root-is-still-read.md) | leak | 0.5.0 |
| [One wrong clock extended or ended tokens and signed addresses](teams/wrong-clock-moves-access.md) | leak | 0.3.0 |
| [A block that was sent twice counted twice against the quota](teams/block-sent-twice-counts-twice.md) | failure | 0.6.0 |
| [A root that hung stopped the work under a team's other roots](teams/hung-root-stops-other-roots.md) | failure | 0.3.0 |
| [A job that two tokens had submitted failed with the first](teams/job-fails-with-its-first-token.md) | failure | 0.5.0 |
| [A body of many objects stalled a coordinator](teams/json-body-stalls-coordinator.md) | failure | 0.3.0 |
| [A token that `--keep-made` kept still expired with its maker](teams/kept-token-expires-with-maker.md) | failure | 0.6.0 |
| [A load is charged for a killed load of its part](teams/load-charged-for-another.md) | failure | 0.5.0 |
| [One long path took a mount from all teams](teams/long-path-blocks-mount.md) | failure | 0.3.0 |
| [One long pattern froze a coordinator](teams/long-pattern-freezes-coordinator.md) | failure | 0.3.0 |
| [Manifests of a wide table took all of a coordinator's threads](teams/manifests-take-all-threads.md) | failure | 0.3.0 |
| [Quotas refused too late, or falsely](teams/quota-had-three-ledgers.md) | failure | 0.5.0 |
| [A team paid for a dataset that only another team could free](teams/quota-held-by-another-team.md) | failure | 0.3.0 |
| [The leftovers of a refused part get parts refused that fit the quota](teams/refused-part-blocks-parts-that-fit.md) | failure | 0.4.0 |
| [Renewals under a quota crowded out the parts](teams/renewals-crowd-out-parts.md) | failure | 0.6.0 |
| [One revocation ended a coordinator's trail of refusals](teams/revocation-ends-the-trail-of-refusals.md) | failure | 0.6.0 |
| [Whoever had a signed address could use up its team's rate](teams/signed-address-uses-up-rate.md) | failure | 0.5.0 |
| [One team's signed addresses crowded out those of all others](teams/signed-addresses-crowd-out.md) | failure | 0.3.0 |
| [One team's silent issuer of keys held up all teams' loads](teams/silent-issuer-holds-all-loads.md) | failure | 0.6.0 |
| [One team's throttled store held up other teams](teams/throttled-store-holds-up-other-teams.md) | failure | 0.5.0 |
| [Parts that waited for their seal swamped etcd](teams/waiting-parts-swamp-etcd.md) | failure | 0.6.0 |
| [One team's wide tables held up all others](teams/wide-tables-hold-up-teams.md) | failure | 0.3.0 |
| [One team's burst made the others wait for seconds](teams/burst-holds-up-other-teams.md) | minor | 0.3.0 |
| [A team's U+009B reached the administrator's terminal](teams/c1-controls-reach-the-terminal.md) | minor | 0.6.0 |
| [The default quota of jobs was passed](teams/default-job-quota-passed.md) | minor | 0.3.0 |
| [A client that reported half of its bytes passed its quota](teams/half-reported-passes-quota.md) | minor | 0.6.0 |
| [A load passes the quota beside a higher part that was killed](teams/load-passes-quota-beside-a-killed-one.md) | minor | 0.5.0 |
| [A load whose client reported no bytes passed its quota](teams/load-that-reports-no-bytes.md) | minor | 0.3.0 |
| [One part in place hid a whole dataset from the quota](teams/part-in-place-hides-quota.md) | minor | 0.3.0 |
| [A holdout by content can pass its team's quota](teams/quota-passed-by-estimate.md) | minor | 0.5.0 |
| [Quotas were passed after they had been changed](teams/quota-wrong-after-a-change.md) | minor | 0.3.0 |
| [A load past its quota was told that its upload was removed](teams/refused-load-said-to-be-removed.md) | minor | 0.3.0 |
| [One replaced epoch made room for many commits](teams/replaced-epoch-pays-for-many.md) | minor | 0.5.0 |
| [Signed addresses passed `--max-rate`](teams/signed-addresses-pass-the-rate.md) | minor | 0.5.0 |
| [`team rm` missed other teams' epochs once the roots were withdrawn](teams/team-rm-after-roots-withdrawn.md) | minor | not changed |
| [Tokens of an earlier secret were listed as valid](teams/void-tokens-are-listed.md) | minor | 0.6.0 |

## tests

| bug | severity | fixed in |
|---|---|---|
| [The checker's census called an unread flipped bit a missing copy](tests/census-counts-unread-damage.md) | minor | 0.5.0 |
| [The checker expected signed addresses to outlast a restore](tests/checker-expects-addresses-to-outlast-a-restore.md) | minor | 0.6.0 |
| [The crowd test no longer caught its planted bug](tests/crowd-test-misses-its-bug.md) | minor | 0.5.0 |
| [The checker accepted any expiry once a clock had been set](tests/expiry-unchecked-under-clock-faults.md) | minor | 0.3.0 |
| [A fault test failed when its load happened to make no early read](tests/fault-test-without-an-early-read.md) | minor | 0.3.0 |
| [A test failed when a process came back to its file](tests/fixture-made-twice.md) | minor | 0.3.0 |
| [A wait failed because a folder went while it was listed](tests/glob-raises-in-a-wait.md) | minor | 0.6.0 |
| [The test of joint positions never ran on a cluster's orders](tests/joint-positions-untested-on-cluster.md) | minor | 0.3.0 |
| [The last checks of a trial got one try each](tests/last-checks-get-one-try.md) | minor | 0.6.0 |
| [The simulator forbade copies that a job is meant to make](tests/mass-loss-forbids-guarded-segments.md) | minor | 0.6.0 |
| [A simulated mass loss waited for an operator](tests/mass-loss-without-an-operator.md) | minor | 0.5.0 |
| [The simulator no longer noticed a planted bug](tests/planted-drain-not-noticed.md) | minor | 0.3.0 |
| [A failed CI run could end with the word "passed"](tests/red-run-ends-with-passed.md) | minor | 0.3.0 |
| [The tests' teardown could kill an unrelated process](tests/teardown-kills-a-stranger.md) | minor | 0.3.0 |
| [The test of the room for rebuilds relied on chance](tests/test-of-room-for-rebuilds-relied-on-chance.md) | minor | 0.5.0 |
| [A test took "changed" for "hang"](tests/test-takes-changed-for-hang.md) | minor | 0.5.0 |
| [A test of restores stopped its cluster while a worker had only part of a list](tests/test-waits-for-part-of-a-list.md) | minor | 0.4.0 |
| [A test of two lost machines could wait for ever](tests/test-waits-for-teams-that-wait.md) | minor | 0.5.0 |
| [Seven tests could fail on correct code](tests/tests-fail-on-a-busy-host.md) | minor | 0.3.0 |
| [A test hung for good after a failed `fit`](tests/tests-inherit-a-signal-handler.md) | minor | 0.5.0 |
| [A test's listener was called by another test's cluster](tests/tests-meet-a-dead-workers-peers.md) | minor | 0.6.0 |
| [Two tests ran ahead of a new cluster's etcd](tests/tests-run-ahead-of-etcd.md) | minor | 0.5.0 |
| [The test of two lost machines took minutes](tests/two-lost-machines-slow-test.md) | minor | 0.3.0 |
| [CI's verdict depended on the fuzzers' luck](tests/unseeded-fuzzers.md) | minor | 0.3.0 |

## trainers

| bug | severity | fixed in |
|---|---|---|
| [Accelerate counted padding twice](trainers/accelerate-counts-padding.md) | wrong answer | 0.3.0 |
| [Accelerate divided a rank's slices again](trainers/accelerate-divides-given-ranks.md) | wrong answer | 0.5.0 |
| [Under Accelerate, a kept iterator emptied the first validation after a resume](trainers/accelerate-kept-iterator.md) | wrong answer | 0.3.0 |
| [Under Accelerate, a later loop was empty after a resume](trainers/accelerate-later-loader-finished.md) | wrong answer | 0.3.0 |
| [Eight more loaders broke a resume under Accelerate](trainers/accelerate-many-loaders.md) | wrong answer | 0.3.0 |
| [Under Accelerate, `dataset.state_dict()` skipped a batch at each resume](trainers/accelerate-plain-loader-loses-a-batch.md) | wrong answer | 0.3.0 |
| [Under Accelerate, a resume repeated a finished epoch that a second loader had read](trainers/accelerate-repeats-measured-epoch.md) | wrong answer | 0.3.0 |
| [Under Accelerate, going back to a checkpoint in one process repeated batches](trainers/accelerate-resume-in-process.md) | wrong answer | 0.3.0 |
| [The loop after `skip_first_batches` was short](trainers/accelerate-skips-twice.md) | wrong answer | 0.3.0 |
| [Accelerate's stateful loader lost a batch at each resume](trainers/accelerate-stateful-loader-loses-batches.md) | wrong answer | 0.5.0 |
| [Under Accelerate, a loader resumed from another loader's position](trainers/accelerate-takes-another-loaders-state.md) | wrong answer | 0.3.0 |
| [Under Accelerate, validating at the top of a step emptied the first validation after a resume](trainers/accelerate-validation-before-step.md) | wrong answer | 0.3.0 |
| [The first validation after a resume was empty](trainers/accelerate-validation-empty.md) | wrong answer | 0.3.0 |
| [Under Accelerate, a prepared validation loader could still be empty after a resume](trainers/accelerate-validation-still-empty.md) | wrong answer | 0.3.0 |
| [A bookmark guessed wrongly whether a run counts epochs or passes](trainers/bookmark-guesses-what-a-run-counts.md) | wrong answer | 0.5.0 |
| [A bookmark over folders that come in turn repeated passes](trainers/bookmark-over-folders-in-turn.md) | wrong answer | 0.5.0 |
| [A bookmark took the number of a pass for that of the epoch](trainers/bookmark-takes-pass-for-epoch.md) | wrong answer | 0.5.0 |
| [An error in `collate_fn` ended the epoch](trainers/collate-error-ends-epoch.md) | wrong answer | 0.3.0 |
| [A copied `EpochDataset` applied a loaded state to every later loop](trainers/copied-dataset-keeps-its-state.md) | wrong answer | 0.3.0 |
| [`decode` dropped one of two columns of one name](trainers/decode-drops-a-column.md) | wrong answer | 0.3.0 |
| [PyTorch's distributed checkpoint lost a pass](trainers/distributed-checkpoint-loses-a-pass.md) | wrong answer | 0.5.0 |
| [`eval_loss` counted the padding](trainers/eval-loss-counts-padding.md) | wrong answer | 0.6.0 |
| [Under Fabric, an error before the first save ended a loop in silence](trainers/fabric-error-before-first-save.md) | wrong answer | 0.5.0 |
| [Fabric's wrapper ends a loop after an error](trainers/fabric-wrapper-ends-loop.md) | wrong answer | 0.5.0 |
| [A failed `fit` left the checks on looks off](trainers/failed-fit-turns-checks-off.md) | wrong answer | 0.5.0 |
| [Inside `from_generator`, loader workers lost most batches](trainers/generator-reads-one-workers-turns.md) | wrong answer | 0.5.0 |
| [With a plain `DataLoader`, a state could apply to half of a later loop](trainers/late-worker-shortens-next-loop.md) | wrong answer | 0.3.0 |
| [Accelerate divided a wrapped read again after a process's first loops](trainers/later-wrapped-read-is-divided-again.md) | wrong answer | 0.6.0 |
| [A launched rank's persistent workers ignored a loaded state](trainers/launched-rank-ignores-state.md) | wrong answer | 0.3.0 |
| [The last epoch's loop passed for the one that trains](trainers/left-loop-passes-for-the-open-one.md) | wrong answer | 0.5.0 |
| [A stateful loader lost the batches that Lightning had only accumulated](trainers/lightning-accumulates-beside-stateful.md) | wrong answer | 0.5.0 |
| [Under Lightning, the state that the manual advises repeated a batch](trainers/lightning-advised-state-repeats-a-batch.md) | wrong answer | 0.3.0 |
| [Under Lightning, a checkpoint from a signal could repeat an epoch or add a batch](trainers/lightning-checkpoint-by-signal.md) | wrong answer | 0.3.0 |
| [Lightning's finders sent a resume back to epoch 0](trainers/lightning-finder-drops-resume.md) | wrong answer | 0.3.0 |
| [Beside a finder, Lightning resumed and then trained on nothing](trainers/lightning-finder-resume-trains-nothing.md) | wrong answer | 0.3.0 |
| [Under Lightning, an interrupt during a batch's transfer lost that batch](trainers/lightning-interrupt-loses-batch.md) | wrong answer | 0.3.0 |
| [Under Lightning, a resume skipped batches whose gradients were only accumulated](trainers/lightning-loses-accumulated-batches.md) | wrong answer | 0.3.0 |
| [Under Lightning, wrapped and plain loaders started again, and a subclass could not resume](trainers/lightning-other-loaders-start-again.md) | wrong answer | 0.5.0 |
| [Under Lightning, an outage at a resume made the next resume repeat and lose batches](trainers/lightning-outage-at-resume.md) | wrong answer | 0.3.0 |
| [Lightning lost a batch of a stateful loader that was read ahead, and missed loaders behind threads](trainers/lightning-reads-ahead-of-stateful.md) | wrong answer | 0.5.0 |
| [Lightning reloaded its loaders out of turn after a resume](trainers/lightning-reloads-out-of-turn.md) | wrong answer | 0.5.0 |
| [Lightning resumed in the wrong place](trainers/lightning-resumes-in-the-wrong-place.md) | wrong answer | 0.3.0 |
| [Under Lightning, a resume with other amounts or another holdout was not checked](trainers/lightning-resumes-unchecked.md) | wrong answer | 0.6.0 |
| [Under Lightning, a checkpoint from after `fit` could lose the place](trainers/lightning-save-after-fit.md) | wrong answer | 0.3.0 |
| [Lightning saved checkpoints whose place was unknown](trainers/lightning-saves-without-a-place.md) | wrong answer | 0.5.0 |
| [A second `fit` leaves out the rest of an epoch, with any loader](trainers/lightning-second-fit.md) | wrong answer | 0.5.0 |
| [Under Lightning, two training loaders lost records when a resume had a larger batch](trainers/lightning-two-loaders-other-batch-size.md) | wrong answer | 0.3.0 |
| [A long `TMPDIR` turned the workers' checks off](trainers/long-tmpdir-turns-checks-off.md) | wrong answer | 0.5.0 |
| [A longer later epoch trained at the learning rate 0](trainers/longer-epoch-at-rate-zero.md) | wrong answer | 0.6.0 |
| [A look at one batch moved a training loop's state](trainers/look-at-a-batch-moves-the-state.md) | wrong answer | 0.3.0 |
| [A look at a batch moved the state of a plain loop](trainers/look-moves-plain-state.md) | wrong answer | 0.3.0 |
| [A look through Accelerate's stateful loader moved its place](trainers/look-through-a-prepared-loader.md) | wrong answer | 0.5.0 |
| [A lower number of a pass skipped the resumed epoch](trainers/lower-pass-number-skips-an-epoch.md) | wrong answer | 0.5.0 |
| [A module's own callback lost the rest of an epoch](trainers/modules-own-callback-loses-its-place.md) | wrong answer | 0.6.0 |
| [With a new loader for each pass, a resume repeats a pass](trainers/new-loader-for-each-pass.md) | wrong answer | 0.5.0 |
| [After a resume, the next epoch repeated the loader workers' random draws](trainers/next-epoch-repeats-workers-draws.md) | wrong answer | 0.4.0 |
| [A preview after a numbered pass is still saved in two cases](trainers/numbered-preview-is-still-saved.md) | wrong answer | 0.6.0 |
| [One process of several read as the only rank](trainers/one-of-several-read-as-the-only-rank.md) | wrong answer | 0.6.0 |
| [`StatefulDataLoader` repeated an epoch, or lost records out of order](trainers/other-loaders-lose-batches.md) | wrong answer | 0.3.0 |
| [A subclass's schedule was replaced in mid-run](trainers/own-schedule-is-replaced.md) | wrong answer | 0.6.0 |
| [Packed records saw each other](trainers/packed-records-see-each-other.md) | wrong answer | 0.6.0 |
| [Packed tokens saw masked ones](trainers/packed-tokens-see-masked-ones.md) | wrong answer | 0.6.0 |
| [Each pass over one epoch drew the same random masks](trainers/passes-draw-the-same-masks.md) | wrong answer | 0.6.0 |
| [Persistent loader workers kept the rank of their first loop](trainers/persistent-workers-keep-old-rank.md) | wrong answer | 0.3.0 |
| [A plain loader's persistent workers read all records on every rank](trainers/plain-persistent-workers-keep-old-rank.md) | wrong answer | 0.6.0 |
| [A resume repeated batches with persistent workers, and under Fabric](trainers/position-had-several-owners.md) | wrong answer | 0.3.0 |
| [A prefetcher behind `follow` skips batches at a resume](trainers/prefetcher-behind-follow.md) | wrong answer | open |
| [A preview of several batches of the training loader took its place](trainers/preview-takes-the-place.md) | wrong answer | 0.5.0 |
| [Ranks that differed got no error](trainers/ranks-compare-only-once.md) | wrong answer | 0.5.0 |
| [Ranks never matched a pattern again](trainers/ranks-never-match-again.md) | wrong answer | 0.6.0 |
| [Ranks with seeds of their own each sliced another order](trainers/ranks-slice-different-epochs.md) | wrong answer | 0.4.0 |
| [`iter(epoch)` and `Batches.read` ended normally after an error that the caller had caught](trainers/records-end-short-after-error.md) | wrong answer | 0.3.0 |
| [A resume changed dropout](trainers/resume-changes-dropout.md) | wrong answer | 0.3.0 |
| [A loader that is used for several passes loses one at a resume](trainers/reused-loader-gives-empty-loop.md) | wrong answer | 0.4.0 |
| [A save before the first `set_epoch` skipped passes](trainers/save-before-the-first-pass.md) | wrong answer | 0.5.0 |
| [A save just after a look, with no loop open, resumed wrongly](trainers/saved-look-without-a-loop.md) | wrong answer | 0.5.0 |
| [A second `fit` loaded the old state into a loader of other data](trainers/second-fit-loads-old-state.md) | wrong answer | 0.5.0 |
| [With `file_system` sharing and spawned workers, a loaded state applied to every later loop](trainers/spawned-workers-keep-state.md) | wrong answer | 0.3.0 |
| [A run that was begun at a later pass resumed at pass 0](trainers/step-0-resume-goes-back.md) | wrong answer | 0.5.0 |
| [`EpochLoader` ignored its dataset's `__iter__`](trainers/subclass-is-bypassed.md) | wrong answer | 0.3.0 |
| [A look at EpochTrainer's loader skipped an epoch](trainers/trainer-look-skips-an-epoch.md) | wrong answer | 0.6.0 |
| [A ramp of the batch size repeated records](trainers/trainer-ramp-repeats-records.md) | wrong answer | 0.6.0 |
| [Other callbacks saved before EpochTrainer had noted its place](trainers/trainer-saves-before-its-place.md) | wrong answer | 0.6.0 |
| [The trial of packed rows passed set-ups that mix records](trainers/trial-misses-mixed-records.md) | wrong answer | 0.6.0 |
| [A trial trained for the last trial's epochs](trainers/trial-trains-for-the-last-ones-epochs.md) | wrong answer | 0.6.0 |
| [Other loaders' workers could not tell a look from a loop](trainers/workers-cannot-tell-a-look.md) | wrong answer | 0.5.0 |
| [A loop that read nothing took a turn among the ranks](trainers/a-loop-that-reads-nothing-took-a-turn.md) | failure | 0.6.0 |
| [Under Accelerate, a later epoch could not resume](trainers/accelerate-later-epoch.md) | failure | 0.3.0 |
| [Under Accelerate, a run ran out of descriptors at epoch 254](trainers/accelerate-leaks-descriptors.md) | failure | 0.3.0 |
| [`Batches` never tried a failed read again](trainers/batches-never-try-again.md) | failure | 0.6.0 |
| [Counting loops refused equal ranks, and missed unequal ones](trainers/counted-loops-refuse-equal-ranks.md) | failure | 0.5.0 |
| [An example's rank could abort as it exited](trainers/example-aborts-at-exit.md) | failure | 0.4.0 |
| [A filter around `follow` passes at the start, and is refused at some resumes](trainers/filter-refused-at-a-resume.md) | failure | open |
| [`stop_at` failed on a folder](trainers/folder-cannot-say-where-a-run-stopped.md) | failure | 0.6.0 |
| [`follow` refused sound loops](trainers/follow-refuses-sound-loops.md) | failure | 0.6.0 |
| [A read through fsspec gave up at one 503](trainers/fsspec-gives-up-at-once.md) | failure | 0.6.0 |
| [Lightning could not resume beside a stateful loader that had finished](trainers/lightning-finished-stateful-loader.md) | failure | 0.5.0 |
| [Under Lightning, a run cut short in its last epoch asked for an epoch too many](trainers/lightning-last-epoch-cannot-resume.md) | failure | 0.3.0 |
| [`Trainer.predict` raised on an `EpochLoader`](trainers/lightning-predict-raises.md) | failure | 0.3.0 |
| [A loader that was made during `validate` raised in `fit`](trainers/loader-made-in-validation.md) | failure | 0.3.0 |
| [An old state at an epoch's tail was refused](trainers/old-state-at-a-tail-is-refused.md) | failure | 0.6.0 |
| [One rank's look gave the ranks different matches](trainers/one-ranks-look-splits-the-matches.md) | failure | open |
| [Reads in Python had lost their `close()`](trainers/reads-cannot-be-closed.md) | failure | 0.3.0 |
| [After a second restart, equal ranks were refused](trainers/restart-meets-stale-claims.md) | failure | 0.5.0 |
| [A second stage after a pattern was refused](trainers/second-stage-after-a-pattern.md) | failure | 0.6.0 |
| [A signal that the trainer handled killed its Parquet decoder](trainers/signal-kills-parquet-decoder.md) | failure | 0.3.0 |
| [Sound loops were taken for looks, or for second passes](trainers/sound-loops-taken-for-looks.md) | failure | 0.5.0 |
| [The trial of packed rows moved the random numbers](trainers/the-packed-trial-moves-random-numbers.md) | failure | 0.6.0 |
| [The trial of packed rows refused sound runs](trainers/trial-refuses-sound-runs.md) | failure | 0.6.0 |
| [Under Accelerate, persistent loader workers piled up](trainers/accelerate-workers-pile-up.md) | minor | 0.3.0 |
| [Long packed rows took gigabytes](trainers/packed-rows-take-gigabytes.md) | minor | 0.6.0 |
| [Persistent workers piled up](trainers/persistent-workers-pile-up.md) | minor | 0.3.0 |
| [Records that were cut before their answers trained on nothing](trainers/records-cut-before-their-answers.md) | minor | 0.6.0 |
| [The tutorial said that nothing repeats, and padded the tail](trainers/tutorial-denies-padding.md) | minor | 0.3.0 |
