# On full disks, looks made way for each other for ever

Severity: failure. Fixed in 0.6.0.

**Found by** a developer (a model), with a new simulator test.

**How it showed.** With 70 epochs on full disks and two drained machines, the healer surveyed without pause and rebuilt nothing.

**Cause.** Each epoch held up a drain, so it stood in line as urgent. Its look found no room for those copies, went on to its spares, and made way for the others in line. With more epochs than looks at once, some always waited.

**Fix.** A holding that has put off a less urgent copy stands in line with that urgency.

**Test.** `RebuildRoom.IsKeptOnUnequalDisksAndRacksAndForOneLossAfterAnother` showed it at one of its 16 seeds.

**Cost.** None is known.
