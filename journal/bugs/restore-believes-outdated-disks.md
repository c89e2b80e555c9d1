# A restore believed machines that had been given up

**Found by** a developer (a model), by reading.

**How it showed.** Two of three machines were drained while they were off, and a token was revoked. They came back, the third was off, and the coordinator's folder was
as old as theirs. A restore revived the token.

**Cause.** A disk does not show that it has missed its own drain.

**Fix.** Each process says whether it has run since it was told its list. If none has, and not most coordinators, at least two, have kept their folders, a restore
needs every listed machine, or the operator's word with `--machines`.

**Test.** `test_a_restore_on_outdated_disks_alone_revives_no_token`.

**Cost.** After a stop of all processes, one absent machine makes such a restore need `--machines`.

**Open.** Machines that were only cut off or paused have run all along. If they are the majority, and all others and the coordinators' folders are lost or absent, the restore hears exactly what it
hears when a minority has died with the metadata. No rule can serve both. The ways out are that every restore needs all machines, which large clusters rarely have, or that a cluster never confirms anything again after losing most machines.
What was missed takes effect once a machine that knows is back. `test_a_restore_on_machines_that_were_cut_off_revives_no_token` is expected to fail.
