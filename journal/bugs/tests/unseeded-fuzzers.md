# CI's verdict depended on the fuzzers' luck

Severity: minor. Fixed in 0.3.0.

**Found by** an independent audit (by a model), after CI had refused work whose tests all passed.

**How it showed.** About one run in sixteen met [a real abort](../operating/url-aborts-server.md), and the others passed the same code.

**Cause.** The fuzzers ran for ten seconds from a random seed.

**Fix.** `fuzz/run` replays a committed corpus, and then a fixed count of changes from a fixed seed. `fuzz/explore` does the
searching, outside CI. It ran for 7 minutes on each target, and for 40 more on HTTP alone, and found nothing. Requests now arrive
in pieces, and there is a dictionary.

A fixed seed was not enough. Two runs still differed from the first input on, until addresses were no longer randomized.

**Test.** I compared the logs of two runs in the build that the product's coverage guides. Three targets were identical, and two
differed in one line. The series of `folder` differed, likely since its code uses threads. CI's build has no such guidance.

**Cost.** CI no longer finds new inputs by itself. A container that forbids `setarch` cannot run this part.
