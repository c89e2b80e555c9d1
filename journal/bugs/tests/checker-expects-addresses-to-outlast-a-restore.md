# The checker expected signed addresses to outlast a restore

Severity: minor. Fixed in 0.6.0.

**Found by** a whole run of the tests on an overloaded machine.

**How it showed.** `test_metadata_restored_after_the_data_has_moved` reported two addresses that were "refused before their end".

**Cause.** A restore now ends all signed addresses, and nobody had told the checker. A team must get an address before the restore and use it after the confirmation, which is rare.

**Fix.** The record has the time at which an address was asked for. Only a 403 for an address from before a restore's end is excused.

**Test.** `test_a_restore_ends_only_the_addresses_from_before_it`.
