# A sum of repeats was refused as `consumed`

Severity: failure. Fixed in 0.3.0.

**Found by** the developer (a model), from an earlier report.

**How it showed.** The manual says to give the sum of a source's repeats, but `consumed=[0.1 + 0.2]` was refused.

**Cause.** That float is 0.30000000000000004, and the API takes nine decimals.

**Fix.** The Python package rounds floats in `consumed` to nine decimals, which no repeat exceeds. Strings stay as they are.

**Test.** `test_python_goes_on_after_what_was_consumed`.
