# One flipped bit on one etcd member deleted data, or changed a seed

Severity: loss. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** With one bit turned in the key `owner/live/ID` in one member's file, the workers deleted every copy
of that dataset. With a bit turned in a queued job's seed, the job committed another seed's order, and `verify` and
`audit` passed.

**Cause.** etcd's file has no checksums of keys or values. A coordinator asked a majority for the revision, but took the
contents from one member, and its next change wrote them back to all. The same member also told it whether a
transaction's conditions had held.

**Fix.** A read counts only once a majority gives the same keys, values and revisions. Answers that differ are asked for
again at one revision, where sound members cannot differ, and a member that is outvoted there is removed and rejoins.
Each transaction writes its outcome to a receipt, which is read from a majority too. Each coordinator
compares all keys every 10 s, or less often if that takes long, so damage is also found where nobody reads.

A member that rejoins copies the leader's file, which would give a damaged leader a majority. So it first compares the others, and
starts from its own disk if they differ (`test_a_member_keeps_its_disk_while_the_other_two_differ`).

**Tests.** `tests/faults/test_damaged_metadata.py` turns bits at random places. `DamagedMemberTest` in
`meta_store_test.cc` has a wrong value, a missing key, a tie, and a write that only the damaged member applied.

**Cost.** A read transfers its keys twice, and no longer probes all members. A write takes one more read.
While one of three members is down, keys on which the other two differ cannot be read.

**Not taken.** A checksum in each value would not show a missing key, and 0.2.0 could not read such values during an
upgrade. etcd's own `hashKV` depends on the state of compaction, so a mismatch there does not prove damage.
