# New keys differed between one machine and a cluster

**Found by** an independent audit (by a model).

**How it showed.** Two weeks' folders each had `shard-000000.tar`. `shuffle` of both gave other keys than a job on two
datasets, and `audit --input` failed.

**Cause.** A key depends on the number of earlier files of the same name, and a dataset cannot count another's.

**What failed.** Counting only earlier files that also begin with the same 4 KiB made the two agree, but changed the keys
of 0.2.0, and was undone (`bug-rekey-keys-changed.md`). One command and separate datasets cannot both keep their keys
and agree. So this is open. The order and the data are the same either way.

**Test.** `test_new_keys_are_the_same_in_one_command_and_in_two_datasets` in `tests/cluster/test_binary_inputs.py`,
which is expected to fail.
