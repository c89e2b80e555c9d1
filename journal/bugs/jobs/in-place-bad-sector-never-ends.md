# A job on an in-place file with an unreadable sector never ended

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** Reads of 4 KiB of the file gave EIO. The job named the file and the error, and ran for ever.

**Cause.** A mount whose server is away may give EIO too, so it was always waited for.

**Fix.** Such a job [stands aside](../../../docs/internals/scheduling.md#waiting-for-input), and starts again only once the
block's last byte in each file can be read. If four attempts in a row end with EIO in the same file all the same, it fails.

**Test.** `test_a_job_fails_on_a_file_with_an_unreadable_sector`.

**Then.** If that last byte was itself unreadable, the job still waited for ever. So an I/O error now counts as the mount's
only if the first byte fails too, and so do the block's other files in that folder. The same test covers both. `statfs`
was considered as the witness, but a FUSE file system can answer it while its server is away.

With twelve such files and six workers, the job had not ended after ten minutes: each attempt named another file, and so
began the count anew. Now errors in any file count, and only a folder that gives nothing resets the count.
`test_a_job_fails_on_many_files_with_unreadable_sectors` shows it.

That test still hung in 5 of 30 runs at once. A block had to fail three times "while none is read", and its dataset had one
sound block. A worker on which a task failed lost its finished runs too, so the sound block was read again every 3 s, and each time
cleared the counts. Whether it was read before its worker failed depended on the order of the tasks, which repeated in each round.
Now each block has its own count, which only reading that block clears. 60 of 60 runs then ended, 30 at once, in 29 to 67 s.
`test_a_job_fails_on_a_bad_sector_behind_many_sound_blocks` hung every time before.

**Left.** A file that gives no byte at all, and has no sound neighbour in its block, cannot be told from a mount that gives
only I/O errors. The job waits, names the file and holds up no other, as the manual says.
`test_a_job_fails_on_a_lone_file_that_gives_no_byte` shows that, and is expected to fail.
Its file behaves as that of `test_a_job_waits_for_a_mount_whose_first_page_is_cached` does, so a job could fail here only by failing on every long outage.
