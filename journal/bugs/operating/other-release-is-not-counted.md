# A node of another release was not counted among the versions

Severity: minor. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** A node that was not upgraded was missing from `eshuf_processes`, so `EshufVersionsDiffer` could not fire for it. `health` failed, and
`EshufWorkersSilent` fired, but both called its worker only silent.

**Cause.** Only processes that answer were counted, and another protocol is refused. Such a worker reads the coordinator's greeting and hangs up without a word, as a port scanner would.

**Fix.** `health` calls the coordinators and the silent workers, and one whose greeting has another protocol counts under the version `another`.

**A wrong guess.** Calling silent workers was first dropped, since after an upgrade the coordinators have restarted, and no address is stored. But the name of a node's worker has its host, its node's port and its number.

**Tests.** `tests/operating/test_other_releases.py`.

**Cost.** `health` takes up to half a second while a worker is silent. It calls 16 at a time, so that many whose machines answer nothing can hide another.
