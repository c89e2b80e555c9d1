# `vote-empty` undid drains, and brought back maintenances

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** The survivor was behind. A worker whose drain had ended took data again, and one whose maintenance had been ended would not have drained at SIGTERM.

**Cause.** Only a restore repeated the drains that workers remember, and dropped maintenances.

**Fix.** A forced start and a rollback end all maintenances. A drain is repeated whenever a worker brings its mark.

**Test.** `test_a_forced_start_repeats_drains_and_ends_maintenances`.
