# New keys differed between one machine and a cluster

**Found by** an independent audit (by a model).

**How it showed.** Two weeks' folders each had `shard-000000.tar`. `shuffle` of both gave other keys than a job on two
datasets, and `audit --input` failed.

**Cause.** A key depends on the number of earlier files of the same name, and a dataset cannot count another's.

**What failed.** Counting only earlier files that also begin with the same 4 KiB made the two agree, but changed the keys
of 0.2.0, and was undone (`bug-rekey-keys-changed.md`). One command and separate datasets cannot both keep their keys
and agree.

**Fix.** `shuffle` refuses tars of one name in different inputs, and says why. As one folder or glob they keep the keys
of 0.2.0, which are those of one dataset. Refusing the job instead would have stranded stored datasets. `audit --input`
tries both counts. Refusing tars that are named one by one broke a shell's `data/*/*.tar`, so outside a mixture those
stand for one dataset, as they do in `dataset add`.

**Test.** `test_sources_with_tars_of_one_name_get_no_other_keys_than_as_datasets` in
`tests/cluster/test_binary_inputs.py`.

**Cost.** Such a command must be rewritten, and a mixture of such inputs on one machine needs other names. An audit of
them reads everything twice.

**What remains.** Tars that are named one by one still differ from a job with one dataset for each. Both keys are those of
0.2.0. `test_single_tars_of_one_name_get_the_keys_of_separate_datasets` is expected to fail.
