# A gzip download that stopped after a member was read short

Severity: wrong answer. Fixed in 0.6.0.

**Found by** a model that read the project's records.

**How it showed.** A file that had its full size, and only zeros after its first member, gave that member's records without an error.

**Cause.** [An earlier fix](sound-files-taken-for-damaged.md) took any zeros at the end for padding, as gzip does, unless the file had several members and an odd size.

**Fix.** Padding is under 10 KiB, which is the most that tar and tapes add. More needs `:unchecked`.

**Test.** `test_gzip_with_more_zeros_than_padding_is_read_only_unchecked`. The test of padding had asked for 1 MiB to pass, and now asks for 10 KiB.

**Cost.** A file that was padded to a larger block is refused, as in 0.5.0. A download that lacks only members within its last 10 KiB still looks like padding.
