# Reads in Python had lost their `close()`

Severity: failure. Fixed in 0.3.0.

**Found by** a developer (a model), by reading [an earlier fix](records-end-short-after-error.md).

**How it showed.** `contextlib.closing(epoch.records())` raised an `AttributeError`. It worked in 0.2.0.

**Cause.** The guard that wraps the generators had no such method.

**Fix.** It has one, which lets go of the generator.

**Test.** `test_a_read_can_be_closed_as_a_generator_can` in `tests/trainers/test_python.py`.

**Cost.** Nothing.

**Not taken.** A tester (a model) noted that an `EpochLoader`'s loop has no `close()` either. Nor has that of a `DataLoader`, and with one, a
`yield from` that is abandoned would end a loop that the program goes on with.
