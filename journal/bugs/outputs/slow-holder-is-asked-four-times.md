# A slow holder was asked four times for everything

Severity: minor. Fixed in 0.3.0.

**Found by** the simulator, in `Scenario.ABlockThatIsDownToOneCopyWaitsForNoJob`.

**How it showed.** After two machines were lost, a read over slow links did not end in time. It was not stuck: each step
took 2.1 s where 0.55 s would do.

**Cause.** A reader hung up on a segment's only holder after half a second, three times over, and waited longer only at
the fourth try. It began anew at every step, and each time told a coordinator that the read had failed.

**Fix.** A reader remembers how long each holder has needed of late, and waits twice that. The limit is 2 s while there
is another holder to try, and 10 s otherwise.

**Tests.** That one, unchanged, and `Reading.ASoleHolderThatAnswersLateIsAskedOnce`.

**Cost.** If a slow holder goes silent, a reader notices later: after up to 4 s, or 20 s if it is the only one.

**What failed.** A first guess blamed the simulator, whose links deliver a write all at once. Letting them trickle makes
the test pass, but a distant holder or a busy disk is silent in the same way, so the simulator stays as it was.
