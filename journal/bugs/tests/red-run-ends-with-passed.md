# A failed CI run could end with the word "passed"

Severity: minor. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** The last lines of a failed run were those of the demo, and of a part that had passed.

**Cause.** `.ci/run` called `scripts/test` several times, each with a summary of its own.

**Fix.** `scripts/test` runs all parts itself, format and lint first, and ends with each failed part and its failed tests.
`.ci/run` only calls it. The Python tools' versions are fixed, so that a new linter cannot fail old code.

**Test.** None of its own.

**Cost.** The versions must be raised by hand.
