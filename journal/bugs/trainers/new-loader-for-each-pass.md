# With a new loader for each pass, a resume repeats a pass

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** A state of the second pass was loaded into the first pass's loader, and the second pass then came whole.

**Cause.** A loader knows only its own passes, so it takes the lower number for that of a program that counts anew.

**Fix.** An epoch keeps what its loaders share: the lowest number of a pass, and a loaded place that no loop has begun at. A saved place says
that its run changes loaders, and only such a place is handed to the epoch's next numbered loader. So an evaluation beside a single training loader never gets it.

Two errors cover what is left. A run that leaves an epoch before the saved pass has come is refused. And a state of 0.4.0 has no lowest number, so a lower pass
takes it, as it did then. If the saved number then comes too, that loop is refused.

**What no loader can tell.** Over a folder and without a `Bookmark`, a lower number takes the state. A run that counts its passes from 0 in each process
until it has made its steps needs that, and 0.4.0 gave it that. One that goes through the folder's earlier passes again makes the same calls.

**Test.** `test_a_resume_with_a_new_loader_for_each_pass_repeats_no_pass` and the two after it, in `tests/trainers/test_passes.py`.
