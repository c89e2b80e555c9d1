# A tar of tars gave one sample for each

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** A download that bundles shards was shuffled as a handful of huge samples.

**Cause.** `0.tar` is a valid member with the key `0`.

**Fix.** If names chose the format, a sample that is only a tar is refused.

**Test.** `test_a_tar_of_tars_is_no_list_of_samples_unless_that_is_said` in `tests/cluster/test_binary_inputs.py`.

**Cost.** Samples that really are tars need `--format webdataset`.

**Later.** A tester (a model) found the same with a tar of `.jsonl` files, which gave 3 records for 150. The rule now covers every sample whose
members are all files of many records. A lone `.json` counts if it is compressed or has several values. See `tests/local/test_bundles.py`.
