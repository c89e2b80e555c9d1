# On slow links, a job's first pulls made a worker seem gone

Severity: minor. Fixed in 0.5.0.

**Found by** the simulator, when a longer report of the healer changed the course of a test's seed. It failed in 2 of 24 seeds, so the test had passed by luck.

**How it showed.** Three machines on equally slow links gave up one worker's runs 1.3 s into a job, and did a third of the work twice. The bytes were right.

**Cause.** The first pulls fill the links' queues, so that heartbeats and answers came 0.8 s late. A worker is late with a sign of life after 0.65 s, and no stall had been measured yet.

**Fix.** Until some task of a job in waves has had two waves, a worker is late with a sign of life only after 2.5 s. None of 80 seeds fails now.

**Test.** `SlowLinks.ThreeMachinesWithEquallySlowLinksDoTheirWorkOnce`, which now has six seeds instead of two. Seeds 1 and 5 failed.

**Cost.** A worker that dies in a job's first two waves is passed by up to 1.85 s later.
