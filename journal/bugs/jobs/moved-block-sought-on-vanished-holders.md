# A job sought moved blocks on machines that had vanished

Severity: minor. Fixed in 0.6.0.

After 23 losses and notices among 7 real workers, a job on a cache of 160 MB crawled for five more minutes with idle links.
The healer had moved blocks since the job last looked, and the job's lists still named their dead holders. A worker that lacked a block
called those for 5 s or more each. Meanwhile it held its one turn to make runs, so all its other runs waited. A first guess, that heirs had fragmented the work pool, was wrong.

A task now names silent holders only if no holder is heard. Without its block it fails at once, and the driver's search finds the new holder.
With losses for the first 45 s, and two seeds, the job had not ended after 250 s before, and now ends after 100 and 127 s. A pass takes about 15 s, so much is still lost.
The rest has another cause, which is not known. Searching for all blocks again at the first such failure cut those failures from 52 to 5 in one pair of runs,
but the job had not ended after 160 s, against 141 s without it.
