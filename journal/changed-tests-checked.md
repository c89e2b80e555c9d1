# Changed tests, checked

An independent reviewer (a model), who wrote none of them, read the changes to existing tests and checkers from 1b4e970
to e0006d9. Some earlier forms were also run against the later code. No restored check found a bug.

## Weakened, and restored

| test | what was lost | now |
|---|---|---|
| The simulator's operator (3626cf0) | It drained any lost machine that a job awaited. That would have hidden a job that waits for one without need. | It does so only after losses beyond the promise. 2,500 seeds pass. |
| `test_two_machines_lost_at_once` (bf29f03) | The last jobs and reads ran only after a drain. | It runs with and without the drain. Without, it passed five of five runs, in 34 to 414 s. |
| `Lateness.AJobDoesNotWaitUntilAPausedWorkerIsTakenForDead` (a2e9fb2) | The next job might lose 2 s, not 1 s. | As in 0.2.0. It loses 0.2 to 0.8 s in ten seeds. |
| `Lateness.WhenAllDisksSlowDownNobodyIsBlamed` (1b4e970) | Calls took 40 ms, not 10 ms. | Nobody may be blamed at either. The longer must slow the job. |
| `test_accelerate_gives_a_loader_its_own_position` (f030fcc) | Its cases without an optimizer. | They are back. Three of the four resume as before. The fourth requires the documented error that replaced a guess. |
| `test_jobs_that_wait_for_a_mount_leave_room_for_others` (e6b6fad) | The other team could submit before the room was taken. | It first waits until a job lacks room or stands aside. |

## Changed with a documented behavior

- A job waits for absent input, where it failed after 90 s (`JobsEnd.ALongOutageIsNotTakenForALoss`).
- Silent machines count until they are drained, so the simulator has an operator. Its ledger asks for more copies, and
  `Losses.NoCopyOnTwoSilentMachinesCountsAtACommit` accepts them of the epoch or of its dataset.
- A new folder inherits no drain, so the simulated upgrade restarts its worker on the old one.
- A restore brings back no removed job, so the tests of shares require that the job is gone.
- A root with a link, a file named twice through a link, a CSV file beside a repository's Parquet files, and folders
  with tars of one name under new keys are refused. The tests require those refusals, and use other inputs for the rest.
- Under Accelerate an optimizer's step shows which loader trains, so three more tests take such steps. Without a step,
  their earlier forms get the documented error, not a wrong answer.
- A resumed run passes `match`. A loop that a saved state has bypassed raises an error.
- A worker's folder has version 4, and the store keeps one operation of each transaction for itself.
- Tests of waves, token documents, `--after`, `--columns`, log rotation and tuned reads and loads went with those
  features, which were never released.

## As strict as before, or stricter

- The ledger after a rollback (c92f6b6) lost two excuses. The simulated users excuse fewer failed loads and refused
  addresses, and the checker allows a wrong clock only its error.
- The other tests that left `tests/open` keep their faults and assertions, or have successors that cover them. They
  wait for a state, where 10 to 150 s only served to show that it never came.
- The loop of links (f6b034b) has the same assertions. The model of loaders also passes with its earlier dice.
- The TLS tunnel test still requires that nothing reaches a store whose certificate is refused, and names each request.
  It no longer counts the refused attempts.
- `RepairWaitsForARunningJob` and its two neighbors search only for a job of the needed length. The limits on the repair are the same.
- The test of a mixture's series uses rising epochs, so that two mixtures in one series would still push each other out.
- `catalog_test` allows only the refusal that a restore causes. `blob_store_test` now also checks that the failure was noted.
- `test_commit.py` begins again only if the job committed before it was caught in its phase, which is no fault.
  It no longer submits at each step, which could have hidden a lost job.
- The tests in [bugs/tests/tests-fail-on-a-busy-host.md](bugs/tests/tests-fail-on-a-busy-host.md) whose changes lie in this range.

## From 31b4cf8 to a9a667b

Another reviewer (a model), who wrote none of them, read these changes.

| test | what was lost | now |
|---|---|---|
| `test_a_glob_takes_in_no_epoch_beside_the_output_that_it_was_made_of` (213c8a2) | Two unrelated outputs of ten records each could be joined into a folder beside them. | That commit refuses them. The check is back as `test_a_glob_takes_in_two_outputs_of_as_many_other_records`, and passes since [its fix](bugs/inputs/outputs-of-equal-size-refused.md). |
| `test_a_restore_keeps_the_latest_drains` (34a3488) | A drain that both began and ended after the backup. | It has that case again, and passes. |

Changed with the product's behavior:

