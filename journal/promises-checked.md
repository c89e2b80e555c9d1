# What release 0.4.0 promises, and how each promise was checked

A tester (a model) who had written none of the product listed the promises of the manual, and compared them with what
[the checker](../docs/internals/checking.md) could see. Three gaps stood out:

- The drill had passed only with four teams.
- Its faults came one after the other, and the cluster could heal in between.
- Nobody in it used the Python package, tokens, exclusions or `--after`.

## The promises

"Record" means that the drill's history is judged by it. "New" marks what the checker did not see before. A file name means that only
black-box tests under `tests/` check the promise, without the load of 32 teams.

| promise | checked by |
|---|---|
| Each record once, in the seed's order, with a true manifest (guarantees 1, 2, 5) | Record: every read is compared with a reference |
| Every order is equally likely | The record shows that the order is the defined one, and `test_uniformity.py` tests that order |
| Uncommitted jobs cannot be read, and ends are final (3, 4) | Record |
| Datasets, jobs and epochs stay; parts; same request, same job (6, 7, 8) | Record |
| Who sees a job; tokens, shares and signed addresses end (9, 12) | Record. Roots and the cut of a download: `test_teams.py`, `test_revoking.py` |
| Jobs commit or name their lost input; commands outlast faults (10, 11) | Record, for faults of up to 25 s. New: a store that is away for 55 s, by a script |
| Retention, exports, healing, drains, restores, memory (13 to 18) | Record. For healing and memory it believes the cluster's reports |
| Two machines or two racks may be lost, also just after a commit | Record |
| A node with notice drains itself | Record |
| A cache survives any loss; a changed source gives no other records, and is named | Record |
| A dataset that is no cache is read again from its source, also from gzip | Record (new), where a loss takes all its copies |
| Repeats, weights, holdouts and `consumed` | Record |
| Exclusions; `--after`, with and without a position; sources that sit out; sizes in tokens | Record (new) |
| All ranks get the same job and their own slices, and resume with other ranks and batch sizes | Record (new) |
| Sequences, labels, starts, sources of tokens, and the carry | Record (new) |
| PyTorch's loaders, Lightning, Accelerate, `Client.epochs`, reading by index | `trainers/` |
| Other formats, Megatron's files, patterns, recipes, compressed output | `cluster/`, `parquet/`, `tokens/`, `order/` |
| In-place and shared datasets, quotas, resumed loads | `faults/`, `operating/`, `cluster/` |
| Wrong clocks, old disks, hanging disks | `test_faults.py` with three teams, `test_hanging_disks.py`, and the simulator |
| Confirmed data survives a loss of power | Real machines only, since a killed process loses no page cache |
| Times, and the chance that a larger loss takes a block | Not here: see [performance](../docs/performance.md) and [few-sets-of-holders](few-sets-of-holders.md) |

## What the checker gained

**The storm.** Each machine draws its own faults and their lengths: reboots, pauses, full disks and lost disks. Meanwhile the store
is away or throttles, and links are cut in one or both directions. Without caches only two fixed machines lose disks, again and again,
so that no loss is ever allowed. A cut is counted only if it dropped packets, and the servers' logs show that the other faults were felt.

**Trainers.** Seven teams train with up to 32 ranks, which are threads with a client each. They compare each token at once, since the
history would otherwise need every batch. The reference for changed runs remembers what a run has given, where eshuf compares keys, so the two do not
share a method. Four bugs were planted in a copy of the Python package: in labels, slices, sources and the position of a stop. The checker found each in a run of 12 s.

## What it found

- **A drain of three machines took over 420 s under 32 teams,** and 30 s after the healer was mended.
- **A cache with lost blocks and a changed source held up drains,** so 3 of 16 machines ran out of notice.
- **`cat` and `dataset add` gave up a tenth of a second into an outage.** A coordinator had answered their greeting, and then held their request
  while it was cut off. They still took the cluster for one that had never answered.
- **`dataset add` gave up after 31 to 37 s on a store that went away in mid-load,** in 6 of 6 trials. After the fix all 6 outlasted 55 s.

The last came from judging an excuse in the checker, for a load that cannot connect to its store and fails within 10 s. Guarantee 11 allows that
failure: the load lists its objects before it asks a coordinator, and [S3's settings](../docs/s3.md#settings) give fewer attempts to a store that has never answered.
A load whose store had answered once always tried for over 30 s, so the excuse does not cover it. But the drill's outages last at most 25 s, which hid the real breach.

## The runs

Every run is listed. All had 32 teams on 8 to 12 busy cores, so their times say little. The flags were
`--machines 12 --workers-each 1 --memory 72MB --large-mb 60` for 12 workers, and the same with 20 machines and 80 MB for 20.
32 workers were 16 machines with datasets of 80 MB, and 200 were 50 machines with 60 MB, both with `--memory 64MB`.
With 32 and 200 workers, those datasets were too small for waves, and most aimed faults came after their job's commit.

| run | workers | caches | faults | jobs | outcome |
|---|---|---|---|---|---|
| 1 | 12 | no | 68 | 10,057 | Passed, before the storm and the trainers existed |
| 2 | 20 | yes | | | **Failed:** the slow drain. Stopped, and its history was not judged |
| 3 | 20 | yes | | | Did not start, by a mistake in the checker |
| 4 | 20 | yes | 139 | 6,260 | Passed, with the healer mended |
| 5 | 32 | no | 201 | 10,345 | **Failed:** five commands gave up early |
| 6 | 200 | yes | | | Broke off in its third step, by a mistake in the checker |
| 7 | 200 | yes | 89 | 3,019 | **Failed:** notice ran out. No wrong byte until then |
| 8 | 200 | no | 109 | 2,941 | Broke off: the checker started a node before its killed workers had gone. No wrong byte until then |
| 9 | 200 | yes | 229 | 4,410 | Passed, with the drain mended |
| 10 | 12 | no | 107 | 5,596 | Stopped in its last fault, for lack of disk space. No violation until then |
| 11 | 20 | yes | 137 | 6,082 | Passed: 53,904 requests, 52 starts in waves, 76 changed sources, 108 million tokens |
| 12 | 200 | no | 223 | 6,433 | Passed: 60,493 requests, 124 million tokens |
| 13 | 9 | no | | | Without the healer's fixes, and with 40 MB. Its drain took 27 s, and it was still running when this was written |

Runs 4 to 12 had the healer's fix for the slow drain, and from run 9 on also that for the damaged cache. Runs 10 to 12 had the release's code.
