# A folder without records of a source let a changed one pass

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** One folder took a source with the repeat 0.000000001, as eshuf's own message advised. The source was then sorted, and the next folder had its excluded record.

**Cause.** A folder has no fingerprints, so its sources are known by their counts and by an audit of the records that it took.

**Fix.** A folder is refused if it has no record of a source with exclusions, and the message advises a repeat that takes a few.

**Left.** A change that keeps the count and every record that the folder took is still not seen. Fingerprints in the folder would end that, but they would change the bytes that a seed gives, and
a plain `shuffle` would have to hash records that it skips.
Two sources that differ only in records that a folder lacks give the same folder, so no check of that folder can tell them apart. To refuse every folder that took only part of a source
with exclusions would refuse the sound chains that the manual allows. So `test_a_takedown_outlasts_a_change_among_the_records_that_a_folder_lacks` is still expected to fail.

**Test.** `test_a_folder_must_have_records_of_a_source_with_exclusions`.
