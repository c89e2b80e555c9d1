# One team's throttled store held up other teams

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** While one bucket answered SlowDown, another team's load of 20 kB waited for as long as that lasted,
even after the first load had been stopped.

**Cause.** A worker reads only a few units at once, and a unit kept its turn through up to 15 minutes of retries that
nothing could interrupt.

**Fix.** Blocking reads tell a monitor how long they have been held up, and the monitor can end them. A unit ends when
its caller leaves. It gives way to another team or bucket once it has been held up for a second, and for as long as it
had worked in that turn.

**Test.** `test_a_throttled_store_holds_up_no_other_team`.

**Cost.** A unit that gives way is read from its start again, though its blocks are kept. It fails after giving way for
15 minutes.

**What was considered.** Sleeping without the turn is not enough, since the turn stands for a thread, a decoder's window
and task memory.
