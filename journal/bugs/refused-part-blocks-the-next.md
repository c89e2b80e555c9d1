# What a refused part left got the next part refused

**Found by** an independent tester (a model).

**How it showed.** A part of 100 MB was refused under a quota of 10 MB. A part of two bytes in its place was refused too.

**Cause.** To catch a client that reports too little, coordinators ask the workers what an upload holds, and charged all of
it to the load that asked. Leftovers are deleted only while no load is under way, so each try also kept them.

**Fix.** A load is charged only with what the upload has gained since it began. A client that lies gains nothing new, since
a first grant was never metered.

**Test.** `test_what_a_refused_part_has_left_does_not_count_against_the_next`.
