# New keys differed between one machine and a cluster

**Found by** an independent audit (by a model).

**How it showed.** Two weeks' folders each had `shard-000000.tar`. `shuffle` of both gave other keys than a job on two
datasets, and `audit --input` failed.

**Cause.** A key depends on the number of earlier files of the same name, and a dataset cannot count another's.

**Fix.** Only earlier files that also begin with the same 4 KiB count. Those need the number to get different keys, and
as separate datasets they are refused. Dropping the number altogether would have refused a tar that is named twice.

**Test.** `test_new_keys_are_the_same_in_one_command_and_in_two_datasets` in `tests/cluster/test_binary_inputs.py`.

**Cost.** Later files of one name get other keys than in 0.2.0, so repeating such a load of 0.2.0 is refused. Stored
datasets keep their keys.
