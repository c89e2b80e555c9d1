# SIGUSR1 and other signals left a draft behind

Severity: minor. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** SIGUSR1 and SIGUSR2, which schedulers send as a warning, SIGXCPU and SIGQUIT ended `shuffle` and left its draft.

**Cause.** Only four signals were caught.

**Fix.** Every signal is caught that ends a process and does not stand for a fault of its own, unless it is ignored or handled already.

**Test.** `test_any_signal_that_is_sent_to_end_it_removes_the_draft`.

**Cost.** The core dump of SIGQUIT shows the process after it has removed its draft.
