# After a takeover, a job in waves crawls at its slow senders

Severity: minor. Open.

**Found by** [fault runs on real processes](../../slow-senders.md), where a takeover beside a drain made a job of about 15 s take 41 to 89 s.

**How it shows.** In the simulator, nine workers on links of three speeds shuffle two caches. With a drain the job takes 15 s, and with a takeover too 35 to 44 s, over eight seeds.
The drain is not needed there: a takeover alone gave 41 to 47 s over three seeds. The slowest holders send nothing for some seconds, and then send alone while the other links stand idle. Nothing is logged, and the job commits.

**Cause.** It lies in the limit on a sender's unsent bytes, which `RunPlanner::StartTask` gives to each run that `RunTable::WasMade` does not know. A trial build that gave it to no run took 14 to 16 s
after the same takeover, with or without the drain, over three seeds each. Probably the new driver, whose table is empty, has runs made again whose pieces most tasks have. Those then seem unsent, and hold up their sender.
That step was not traced, and the trial was not run on real processes. It is no fix, since it lifts the limit for all jobs.

**Test.** `OpenBug.ATakeoverBesideADrainDoesNotSlowAJobOnCaches` in `sim/handover_test.cc` is expected to fail.
