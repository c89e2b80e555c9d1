# The inputs are one set of files

**The problem.** Records came twice, with exit status 0: from `-of-00002` shards beside `-of-00003`, from backups and
half-finished downloads, and from part of an earlier output. Dolma's `attributes/` became records. Testers (models) found
these after thirteen earlier fixes of the same kind, from [a shell's `data/*`](bugs/inputs/output-under-shell-glob.md) to
[a folder for each run](bugs/inputs/epochs-in-run-folders.md).

**Why those fixes had holes.** Each tried to tell, from the list of paths and from the folders around them, whether a shell had
expanded a glob or the user had typed the names. The two give the same arguments, so every such test has a command that it gets
wrong. The last ones counted the manifests' records, and read all inputs once more to see whether one output was made of the others.

**Options.**

| option | result |
|---|---|
| One more guess for each new case | 573 lines in `own_output`, `repeats` and `siblings` had not closed it |
| Write into each manifest what it was made of | Changes the bytes of manifests, and says nothing of older outputs or of copies |
| Compare the contents of files | A whole extra pass. Equal files are also right at times: two partitions of a table may have equal bytes |
| Refuse to write below an input | Misses `data/*/*.jsonl`, where no input is a folder, and every `dataset add` |
| Judge the list of files alone, and refuse a second set (chosen) | No look at how they were named, at the output's place, or at any record |

`--several-sets` ends the check, so a wrong refusal costs one flag and a wrong pass is never the price of convenience. Two spellings
count as that flag, since 0.3.0 documented them: an input given twice, and a weight or a repeat for each input.

**Cost.** `shuffle out-a out-b` and `shuffle out new.jsonl` need the flag, since they are what a shell makes of `data/*`.

**False refusals.** Old and new were run with `--dry-run` on files of this Debian 12 machine: all 41 tables, and a seeded sample of 2,000 files
of text and 1,000 of code, from the installed packages and the tests' Python environment. Both refuse the same 5, all for a good reason (a
comment above a table, a table without a header, HTML, UTF-16 and UTF-32), and give equal counts for the rest. Of the 939 folders that hold
those files and no subfolder, read with `--format lines`, 0.3.0 refuses 11. My first rule took any added ending for a copy, and refused 61,
most for `changelog.Debian.amd64.gz` beside `changelog.Debian.gz`. Now the ending must follow a format's extension. A stem's mark, as in `utf_old.h`, also counts only before one. That leaves the same 11.

**What the rule does not claim.** It goes by names, links and manifests. A copy under an unrelated name is a file like any other.

**Tests.** `tests/local/test_one_set.py` gives each layout in four spellings, and `set_names_test.cc` has the names.
