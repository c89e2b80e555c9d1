# A worker with slow cores was taken back again and again

Severity: minor. Fixed in 0.5.0.

**Found by** `fault_times --bed deep`, in which a job beside such a worker took longer than with 0.4.0. No release had this.

**Cause.** [A worker that keeps up makes runs at once](verdicts-on-receivers-flicker.md). One with slow cores keeps up only because it makes none. Its first run counted as a result, which lifted
the verdict before it could become a suspect. One job went through that three times.

**Fix.** A worker that has relapsed gets no runs until its verdict ends by itself.

| virtual seconds, in four trials | 0.4.0 | before | after |
|---|---|---|---|
| slow cores | 71, 83, 95, 74 | 113, 103, 95, 76 | 75, 86, 93, 76 |
| slow link | 67, 68, 73, 95 | 67, 70, 77, 88 | 72, 70, 76, 88 |
| slow disk | 72, 68, 74, 94 | 78, 72, 88, 98 | 74, 72, 78, 98 |

A job without a fault takes 59 s. So a slow worker still costs about 3 s more than with 0.4.0 in most trials, which was not traced.

**Test.** Only that program, since no test asserts a speed.
