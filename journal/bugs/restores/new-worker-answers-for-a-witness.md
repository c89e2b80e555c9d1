# Any new or drained worker passed for the replacement of an absent witness

Severity: leak. Fixed in 0.5.0.

**Found by** an independent tester (a model), in [an earlier fix](neighbour-answers-for-a-witness.md).

**How it showed.** One of a machine's two workers recorded a revocation, and was off during the restore. A third worker on that machine was new, or had been
drained. The restore did not wait, and the token worked again.

**Cause.** The list of witnesses had only ids and machines, so each worker that it did not list excused one absentee of its machine.

**Fix.** The list has the names too. As in the register, a disk counts as lost only if another worker has taken its name, and that one must be [on an empty disk](earlier-disk-answers-for-a-witness.md).
The refusal now names the absent worker, since its machine may be up.

**Test.** `test_no_other_worker_of_its_machine_speaks_for_an_absent_one`.

**Cost.** If an emptied worker comes back under another name, a restore needs `--machines`.
