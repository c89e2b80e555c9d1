# An export beside hanging disks waited on for a rebuild that hung too

**Found by** `test_an_export_ends_while_all_disks_hang`, once in eight runs on a busy machine. The cause is from that run's logs and the code, and was not reproduced on purpose.

**Cause.** The only disk began to hang before the healer had first looked at the new epoch, so it began a rebuild. A rebuild counts as an export's progress. This one could not read either,
and failed only 8 s after the export should have given up, which then began another two minutes.

**Fix.** A rebuild is no progress while all disks stall.
