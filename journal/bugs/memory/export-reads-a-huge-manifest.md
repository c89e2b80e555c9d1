# A large file named manifest.json took a coordinator's memory

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A sparse file of 1 GB took 1 GB, and one of 1 PiB left the export running for good.

**Cause.** The file was read whole to compare it.

**Fix.** Manifests, cards and notes in an export's folder are read only as far as they can be right.

**Test.** `test_a_huge_file_named_like_the_manifest_is_not_read`.

**Cost.** None.
