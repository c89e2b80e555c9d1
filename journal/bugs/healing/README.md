# Lessons: healing

- **Count copies in one place.** Copies were counted [by name alone](wrong-bytes-count-as-a-copy.md), on [failing](failing-disk-still-counts.md) and [hanging](hanging-disk-still-counts.md) disks, and [wrongly beside maintenance](last-copy-beside-maintenance.md).
  One pure function now counts, and its test tries every mix of fates.
- **A deletion needs more proof than a copy.** The healer [kept damaged copies and deleted good ones](damaged-copy-displaces-good-one.md), and [a woken coordinator](unfenced-deletion-and-publication.md) could delete without a permit.
  All deletions pass [one gate](../../good-copies.md).
- **Disks fail in more ways than a wrong checksum.** [A sector](unreadable-sector-never-healed.md) or [a folder](unreadable-folder-never-healed.md) can be unreadable, and a disk can turn [read-only](damaged-read-only-disk.md).
  The page cache hides much of that, and a failing disk [looks emptiest](bad-disk-attracts-copies.md).
- **A name or an address is no machine.** [Clones](cloned-folders-share-an-id.md), [reused addresses](reused-address-forgets-machine.md) and [a node for each disk](node-for-each-disk.md) all left too few real copies while `health` passed.
- **A promise to rebuild needs room.** It was first [not kept](no-room-to-rebuild.md), then not [for racks](lost-racks-leave-no-room-to-rebuild.md), then not [for epochs with spares](full-cluster-loses-both-copies.md).
  Averages failed each time, so [each loss is now counted](../../room-for-rebuilds.md). Test it beside [one small](small-disk-stops-jobs-and-loads.md) and [one large](large-disk-stops-loads.md) disk.
- **Slow work must not hold a turn that urgent work needs.** [Reading a store again](reread-stops-healing.md) stopped all other healing.
- **Never wait for a quiet moment.** [A busy cluster](busy-cluster-never-regroups.md) and [a flapping worker](flapping-worker-never-healed.md) never have one. And [no failure is final](rebuild-never-tried-again.md).
- **A source is a copy only if it can be read again just as it was.** That takes [its own options](source-read-with-another-parts-options.md), [a lasting path](source-depends-on-the-working-folder.md) and [enough memory](zstd-window-too-large-to-read-again.md).
  Let [digests judge it, and not times](removed-cache-with-a-rewritten-file.md).

[The index](../INDEX.md#healing) lists all of this area's entries.
