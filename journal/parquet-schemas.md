# Joining Parquet schemas, and keeping metadata true

*`--columns` was taken out before the release of 0.3.0.*

## The problem

Version 0.2.0 stored a row as its file's own levels, in its file's order of columns, and gave the shards the first
file's metadata. Small reproductions showed two kinds of fault.

- Files that pyarrow reads together were refused: seven of seven pairs that differed in an all-null column,
  nullability, order, or having no rows.
- Values changed with exit status 0. A range index gave 8 of 8 rows another row's id, tensors of 3x2 became 2x3,
  days became months in the year 3491, and `low, mid, high` had other codes in each shard.

A holdout by content also needs equal rows to have equal bytes, and workers have neither Arrow nor a schema.

## What a row's bytes depend on

| option | why not, or why |
|---|---|
| Convert each file to the joined schema as it is read | Enough for one command. But datasets are loaded before they are mixed, so workers would have to convert rows, and the holdout would need a second encoding |
| Keep the encoding, and sort the columns and make them nullable in the shards too | No new version, but every user's schema changes, and a null struct still differs from a null |
| A tree of values, with names | It would allow missing columns. But names cost bytes in every row, and version 1 must still be read and written, so there would be two whole encodings |
| Leaves in order of their names, with levels as if all were nullable (chosen) | The two versions share their code, and differ in a table for each leaf |

Two more rules make a null independent of its type. A list that is null is one number, like any other null. And
the leaves of a struct that is null are written once. A seeded test declares the same rows in twenty ways, each as
narrowly as its two rows allow, and gets the manifest of one whole file.

The price is a new version of the rows. Old datasets open, but cannot be mixed with new ones, and manifests
have other CRCs. A missing column is still refused, although Arrow would fill it with nulls: `text` in one source and
`content` in another would train on nothing for half the rows.

Median CPU-seconds of nine shuffles on one thread, on a busy machine:

| input | 0.2.0 | now |
|---|---|---|
| 200,000 rows of text | 0.79 | 0.80 |
| 40,000 lists of 512 tokens | 0.79 | 0.80 |
| 2 million rows of ten integers | 2.21 | 2.25 |
| 2,000 files of 50 rows | 0.16 | 0.28 |

The last row is the cost of reading every footer before the first row, about 60 microseconds a file.

## Who joins schemas

The coordinator must join the schemas of parts and datasets, and cannot link Arrow. So a header holds a small tree
of the fields, which any program can join, and the footers of those files that first gave a field its type. The
client that writes a shard makes one footer of them. A test finds the same bytes from one machine, from four parts
and from four datasets. Types are compared by eshuf's own words, since Arrow's text for a type may change between
versions.

## Categories

Parquet stores values. Arrow makes codes from the places in each row group's dictionary, and a shuffle had filled
those in order of appearance. Refusing categoricals, or making them all plain, would have been honest, but labels
are the common case. So the dictionaries are read and joined when the files are listed, and every row group begins
with the whole list. Arrow's typed writer cannot add unused values, but writing a dictionary array of no rows does.

The list is in the header, which etcd holds, so above 256 KiB the column becomes plain. So does a nested one, which
pyarrow cannot read across row groups.

## A wrong guess

Any type seemed fit to take the rows of an all-null column. A test with tensors then wrote shards that pyarrow could
not read, because it fails on a null list of a fixed size. That pair is refused.
