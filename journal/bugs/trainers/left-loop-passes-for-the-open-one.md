# The last epoch's loop passed for the one that trains

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** Under Lightning, with two `StatefulDataLoader`s of different lengths and no workers, the second epoch's first batch was refused. If the datasets were wrapped, the checkpoint of
that step had the last epoch's place, and its resume repeated and lost batches.

**Cause.** `NeverShort` kept every error to raise it again, `StopIteration` too. The traceback made a cycle that held the callers' frames, and so the other loader's iterator. Beside that open
loop, the new one of a single batch was taken for a look.

**Fix.** `StopIteration` is not kept. Any other cycle can hold an iterator just as well, so a stateful loader also forgets its open loops when Lightning begins one.

**Test.** `tests/trainers/test_left_loops.py`.

**Cost.** None is known. Outside Lightning, nothing says that a kept loop was left, and a save after the next loop's first batch is still refused.
