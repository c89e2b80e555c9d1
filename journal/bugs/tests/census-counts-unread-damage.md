# The checker's census called an unread flipped bit a missing copy

Severity: minor. Fixed in 0.5.0.

**Found by** the test itself.

**How it showed.** `test_bits_flipped_on_disk` failed once. A block was on three disks, but a flipped bit in one copy's table of sizes made the census count no records there.

**Cause.** Nothing had read that copy yet, and scrubbing takes far longer than the test.

**Fix.** The history names the files whose bits were flipped. Such a copy counts by its name, if a sound one gives the block's records.

**What failed.** The first fix excused every file on every disk after that fault. A reviewer (a model) noticed it.

**Test.** `test_a_harmed_copy_is_not_counted`.
