# Lessons: reads, exports and object stores

- **A paused writer wakes up.** It [overwrote the next export](late-export-overwrites-another.md), and so did [a file that was thought to be always the same](late-megatron-index.md).
  Make every write conditional. S3 cannot fence a write that is under way, so [some prefixes need emptying by hand](s3-prefix-emptied-by-hand.md).
- **A name and a size prove nothing.** A repeated export passed [a short shard](export-trusts-a-short-shard.md) and [a damaged index](export-trusts-a-damaged-index.md).
  Read what you vouch for, and [delete nothing before its replacement exists](export-deletes-sound-shards.md).
- **Two machines need not see one folder.** Three fixes compared shards, and failed. [A marker with a random name](export-onto-bare-mount-point.md) proves it.
- **`close` can fail,** and [some mounts upload only then](error-at-close-ignored.md).
- **A sign of life is no progress.** A worker whose disk hung [reported for ever](hung-disk-stops-exports.md). Count [only new bytes](export-patience.md), and let [no new attempt](export-renews-its-patience.md) renew the patience.
- **Tell a reader "lost" only on proof,** since it will not try again. Readers heard it during [a restart](reader-told-of-a-loss-too-soon.md), [a reboot](read-told-of-loss-during-reboot.md) and [read errors](read-errors-pass-for-a-loss.md).
  When one does give up, [tell it the cause](reader-hides-a-refused-source.md).
- **A reader must remember who was slow.** Otherwise it [keeps choosing that holder](reader-stays-with-slow-holder.md), or [hangs up on the only one](slow-holder-is-asked-four-times.md).
- **Test against the reference client, and keep one table of errors.** Settings that were written from documents [differed from botocore's](s3-settings-differ-from-botocore.md), and [six lists of passing errors](passing-store-errors.md) each had gaps.
- **Other libraries can spoil a right output.** `load_dataset` [guessed types](load-dataset-guesses-types.md) and [served another folder's cache](load-dataset-gives-another-folder.md), and webdataset [ended short](webdataset-ends-short.md).
  Test each recipe of the manual under faults.

[The index](../INDEX.md#outputs) lists all of this area's entries.
