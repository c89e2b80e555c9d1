# A Parquet export of 0.2.0 could not be repeated

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** The same job was refused for its own finished folder, as having "perhaps another schema". So was a
folder that had lost its card.

**Cause.** Only the card told the schema, and that of 0.2.0 does not.

**Fix.** If the card differs, the first shard that can be read tells the schema. So it does for an export that 0.2.0
left unfinished, whose claim is named without the schema.

**Test.** `test_a_finished_export_of_0_2_0_is_known_by_its_shards` and
`test_an_unfinished_export_of_0_2_0_can_be_finished` in `tests/parquet/test_parquet_export.py`.

**Cost.** A shard's footer is read at each look, until the card has been written again. An unfinished export has all its
shards written again, so all its parts must be repeated.
