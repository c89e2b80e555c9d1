# Healing

The holders listed in a document are only where copies once were. The healer therefore asks the
workers, and publishes what it changed as added and removed holders, applied to whatever document is
current. A rebuild for a reader and a slow repair can then overlap without undoing each other. The
claims on leases only save work.

These choices were not made by measuring speeds. Each of the following came from a failure or from
reading the code again.

- **A rebuild makes one copy.** At first it asked for as many as there were live machines, up to two.
  In a test that wipes two of three workers, the reader's request came about a second after the
  deaths, while the roster still counted three. The rebuild then waited for a second machine until the
  test gave up after 50 s. With one copy the whole test takes 7.6 s, and the next round adds the rest.
- **Readers start the rebuild of a lost document too.** Left to the background round and its grace,
  that test took 30 s. It now takes 5 s.
- **A new shuffle may cut other segments.** A reader that moved to the new segment with an offset into
  the old one would have sent wrong bytes. It compares the blob's name, and fails instead. The
  simulator reached this with seed 67244, where a document that was only out of reach got replaced 33 s
  later. A new shuffle is now dropped if the old document is back.
- **Copies count by machine.** With seeds 54057 and 67971, a holder came back after a worker on its
  own machine had got the new copy. The two counted as two, and the blob stayed a machine short.
- **The healer must hear the workers.** With seed 1656 the simulator cut a coordinator off from the
  workers but not from the metadata store. It kept the claim, and nothing healed. It now gives the
  claim up when it hears fewer than most workers.
- **Drained is later than empty.** A running job knows only the holders that its datasets had when it
  began, so a worker counts as drained only after those jobs have ended.
- **A rebuild that cannot end is not begun.** Readers wait for as long as one is running, so the
  datasets are surveyed first. If a block is out of reach, readers run out of patience and say so.

Rebuilding at once for a reader can be wasted on workers that were only restarting. Waiting out the
15 s of grace would stall every trainer for that long, and the waste is bounded by the lost segments.

## Testing that repair waits for jobs

The rule spans a minute, which is too long for a test on real processes, so `sim/scenario_test.cc` has it. Slow
links set how long the job lasts, and each test first asserts that it lasted as meant. With the rule switched
off, two of the four fail. My first way to lengthen the job, naming the dataset more often, did not work: 64
times took less long than 32.

## A layer of its own

The healer was seven files with a prefix among the coordinator's, and it and the cache of committed epochs included
each other. Nothing in `coordinator` needs it, so it became the layer above (ebb9055), and the cache went to `api`.