- Inputs that differ in a partition far above them are refused (4ef2224). The test requires the refusal, where it required the column.
- The watchdog refuses only the folder around the silent ones (e4f79ec). Its test still requires the refusal of the whole mount once they span it.
- `test_any_sequence_of_calls_follows_the_model` (5e544f2, before this range) requires one error from a loop that a saved state
  has bypassed. It excuses none, and still compares every later batch and state.

As strict as before, or stricter:

- The test of stalled TLS downloads requires exactly 625 answers of 200 and then a 503, and excuses no dropped connection. The bound on memory is the same.
- `OneSlowDiskFailsNoLoad`, and the tests of unreadable sectors, persistent workers and features in lists, keep their cases and gain others.
- The tests of a file's unreadable end and of an upgrade after a drain left `tests/open` with their faults. They wait for the same states.
- `test_workers_that_lack_the_mount_fail_no_job_and_no_rebuild` gained a step. The fixture `failed_loaders` changes no assertion.

## From cd08481 to cd5c685

A developer (a model) who wrote none of them read these changes. No check was lost.

- Three TSV inputs that are also valid as quoted TSV gained a stray quote or a letter (b900dcb, 0b4ec9e), since such files are now refused.
  `test_a_quoted_field_whose_lines_have_all_columns_is_not_cut` requires that refusal, and the right records under both flags.
- The header notes' inputs begin with a short field. Their old form is now refused, which another test requires.
- The simulator excuses fewer failed jobs than before (eab441d). Its reboot beside a drain is longer, which makes the fault harder.
  The planted bug for it removes two guards, since either alone now prevents the loss.
- The cluster's test of uniformity keeps its 2,000 seeds and gains a run.

## From a9a667b to cd08481

A third reviewer (a model), who wrote none of them, read these changes.

| test | what was lost | now |
|---|---|---|
| `test_stalled_tls_downloads_keep_a_worker_within_its_memory` (05625c3) | It allows for downloads whose token is not confirmed in time, but so excused a stalled download that was dropped for any cause. | Seven of the 625 are the administrator's, whose token needs no confirming, and all seven must last. The limit of 625, the 503 and the bound on memory were as strict as before. |

As strict as before, or stricter:

- `test_a_replaced_host_also_ends_a_process_that_has_no_lock_yet` (1a9509b) now also waits for the lock that it removes.
  It still removes it from a running etcd, and requires that none is left.
- `test_lightning_does_not_guess_the_place_in_a_checkpoint_without_a_state` (85e2e80) keeps its case and assertions. The new case,
  an error in the next batch, leaves the same three batches trained. The helper `fit` does nothing new unless asked.
- `test_a_restore_keeps_the_latest_drains` gained a worker's case, and waits for its two marks too.
- `hanging_mount.c`, `drop_connections_to` and `stored_cluster.py` gained options that earlier tests do not use. All other changes add tests.

## From cd5c685 to 45cfec3

A developer (a model) who wrote none of them read these changes. No check was lost.

- Three tests of restores required that a removed dataset come back without its shares. They now require that it not come back, and a
  new case keeps the check of the shares.
- The test of a host with a wrong list waits for a new decision of the member, where an old line in its log could end the wait.
- Two expected failures of trainers became tests that require an error, which is what the package promises where it cannot be right.

## From b95c9ad to 65749f0

A tester (a model) who wrote none of them read the changes to the tests of the cluster, the simulator, the checker and the inputs.
The trainers' tests were only skimmed, and the rewritten ones of Lightning and Accelerate were not compared.

| test | what was lost |
|---|---|
| `test_an_export_is_not_finished_on_the_disk_of_a_host_that_lacks_the_mount` | It no longer asserts that the bare folder has no manifest meanwhile. It now requires that no shard is written there. |
| `test_workers_names_the_one_whose_tasks_are_slowest` | The simulator checks who is named, but no test saw `eshuf workers` print that line. 3902fb2 added one. |
| `test_a_machine_that_was_drained_before_the_count_hides_no_absent_one` | It now needs an absent machine that holds data. The case without a dataset was given up, so that an upgrade invents no machine. |
| `FurtherCopiesAreEvenAndScattered` | It counts partners over all of a worker's blocks, which is easier to meet. Few sets of holders are the purpose, and a new test bounds them. |
| the simulator's last step | Most seeds with racks, which are a quarter of all, lose a rack in place of the check that surplus copies are deleted. |

The others are as strict as before, or follow a documented change: a repeated load repairs, a withdrawal that the workers cannot
record gets a 503, a restore withholds a removed dataset, and several sets of files need a flag. Some expected failures became tests
of a rule and not of a fix: a first row of words, a holdout by position, and the keys of single tars.

The tests of splits (415af3d) are stricter, but miss one case that 0.3.0 refused. A folder named `test` that holds `train/` and `test/` is
mixed if a second input lies beside it, because the folder's own name then counts as a split.

