# A load whose client reported no bytes passed its quota

Severity: minor. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** Behind a proxy that dropped the count from each renewal, a load stored many times its team's quota for as long as it
ran. The part was refused at its end.

**Cause.** While a load ran, only its client counted its records' bytes. By reading I also found that a part could claim that its
coded blocks decode to nothing, and then never counted at all.

**Fix.** For a team with a quota, a renewal has the workers add up the upload's files. The quota counts records, and a block can be
twelve times its records. So each request to store a block says how many bytes of records it has, and a worker believes that down to a twelfth.
The coordinator halves the sum for each copy, since faults leave surplus ones, and takes the client's count if that is higher. So honest loads
are judged as before. A coded block must not claim fewer bytes than could have been coded into it.

**Not taken.** Counters in heartbeats would count a repeated load twice, and miss deletions. The bytes in each block's name would be
exact, but are a new stored format.

**Tests.** `test_a_load_that_reports_too_little_is_stopped_at_the_quota` in `tests/operating/test_teams.py`, and
`CheckList.TakesOnlyWhatWorkersHaveSignedFor`.

**Cost.** Such a renewal may wait 0.2 s. Workers open each file of the upload, for at most a fifth of the time.

**A second fix.** A load that reported nothing was still refused only at twice the room that was left. A count below half of the workers' sum cannot be true, so the whole sum is then charged.

**Open.** A client that reports at least half is believed until its part ends, where it is refused. An exact count needs the names of all blocks from all workers at each renewal. One that also lies to the workers is refused at twice
the disk that honest records of one byte could take. Its last pass then still lasts for two minutes. One case of the test is expected to fail.
