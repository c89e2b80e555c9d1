# `shuffle --after JOB` ended the takedown of a changed source that had rested

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** The job left `web` out for an epoch, and its folder gained a record. `shuffle` took the folder for a new source, with the excluded record.

**Cause.** A job's recipe has the names of resting sources, but not their files, and a name says little about a path. Names were also cut at their first dot.

**Fix.** `shuffle` asks for the files of the dataset that has those records. (Going by the name failed once that was used again.) Only if there is none does the source count as nameless, as after a folder, so that an unknown input is refused.
Treating every resting source so was tried first, and left no way to begin a changed source anew. Extensions are taken off one at a time.

**Test.** `test_a_changed_source_keeps_its_takedown`.

**Cost.** A local run that adds a source while a partly used, removed one rests must name that one too.
