# One compressed file filled every disk

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** A file of 160 MB filled eight disks of 100 MB, and its load failed after two minutes.

**Cause.** A file that can be read only from its start is one unit, and a unit's blocks go to the worker that reads it. When that was full, the next began at byte 0, and the blocks stayed.

**Fix.** A worker whose disk fills first reports the blocks that it has stored. The next reader is told which those are, only describes them, and stores the rest (`SpreadUnit`).
The client compares each description with the stored block, so two workers that see different files cannot make one dataset of both. A later reading for lost blocks stores only those.

**Cost.** Each further reader decodes the file from its start, so a file on N disks is read about N/2 times. Having the reader send blocks to other workers would avoid that, but workers would then place blocks, which only clients do.

**What it uncovered.** `shuffle --cluster` gives up a plain load that is too large, but looked only twice a second. A load that now succeeded between two looks was completed in vain, so it also looks before the seal.

**Tests.** `tests/faults/test_files_larger_than_a_disk.py`.
