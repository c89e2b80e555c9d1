# Lessons: metadata

- **One etcd member can be wrong.** Its file has no checksums of values, so [one flipped bit](one-etcd-member-believed.md) deleted a dataset. A member can also [skip every write](etcd-member-stands-still.md).
  Read from a majority, and [confirm every write](write-confirmed-by-a-stranger.md) by one.
- **Check everything before a member drops its data.** Members erased theirs for [another cluster](metadata-erased-by-another-cluster.md), for [an outdated restore](stale-restore-displaces-metadata.md),
  with [the wrong etcd](older-etcd-drops-data.md) and [without room for the copy](etcd-member-drops-data-on-full-disk.md). Where there is doubt, move the data aside.
- **A cluster needs an identity and a fixed list of hosts.** Addresses alone let [strangers become voters](voters-that-health-did-not-count.md).
- **A replaced host comes back.** It [evicted its replacement](replaced-host-evicts-replacement.md), and then [believed its own resolver](replaced-host-believes-itself.md) [in two ways](replaced-host-with-own-hosts-line.md). Ask the others whom they reach.
- **Rules of who starts first can deadlock.** Try them with [a member that keeps ending](ending-etcd-keeps-cluster-down.md), with [five hosts](rejoin-waits-for-most-hosts.md), and with [`vote-empty` on two hosts at once](vote-empty-never-ends.md).
- **Every request is repeated, and its first attempt may arrive last.** Attempts need [numbers](late-attempt-undoes-later-requests.md), and the transaction must [store its answer](repeated-request-acts-twice.md),
  [also when it creates something](repeated-creation-acts-twice.md).
- **Limit a page by bytes, and not by entries.** Wide values stopped [listings](wide-jobs-stop-listings.md) and [rejoins](wide-tables-stop-rejoin-and-backup.md). A filter [does not spare etcd the range](trimming-reads-all-series.md).
- **etcd needs [room of its own](own-data-starves-etcd.md),** since nothing can be removed without it.

[The index](../INDEX.md#metadata) lists all of this area's entries.
