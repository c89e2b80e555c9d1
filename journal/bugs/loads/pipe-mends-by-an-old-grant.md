# A piped load replaced a lost copy one round late

Severity: minor. Fixed in 0.6.0.

Up to 0.5.0, a load from a pipe asked for the next round's list of workers before its chores. If a holder fell silent during a chore, that hung for up to 6 s, and the next round
used the list from before the silence. The new copy then came after 18 s instead of 14. Nothing was lost. The load now asks after its chores.
`LoadCopies.APipeGivesBackTheCopiesThatItMadeForAbsentHolders` showed it in 1 of 70 seeds.
