# Fabric's wrapper ends a loop after an error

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

A review (by a model) counted this as a bug. If the loader was saved, numbered or in a series, the next loop over any loader now raises an error, unless a state was loaded in between. Its test is
`test_a_loop_that_fabrics_wrapper_ended_at_an_error_is_reported_by_the_next`. A program's last loop still ends short, which
`tests/open/test_open_loaders.py` shows.
