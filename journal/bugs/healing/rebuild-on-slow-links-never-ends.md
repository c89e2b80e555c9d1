# A rebuild on very slow links never ended

Severity: failure. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** On simulated links of 18 kB/s, a rebuild moved its runs from worker to worker for ever.

**Cause.** A source drops a puller that stalls it for 5 s, and a pull that broke was repeated whole, so a large one
never got through. Also, every source looked late, and each move of its runs cut off the pulls under way.

**Fix.** After a pull breaks in the middle, the task asks for half as many runs at once. A pull is not late before it
has had as long as moves have already cost the task. A driver's call has longer to be answered if its request is large.

**Test.** `JobsEnd.ARebuildEndsOnVerySlowLinks`.

**Cost.** After one source's runs have moved, a task waits as long again before it blames another.

I first let the wait between moves double without limit. That did not help, since the pulls broke by themselves, and it
is not kept.
