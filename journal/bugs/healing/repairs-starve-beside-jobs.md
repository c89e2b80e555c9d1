# Beside large jobs, repairs got a few percent of the links

Severity: loss. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** Two minutes after one loss, a third of a dataset's short blocks still lacked a copy, and two more losses damaged it. The idle cluster healed in 20 s.

**Cause.** While any large job ran, the whole cluster made 2 + hosts / 32 repairs at a time, however long the copies had been missing.

**Fix.** Repairs pass no such gate. Each worker [shares its link](../../shared-links.md) in bytes, and repairs get about half of it, and a third at least. That page has the cost.

**Test.** `Repairs.ADatasetGetsAThirdOfTheLinksBesideLargeJobs`, and `LinkShareTest`.
