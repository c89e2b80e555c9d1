# Runs went round among workers that no longer held their blocks

Severity: failure. Fixed in 0.4.0.

**Found by** the simulator, in one seed of some thousands.

**How it showed.** One of five machines was cut off from two others for good. A job gave up the same runs every 5 s, and had not ended after 40 s.

**Cause.** Healing had moved copies after the job read its dataset's document. The listed holders had to fetch the blocks, and first waited 5 s for
a machine that they could not reach. By then they were late, and the run moved to the next listed holder. The job asks where blocks are only
when a task fails or no holder answers, and neither happened.

**Fix.** When a run is given up for the second time, the job asks all workers who holds its blocks. That seed's job then commits in 17 s.

**Wrong guess.** The runs moved whenever the late workers' scores passed each other, so I first asked for a score under half. That changed little.

**Test.** Only the simulator's seeds. The fault needs a drain, a feud and the healer's deletions to meet within two seconds.

**Cost.** One survey of all workers each second, at most, while runs keep moving.
