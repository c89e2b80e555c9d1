# Changed tests, reviewed from 65749f0 to 44aea209

A reviewer (a model) who wrote none of them read the changes to `tests/`, `sim/`, `checker/` and the C++ tests. This goes on from
[the earlier reviews](changed-tests-checked.md).

## What was covered

- Each hunk of the whole difference that removes a line, with up to 16 of the lines that replace it.
- Commit by commit, the changed assertions, numbers and waits of tests that were added within the range, since the whole difference hides those.
  A script picked them, and cut long lines short. It also listed tests whose names have gone.

Not covered: whether new tests are strict enough or fail without their fixes, the simulator's new models of hardware and etcd, the tables of
`JobsGoInWavesWhereverTheirPullsStayWorthWhile` and `test_a_relay_is_used_only_if_it_makes_small_requests_larger`, the contents of the planted bugs, and my own changes.
Only the earlier forms that are said to have run did so. The rest was judged by reading.

## Weakened, and restored

| test | what was lost | now |
|---|---|---|
| `AFullWorkerThatBorrowsDictionariesNeverFallsSilent` | Its delay was halved after a failure. | With twice today's delay, five of six seeds fail. That is [an open bug](bugs/outputs/slow-borrowing-silences-a-worker.md), with a test that is expected to fail. |
| `test_a_list_view_keeps_its_type` (50d14de8) | Its fix was taken back, and it became a test of the lost type. | The expected failure stands beside that test again. |
| `test_reading_outlasts_a_worker_and_a_coordinator` (6880703d) | It read the epoch once before the fault, so that no worker needed the victim's dictionary. | Without that read it passed twelve of twelve runs, so the read is gone. |
| `test_a_state_resumes_on_other_numbers_of_ranks_and_workers` | All its cases gained `set_epoch`, though only the one after a loop's end needs it. | The others run with and without. |
| `test_a_list_of_revocations_may_outgrow_a_workers_memory` | It repeated a request after any status. | It does so only after a 503. |
| `test_a_part_that_fits_is_taken_beside_the_leftovers_of_another` (24b5ceac) | Its recorded part. | That is back. It still waits for three requests and not for 40 s. |

## Changed, and the earlier form still passes

These stay as they are, since the new form is harder or has a stated cause.

- `NoLastCopyWaitsForASlowReceiver` in both earlier forms, `FindingWhereManyShardsEndFailsNoWorker` with 4,000 shards, `BlocksThatHaveOnlyWaitedGetALastTryToo`
  with 116 s, and `LostBlocksAreReadOnceAndInEvenShares` with its earlier cores and bound.
- The seeds' quicker cores in waves (8b1eb8d6) and shorter reads on slow links (0528bd0a). With both undone, 150 seeds pass. That is too few to
  contradict their cause, which is that a healthy cluster could not do the work in time.

## Less strict, with a cause

- Two tests of Accelerate gained `set_epoch`. Without it, ten of their cases get the deliberate refusal of an unclear resume, and none gets wrong records.
  A stateful loader that was saved after its loop gets that refusal too.
- Ranks may read two datasets in different turns only in threads, since ranks on different copies make the same calls.
- A bookmark of 0.4.0 no longer has to name epoch 1 after two passes, since a run that counts folders makes the same calls.
- A hole in a page of LZ4 no longer has to be refused, since sound pages can look the same.
- A revocation waits while most machines of an early backup are off, so the test of that now removes a job instead.
- A node no longer stops within 20 s once the coordinators are gone, since giving up its notice lost data.
- The checker excuses work that names a spoilt source, and a load whose store is away at its start (0e37573c). The second followed a failing run, and rests on a narrowed promise.
  The drill on caches does not wait for healing (3c712f84), so it checks promise 15 only at its end. The drill's default is two workers of 128 MB on each machine, not ten of 64 MB.
- Simulated ranks stop at the first dead worker (60ae3c41), and the simulated operator drains before the backup (55603f0e). [Both were traced](rare-seeds.md).
- The bound on the memory of a Python reader's stretch rose from 6 to 24 MB with the size of its requests.
- The tests of pacing, streaming, AES-GCM and the reads of a spilled range went with the code that they tested.

The test of stalled TLS downloads holds the worker to the same 625. The test of a job that waits for room fills the disks more often than before. Neither
failure's cause was proved, but neither change lowers a bound.

## The eight expected failures of 0.3.0 that came to assert the behavior

| case | today |
|---|---|
| a second `fit`, Fabric's wrapper | The tests require all records. |
| early persistent workers | The test requires a refusal. |
| a first row of words, an unknown header under `fixed` | They still assert the rule. Both readings have the same bytes, so no test could demand the right one. `docs/limits.md` names both. |
| a holdout by position | It still asserts the rule, which the user chooses. |
| overlapping outputs | [One rule](one-set.md) has replaced that check. It refuses, and gives no wrong records. |
| the new keys of single tars | It still asserts the rule. Both results are released, so neither may change. |

## Not traced

Seed 30502, the healing that once took 95 s, seed 164004, and the hiccup in waves that breaks its bound were not looked into here.
