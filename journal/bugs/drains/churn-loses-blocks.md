# Machines that kept leaving took blocks with them

Severity: loss. Fixed in 0.6.0.

**How it showed.** With a notice every 2 s, or a loss every 10 s, datasets were damaged although the links were mostly idle. Drains did not end
while machines joined or large jobs followed each other, and machines that had left stayed listed.

**Cause.** A last copy waited out the grace. Each change of a worker restarted all healing and voided every drain's verdict, and
forgetting needed a moment with nothing missing anywhere.

**Fix.** See [healing without a quiet moment](../../no-quiet-moment.md).

**Test.** `Churn.*` in `sim/churn_test.cc`.
