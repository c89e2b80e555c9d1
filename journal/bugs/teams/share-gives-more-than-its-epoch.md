# A shared job gave away more than its epoch held

Severity: leak. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** An epoch of Parquet had the rows of 11 patients, and its header and every shard named all 50. The recipe of a shared job gave the paths of files that had no record in it.

**Cause.** A categorical column's values are in the dataset's header, which an epoch takes whole. The recipe asked only whether its reader saw the job.

**Fix.** Such a job is shared only with a team that sees each dataset of which it leaves rows out. A recipe has the files only of datasets that its reader sees now.

Making the column plain for that team was rejected, since all teams must get the same bytes. Doing so for all would have changed the bytes of released requests.

The rest of what such a team gets was read through. Manifests, `status` and exclusions have names of datasets, counts, digests and numbers of records. `locate` names the file of a record
that is in the epoch. A Parquet header also has the columns' types and metadata on which all inputs agree, but no statistics. Dictionaries of compression were already withheld.

I had also listed Hugging Face's class names there, as part of the schema. A second tester showed that `class_encode_column` puts a column's values into them, so they count as categories.

**Tests.** `tests/parquet/test_parquet_sharing.py`.

**Cost.** A sample of a table with a harmless categorical cannot be shared alone. Shares that were made before the upgrade stay.
