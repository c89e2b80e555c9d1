# Read-only tokens of 0.1.0 outlived their maker

Severity: leak. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** Revoking a stolen token left the read-only tokens that it had made under 0.1.0.

**Cause.** That release recorded no maker, and such tokens were left alone so as not to stop trainers.

**Fix.** Revoking a token of 0.1.0 that can write also ends the team's read-only tokens of 0.1.0, and lists them.
`--keep-made` keeps them.

**Test.** `AReadOnlyTokenOfTheFirstReleaseEndsWithAnyThatMayHaveMadeIt` in `catalog_test.cc`.

**Cost.** A token that another one made may end too.
