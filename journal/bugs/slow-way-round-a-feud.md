# A job can take a minute to get round a machine that reaches only half of the others

**Found by** the simulator: seed 92994 at `b1b8858`, one of 100,000.

**How it shows.** One of 16 machines is cut off from half of the workers for good, another has unreadable sectors, and a third loses
power for 12 s. A small job ends 48 s after the last fault, where the simulator allows 45. Given more time, it commits with the right bytes.

**Cause.** From the log alone: the driver blames one worker for being late every 5 s, and most of those only wait for the machine that is cut off.

**Why it is open.** Whom to blame in such a feud is a guess, and blaming both ends at once can cost a job all its workers. The check stays as it is.

**In waves.** Seed 13802, which also fails at `cf7eb051`, showed it with five machines, of which one could not reach two others. Its first two jobs took 3 s
each. The third blamed four of the five in turn, made suspects of the two innocent ends, and stood at 97% after 45 s.

**Test.** `Waves.LaterJobsGetRoundAFeudAsSoonAsTheFirst` is expected to fail. In its eight runs, the first job takes 3 to 5 s, and the worst of the next
five 9 to 16 s. The jobs after that one take under a second again.
