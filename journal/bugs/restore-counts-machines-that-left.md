# A restore counted machines that had left, in spite of `--machines`

**Found by** an independent tester (a model).

**How it showed.** Five machines left fully drained, and four new ones had all data. After the restore the five were silent
workers, `health` failed, and withdrawals got 503.

**Cause.** A restore registered every worker of the backup.

**Fix.** With `--machines`, it registers absent machines only up to that count.

**Tests.** `test_a_restore_expects_no_more_machines_than_it_is_told`.

**Cost.** If some absent machines have left and others are only off, `health` may name the wrong ones until they are heard or
forgotten.
