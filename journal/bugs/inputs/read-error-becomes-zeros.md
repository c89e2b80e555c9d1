# A read error put zeros into a record

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** A page of the input left the page cache and then gave an I/O error. `shuffle` exited 0 with 64 KiB of zeros in a
record, and `verify` passed.

**Cause.** There were two. The handler of `SIGBUS` took every fault for a file that was cut short, which a later look at its size
would show. And a mapped record was read twice, once for the digest and once for the copy, so the digest did not describe what was written.
A record of over 256 KiB was even read three times, since the CRC and `write` took it straight from the mapping.

**Fix.** A record that lies in a file, mapped or spilled, is copied once, and the digest is that of the copy. So any change, whatever its
cause, fails the comparison with the input's digest. The handler also notes the address, so that the error names the file and offset.
The note alone would have closed this case, but not a page that comes back with other bytes.

The only other mapped file is the scratch file of `audit`. It has no handler, so an error there ends the process. The Python package maps nothing.

**Test.** `Exchange.DigestsWhatItPassesOnOfARecordThatChangesMeanwhile` and `MappedInput.NamesAFileThatFailedAReadThoughItsSizeAndTimeAreTheSame`.

**Cost.** Records of over 256 KiB are copied once more.
