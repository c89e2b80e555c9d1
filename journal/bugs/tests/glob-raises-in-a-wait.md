# A wait failed because a folder went while it was listed

Severity: minor. Fixed in 0.6.0.

**Found by** a whole run of the tests.

**How it showed.** `test_it_writes_the_folders_of_the_local_command` raised `FileNotFoundError` while it waited for the disks to be empty.

**Cause.** Python 3.11's `glob` raises if a folder is deleted between two of its steps. Many waits list folders that the workers are deleting.

**Fix.** In `wait_until`, such a look counts as false, so the wait goes on. It cannot end a wait. A file that never appears now fails a test only after the harness's patience.

**Test.** None forces it.
