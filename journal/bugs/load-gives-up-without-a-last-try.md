# A load gave up without a last try

**Found by** the simulator, in 1 of 20,000 seeds.

**How it showed.** A machine's disks failed for 117 s. A load gave up 3 s after they had recovered.

**Cause.** A load leaves a failing worker alone for up to 8 s, and its two minutes could run out during that pause.

**Fix.** It waits for the pause to end, and gives up if that try fails too.

**Test.** `Loading.ALoadTriesOnceMoreBeforeItGivesUp`.

**Cost.** A hopeless load fails up to 9 s later.
