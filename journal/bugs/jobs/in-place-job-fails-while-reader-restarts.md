# An in-place job failed while the only worker that saw its files was silent

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** Two of three machines lacked the mount, and the third's worker was paused for 15 s. A job failed with "No
such file or directory", although the file was there.

**Cause.** A file counted as gone once all live workers had refused it, if they were on most of the machines.

**Fix.** The job also waits for each worker that has not refused, until that has been silent for a minute.

**Test.** `test_workers_that_lack_the_mount_fail_no_job_and_no_rebuild`.

**Cost.** A job on a file that is really gone fails up to a minute later if a worker has just fallen silent.

**Then.** After that minute the job still failed, although its input was intact. The minute and the majority were both guesses, and
stored blocks already had a rule without one: a silent worker counts until it is drained. In-place blocks now follow it. The job stands
aside, and names the file and the workers. `test_a_job_waits_for_the_only_machine_that_has_the_mount_until_it_is_drained` shows both ends.

**Cost.** While a dead worker is not drained, a job on a deleted file waits, and says why, where it used to fail. If the file can be read
but has other bytes under the same size and time, the job meanwhile starts again and again.
