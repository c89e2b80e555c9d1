# A full worker fell silent while it borrowed dictionaries slowly (partly open)

Severity: minor. Open.

**Found by** a reviewer (a model), who ran an eased test with about its first delay. See [the review](../../changed-tests-reviewed.md).

**How it showed.** A worker's disk was full, an epoch had more dictionaries than the worker's memory holds, and each call to the coordinator took about 0.3 s.
The worker then sent a reader nothing for over 2 s, after which Python leaves it and asks again. That happened in five of six seeds of the simulator.
It was not tried on a real cluster. No wrong record was seen.

**Causes.** A piece of the answer is sent only when it is whole, and its size is guessed from the piece before it, so one may need seven dictionaries.
And every 30 s the worker fetches all lacking dictionaries anew, in case its disk has room again. It did that in the middle of an answer.

**Fix.** A piece of which nothing has been sent begins again at the least size after 0.6 s. The codebook is renewed in the background, while readers use the old one.

**Wrong guess.** The first cause had been found by reading, and was taken for the only one. With its fix alone, at least five of twelve seeds still failed, with the second fix alone one, and with both none.

**Cost.** Two borrowings are wasted for such a piece. A single call to the coordinator that takes 2 s still silences the worker.

**Still open.** Once other changes had shifted the dice, one of four seeds failed again. A piece of the least size can hold three short records, and one borrowing now and then takes over a second,
probably for a new connection. Giving a piece up sooner left 11 of 32 seeds failing, and 4 with a least size of 128 bytes too. Renewing no codebook on a full disk did not help. None of those was kept.
Holding back a few bytes of each piece, to send during the next one's borrowings, was not tried.

**Tests.** `Reading.AFullWorkerThatBorrowsDictionariesSlowlySeldomFallsSilent`. `OpenBug.AFullWorkerThatBorrowsDictionariesSlowlyNeverFallsSilent` is expected to fail, and has calls of 0.45 s with which all of its 12 seeds do.
Both accept no other failure than the silence. The first allows it in half of 12 seeds. It showed in 5 of those, and in 11 of 48 others.
