# `team rm` in older metadata stranded the team's newer data

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model), as a lead. A developer (a model) showed it on real processes.

**How it showed.** An older backup was restored, in which a team had no data, and the team was removed. After a restore of the newer backup its datasets and epochs had no team. No token of it could be made,
nobody could shuffle its files in place, and `team add` asked for their deletion.

**Cause.** A removal lasts, and a namesake must inherit nothing. Nothing could say that the same team was meant.

**Fix.** An administrator's `eshuf team token NAME` brings back a removed team that has data. It has none of its earlier tokens, shares, roots or limits.

**Test.** `test_a_team_that_was_removed_in_older_metadata_can_have_its_data_back`.

**Cost.** None.

**Not changed.** Teams that 0.4.0 added have no id, so by reading, removing one in an older backup also removes its namesake in a newer one. A namesake looks just like the same team with new tokens, and to spare that would
revive access. This fix is its way back too.
