# `health` passed for two seconds after a host had stopped

Severity: wrong answer. Fixed in 0.3.0.

**Found by** a model, by reading.

**How it showed.** `health` was asked, an etcd member was killed, and `health` passed again. A script that restarts
metadata hosts one at a time, as the manual says, could thus stop the second while the first was down.

**Cause.** Callers within two seconds shared one look.

**Fix.** The administrator gets only a look that began after the call. Teams still share, so they cannot keep a
coordinator looking.

**Test.** `test_the_administrator_gets_no_report_from_before_a_restart` in `tests/operating/test_health.py`.

**Cost.** Each such call, and each scrape with that token, reads the teams' usage from etcd. Calls that wait together
share a look.
