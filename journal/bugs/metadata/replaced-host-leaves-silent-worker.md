# Replacing a metadata host left a silent worker

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model). Its script was lost, so the case was rebuilt from the manual.

**How it showed.** The new machine started before the host's name led to it, as the manual says. Afterwards `health` failed with
"silent workers: a-worker-0-former-ID", until that was drained. With the name changed first, it passed.

**Cause.** The new worker had first run under its address. A known worker that moves to another's name replaced nobody, so that an address
that passes to another machine does not make the cluster forget one.

**Fix.** The register notes which workers were silent when a new one joined, for as long as they stay so. It replaces those by taking
their name, which leaves as many machines as there were before the loss. Letting every metadata host replace by name would have been
simpler, but forgets a machine if the name passes to one that the cluster already had.

**Test.** `AilingWorkers.AWorkerThatJoinedWhileAnotherWasGoneReplacesItByTakingItsName`.

**Limits.** A machine that still ran when its replacement joined must be drained, and so must one beyond the first 64 silent workers.
