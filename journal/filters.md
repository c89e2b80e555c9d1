# Filters and renames

**Filters and renames are not in the product.** To have them, revert the commit "Take out filters and renamed columns".

**Problem.** Public corpora come with scores and languages in columns, and each team wants another cut. Writing a filtered copy first costs a pass and the room for it,
and a recipe then names files that only that team has. Two tables could not be mixed if one called its text `content`.

**Where a filter runs.**

| option | verdict |
|---|---|
| In each job, as a holdout does | Every epoch would parse all records, and weights would need a pass to count what is kept. |
| On each finished batch of a load | A block in place is read again into arrays of exactly its size, which the lines that are left out would not fit. |
| Where lines are cut and rows are built, by the dataset's format | Chosen. A line that is left out is dropped as a blank one is, so caches, files in place and the local command needed no path of their own. |

The price is that `locate` counts kept records, since no line's number is stored. The last records of a block in place took a detour through a buffer as large as the rest of their extent.
A filter can make that any size, so the buffer now grows only as far as one line needs.

**A field that a line lacks.** JSON lines have no schema. If a missing field were null, a misspelt name would load an empty dataset without a word. A sample of the first lines would refuse
a rare field, and judge each part differently. So a comparison that needs a missing field is refused, and `is not null` guards it. A misspelt name within `is null` still goes unnoticed.

**Numbers.** Boost.JSON 1.81 does not promise the nearest double, so the digits are converted by `strtod`. A Parquet float stands for its shortest decimal, because
0.7 in 32 bits is less than the double 0.7, and `score >= 0.7` would lose those rows. NaN is null, as pandas means it.

**The cost.** `python3 -m bench.interfaces.filters` counts the CPU-seconds of the command and three workers. The filter reads two fields that stand after the text, which is source code with many escapes.
These are medians of three alternating runs against no filter, on a busy machine, where one run differs from the next by up to a tenth.

| input | way | keeps all, whole lines parsed | keeps all, long strings cut | keeps half, long strings cut |
|---|---|---|---|---|
| JSON lines, 300 MB, texts of 3 kB | load | 1.20 | 0.97 | 0.61 |
| the same | local command | 2.43 | 1.17 | 0.91 |
| JSON lines, 200 MB, texts of 200 bytes | load | 1.16 | 1.17 | 0.75 |

The parser unescapes every string, at about 350 MB/s for this text. So it is now given only as much of each string as the longest name or constant needs, and `memchr` finds the closing quote.
Parquet's load costs 1.00 with texts of 3 kB, and 1.09 to 1.12 with those of 200 bytes. A column that is kept is judged from the row's own bytes, and is not decoded twice. Row groups are not skipped by their statistics.

**Renames** are written `OLD as NEW`, since `=` leaves the direction in doubt. A file that lacks the old name keeps its column of the new one, so that one flag serves the local command's mixed inputs.
A misspelt old name then passed in silence, and gave the raw `text` in place of a cleaned one. So the rule `unused-rename` wants the old name in some file. It is a rule, since a `--part` may rightly have none.

A second measurement, of loads of 80 to 100 MB with a filter that keeps all, gave 0.94 and 1.14 for JSON lines with long and short texts, and 1.04 and 0.98 for Parquet.

A third, once lines were [read to their ends](holdout-by-a-key.md), gave 1.07 and 1.16, and 1.04 and 1.06, as medians of five loads of 150 MB. Fields that stand first now cost as much as these, which stand last.
