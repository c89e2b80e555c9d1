# Two `shuffle --cluster` commands destroyed each other's work

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model), and by a review of the design.

**How it showed.** Two commands with the same `-o` removed each other's datasets and jobs, even if one was a dry run. What a killed run left stayed for good, and a stopped dry run's too.

**Cause.** All that the cluster had under the hash of the output's path counted as the command's own. Nothing said whether another command was alive.

**Fix.** The command holds a lease of that name (`catalog/leases.h`), which a thread renews every second. A second command that sees a renewal is refused. One that sees none in 20 looks
takes the lease by compare-and-swap, and does so at once if the holder's process is known to have ended. Every request of a command names its lease, and its changes are conditional on
that, so a holder that was only paused changes nothing more. The janitor removes what a lease owns a week after its last renewal. A dry run has a lease of its own, named by its inputs,
which lasts ten minutes. A second dry run of the same inputs waits for the first.

The lease has two new keys outside the catalog, so no stored format or backup changes. After a restore the datasets have no lease, and stay until the command is run again.

**Options that were not taken.**

- A lease of etcd cannot tell a second command that the first is alive before it has waited the whole time, and leaves nothing by which data could expire.
- A second run that joins the first would need a count of holders, and a rule for different flags. The local command refuses too.
- Ending the process when a renewal fails leaves a gap, in which a woken command removes the new holder's data. Hence the condition on every change.

**Cost.** One write to etcd a second for each command, and one read for each of its changes. A rerun waits 10 s if the killed run was on another machine. A dry run no longer shares a stopped run's datasets.
The janitor measures idleness by its own clock, so each change of janitor starts the week again.

**Tests.** `test_a_second_run_is_refused_while_the_first_lives`, `test_a_run_that_was_taken_for_dead_changes_nothing`, `test_a_dry_run_does_not_break_a_shuffle_to_the_same_path`,
`test_a_dry_run_removes_what_a_stopped_one_has_loaded` and `Expiry.WhatALeaseOwnsIsRemovedOnceItHasBeenIdleForItsLife`.
