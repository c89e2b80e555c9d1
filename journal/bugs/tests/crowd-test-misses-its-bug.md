# The crowd test no longer caught its planted bug

Severity: minor. Fixed in 0.5.0.

**Found by** a run of all 45 planted bugs. The other 44 were caught, those without a test of their own within 300 seeds.

**How it showed.** With `crowd-taken-for-slowness`, four seeds made 1.0 to 4.6% of extra tasks, and the test allowed 5%. That bug once made 17%.

**Cause.** Not traced. Patience now grows after each wrong verdict, which probably hides most of it.

**Fix.** The test allows 0.5%. Twelve seeds without the bug made at most 0.12%.

**Test.** `sim/plant-bugs 2000 crowd-taken-for-slowness`.
