# A shared epoch gave away records that it left out

Severity: leak. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** A team shared only an epoch. The other team's `cat` was sent the dataset's zstd dictionary, which held 52 whole records
that the owner had excluded.

**Cause.** A dictionary is made of stretches of the input, and every reader decoded for itself. By reading I found two more ways to it: an
epoch's document may embed it, and the pass of an epoch opened that document on the workers.

**Fix.** Only the administrator and the team that loaded all of a job's datasets get dictionaries. Holders decode for all other readers,
whose plans lack the embedded ones. The pass of an epoch opens only segments. No stored byte changes, so stored epochs are covered too.

**Tests.** `test_the_reader_of_a_shared_epoch_gets_no_other_record`. The refusal of a document's blob has no test of its own.

**Cost.** For another team's data, `cat` and `get` use the workers' cores to decompress, as HTTP and Python always have, and the
records cross the network uncompressed unless the link packs them. That was not timed, since the machine was busy.

**Not taken.** Giving the dictionary to those who may read the whole dataset: parts share the first dictionary, which may come from a
load of other files that was given up. Refusing the share would not cover existing shares.
