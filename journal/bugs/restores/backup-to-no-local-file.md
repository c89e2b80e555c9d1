# `backup` exited 0 without writing where it was told

Severity: loss. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** `backup s3://...` wrote a local folder named `s3:`. Given a link, it replaced the link and left the
file behind it as it was.

**Cause.** The target was taken for a path, and replaced by a rename.

**Fix.** Addresses, `-`, folders and devices are refused, and a link is followed.

**Test.** `test_a_backup_goes_to_a_local_file_or_fails` in `tests/faults/test_restore.py`.
