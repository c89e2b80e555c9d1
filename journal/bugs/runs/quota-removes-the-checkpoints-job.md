# At a tight quota, a resume after a takedown removes the job that it needs

Severity: failure. Open.

**Found by** an independent tester (a model).

**How it shows.** With room for 2.5 epochs and `keep_last=2`, a resume in mid-epoch with a longer takedown list fails with "the state is of the manifest".

**Cause.** `_submit_within_quota` removes the epoch's twins for room. One of them is the checkpoint's job, which [moving the position](takedown-stops-a-resume.md) needs.

**What was tried.** The next epoch's twin, which was shuffled ahead with the old list, was removed first. The run then waited for room without end, and the change was taken back.
The likely cause is that `keep_last` counts the checkpoint's job and its successor as one epoch, so nothing removes the former when the next epoch needs its room. A fix must do that, also after a restart in between.

**Test.** `test_a_takedown_in_mid_epoch_needs_no_room_for_a_third_epoch` is expected to fail.
