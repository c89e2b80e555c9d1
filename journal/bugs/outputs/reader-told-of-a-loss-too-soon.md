# Readers were told of a loss while the holders only restarted

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** The source of an epoch's cache was gone, but the epoch had both copies. When two holders paused, Python's reader got a final 409 after 2.8 s.

**Cause.** A rebuild that cannot be done refused readers, without asking whether the segment's own holders may return.

**Fix.** The refusal needs each holder to be replaced, or to have been live and unchanged since it was asked.

**Test.** `test_a_reader_waits_for_the_holders_of_an_epoch_that_cannot_be_rebuilt`.

**Cost.** If holders are dead for good but not replaced, a reader fails only when its patience ends. It still names the cause.

## Holders that were also drained

Another tester (a model) still got the refusal in 6 of 27 runs when the holders were killed and then drained. The drain matters because a silent worker that is not drained may have
the source's mount, so that no rebuild fails for good.

**Causes.** The first fix took "live" for "has answered", but a killed worker stays live for 2.5 s. And it took a holder of which the coordinator had never heard for one that
was replaced, so a coordinator that had restarted refused readers every time.

**Fix.** The survey that finds a segment lost records which of its holders answered. The refusal needs each holder to be among those and unchanged since, or to be no longer in the register.

**Tests.** `test_a_reader_waits_for_holders_that_reboot_during_their_drain` and `test_a_reader_waits_for_holders_that_a_new_coordinator_has_not_heard`.
`test_a_reader_is_told_of_a_loss_once_the_holders_have_said_so` shows that a real loss is still refused at once.

**What was considered.** Requiring `Roster::Silence` to be zero would have missed the second cause, and a holder that was only overdue, which no survey waits for.
One of the tester's refusals came 4 s after the kill. I did not find out why, but no refusal depends on such times any more.
