# Upgrading from 0.1.0 one node at a time removed another seed's epoch, and hung a request

Severity: loss. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** The old coordinator did the chores, and counted two seeds as one series. It also removed a
`--no-spare` job without its request's key, and the same request then never got an answer.

**Cause.** All series on the same datasets shared one prefix, which 0.1.0 takes for one series. A request's key without
a job made the submission try for ever.

**Fix.** Each series has a prefix of its own, which older coordinators do not look under, and the janitor moves the keys
that they wrote. A key of a request or a series whose job is gone is deleted where it is met.

**Test.** `SeriesThatAnEarlierReleaseKeptTogetherAreParted` and `ARequestWhoseKeyOutlivedItsJobGivesANewJob` in
`catalog_test.cc`.

**What is left.** Jobs that a coordinator of 0.1.0 itself commits follow its rule for as long as it does the chores.
