# `team rm` missed other teams' epochs once the roots were withdrawn

**Found by** an independent tester (a model), by reading.

**How it showed.** The team could be removed, and then no root could be given back to rebuild those epochs.

**Cause.** The check was skipped for a team without roots.

**Fix.** It is always made.

**Test.** `test_a_team_stays_while_the_epochs_of_others_rest_on_its_roots`.
