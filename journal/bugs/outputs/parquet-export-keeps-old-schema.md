# A Parquet export took shards of another schema for its own

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** With corrected column names, an export to the old folder succeeded and left the old names.

**Cause.** The manifest describes rows only, and alone identified an output.

**Fix.** The claim and the card have a hash that covers the schema. A finished Parquet folder with another card is
refused.

**Test.** `test_the_same_rows_with_another_schema_are_another_output`.

**Cost.** Repeating a Parquet export over a folder of 0.2.0 is refused, since its card tells nothing.
