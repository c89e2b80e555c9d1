# Between two losses, epochs in place took the room for rebuilds

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model), with a random script. No release had it.

**How it showed.** Four full machines held epochs of an in-place dataset and others without spares. Two were lost 20 s apart. Nine segments then had no room to be rebuilt, while the survivors held 116 MB twice.

**Cause.** The last copy of a segment whose files may have changed gets a second at once, whatever room is kept. The account knew only losses that come together.

**Fix.** The account also sums such epochs by their holders. A loss of several machines or racks is charged the second copies that its worst order would leave on the survivors.

**Test.** `RebuildRoom.IsKeptBesideTheCopiesThatEpochsInPlaceGetBetweenTwoLosses`.

**Cost.** By calculation, four equal machines that hold only such epochs are full at about two thirds, where it was four fifths. Three machines hold as much as before, and so do more than 32.

**Not chosen.** One line would have let those copies yield to the room. But a segment whose files are gone would then be lost for good, to spare another a wait.

**What remains.** A job is admitted without this charge, which begins once the healer has seen its epoch. So the last job can pass the limit by a third of its size, and `health` tells if it has.
