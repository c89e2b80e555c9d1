# An etcd member that skipped every write went unnoticed

Severity: loss. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** With a high bit set in its `consistent_index`, a member applied nothing, and `health` passed. A sound
host that restarted while it led copied it, and a confirmed dataset was gone from the majority.

**Cause.** Members were compared at the oldest revision that a majority had, where such a member agrees with the rest.

**Fix.** Each comparison first asks all members for their revisions. One that answers with less than another had shown,
and again 2 s later, differs: nobody rejoins beside it, and a majority has it removed.

**Test.** `OneThatSkipsWritesIsOutvoted` in `meta_store_test.cc`.

**Cost.** One or two more small reads at each member every 10 s.
