# One replacement of a metadata host in ten still left silent workers

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** After a replacement by the manual, `health` failed for good with "silent workers: a-worker-0-former-ID". It happened
in 3 of about 35 tries on busy cores, and each time that a coordinator was paused while the name changed.

**Cause.** A race in [an earlier fix](replaced-host-leaves-silent-worker.md). The first coordinator to hear the new name struck the
old worker off. A later one still had the new worker under its first name, took the old one for a worker that nobody had registered,
and listed it again, without the note that it may be replaced.

**Fix.** The note stays until the old worker is heard again, and a silent worker that any note names is not listed anew. Looking for the
name in the register would not do, since the late coordinator also writes the first name back for a moment.

**Test.** `AilingWorkers.ACoordinatorThatHearsOfAReplacementLateDoesNotBringBackTheOldWorker`.

**Cost.** A worker's entry keeps its notes, at most 64 of 8 bytes, after those workers have been struck off.
