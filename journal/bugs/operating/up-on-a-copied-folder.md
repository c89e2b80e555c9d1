# `cluster up` on a copied folder took loads from the running cluster

Severity: loss. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** `up` failed, since the ports were taken. But its workers had joined the running cluster meanwhile,
and confirmed blocks lay only in the copy.

**Cause.** All processes were started at once, and workers take any free port.

**Fix.** `up` tries the ports first, and starts nothing if one is taken. Coordinators would refuse those workers too.

**Test.** `test_up_on_a_copied_folder_starts_nothing`.

**Cost.** None.
