# A test's listener was called by another test's cluster

Severity: minor. Fixed in 0.6.0.

**Found by** an independent tester (a model), after CI had refused sound work for a failure of `net` whose case was not recorded.

**How it showed.** Beside 1,500 stray calls a second, 12 of 61 runs of the tests of `runtime/net` failed or hung. None did without them.

**Cause.** The tests listened on `127.0.0.1:0`, as the workers of local clusters do. The peers of a killed worker go on calling its port, and the kernel lends
that port again. A stray call then took the place of the test's own connection. That this was CI's failure is likely, but not proven.

**Fix.** Each C++ test program listens on a loopback address that follows from its process id. As root, each pytest process also has a network namespace of its own, so
no black-box test calls, or is called by, another. Tests marked `large` keep the machine's network, since they download programs.

The verdict was also hard to read, since it began with the failed test's source. A whole run now begins its output with one line for each failure, and keeps its logs.
`scripts/repeat` counts the failures of a command on busy cores. Random inputs follow from one printed seed.

**Test.** The tester ran the old and new tests side by side among strays: 8 of 49 runs failed before, and 0 of 55 after.

**Cost.** A black-box test can no longer install a package, so `scripts/test` installs those of the wheel first.
