# Inputs that hold more than was meant

Two mistakes put wrong records into an epoch with exit status 0: a folder with `train.jsonl` beside `test.jsonl`,
and one shared folder named by every machine with `--part I/N`.

## Splits

Version 0.2.0 checked only Parquet, for five words at the start of a name. A longer list of our own would differ from
what users' other tools see, so the words and their boundaries are those of `data_files.py` in `datasets` 5.0.1. As
there, folders count before names, so `train/unit_test.txt` is training data.

The library picks files by these rules, while eshuf would read them all. So eshuf also refuses four layouts in which
the library sees one split or none: `train/` beside `test.txt`, `train.txt` and `test.txt` inside `train-data/`, other
letter case, and `split=test`.

Reading only the training split was the alternative. It would leave files out by a guess. No flag was added, since a
glob already says which files are meant.

## Parts

| option | why not, or why |
|---|---|
| Compare paths | Machines rightly have different files at one path |
| A key in etcd for each part's digest | Exact at once, but it is one more key to write, delete and back up |
| Compare digests, and each file's path, size and time (chosen) | Both lists are at hand when the parts are joined |

A refusal at the join costs the whole upload. So an arriving part is also compared with the recorded ones: with all
of them up to 64 parts, and above that with one, since listing 10,000 parts for each would be quadratic. One is enough
for the usual mistake, in which all parts are alike.
