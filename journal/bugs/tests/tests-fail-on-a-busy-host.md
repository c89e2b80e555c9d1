# Seven tests could fail on correct code

Severity: minor. Fixed in 0.3.0.

**Found by** an independent audit (by a model), on a busy machine.

| test | cause | now |
|---|---|---|
| `test_a_stored_cluster_opens_whole` | The healer rightly deletes a load's lists after 13 s. | It waits for that, and compares all other blobs. |
| `test_everything_reads_whole_after_two_workers_are_lost` | It waited for a log line. | It waits until every segment has a live holder. |
| `test_a_run_reads_on_after_another_run_has_pushed_its_epoch_out` | It waited for one removal, and needed two. | It waits for both. |
| `test_commit.py` | It hoped to catch a job in a phase. | It begins again if the job got past it. |
| `test_a_job_waits_for_room_on_the_disks_unless_it_can_never_fit` | Not reproduced. By reading, it waited for disks with no free byte, which never come if the healer deletes those lists first. | It fills the disks at each look. |
| MinIO's port, and that of PyTorch's ranks | A port was probed, closed, and then used. | The port stays reserved. |

Each is as strict as before, which an independent tester (a model) was asked to check.

A newer test, `test_a_member_keeps_its_disk_while_the_other_two_differ`, later failed in the same way: it asked the damaged member for a value just as that member was removed. It now waits for the member to stop.

`test_three_of_five_rejoin_two_that_have_kept_the_quorum` required a new id of a member that had never been removed. That member keeps its id if it starts while the others are electing a leader. The test now requires that all five members answer and vote, and that the two removed ids are gone.
