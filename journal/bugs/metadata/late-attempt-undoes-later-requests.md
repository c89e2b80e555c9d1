# An abandoned attempt undid later requests

Severity: loss. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A coordinator was paused while it held a request. The client repeated it elsewhere and reported
success. When the first woke, it removed the new dataset of that name, brought a share back, or made an old epoch the
newest of its series.

**Cause.** Requests had no identity, so nothing told a late attempt from a new request.

**Fix.** The command and the Python package number their attempts in the header `Eshuf-Attempt`. A second or later
attempt first records its number in etcd. Every transaction of an attempt is on condition that this record has not
changed, so it does not matter at which point a coordinator was paused. An export, which writes no metadata, checks the
record before it begins.

**Test.** `tests/faults/test_late_requests.py` delivers each first attempt late, for datasets, shares, jobs, exports,
teams, tokens and drains. `AnAttemptThatIsRepeatedWhileItRunsChangesNothing` has one that is overtaken halfway.

**Cost.** One more write for each repeated request. A team's last 10,000 repeated requests are remembered; an attempt
that outlasts those is no longer refused. Requests without the header behave as before.

**Not taken.** A deadline in each request would rest on clocks. Recording every request would cost a key for each, where
this costs none until one is repeated.
