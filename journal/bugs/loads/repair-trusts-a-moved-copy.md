# A repeated load counted a copy that the healer had moved

Severity: failure. Fixed in 0.6.0.

Up to 0.5.0, a load that repaired a dataset trusted its receipts. The healer could move one of the new copies meanwhile. If another holder then went away in maintenance,
the coordinator counted two copies and the load three, and the load failed after 120 s. It now has every holder check its copy once the coordinator finds too few.
`LoadCopies.ARepairReplacesTheCopiesThatItLoses` failed in 3 of 40 seeds before, and in none after.
