# The recipe `vote-empty` could wait for ever

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model), in two ways.

**How it showed.** With the file made on two hosts at once, both members started, and each etcd waited for the other. Beside a
running learner, no member started.

**Cause.** The second member decided from a look at the first that was taken before the first had seen its file. And a learner
counted as a survivor, so the survivors seemed enough for a quorum.

**Fix.** A member says that it is about to vote, looks once more, and goes only if no other has said so. A member that any
list calls a learner is no survivor. I first made that a state of its own, but lists are stale while etcd replays its log, and
the rule of who starts first must count every running member. So only this recipe looks at it.

**Tests.** `EtcdStart.OfTwoEmptyMembersThatAreToldAtOnceOnlyOneVotes`, and `test_vote_empty_works_beside_a_learner`, which
never ended before.

**Cost.** One more round of questions.
