# `shuffle` of many tars passed the memory that it had asked for

Severity: failure. Fixed in 0.3.0.

**Found by** a developer (a model), who ran each format at the `--memory` that a refusal named.

**How it showed.** 25,000 tars with long paths took 91 MB of 77, and 4,800 took 33 MB of 32.

**Cause.** The check for repeated keys keeps its own list of the files, which the budget did not count.

**Fix.** The list of WebDataset files counts twice.

**Test.** `test_the_memory_that_a_refusal_names_is_enough_for_many_tars` in `tests/local/test_memory.py`.

**Cost.** 32 MB takes about 3,000 tars. A list that is refused before its format is known can be refused once more, with a
higher figure.
