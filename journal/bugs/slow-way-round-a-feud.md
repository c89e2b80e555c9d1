# A job can take a minute to get round a machine that reaches only half of the others

**Found by** the simulator: seed 92994 at `b1b8858`, one of 100,000.

**How it shows.** One of 16 machines is cut off from half of the workers for good, another has unreadable sectors, and a third loses
power for 12 s. A small job ends 48 s after the last fault, where the simulator allows 45. Given more time, it commits with the right bytes.

**Cause.** From the log alone: the driver blames one worker for being late every 5 s, and most of those only wait for the machine that is cut off.

**Why it is open.** Whom to blame in such a feud is a guess, and blaming both ends at once can cost a job all its workers. The check stays as it is.

**Test.** None. It rests on how the dice fall, so the seed shows it only at that commit and at `8ec4cc7`.
