# `get` aborted when it ran out of descriptors

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** With a limit of 20 to 32 open files, `get` died by SIGABRT with a message of libgcrypt, and left its draft.

**Cause.** libgcrypt was started at the first connection to a worker. It then opens a file in `/proc`, and aborts if it cannot.

**Fix.** It is started before `main`.

**Test.** `test_get_does_not_abort_if_it_runs_out_of_descriptors`.

**Cost.** Every command opens that file.
