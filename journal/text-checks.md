# Refusing text that would be misread

Version 0.1.0 cut anything without a known magic into lines, took the first row of every CSV for a
header, and followed quotes without asking whether they made sense. Small reproductions showed the
result, each with exit status 0: the first row of a CSV of numbers at the top of every shard, Spark's
rows merged, a TSV's header among its rows, and half a JSON line as a record.

## Doubts and violations

A doubt, such as "is this row a header?", is raised only when names chose the format, so that naming
the format settles it. A violation, such as text after a closing quote, is refused whatever the flag,
and another variant reads the file. Both apply only while an input is loaded. Shards and datasets left
in place are cut without them, so what 0.1.0 accepted still opens, and `verify` does not depend on
which record came first.

The sample grew from 512 bytes to 64 KiB, because one wide row of numbers can fill 512. Quoting,
quoted line breaks in TSV and the outline of JSON lines are checked through the whole file, since the
first such field may come late.

## How much JSON to check

A library's parser was set aside on paper: it refuses the NaN that Python writes, and would read every
byte several times more slowly than the shuffle does. Three designs were built.

- Every line must begin like JSON. The test of untidy files failed in 32 of its 80 cases, and it was
  right: the docs promise that such bytes pass through. Only the first line must be JSON now.
- A line that opens a value must end with the matching byte (7e0295e). That misses a line that was cut
  inside a string and then appended to, as a writer that crashed and resumed leaves it.
- Also follow strings with bit masks, 64 bytes at a time (chosen). The first build took 1,353 million
  instructions where 0.1.0 took 454 million. An empty `asm` on each mask brought it to 545 million;
  the guess is that clang had kept the masks as vectors of bytes.

Millions of user instructions for a whole shuffle on one thread, by cachegrind, and the median of nine
runs' CPU-seconds for the same file named four times. The machine was busy, and medians of unchanged
code differed by several percent.

| input | 0.1.0 | with checks | CPU-seconds |
|---|---|---|---|
| 90 MB of lines, 300 bytes each | 427 | 421 | 0.57, 0.59 |
| the same as TSV | 433 | 438 | 0.58, 0.62 |
| the same as CSV, quoted, with CRLF | 541 | 578 | 0.56, 0.53 |
| the same as JSON lines | 454 | 545 | 0.46, 0.49 |
| 3 million JSON lines of 15 bytes | 1,859 | 2,004 | 0.81, 0.77 |
| 3 million CSV rows of 13 bytes | 1,985 | 2,273 | 0.86, 0.85 |

JSON lines pay a fifth more instructions, and about a twentieth more time. A wrong record is worse.

## What testing found

- Random bytes in a `.txt` must pass, since `lines` promises that. So the rule for binary data
  spares files named as text. One short random line looked like a file of CR line ends, so a line that
  ends with LF may hold three.
- The first check of a lone CR skipped over all following blanks, and took quadratic time on a long
  blank line. The seeded test of the reader took 63 seconds instead of 6.
- The samples were saved again in some 360 other ways. That found a row of units, a header of two
  rows, and titles above a table without a header, all read as records. They are refused now. A row of
  totals and a row of empty fields stay records, as they do in pandas, and so do blank lines in `lines`.
  A trailing comma inside a JSON object passes unchanged.

## The guessing grew too far

After those checks, ordinary files were refused. Of 200 made-up chat files in which a tenth of the rows are
`Hi,Hello`, 0.2.0 refused 13, because a short first record looked like a row of units. So it refused its own
output too, whenever a shuffle put such a record first. It now refuses none of them, nor any of 1,200 files of
40 lines of real C and Python source, saved as text, CSV, TSV and JSON lines.

| guess | what became of it |
|---|---|
| a second header, or a row of units | Narrowed to two different words above columns of numbers. No rule tells `Ada,unknown` from `,kg`, so that is a record, as it is in pandas |
| one field above a row with any separator is a title | Deleted. Only a whole table below it counts, and with `;`, `\|` or a tab it must have names above numbers |
| text that begins as HTML is a failed download | Only if the page spreads over lines, or is the only line |
| many more CRs than LFs are foreign line ends | Only without any LF, so logs with progress bars pass |
| five kinds of control characters are binary | Only with NUL among them |
| a line is judged by the next, under `--format tsv` | Replaced by a rule that no order can change: a line that lacks both a quote and a field |
| a header of numbers, a TSV header, a one-line error message | Kept. These are truly ambiguous, and a wrong answer is silent |

Titles, error pages and the first JSON line used to be checked whatever the flag. They are doubts now, so naming
the format ends them. `src/records/format/text/` and the table of magic bytes went from 1,747 lines to 1,717. That
is less of a saving than expected, since the same change added three checks:

- **UTF-16 without a mark** was told by control characters at every other byte, which missed Chinese, Hindi and
  Gujarati. Every script has spaces or LFs, so the zero beside those is counted instead.
- **A whole dataset on one line** cannot be told from a file of one record by size: one record of tokens has more
  members than a small table. The name decides. A lone object in `.jsonl` passes, and a nested one in `.json` is in doubt.
- **A separator** was the header's most used, and `Name, Vorname;Wert` is a tie. The rows break it, and then a space
  after the comma. Readers of a shard see only its header, so the format's name carries the result.

In Shift-JIS, Big5 and GBK a character may end with the byte of a backslash. A line that seems open is read again
in pairs of bytes. Detecting the file's encoding was the alternative, and would have been one more guess.

### Reading its own output

Making every check blind to the order of records cannot work: a shard of `lines` may begin with `PAR1`, a BOM or
zstd's magic, and a shard of one JSON array is right. So a file that the manifest beside it lists, at that size, is
cut with no checks, and in the manifest's format. A shard that was copied away is an ordinary file again.

The samples were saved again in 225 ways. Each was read rightly or refused with its cause, except that rows of
units, totals or bare separators are records, and so are blank lines in `lines`.
