# One frozen machine stalled a Python reader again and again

Severity: minor. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** A loop over an epoch without spares waited eleven times for 5 s.

**Cause.** The reader kept its first listing, and tried the frozen holder for each window that it named.

**Fix.** Coordinators judge who is silent. The reader asks them while a request is overdue, and lists afresh after a
failure. See [silent machines](../../silent-machines.md).

**Test.** `test_a_frozen_holder_is_given_up_once_and_on_the_clusters_word`.

**Cost.** More listings while an epoch has no spares.
