# A repeated Parquet export deleted its shard and then refused the folder

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** The folder had lost its card, and its only shard was damaged. Every repeat then failed with "perhaps with another schema".

**Cause.** The shard was the last proof of the schema, and was deleted before the card was written again.

**Fix.** The card is written first.

**Test.** `test_an_export_without_its_card_is_mended_though_all_shards_are_damaged`.

**Cost.** Two small reads for each look at a finished Parquet folder.
