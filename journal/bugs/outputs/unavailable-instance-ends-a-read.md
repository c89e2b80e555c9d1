# The package does not wait for an instance that answers 500 or 503

Severity: failure. Open.

**Found by** an independent tester (a model).

**How it shows.** After four such answers, `open_folder` fails. The program waits, and so does the package for 429, for containers and for STS.

**Cause.** `_Watched.send` takes a 5xx before any token for [a proxy's](busy-issuer-ends-a-read.md), so the package reads unsigned.

**What was tried.** A 401 after a failed request for a token was counted as busy. That does not help while the instance fails every request, and was taken back.

**Idea, not tried.** Remember the 5xx, and wait if the store then denies the unsigned request. A machine without keys behind a proxy would then learn of that only when its patience ends.

**Test.** `test_the_package_outlasts_an_instance_that_is_unavailable` is expected to fail.
