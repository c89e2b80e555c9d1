# A drain did not end on an overloaded machine (open)

**Found by** a developer, running the drill with 12 machines of 10 workers beside the test suite. The machine's load was 100 to 240
on 32 cores.

**How it showed.** `drain --wait` of three machines had not returned after ten minutes. Jobs committed throughout. For seven of those
minutes nearly every look of the healer ended with "etcd: no answer in 4.0 s". In the other three it repaired and made spare copies.

**Likely cause.** The healer's calls stand in their coordinator's line for etcd a second behind requests, and give up after 4 s. A look
that loses one call begins again. So once that line is about 3 s long, requests are still served and healing stops. That is by
reading: the line was not measured, and it is not known why three good minutes were not enough.

**Not tried.** The same drill on a quiet machine, and letting the healer wait in line without a limit. There is no test yet.
