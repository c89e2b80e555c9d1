# A machine that got a silent one's address still made the cluster forget that one

Severity: loss. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** Of three machines, one was off, and a second rebooted with its address. A load was then confirmed with
two copies.

**Cause.** [An earlier fix](reused-address-forgets-machine.md) kept the silent worker under another name, but
`--machine` defaults to the address too. Both workers then seemed to be on one machine. That fix's test changed only the
worker's name.

**Fix.** When a known worker changes its machine, the silent workers of the machine that it comes to count as a machine
apart, until they are heard again.

**Test.** `AilingWorkers.AKnownWorkerAtAnothersAddressDoesNotJoinItsMachine`.

**Cost.** While machines are being regrouped, a silent worker may count as one machine more.
