# A longer later epoch trained at the learning rate 0

Severity: wrong answer. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** 16 of 24 steps had the rate 0, and `on_epoch_end` came in mid-epoch.

**Cause.** Later epochs counted as being as long as the first, and that total also limited each epoch.

**Fix.** A list's lengths are counted first, which reads each packed epoch once more. A function's epochs cannot be counted before they are shuffled, so dry runs foresee them, and the schedule is made anew when a real length differs. Earlier steps then had the rates of the forecast. A scheduler that cannot be made anew is refused once the run outgrows it by over 1% and a step a pass.

**Test.** `test_the_schedule_of_a_list_has_its_real_lengths`, and the three tests after it.
