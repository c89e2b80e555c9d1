# The Python package misread masks, dicts, sets and tensors

Severity: wrong answer. Fixed in 0.5.0.

**Found by** independent testers (models).

**How it showed.** A mask in `exclude` dropped the records 0 and 1. A dict of weights gave equal shares, a set of names gave
ranks different jobs, and `torch.tensor(1)` was the seed `tensor(1)`.

**Cause.** `operator.index`, `list` and `str` accept all of these.

**Fix.** `arguments.py` refuses them and says what to give. It also refuses a mask of the integers 0 and 1, and an empty
iterator of exclusions, which an earlier call may have used up. A tensor is refused as a seed, since reading it as its number
would have changed the order of a resumed run.

**Test.** `test_arguments_that_would_be_misread_are_refused` in `tests/order/test_takedowns.py`.

**Cost.** A program whose seed is neither a string nor an integer must give `str(seed)`.

**Second fix,** after another independent tester (a model) tried the first. Accepting arrays as weights let a pandas Series
pass without its labels, which 0.4.0 had refused. It is refused again. An empty file or generator that has not been read is
accepted.

**Later,** an independent tester (a model) gave a pandas `DataFrame` as a list of exclusions. It yields its columns' labels, so record 0 was excluded in the place of the
listed ones. Anything with labels is now refused. The test is `test_a_table_is_not_taken_for_its_labels`.
