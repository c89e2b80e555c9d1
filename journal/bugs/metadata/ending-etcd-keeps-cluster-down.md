# One damaged etcd file kept two sound members from a quorum

Severity: failure. Fixed in 0.3.0.

**Found by** two independent testers (models).

**How it showed.** After a power loss, one member's database or log was damaged, and another member was a little behind. The
cluster never came back.

**Cause.** The damaged member counted among those that start first, and its etcd ended at once, again and again. The member
that was behind starts after 10 s in which the same members answer, and each ending began that wait anew.

**Fix.** A launcher notes where its log ended at each start. After three starts that added nothing, it keeps answering for 30 s
before it tries again. The others then start, and it rejoins them. Checking the log's CRCs would have cured only the damaged log,
and not the database or any other reason for etcd to end. One fruitless start is not enough to hold back, because a healthy
member with the longest log can be killed once before an election.

**Test.** `test_two_sound_members_go_on_beside_one_whose_etcd_keeps_ending`, which never ended before.

**Cost.** A member that was stopped three times without a quorum starts 30 s later.
