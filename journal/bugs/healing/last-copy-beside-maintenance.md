# A last copy beside workers in maintenance got no second one

Severity: loss. Fixed in 0.5.0.

**Found by** an independent tester (a model), by reading.

**How it showed.** With two holders in maintenance and a third dead, one live copy was left, and none was reported missing. While
fixing it I found the same on four machines with two in maintenance and no death.

**Cause.** Holders in maintenance were excused by the length of the list of holders, which grows as copies are added. And copies
that were away were taken from those that are possible just now, a number that leaves silent machines out already.

**Fix.** `CountCopies` and `CopyCounts::Missing` are now the one pure count, which every survey uses. A copy that is away stands
for one that is owed, and no excuse leaves fewer than two live copies.

**Tests.** `CountCopies.*` tries all mixes of ten fates for up to four holders, with one to four copies wanted. Also
`Maintenance.LeavesNoBlockWithOneLiveCopy` and `PlanHealing.*`.

**Cost.** A small cluster copies more during maintenance.
