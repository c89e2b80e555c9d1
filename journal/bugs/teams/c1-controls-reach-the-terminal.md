# A team's U+009B reached the administrator's terminal

Severity: minor. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** A seed, a run's name or a label with that character could erase lines of `jobs`, `events` and `team confirm --dry-run`.

**Cause.** Only ASCII's control characters were replaced.

**Fix.** U+0080 to U+009F are replaced too. The marks of direction stay, since `show` prints records that need them.

**Test.** `test_a_label_does_not_steer_the_administrators_terminal`.
