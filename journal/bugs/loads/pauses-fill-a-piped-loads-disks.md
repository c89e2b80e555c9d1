# Brief pauses fill the disks with a piped load's surplus copies

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** After three pairs of workers were paused for 14 s, a load that fitted failed for lack of space.

**Cause.** Such a load now replaces absent copies after 8 s, and nothing deletes the replaced ones while it runs.

**Fix.** An absent holder now stays in the load's list. Once it is back, the load gives up the copy that it made in its place, and has a coordinator delete that.
The coordinator first gets [a permit](../../reclaiming.md) from the worker, and only in a second request checks that the part has no other load and is not recorded, and deletes.
Any receipt revokes the permit, so a request that arrives late cannot delete a copy that some load has since come to count on.

**Tests.** `test_a_load_gives_back_the_copies_that_it_made_for_a_paused_holder` and `LoadCopies.APipeGivesBackTheCopiesThatItMadeForAbsentHolders`. The finder's case on disks of 64 MB passes too.

**Cost.** Two requests for each 64 copies. A worker that is storing blocks all the time revokes most permits, so its surplus may stay until it is full. Nothing is deleted for two minutes
after another load of the part was killed, nor of an upload that came from a backup.

**What else was weighed.** Deleting the returned holder's copy is simpler, but leaves some disks empty and too few with room for three copies. Replacing only last copies would bound nothing.
A client that could delete by itself could destroy blocks on which other teams' epochs rest.
