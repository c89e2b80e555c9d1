# Leftovers stayed after a survey that missed a worker, and lost epochs were retried without end

Severity: minor. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** A simulator seed kept surplus copies for good. An epoch whose dataset was lost was rebuilt again and
again.

**Cause.** The state was noted as tidy although a worker had not answered. Nothing told a hopeless rebuild from a failed
one.

**Fix.** Each tidying is followed by a look, and one that missed a worker is repeated. No rebuild begins while a dataset
has lost blocks.

**Test.** `Losses.NoRebuildBeginsThatCannotEnd`, and the simulator's check that the surplus goes.

**Cost.** None.
