# A cache of a file that only one machine saw was confirmed

Severity: loss. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** The file lay where only the client and one of three machines saw it. For one name in three `--cache`
succeeded, and the loss of that machine destroyed the dataset and its epoch. `health` passed in 10 of 12 calls.

**Cause.** Only the worker that read a unit was ever asked, and `health` was content if either of two workers saw a
file.

**Fix.** Before a part is recorded or a cache is moved, up to 32 machines open a sample of its files. One refusal
refuses the load, and two machines must have succeeded. The sample prefers files whose paths branch off high, since
mounts go by folders. `health` wants two machines for each local file.

**Test.** `test_a_cache_is_refused_if_only_one_machine_sees_its_file` and
`test_health_names_a_cache_that_only_one_machine_still_sees`.

**Cost.** A cache's load waits while only one of several machines is up. The sample has 64 files, or 3 objects, so a
single hidden file among many folders shows only in `health`.

**What was considered.** Having every machine check every file would take longer than the load, for a million small
objects.

**Second fix.** Another tester found two faults in that. Seventy files in one folder filled the sample, so that a
subfolder was missed. And where an open took 120 ms, 64 files never fitted the 6 s that a coordinator waits, so a sound
load failed. The sample now has one file of each of up to 512 folders, or 16 prefixes, and a worker checks as many as it
can in 3 s. See `test_a_cache_is_refused_if_only_one_machine_sees_a_subfolder` and
`test_a_cache_in_a_very_slow_store_is_confirmed`.

**Third fix.** That tester also read that a brief denial during this check discarded the whole load. It now only delays
it: see `test_a_brief_denial_does_not_fail_a_cache_that_has_been_read`. The 3 s also count the time in line, so that
many parts which end together do not all get their answers too late. That has no test.
