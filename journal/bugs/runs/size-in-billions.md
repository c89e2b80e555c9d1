# `--size 1B` planned an empty epoch

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** A size that was meant as a billion was read as one byte, and the job succeeded with no records.

**Cause.** `B` is the unit for bytes, and nothing checked the result.

**Fix.** A bare `B` is refused, and so is a size that gives no record.

**Test.** `test_a_wrong_request_is_refused_with_its_cause` in `tests/order/test_mixtures.py`.

**Cost.** Nothing that users notice.
