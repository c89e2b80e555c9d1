# Two types of one name shared a destructor

Severity: failure. Fixed in 0.6.0.

**Found by** AddressSanitizer, in the test of a repeated export. No release had it.

**How it showed.** All workers stopped on a use of the stack after a return, when an export destroyed its claim on the folder.

**Cause.** The new count of quotas had a `Claim` of its own, in the same namespace as the claim on an output folder. The linker kept one of the two destructors. In the release build the same tests passed.

**Fix.** The quota's type has another name, and so has the healer's `Lane`, which the one-machine shuffle had too. `scripts/check_modules.py` refuses such namesakes.

**Test.** That check, and `test_repeating_an_export_writes_only_its_lost_and_damaged_shards_again` under the sanitizer.
