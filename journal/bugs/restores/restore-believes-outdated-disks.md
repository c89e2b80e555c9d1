# A restore believed machines that had been given up

Severity: leak. Fixed in 0.5.0.

**Found by** a developer (a model), by reading.

**How it showed.** Two of three machines were drained while they were off or cut off, and a token was revoked. They came back, the third was off, and the coordinator's folder was
lost or as old as theirs. A restore revived the token.

**Cause.** A disk does not show that it has missed its own drain. Such a restore hears exactly what it hears when a minority has died with the metadata, so no rule can serve one and refuse the other.

**Fix.** It refuses both. A restore needs every listed machine.
`--machines` is the operator's word that those who answer still belong to the cluster. It is not believed if more of them answer than it counts.

**Tests.** `test_a_restore_on_outdated_disks_alone_revives_no_token`, and the one after it.

**Cost.** One absent machine makes a restore need `--machines`. Six tests, and the simulator's operator, restored without it in just that case, and now give it.

**What failed.** The first fix believed any process that had run ever since it was told its list. One that was only cut off or paused has. It also believed most of the coordinators that it heard, but one alone can drain.
The second let most machines do if all coordinators had kept their folders, which [an old disk](old-disk-witnesses-a-restore.md) got past.

**[What no restore can see](restore-on-none-but-replaced-machines.md).** If all machines of an earlier list were given up, and only those are started, they are a whole cluster in which nobody has heard of another. The only cure is never to confirm anything again after such a loss.
