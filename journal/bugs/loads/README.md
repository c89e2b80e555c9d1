# Lessons: loads

A load promises that its data is safe, and its user may then delete the files. The serious bugs all confirmed fewer copies than they claimed.

- **A receipt is news of the past.** Loads counted [an old folder](load-counts-stale-receipts.md), [a dead disk](load-counts-dead-disk.md), [one that had just died](load-counts-disk-that-just-died.md)
  and [a slow one](load-counts-slow-disk-that-died.md). Each fix left a shorter gap, until only a test that has just passed proved a disk.
- **What is owed differs from what is possible now.** One function served both, so a load [settled for the machines that answered](load-settles-for-machines-heard.md).
- **Every path that says "done" needs the same count.** It was missing for [the last part](join-counts-no-copies.md), [a repeated load](repeated-load-confirms-one-copy.md), [a repair](repair-counts-drained-copies.md)
  and [WebDataset's keys](keys-lack-copies.md).
- **Check what a source stands in for.** A cache was confirmed although [only one machine saw its files](cache-that-one-machine-sees.md).
- **Compare a call only with calls like it.** [A short block](slow-link-fails-load.md) and [a copy that stayed on its machine](parts-give-up-sound-copies.md) made sound calls seem overdue.
  Never give up a call to [a worker that the load cannot do without](slow-disk-fails-loads.md).
- **Count patience from the last progress,** [not from the first failure](two-faults-end-a-load.md), and [try once more](load-gives-up-without-a-last-try.md) before giving up.
- **A pipe cannot be read again,** so its load must [replace copies as it goes](piped-load-mends-only-at-its-end.md). That [fills disks](pauses-fill-a-piped-loads-disks.md) unless it gives the surplus back,
  and each such deletion [needs a permit](late-permit-deletes-a-counted-copy.md).
- **The last error is seldom the cause.** A paused load [blamed a disk](paused-load-blames-a-disk.md), and [its pass](paused-load-said-to-be-denied.md).

[The index](../INDEX.md#loads) lists all of this area's entries.
