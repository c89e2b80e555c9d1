# The healer idled after half of the machines had left

Severity: loss. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** Ten of 16 machines left fully drained. Further notices then moved little or nothing, and gave up.

**Cause.** A healer that heard under half of the machines took itself to be cut off, and stood down for 9 s. But every coordinator
heard as few.

**Fix.** It now goes on healing, and offers its place under the key `healing/offer`. It stands down only when a coordinator that
hears more machines takes the offer. The new test showed a second fault: taking stock waited 10 s for the machine that had just
left, and so did the next notice. That question now ends when the worker is missed.

It makes the offer whenever it misses a machine, since it could not drain one that only others hear.

**Tests.** `Notice.IsServedByACoordinatorThatHearsIt` and `Notice.DrainsHoweverManyHaveLeftBefore`.

**Cost.** Each other coordinator reads one more key every 3 s.

**What else was tried or weighed.** Not expecting machines that gave notice would fail after a restart of the coordinator, and for
machines that die or are in maintenance. The same number also guards deletions.
