# `health` passed with a certificate that clients refuse

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model). A developer added the coordinator's case.

**How it showed.** A worker's certificate named another machine, or came with an expired intermediate, and its share of downloads failed.
A metadata host without workers could have an expired one too. `health` passed in all three cases.

**Cause.** Only the date of a worker's own certificate was looked at.

**Fix.** Workers and coordinators report the earliest end in their file, and whether it lacks their advertised name.

**Test.** `test_health_names_an_expired_intermediate_and_a_wrong_name` in `tests/cluster/test_launch.py`.

**Cost.** An expired certificate in the file fails `health` even if clients can do without it. Take it out.
