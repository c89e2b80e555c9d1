# A downgrade with a damaged identity file deleted newer blobs

Severity: loss. Fixed in 0.3.0.

**Found by** an independent audit (by a model), by reading.

**How it showed.** The worker took the folder for its own version, and the later version's blobs for damaged.

**Cause.** The identity file was the only record of the folder's version.

**Fix.** A later version must also leave an empty file named for it, and a worker that sees one stops. Releases that are
out cannot be helped.

**Test.** `test_a_later_versions_folder_is_refused_though_its_identity_is_damaged`.

**Cost.** None.
