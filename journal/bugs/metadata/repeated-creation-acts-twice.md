# A repeated request created its team, token or job again

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** The answer to `team add` or `submit` was lost, someone removed the team or the job, and the repeated
request created it again. A repeated `team token` left a second token that nobody knew. A repeated `team add`, `team
revoke` or `rm` reported a failure although it had worked, and the new team's token was then lost.

**Cause.** These requests stored no answer, unlike [the others](repeated-request-acts-twice.md): a job's id is not
known in advance, and no token may be stored in the clear.

**Fix.** The transaction that creates or removes a job adds the answer itself. A token now follows from a random seed,
the token that asked for it and the cluster's secret, and the stored answer has only the seed. A team and its first
token are one transaction.

**Test.** Four in `tests/faults/test_late_requests.py`, from `test_a_repeated_addition_of_a_team_acts_once` on.

**Cost.** One more key in each such transaction, which counts among the 10,000 requests that are remembered for a team.
Whoever has both etcd's files and the secret can work out recent tokens, but the secret alone already allows everything.
A repeated `team revoke` names at most 10,000 of the tokens that ended with it.
