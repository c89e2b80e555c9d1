# Runs stayed on a dead worker that had just answered

Severity: minor. Fixed in 0.6.0.

With one of 16 simulated machines destroyed near the end, all links stood idle for 3 s. A log of the open waves showed four runs on the dead worker, 5 s after it had been missed.

A job counts a worker as reachable for 2.5 s after its last answer, even without heartbeats. The job looked for stranded runs when the worker was missed, which was 0.2 s too early, and then only
when a call to it timed out. It now also looks when that grace ends. The job took 17.8 s in place of 20.7, where a steady one takes 15.9.
