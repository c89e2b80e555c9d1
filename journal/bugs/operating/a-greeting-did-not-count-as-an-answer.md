# A command gave up at once on a cluster that had answered it

Severity: failure. Fixed in 0.4.0.

**Found by** the drill. A coordinator answered a command's greeting, and held its first request since etcd was away. Then all coordinators were restarted.

**Cause.** A command waits a minute for a cluster that has answered, and 3 s for one that has not. The answer to a greeting did not count.

**Fix.** It counts. A command with only one address sends no greeting, so it can still fail that way, which the guarantee allows. To count a request
that fails after some seconds would be a guess: a name that cannot be resolved and a host without a route take as long.

**Test.** `Access.AClientThatWasOnlyGreetedOutlastsAnOutage` in `sim/`.
