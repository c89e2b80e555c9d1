# A read whose source was refused blamed a connection

Severity: minor. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** A cache's store answered 403, and the workers lost their disks. `cat` waited 120 s, and then said only that no copy could be read.

**Cause.** Since [a refusal is no longer final](../jobs/refusal-taken-for-a-lost-source.md), the rebuild fails as one that may pass. A coordinator told readers only of final failures.

**Fix.** It keeps each epoch's latest failure for five minutes, or until a rebuild succeeds, and adds it to what it tells a reader that has got no copy.
That covers the command, exports, HTTP and Python, and any cause that may pass.

**Test.** `test_a_reader_names_the_object_that_is_refused`.

**Cost.** One more field in a page of segments, which older readers ignore.
