# A left-over `resume-anyway` forced a later start

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** The file was made on two hosts, though only one waited. At a later power loss the other went on without a slow host, and every team was closed.

**Cause.** The file was removed only when its member started, however much later.

**Fix.** A member that starts removes the file if its log was written since.

**Test.** `test_a_file_that_no_start_needed_forces_no_later_one`.
