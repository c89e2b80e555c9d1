# A job committed with one copy on a cache whose root was withdrawn

Severity: loss. Fixed in 0.5.0.

**Found by** an independent tester (a model), from reading.

**How it showed.** Until its spares were made, one lost disk could leave the epoch unreadable for as long as the root was withdrawn.

**Cause.** The rule for commits took every cache's source to stand in for the epoch.

**Fix.** Such a cache counts like files that were left in place, so the epoch gets its spares first.

**Test.** `test_so_does_a_cache_whose_root_is_withdrawn`.

**Cost.** One read of the team's record at each commit on a team's cache.

**Then.** An epoch of `--no-spare` still had one copy, since its number of copies was fixed at its submission. The rule for commits now raises that number, which also covers a root
that is withdrawn while the job runs. The same test shows it. Such an epoch takes the room of all its copies for good. A root that is withdrawn after the commit adds no copies: like a deleted source, `health` names it.

A tester (a model) found that such a job shuffled again and again if the disks had room for only one copy. Its need of disk space now rises too, so that it waits in line. If the root is withdrawn already,
it is refused at once (`test_a_job_is_refused_if_a_withdrawn_root_leaves_its_spares_no_room`).
