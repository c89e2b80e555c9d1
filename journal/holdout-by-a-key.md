# A holdout by a key column

**Problem.** A [holdout by content](holdout-by-content.md) draws on all of a record's bytes. A cleaned text, a new column or a widened integer makes another record, and so does
[another writer's physical type](bugs/runs/holdout-by-physical-type.md). With a holdout of a tenth, nine in ten validation rows are then trained on. Released draws cannot change.

**The draw.** It takes the size and CRC-32 of the key's text, as the draw by content does of a record, under a label of its own.
An integer's text is its digits, so widths and signs of types do not matter, and neither does a tool that turns ids into strings.
SHA-256 would have fewer collisions, but two keys that collide only share a side. Other types are refused: the text of a UUID or a float is a choice that tools make differently.

**Where the key is read.**

| option | verdict |
|---|---|
| At load, stored beside each record | It needs the column's name before any job, a new block format, and a reload of every existing dataset. |
| In a pass of its own that makes a list of exclusions | It reads the dataset twice, and the list is as large as the holdout. |
| In the partition task, where the draw by content is | Chosen. Witnesses, rebuilds and the audit already handle a draw that needs the bytes. |

The cost is that workers must decompress, which a draw by content avoids through the CRC in each coded head. So a partition task now carries the dictionaries of its blocks, up to 64 KiB each.
A JSON line is decoded whole, and a Parquet row's long values are passed over without decoding.

**The parser.** A worker of 64 MB has 6.4 MB of heap and takes records of 8 MB, so the parser must take its input in pieces. These were judged from their interfaces, not measured:

| parser | verdict |
|---|---|
| simdjson | It needs the whole record, and an index of several times its size. |
| nlohmann's and RapidJSON's SAX | Each gathers a whole string before it reports it. |
| Boost.JSON's `basic_parser` | Chosen. It takes pieces, reports strings in parts, and is in the Boost that we already build with. |

Boost 1.81 refuses the `NaN`, `Infinity` and half surrogate pairs that Python writes. A record that fails is parsed once more through a filter that replaces those.
Later versions of Boost have options for both, and the filter can go then.

**A record without a key.** The first plan was to fail the partition task. But the driver takes such a failure beside files in place for a bad mount, and tries other workers,
and a worker does not know the dataset's name. So the witness reports the record, and the driver refuses the job. The filter itself never refuses, since
a rebuild may read a record that an exclusion leaves out.

**Refusing `content`.** DuckDB gives other bytes to decimals, `float16`, fixed-size binary, and times and timestamps in milliseconds. INT96 is refused with them: it is how
microseconds and nanoseconds move. `content:unchecked` makes the very job that `content` made, so that a released run keeps its rows.

**Fuzzing.** An independent tester (a model) compared the JSON reader with nlohmann's parser on 1.8 million fuzzed inputs. They differed only in that Boost refuses
an exponent beyond 32 bits, which fails the job with the record's name.

**A key that occurs twice.** The reader first stopped at the first member of the name, while Python, `jq` and JavaScript keep the last. So a filter or a holdout could judge another value than
the one that the trainer sees. Refusing such a line would need the same reading to its end, so the last now counts. A line that is malformed after the field is refused too, since it may hide a later one.
That costs a holdout the parsing of each whole record. For 313 MB of source code with the key first, the local command went from 0.66 to 0.75 CPU-seconds to 1.44 to 1.58, in three alternating runs.
It could pass over long strings as [filters](filters.md) do, but a key may itself be long and a record comes in pieces, so that was not built.
