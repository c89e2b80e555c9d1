# Readers were told of a loss while the holders only restarted

**Found by** an independent tester (a model).

**How it showed.** The source of an epoch's cache was gone, but the epoch had both copies. When two holders paused, Python's reader got a final 409 after 2.8 s.

**Cause.** A rebuild that cannot be done refused readers, without asking whether the segment's own holders may return.

**Fix.** The refusal needs each holder to be replaced, or to have been live and unchanged since it was asked.

**Test.** `test_a_reader_waits_for_the_holders_of_an_epoch_that_cannot_be_rebuilt`.

**Cost.** If holders are dead for good but not replaced, a reader fails only when its patience ends. It still names the cause.

**Open.** Another tester (a model) still got the refusal in 6 of 27 runs when the holders were killed and then drained. `NoHolderMayReturn` trusts `live`, which a killed worker stays for 2.5 s.
The likely fix also requires `Roster::Silence` to be zero, which it is not after an unanswered survey. That comes from reading, and does not explain one refusal 4 s after the kill.
It was not tried, since no time was left for the many runs that this race needs. `tests/open/test_open_drained_holders.py` fails now and then.
