# A drain ended before a returning machine had its copies

Severity: loss. Fixed in 0.6.0.

**Found by** the simulator, in one of 900 seeds.

**How it showed.** One of four machines was drained while another rebooted. The drain rightly waited for that one, but ended 0.2 s after its return, with two copies of a block where three were owed.

**Cause,** from reading. A drain's check asks only for the copies that are possible. [An earlier fix](drain-ends-beside-reboot.md) made the drain wait for enough machines, but counted them after the check. A machine that returned in between satisfied both.

**Fix.** The drain counts the fewest machines that took data at any moment of the check, and checks again if those were too few. Counting only before and after would miss a machine that went and came back within a long check.

**Test.** `Drain.WaitsForTheCopiesOnAMachineThatReturnsDuringItsCheck` in `sim/drain_test.cc`. It moves the return through a round of checks, but has not been seen to fail without the fix.
