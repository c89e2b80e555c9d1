# A cache whose document was lost everywhere gave no usable cause

Severity: minor. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** The folders of etcd, the coordinators and the workers were all lost, and a backup was restored. A read of a cache's epoch seemed to hang, although the source was unchanged.

**Cause.** It did not hang. It failed after 194 s: 75 s in which the document's holders may return, and then the reader's patience of 120 s. But its message only named two blobs.
The files, their ranges and their digests are in the dataset's document, and a backup does not hold that. So nothing says what to read again.

**Fix.** The message says that, and that the dataset must be added again if those disks are lost for good. The manual says what a backup lacks.

**Test.** `test_a_read_names_the_cause_when_only_a_backup_and_a_source_are_left` also follows that advice, and gets the same epoch.

**What was considered.** Documents in backups would be a new format, and about 4 MB more for each TB. A final refusal would come sooner, but a coordinator cannot tell an empty folder
from a disk that will be mounted again, so the read waits as for any other outage.