The test of exports on a bare mount point asserts again that no manifest appears. A folder named `test` beside another input hid the splits within
it, so each input is now also judged alone.

## The carry of a folder with a long list, in 9d114ab

A developer (a model) who did not write the change read it. The case `folder with a long list` of `test_the_carry_of_an_excluded_document_is_refused` was an expected failure, and now requires an error.

- For the excluded carry it is as strict as before. The read must be refused, and a run that has passed the carry must resume. `is_carry_excluded` must raise where it had to be true, which a hash cannot give.
- It lost one check: the old case read a carry that was not excluded from such a folder, and the new one did not try. The fix refuses that read on purpose, so the check cannot come back as it was. The case
  `long list` keeps it for the job.
- As changed, it would have passed if every carry of such a folder were refused, or if a sound one were dropped in silence. It now also requires the error for a sound carry, and the right tokens if the carry's source has no exclusions.

The test of globs that 8f0a841 moved out of `tests/open/` is stricter: it has a glob through a link, and requires that unchanged records still pass.

## From 1cf1e45f to 0136888d

A reviewer (a model) who wrote none of them read these changes, and ran some earlier forms.

| test | what was lost | now |
|---|---|---|
| The simulator's mass losses (114ad1b6) | After losses at two different times, a job might make any number of copies before its commit. | It may make one of each segment, as the product's rule says. 300 seeds pass. |
| `Churn.RestartsAndOneLossPauseNoJob` (fcfc67b2) | The count of pauses went with the pauses. Two jobs in two minutes would have hidden a pause of one. | No job may name the healer as its wait, or stand still for 15 s. The longest standstill is 7 s. |
| `test_a_glob_counts_what_a_hidden_folder_holds` (c9b3ca2f) | Its folder `_day=3`, which is now a partition. The check is the same. | A new test requires that such a folder is not left out in silence. |
| `Churn.LossesBesideAJobTakeNoBlockAtTwiceTheCapacity` (c801d91a) | The expected failure had 40 seeds, and forbade even the risk of a loss. The test has two, and forbids losses. | None of the 40 loses a block, but two run the risk. That is [an open bug](bugs/healing/worst-losses-beside-a-job.md). |

Two other churn tests have fewer seeds than the expected failures that they replaced. Those only searched for a seed that fails. All of the earlier seeds were run once, and lose no block:
40 of `ALossEveryFiveSecondsLosesNothing`, and six of `NoticesBesideAJobLoseNothingWhileTheyTakeThreeFifthsOfTheLinks`.

The earlier form was wrong:

- `test_other_amounts_are_refused_with_the_way_on` (f5aafb0c) required a refusal of 0.6 after two epochs of 0.1. That takes the part from 0.2 to 0.8, which no epoch has had, and another test now requires that it goes on.
  With 0.55, the part from 0.1 to 0.2 comes again.
- Two tests of `FullDisks` (441812c0) have their earlier ratios at four times the size. At the earlier size, up to 3 of 20 seeds of each do not end. In the one that was looked at, the last job says that a rebuild
  after the promised losses would lack 25 kB. That wait is the documented rule. Both pass at twice the size too.

As strict as before:

- `catalog_test` (441812c0) counts three reads where it counted two, since a part now reads its load's record. The count is still exact. The bound of 100 writes leaves out only the beginnings of the loads, which the test did not have.
- `test_loads_at_once_leave_room_for_a_segment_on_small_disks` (f2f8e0a4) waits for the fullest disk and for a standstill, where it waited for all disks and a second. It checks the same room on all.
- `Quota.ABurstReadsTheRecordsOnceASecondAndIsStillExact` (70b374c3) had a clock that stood still. Within one second its bound is the same, and it allows one recount for each further second.

The reviewer also changed tests, which nobody has checked yet:

- `test_an_interrupted_shuffle_leaves_no_output` stops the command at its first shard by a preloaded library, where it let it run in steps.
- `test_a_download_lasts_only_while_a_coordinator_confirms_it` waits to see the closing socket, where a skipped line of the kernel's table could end the wait.
- `test_bits_flipped_on_disk` passes over an empty file, and `test_two_machines_lost_at_once[False]` [renews its patience](bugs/tests/last-checks-get-one-try.md).
- Six tests that were expected failures wait for their state, where 5 to 12 s only served to show that it never came.

`test_records_stay_plain_if_they_fit` once failed, and left no log. It passed six more runs. One way to that failure was shown: if the workers are paused for 1.3 s, `/v1/capacity` gives their disks in memory
a speed of 0, on which the command compresses the records. That is not mended.

The changes from 2a627414 to fb967123 were read too. No test became weaker, except with a changed behavior: `follow` refuses three sound wrappers until its caller says that they are in step,
and the chart's rollout is tested by its hooks, beside stand-ins.
