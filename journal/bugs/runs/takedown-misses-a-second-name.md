# An excluded record came back under a second name

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** An epoch excluded `web:3`. The next named `web-hq`, a copy of `web`, and then `web`, and had the record
again.

**Cause.** Only the first source with a fingerprint took over the earlier one. Within a single request, a list held only for
the name that it gave.

**Fix.** Each source inherits the exclusions of all earlier sources with its fingerprint. A request that gives equal sources
different exclusions is refused. Joining those lists instead would have changed the bytes of a request that 0.4.0 accepted,
without a word.

**Test.** `test_exclusions_hold_under_a_second_name` in `tests/order/test_takedowns.py`.

**Cost.** Two copies of a dataset can no longer have different lists, except in a recipe. With `--exclude` and several inputs,
`shuffle` also hashes the records that it leaves out. Sources that only overlap are not noticed.
