# A job on an in-place file with an unreadable sector never ended

**Found by** an independent tester (a model).

**How it showed.** Reads of 4 KiB of the file gave EIO. The job named the file and the error, and ran for ever.

**Cause.** A mount whose server is away may give EIO too, so it was always waited for.

**Fix.** Such a job [stands aside](../docs/internals/scheduling.md#waiting-for-input), and starts again only once the
block's last byte in each file can be read. If four attempts in a row end with EIO in the same file all the same, it fails.

**Test.** `test_a_job_fails_on_a_file_with_an_unreadable_sector`.

**Left.** If that last byte is itself unreadable, as in a file of one sector, this looks like a mount that is away. The
job then waits, names the file and holds up no other.
`test_a_job_fails_on_a_file_whose_end_is_unreadable` shows that, and is expected to fail.
