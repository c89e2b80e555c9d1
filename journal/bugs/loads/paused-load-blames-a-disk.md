# A load that was paused for minutes blamed a disk that had long recovered

Severity: minor. Fixed in 0.3.0.

**Found by** the simulator: seed 27961 at `b1b8858`.

**How it showed.** A disk failed for 2 s, and then the client was paused for 186 s. The load failed with that disk's error, and not with the advice to run it again.

**Cause.** It gave the last failure as the cause, and thought of its own silence only after a refusal.

**Fix.** A load that has been silent for too long says so, whatever failed before.

**Test.** `Loading.ALoadThatWasPausedForMinutesBlamesNoEarlierFault`. The seed passes too.

**Cost.** Nothing.
