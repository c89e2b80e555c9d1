# New keys differed between one machine and a cluster

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** Two weeks' folders each had `shard-000000.tar`. `shuffle` of both gave other keys than a job on two
datasets, and `audit --input` failed.

**Cause.** A key depends on the number of earlier files of the same name, and a dataset cannot count another's.

**What failed.** Counting only earlier files that also begin with the same 4 KiB made the two agree, but changed the keys
of 0.2.0, and was undone ([rekey-keys-changed](rekey-keys-changed.md)). One command and separate datasets cannot both keep their keys
and agree.

**Fix.** `shuffle` refuses tars of one name in different inputs, and says why. As one folder or glob they keep the keys
of 0.2.0, which are those of one dataset. Refusing the job instead would have stranded stored datasets. `audit --input`
tries both counts. Refusing tars that are named one by one broke a shell's `data/*/*.tar`, so outside a mixture those
stand for one dataset, as they do in `dataset add`.

**Test.** `test_sources_with_tars_of_one_name_get_no_other_keys_than_as_datasets` in
`tests/cluster/test_binary_inputs.py`.

**Cost.** Such a command must be rewritten, and a mixture of such inputs on one machine needs other names. An audit of
them reads everything twice.

**What remains, and why nothing more is possible.** Tars that are named one by one get the keys of one dataset, and a job with one
dataset for each has other keys. The samples, their data and their order are the same, and the keys are unique in both. 0.2.0 has
fixed both results: `shuffle a/0.tar b/0.tar` equals the job on `dataset add both a/0.tar b/0.tar`, and that differs from the job on
two datasets, whose keys are in their stored bytes. One command cannot equal two different jobs. Refusing it would refuse
`data/*/*.tar` as a shell expands it, and refusing the job would strand stored datasets.
So the rule is that `shuffle` gives the keys of one dataset, which `test_single_tars_of_one_name_get_the_keys_of_one_dataset` holds.
