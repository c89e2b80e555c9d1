# `verify` called good copies bad

Severity: wrong answer. Fixed in 0.6.0.

**How it showed.** On real machines with full links, `verify` called 216 of 1,536 copies "damaged or out of reach", while `health` missed none.

**Cause.** Each listed copy that was not found good counted as bad. The simulator showed two ways in which a good one did, and it is not known which struck on those machines.

- The list of holders was fetched once, at the start. A copy that had moved since was missing from its old holder.
- A holder that let one call time out was not asked again, so that a dead one cost only one wait. All its later copies then counted as bad.

**Fix.** A copy is bad if its holder says that it is damaged, or gives another CRC. It is also bad if the holder lacks it both before and after a list that names that holder.
All other doubts wait until the end. Then `verify` fetches the list anew and asks again, for as long as a round brings an answer. What is left is reported as unchecked.

**Tests.** `Verify.*` in `sim/`.
