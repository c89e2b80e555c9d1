# `verify` passed a copy with a damaged page checksum

Severity: wrong answer. Fixed in 0.3.0.

**Found by** following the lead of an independent tester (a model), for whom `verify JOB` reported no bad copy after a bit
was flipped.

**How it showed.** Flips at several places of a segment's file gave two explanations.

- If no copy is good, `verify` waits for the rebuild and counts the new copy. That is as promised, and the manual now says it.
- A flip in the table of page checksums went uncounted. The records were intact, but a later read that ended at that page
  would drop the copy, which `verify` had called good.

**Cause.** A read compares only the checksums at its two ends, and `verify` used such reads.

**Fix.** The worker compares every page's checksum for `verify`.

**Test.** `test_verify_finds_damage_in_the_checksum_of_any_page`.

**Cost.** A few more small reads for each frame that `verify` checks. They were not timed.
