# A full worker falls silent while it borrows dictionaries slowly

**Found by** a reviewer (a model), who ran an eased test with about its first delay. See [the review](../changed-tests-reviewed.md).

**How it shows.** A worker's disk is full, an epoch has more dictionaries than the worker's memory holds, and each call to the coordinator takes about 0.3 s.
The worker then sends a reader nothing for over 2 s, after which Python leaves it and asks again. That happened in five of six seeds of the simulator.
It was not tried on a real cluster. No wrong record was seen.

**Cause,** from reading. A piece of the answer is sent only when it is whole, and its size is guessed from the piece before it. A piece that happens to need seven
dictionaries takes over 2 s. [The first fix](full-workers-starve-trainers.md) knew that, and halved the delay in its test.

**Why it is open.** No fix was tried. A piece of which nothing has been sent could begin again at the least size once it has taken too long.

**Test.** `OpenBug.AFullWorkerThatBorrowsDictionariesSlowlyNeverFallsSilent` is expected to fail.
