# A job without a source stood aside for ever

Severity: failure. Fixed in 0.4.0.

**Found by** the simulator: seed 46560 at `1a8c5c75`.

**Cause.** A job whose store hung used to keep its turn, so a source that gave no block for 30 s came to count as away. But a dataset without a source is asked too, every 10 s. Each
question then counted as a hang, and a job with an unreadable block began again before its 90 s were over.

**Fix.** Only a call that has itself lasted 30 s counts.
