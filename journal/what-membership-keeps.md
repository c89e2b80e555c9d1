# Can membership do without scores and slack?

## The question

The new exchange measures speeds and stalls for itself. So the shared scores, the cluster's slack and the longer slack for jobs seemed to be needless, and so did jobs of one wave.
Each of the first three was switched off by itself, and the simulator's tests were run.

| without | what happened |
|---|---|
| any slack | A job did not commit in 3,200 s while workers stalled in turn. The tests with stalls of 4, 8, 13, 20 and 30 s failed too. |
| the longer slack for jobs | The same with stalls in turn, and with stalls of 20 and 30 s. |
| scores | With one machine dead and one slow, the simulated crowd took 17.5 s in place of 15.5, in one seed. `eshuf workers` named no slowest worker. |

## The decision

All three stay. A job's own slack comes from its tasks, so it does not help the steps that have none: finding blocks, counting copies and storing the epoch's index. Those must know which
silent workers are likely to come back. Scores gain less. But `lateness` and `slowest` are in the API of 0.5.0, and the healer marks slow holders by them.

Jobs of one wave stay too, by reasoning and not by a trial. In waves all order tasks hold their memory while the runs are made, which is why such jobs take turns. A small job must not wait for a
turn, and its order tasks may outnumber the seats. If they began before its runs existed, they could take the memory that making those needs.
The two kinds already share their tasks, pulls, splits and recovery.

## One cost of the slack

In seed 3421 a coordinator had been cut off twice, so it allowed for stalls of over a minute. It then took over a job that was 10 ms old, and waited that long for the survey of workers that were dead.
A survey now waits for stalls no longer than the job is old.

Seed 3445 showed no fault of the system. One lane read 34 MB from healthy workers over links of 3 MB/s, at 0.13 s a step, which outlasted the simulator's 45 s. I had blamed the choice of holders,
and changed it twice before I saw that the slow machine was never asked. The last read's limit now follows from its bytes.
