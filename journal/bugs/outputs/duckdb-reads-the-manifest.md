# DuckDB read a folder's manifest in place of its JSON lines

Severity: wrong answer. Fixed in 0.6.0.

**How it showed.** With DuckDB 1.5, `read_json('DIR')` gave one row, which was the manifest.

**Cause.** DuckDB looks for `*.json` in a folder, also among hidden files. Shards end in `.jsonl`.

| option | outcome |
|---|---|
| Shards named `.json` | The manifest is one more row, and released shards' names change. |
| A manifest without `.json` | DuckDB says that it found no files. But `_manifest.json` is the name that scripts are told to wait for. |
| A key twice in the manifest | DuckDB fails, but a seed's manifest must keep its bytes. |
| **A hidden `.json` file that is not JSON** | Chosen. DuckDB fails, and its error shows the file's name, which is the way out. |

**Fix.** A folder of JSON lines has the file `.give-duckdb-the-shards-not-the-folder.json`. Tools that skip `.huggingface.yaml` skip it too, and eshuf never reads it.

**Again.** An independent tester (a model) got the manifest from JSON in the format `lines`. A folder's plan does not know what its lines hold, and a look at the first records would be a guess.
So every folder of that format has the file too.

**Test.** `test_duckdb_never_takes_the_manifest_for_json_lines` in `tests/local/test_own_output.py`.

**Cost.** One more small file. A folder of an earlier release lacks it, and so does a copy that leaves hidden files out.
