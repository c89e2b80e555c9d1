# Saving a document waited 40 s for a worker that was long back

Severity: minor. Fixed in 0.4.0.

**Found by** the simulator: seed 21687 at `38400115`.

**How it showed.** A load in three parts did not end within 45 s of the last fault. Nothing was lost.

**Cause.** There were two, one behind the other.

1. Two of four machines lost power for a moment while they stored the joined document. Nothing closes such a connection, so the coordinator
   waited out its 40 s for the answers, though it heard both workers again. No other machine was left to take their place.
2. One join runs at a time. Meanwhile the clients had repeated their requests, which makes the earlier attempts void. Each void attempt then
   got its turn, did the whole join, and was refused only at its last write.

**Fix.** A send ends when its worker restarts, and that worker may be chosen again. A join checks that its attempt is the latest once it has the turn.

**Wrong guess.** `80e62f53` seems to have been made for this seed. It offers a document again to workers whose send had failed. These sends never failed, and
the seed takes exactly the same course with that change.

**Tests.** `Loading.ADocumentIsSentAgainToAWorkerThatLostPowerWhileStoringIt` took 39 s after the fault, and now 0.01 s.
`Loading.AJoinDoesNotWaitForAttemptsThatItsClientsHaveGivenUp` took 8.4 s, and now 4.2 s.

**Cost.** One read of etcd for each join of several parts.
