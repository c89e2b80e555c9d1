# Machines cloned from one image passed for one worker

Severity: loss. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** Three machines had the same worker folder. `health` passed, a load was confirmed with one copy, and
the loss of one machine destroyed it.

**Cause.** A heartbeat with a known id and a new run was always taken for a restart.

**Fix.** It is a restart only under the same name and path, where the lock rules out a second process. Any other is
refused while the first is live, and for good if that lives on for 5 s. It deletes nothing, its machine counts as one
that owes a copy, and `health` names it.

**Test.** `Healing.ASecondProcessWithAKnownIdIsRefusedAndHarmsNothing`.

**Cost.** A worker that moves is let in only once its old run has been silent for 2.5 s. Clones that start together may
all be refused, each by another coordinator.
