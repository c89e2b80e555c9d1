# Lessons: inputs

Nearly every serious bug here gave wrong records with exit status 0. Most of the others were checks that refused sound files.

- **Judge the list of files, not how it was typed.** Thirteen fixes tried to tell whether a shell had expanded a glob, from [`data/*`](output-under-shell-glob.md) to [a folder for each run](epochs-in-run-folders.md).
  Each had a hole. [One rule on the list](../../one-set.md) replaced them all.
- **If two readings have the same bytes, refuse or follow the format's convention.** No rule tells [a header from a record](header-or-record.md), or [a repeated header from a row](row-equal-to-header.md).
  Name the option for each reading.
- **Leaving a file out is a guess too.** A README [made a whole input vanish](readme-hides-input.md), and so did [a folder named `_temporary`](input-below-temporary.md). Leave out only what is known to be no data, and count it.
- **Each check needs sound files to test it.** Checks refused [eshuf's own output](ordinary-text-refused.md), [ordinary tables](sound-tables-refused.md) and [Polars' Parquet](sound-files-taken-for-damaged.md).
  A check of each file [fails more often as parts multiply](one-part-refuses-folder.md). So guesses are [named rules](../../input-rules.md) that a user can turn off.
- **A new check must not reach stored data.** One [refused the repair](../loads/new-checks-refuse-a-repair.md) of what an earlier release had loaded. Once a part has arrived, only its digests judge its files.
- **A verdict must not depend on how a file is divided among threads.** The fuzzer found that [twice](backslash-before-line-break.md), [in two checks](table-cut-or-glued.md).
- **A fix may not change a released seed's bytes.** [New keys for tars](rekey-keys-changed.md) were taken back for that. A new way to cut needs [a field in each stored file](tsv-row-of-empty-fields.md).
- **Parquet's metadata is data.** [An index](parquet-range-index.md), [categories](parquet-category-codes.md), [shapes](parquet-extension-parameters.md) and [time zones](parquet-zones-and-views.md) all went wrong beside right values.
  Read the output with the tool that wrote the input.
- **Other tools' bug reports are good test cases.** They gave [five bugs at once](inputs-misread-in-silence.md).

[The index](../INDEX.md#inputs) lists all of this area's entries.
