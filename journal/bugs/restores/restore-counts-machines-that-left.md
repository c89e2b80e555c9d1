# A restore counted machines that had left, in spite of `--machines`

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** Five machines left fully drained, and four new ones had all data. After the restore the five were silent
workers, `health` failed, and withdrawals got 503.

**Cause.** A restore registered every worker of the backup.

**Fix.** With `--machines`, it registers absent machines only up to that count.

**Tests.** `test_a_restore_expects_no_more_machines_than_it_is_told`.

**A second tester (a model)** found that the count was filled by chance, also with drained machines, so that one that was only off went unlisted. Drained workers no longer
fill it, and the others are taken by how many disks list them. `test_a_recounted_restore_lists_the_machine_that_is_only_off` shows that.
