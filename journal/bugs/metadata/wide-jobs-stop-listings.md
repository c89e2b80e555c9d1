# Hundreds of wide jobs stopped healing and listings

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** With 150 jobs of 3,000 datasets each and a link of 300 Mbit/s, `jobs`, `health` and the healer stopped
after a restart. With 350 jobs and no cap, etcd and the coordinators passed 10 GB.

**Cause.** A listing asked for 2,000 entries at once, whatever their size, and again after each timeout. etcd built every
abandoned answer in memory. The coordinator's table of jobs also fetched its 128 newest records at every look, which was 57
MB.

**Fix.** All listings go through `EtcdPages`, which aims at 2 MiB a page. etcd tells no sizes in advance, so a range that has
not been read before begins with 8 entries, and pages double from there. Later listings go by the widest entry seen, so most
still take one call. The table of jobs first fetches only 1 MiB of its newest records.

**Test.** `EtcdPages.NoListingAsksForManyWideValuesAtOnce` and `RecordTableTest.FetchesFewWideRecordsAgain`. On real
processes and a busy machine, one run of each case healed and listed. With 150 jobs the coordinator peaked at 0.55 GB and
each etcd member at up to 0.71 GB. With 350 those were 0.73 and 1.47 GB. The first `eshuf jobs` after the restart took 24 and
11 s.

**Cost.** A first listing takes several calls. Without a quorum, a listing may fail after 5.5 s, not 4 s.

**Limits.** A coordinator still keeps every job's record in memory. Where wide entries first follow small ones, one page may
have 64 of them, or a 64th of the range.
