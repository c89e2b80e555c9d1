# With a new loader for each pass, a resume repeats a pass

**Found by** an independent tester (a model).

**How it showed.** A state of the second pass was loaded into the first pass's loader, and the second pass then came whole.

**Cause.** A loader knows only its own passes, so it takes the lower number for that of a program that counts anew.

**Not fixed,** for lack of time. The epoch could keep its lowest number and the waiting state. A `Bookmark` does both.

**Test.** `test_a_resume_with_a_new_loader_for_each_pass_repeats_no_pass`, which is expected to fail.
