# Fabric's wrapper ends a loop after an error

Severity: wrong answer. Fixed in 0.5.0.

**Found by** the developer (a model), while fixing [the same fault in eshuf](collate-error-ends-epoch.md).

**How it shows.** A program catches an error from `next` on the result of `setup_dataloaders`, and the next call ends the
loop.

**Cause.** The wrapper's `__iter__` is a generator, and a generator that has raised is finished.

**No fix is possible in a loader.** The second `next` runs no code of eshuf, and the first must raise. Before it, the
loader cannot know whether the error will be caught, and to refuse the wrapper would break programs that work. Only
replacing Fabric's class would help. The manual's recipe now leaves the wrapper out, which an `EpochLoader` does not
need. The loader's state is right either way.

**Test.** `test_fabrics_wrapper_ends_any_loaders_loop_at_an_error`.

## Later

A review (by a model) counted this as a bug. At first, the next loop over any loader reported it. That left a program's last loop short, and
any loop whose error never passed through eshuf, such as one from a plain loader's `collate_fn`.

| option | outcome |
|---|---|
| Refuse the wrapper | It breaks every program that uses it and catches nothing. |
| Raise an error that `except Exception` does not catch | It ends a program that leaves a failed validation on purpose. |
| Report at the end of the process | The records are lost by then, and an exit handler cannot fail the process. |
| **Give Fabric's wrapper another `__iter__`, for loaders of an `EpochDataset`** | Chosen. It is exact, since a `map` outlives an error. |

**Cost.** The package replaces a method of another library again, and knows two of Fabric's private names. It does not import Fabric, so a program that
imports Lightning only after it has made its loader is refused.

**Test.** `test_a_loop_goes_on_after_an_error_with_or_without_fabrics_wrapper` and the two after it.

**Wrong guess.** The first `map` made the loader's iterator at once. An independent tester (a model) loaded a `StatefulDataLoader` after that, and got the whole epoch
again. It now waits for the first batch, as the generator did. The test is `test_a_loop_under_fabric_begins_at_its_first_batch`.
