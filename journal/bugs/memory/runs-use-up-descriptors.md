# Runs used up a worker's descriptors

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A job that repeated a tiny source 100,000 times never ended under a limit of 1,024 descriptors.

**Cause.** Each part of a run kept a scratch file open until the job ended.

**Fix.** A job has about 32 scratch files on a worker at most, and further parts are appended to those.

**Test.** `KeptRunTest.ManyPartsShareAFewFiles`.

**Cost.** The space of a run that is given up comes back only with the other runs in its file.
