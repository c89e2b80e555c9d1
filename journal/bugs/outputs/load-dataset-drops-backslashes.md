# `load_dataset` dropped backslashes of `csv:backslash`

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** `\frac` in an unquoted field came back as `frac`, and a field that ended in a backslash was joined
with the next.

**Cause.** The card always gave pandas an escape character, which there holds outside quotes too.

**Fix.** Shard writers note where they see backslashes, and the card has the escape only if they are within quotes. No
setting of pandas reads a file that has both kinds, and a card cannot hold code. For such a folder the card makes
`load_dataset` fail with the cause, which is a refusal and not a cure.

**Test.** `test_backslashes_are_never_dropped_unasked`. The card [now refuses](load-dataset-guesses-types.md) all CSV.

**Cost.** One more pass over the bytes of that format.
