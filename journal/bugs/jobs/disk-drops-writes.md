# A disk that drops writes fails jobs

Severity: failure. Open.

**How it showed.** It had been suspected that such a disk makes a job redo a segment for ever. The simulator got a disk whose writes succeed and leave zeros,
on one of 2 to 5 machines with 1 or 3 disks each. All 18 jobs failed at once, with "the output's digest is not the input's". None committed a wrong epoch.

The suspicion held only in a narrow case, with a disk that kept scratch files and dropped the writes to blobs. A cluster of one worker then never ended its job,
and three machines waited for the third copy of the document, and said so. Four and five machines committed.

**Cause.** The output lacked about that worker's share of the records. So runs that read back as zeros seem to pass for empty ones, which was not traced further.
Only the check before the commit notices, and it cannot tell which worker was at fault.

**Partly fixed in 0.6.0.** The disk's test wrote a zero and read it back, but never compared. It now writes a one and compares, so `health` names the disk, and later jobs do without it.
A job that uses the disk before its next test still fails, and a disk that drops only some writes may pass.
