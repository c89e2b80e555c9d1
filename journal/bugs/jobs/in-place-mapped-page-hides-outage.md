# A mapped page hid a mount's outage, and an in-place job failed

Severity: failure. Fixed in 0.3.0.

**Found by** a developer (a model), as what the fix in [in-place-cached-page-hides-outage](in-place-cached-page-hides-outage.md) left.

**How it showed.** A file gave only I/O errors, but its first page could not be evicted. The job took that page for proof that
the mount answers, and started again, which uses up its four tries.

**Cause.** `POSIX_FADV_DONTNEED` drops no page that is dirty or that a process has mapped.

**Fix.** The probe also reads its page with `O_DIRECT`, and an I/O error there counts as the probe's. Eviction stays, for file
systems that refuse direct reads.

**Test.** `test_a_job_waits_for_a_mount_whose_first_page_is_mapped`. Its cache is a stand-in, in `hanging_mount.c`. The fix was
not tried on a real device that fails.

**Cost.** One more read of 4 KiB for each probe.

**Left.** A cache that answers direct reads too, such as that of a FUSE daemon, can still hide an outage. To eshuf that is a
file with one readable page, on which a job must fail, so nothing tells the two apart.
`test_a_job_waits_for_a_mount_whose_outage_a_cache_hides` is expected to fail.
Its set-up is the same as that of `test_a_job_fails_on_a_file_with_an_unreadable_sector`, which demands the opposite, so no program can pass both.
