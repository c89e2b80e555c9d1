# A moment without descriptors marked a disk as failing for good

Severity: minor. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** `health` went on reporting "Too many open files" of a sound disk.

**Cause.** A blob that the worker did not have was set aside, and only a listing of it could undo that.

**Fix.** The disk's test forgets the failures of files that are not there.

**Test.** `Blobs.AFailureToOpenABlobThatIsNotThereIsForgotten`.

**Cost.** None.
