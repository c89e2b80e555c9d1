# A tar of tars gave one sample for each

**Found by** an independent audit (by a model).

**How it showed.** A download that bundles shards was shuffled as a handful of huge samples.

**Cause.** `0.tar` is a valid member with the key `0`.

**Fix.** If names chose the format, a sample that is only a tar is refused.

**Test.** `test_a_tar_of_tars_is_no_list_of_samples_unless_that_is_said` in `tests/cluster/test_binary_inputs.py`.

**Cost.** Samples that really are tars need `--format webdataset`.
