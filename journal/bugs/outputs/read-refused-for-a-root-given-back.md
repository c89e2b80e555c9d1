# A read was refused for a root that had been given back

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** A cache and its epoch had lost their copies while their root was withdrawn, and a read had failed. For some seconds after `team set --root`, `get` still said that the file was not under the roots.

**Cause.** A coordinator remembers for 9 s that a rebuild has found its source unusable, and tells readers so until a later try succeeds.

**Fix.** `team set` writes the key `roots-set`. A refusal is given only if that key was seen unchanged within the time for which `team set` waits.

**Test.** `test_an_epoch_is_read_as_soon_as_its_root_is_given_back`.

**Cost.** One read of etcd for each round of a rebuild that readers want, and ten a second while a coordinator remembers any refusal. If etcd takes over 0.3 s for each, readers of a lost epoch wait
until their patience ends.

**Limits.** A source file that is put back is noticed only by the next try, since nothing tells the cluster of it.
