# The last part confirmed a dataset whose earlier parts had lost copies

Severity: loss. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A worker died between two parts, and the second `dataset add` returned with a quarter of the blocks on
two machines. After three lost disks it even confirmed a dataset some of whose records existed nowhere.

**Cause.** Copies were counted when a part was sealed, and only those of that part.

**Fix.** Joining the parts asks all holders. While a blob lacks copies it answers 503, and the client waits for the
healer. If one is lost, the load fails and says so. A single part is counted again too, since its client may have died
between the two steps.

**Test.** `test_the_last_part_waits_for_the_copies_of_the_earlier_ones` and
`test_the_last_part_fails_if_an_earlier_one_was_lost` in `tests/faults/test_copies.py`.

**Cost.** One request to each holder. After a loss the last part waits for healing. If that takes over two minutes, it
fails, and repeating any part later completes the dataset.
