# Two different outputs were refused because they had as many records

**Found by** an independent tester (a model).

**How it showed.** `shuffle data/a data/b -o data/both` said that `a` seemed to have been made of `b`. 0.2.0 took it.

**Cause.** The fix in `epochs-beside-an-output.md` went by the counts of records alone.

**Fix.** The counts now only raise the question. An output is refused if its first 32 records all occur in the others. Comparing
sizes in bytes was set aside, since rows of tokens are all of one size. Samples of WebDataset are compared without their keys. If
a glob takes only some shards, the counts still decide.

**Test.** `test_a_glob_takes_in_two_outputs_of_as_many_other_records`, `test_an_epoch_of_samples_is_known_under_new_keys` and
`test_a_glob_of_some_shards_takes_in_no_epoch_of_their_output` in `tests/local/test_listing.py`.

**Cost.** Such a command reads its input once more, on one thread. Two outputs of equal counts that consist of the same few values
are still refused.
