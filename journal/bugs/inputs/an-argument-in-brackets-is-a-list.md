# An argument in brackets was read as a list

Severity: wrong answer. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** With the datasets 1, 2 and 12, `submit '[12]'` shuffled 12. `shuffle` did the same with files.

**Cause.** CLI11 takes the brackets off each value of an option with several, and splits it at commas.

**Fix.** `main` ends each such word with a null byte, which no argument can have, and every option of every command takes it off before its own checks.
`allow_extra_args(false)` had mended single flags, but in CLI11 2.1 it also limits a positional to one word.

**Tests.** `test_an_input_in_brackets_is_a_glob_and_no_list` and `test_a_dataset_in_brackets_is_a_pattern_and_no_list`.
