# A file's size and time stood for its content

Severity: wrong answer. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** A killed `dataset add --cache` was repeated after its files had been written anew with their old size and time. It succeeded with the old records.
And `shuffle --cluster` gave the records of files that the workers had at the input's path, with the same size and time.

**Cause.** A worker's note of a unit was named after the paths, sizes and modification times, and recalling it opened no file. The same three were all that tied a worker's file to the client's.

**Fix.** A unit has a *stamp*: a hash of its files' change times and inodes, which no tool sets. The stamp is part of the note's name, and the worker reports it.
If the client's own stamp differs, the client reads the unit too and compares the digests of all records. So copies on each machine still load. Other records refuse
`--cache` and `--in-place`, and `shuffle --cluster` then sends its files.

| option | why not |
|---|---|
| A hash of each file's first and last bytes | It misses a change in the middle, and has the client open every file. |
| The client always reads everything | A load would be as slow as one machine. |
| Refuse unless the stamps agree | Copies on each machine's own disk have worked so far. |

A file system without change times of its own gives [no stamp that proves anything](images-are-taken-for-one.md).

**Tests.** `tests/s3/test_same_size_and_time.py`. The simulator gives its files a fixed change time, so that seeds repeat.

**Cost.** The client and the worker each make one more `stat` for each file of a unit. If they see different copies, the client reads the whole input.
A resumed load reads again a file that has had a `chmod` or a new link, and ignores the notes of earlier releases.
