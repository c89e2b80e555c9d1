# An unfinished download lost records in silence

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** A file with one MiB of zeros in its middle gave 6,803 of 10,000 records, as text, JSON lines and CSV. A token file
that was never written became 500,000 documents.

**Cause.** Zeros were looked for only in the first 64 KiB, and only if the format was guessed.

**Fix.** The reader that feeds all cutters looks for stretches of zeros, and each format says how long one may be. It looks at one byte
in so many, since every stretch covers one. Tars had the same fault, which a second tester also found: zeros where a member should begin passed
for the end of one archive and the start of the next.

I first meant to put the check wherever input is read. But a cache reads its source again through the same code, so a cache that 0.4.0 had
accepted would have become unrecoverable. A file that is read again is marked as accepted, and its digests judge it.

My first limits were wide, so that no sound file would need an option: 257 KiB in tars and 512 KiB in Megatron's files. A new tester (a model) then lost 128
samples to a torrent's piece of 256 KiB, and found padded tokens that nothing could read. So the limits are now tight, and one option overrules them all.

**Test.** `tests/local/test_damaged_files.py`, and `HoleFinder.FindsTheFirstHoleHoweverTheBytesArrive`.

**Cost.** Text with 512 NULs in a row, tokens that are padded with zeros, and tars with a large blocking factor need `:unchecked`. Holes in `fixed` and `npy` stay
unseen, because zeros are ordinary data there.
