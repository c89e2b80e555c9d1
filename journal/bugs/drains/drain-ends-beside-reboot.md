# A drain ended beside a rebooting machine

Severity: loss. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** With one of four machines rebooting, `drain --wait` on another returned while blocks had two copies
elsewhere.

**Cause.** The drain took the healer's count, which settles for the machines that answer.

**Fix.** A drain waits until the machines that take data are enough for the copies that are owed, however long.

**Test.** `Losses.ADrainWaitsForAMachineThatItsCopiesNeed`, and the planted bug `drained-beside-a-reboot`.

**Cost.** In a small cluster, a lost machine must be drained too before another drain ends.
