# A worker's folder at version 5

Caches, documents of tokens, withheld datasets and rows that equal their header added only fields and names, which the rules for
stored formats allow. So was a new version needed? 0.3.0 was started on `tests/stored/format-5.tar.xz`, with the folders set back to 4.

| asked for | 0.3.0 |
|---|---|
| an epoch of a stored Megatron dataset | commits it, though it knows neither that format nor its `.idx` |
| an epoch of a table in place that keeps header rows | fails, and wrongly says that the file has changed |
| an epoch of Megatron's files in place | fails, and names the format |
| `dataset list`, with one withheld dataset | keeps trying, since that record is of a later version |

That is not harmless, so the version was raised. Now 0.3.0 stops with "needs a newer eshuf", and all 253 blobs stay as they were.
What its healer would do to a cache over time was not tried.

The fixture holds the files of its caches and in-place datasets. Their paths are stored, so the tests put them back at a fixed path.
Otherwise nothing would check that a later release reads a remembered source as this one did.
