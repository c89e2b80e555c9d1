# PyTorch's distributed checkpoint lost a pass

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** After `dcp.load`, the first resumed pass was empty.

**Cause.** It loads only the keys that a fresh state has, and `pass` and `ended` were optional.

**Fix.** A state always has the same three keys, and one of them holds the whole place. A new key was the first idea, but a
checkpoint that lacks a key is refused, which would have locked out all of 0.4.0's.

**Test.** `tests/trainers/test_combinations.py`, and `test_a_distributed_checkpoint_of_0_4_0_loads_unless_it_hides_an_end`.

**Cost.** `order` is now a text of JSON. Such a checkpoint of 0.4.0 from the very end of a numbered pass is refused, since its number cannot be loaded.
