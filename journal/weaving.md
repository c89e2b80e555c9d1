# Weaving at any depth

## The problem

In [waves](waves.md), an order task writes each part as soon as it has it, and a segment is *woven* from those parts. The first
version (1b4e970) had four gaps:

- A woven file was a plain blob inside, so the CRC of each of its pages lay on the heap until the job ended. At 54 times the memory
  that was all of it, and larger jobs fell back to two passes. So did a list of where the notes lay.
- Finishing a segment sorted all its notes in memory, so a smaller worker could not take over.
- A task pulled nothing while it stored a part. That took eight tasks on a worker, and so pieces of an eighth of the size.
- Every read checked the pages of each strand, with three calls for each: 160,000 a GB. See [reading-woven](reading-woven.md).

## Where the CRCs go

| option | against it |
|---|---|
| each strand's page CRCs follow the strand | Reads still check pages that they want a few records of, and writing takes every CRC twice: for the page and for the record |
| CRCs of the blob's own pages, combined from the records' | One record of a cold disk would wait for the 13 others of its page, each in another strand |
| **the blob's CRC after every 256 bytes or so, at the ends of records** | 4 bytes a record, so a woven file is 1.7% larger than a plain one with records of 300 bytes |

The last needs nothing while parts are written. A reader checks what it gives out, so that also proves the weave. Each stretch has
a CRC of its own too: a changed size could otherwise move later records to other offsets, where their CRCs would still fit.

## Finishing without memory

Each part's notes are in key order already, so a tournament merges them from buffers of any size, in about 30 ns a record with the
weave and the table. Each part's notes end with a pointer to those before, so no list grows. A long record has a note for
every 4 KiB, which keeps all notes of one size.

That made sorting in several passes idle. A smaller worker just makes more parts. Nor does a part need a bound on its records: the
sort takes as many as its memory holds, and the rest are the next part.

## One task that never stops pulling

A part is stored when it fills three quarters of the room, and pieces go on arriving in the rest. A slow piece pins only its own
bytes. If pulls had to wait for the store, later parts are smaller, down to a half. So one task on a worker is enough.

- I first judged the room by the mean piece. Full blocks are larger than the mean, and healthy jobs spilled 3 to 7 MB a worker.
  The largest recent piece now counts.
- A task that could hold everything stored nothing until the end, so the disk would begin when the link had ended. In waves there are now always parts.
  Where neither binds that costs time: in memory, one worker took 1.64 and 1.82 s in place of 1.47 and 1.47.
- A task finds and sorts its keys on one core. With a task for every two cores in place of eight, that worker took 1.35 and 1.38 s.

Those are 6 GB on 16 quiet cores, in the second and third job after a start.

## Pulls that stall

On real machines all links slowed down together every few seconds. A piece of 88 kB is a few packets, so a lost one is mostly its last, and TCP then waits 200 ms,
and twice that the next time. No wave closes until every pull of it has ended, and eight open waves lasted one second.

| 60 machines of the deep bed with 0.8 GB each, where the links allow 21.1 s; one run each | seconds |
|---|---|
| as ported | 33.9 |
| half of the ample memory for runs, in place of three tenths | 31.8 |
| and 40 pulls in flight in place of 22; 59 | 29.2; 30.7 |
| 32 pulls, and one that has taken five times the mean begins again | 28.2 |
| and the kernel's least timeout at 40 ms | 25.5 |

Smaller parts changed nothing: storing never held up a pull. The runs' memory comes out of the parts', so a segment there has about 70 strands in place of 45.

## What a record costs

One thread, records of 300 bytes, parts of 210 MB, no file; the best of six, on a busy machine.

| ns a record | find, key and sort | gather, digest and note | finish |
|---|---|---|---|
| as ported | 63 to 70 | 123 to 140 | 45 |
| walking 16 pieces side by side, so that only labels are fetched | 49 | | |
| combining CRCs with a carry-less multiplication | | | 32 |
| an insertion sort whose first step has no branch | 50; short records gained about 4 | | |
| fetching each bin's next line while spreading | 40 | | |
| fetching records into the second-level cache only; not kept | | 121 | |
| writing a note's words one by one; not kept | | 118 | |

Gathering waits for memory for a third of its time, and XXH3 takes a quarter. The note and its CRC are about 45 ns.

## Small workers

Two workers of 40 MB, at six times their memory, had 70 segments each, so a part gave each segment 60 kB. Starting the disk after each took 14% of the
job's processor time. It is now started every 256 KiB, and a small worker has fewer segments. With those and the [cheaper sending side](cost-of-a-byte.md),
that job went from 6.3 and 6.8 CPU-seconds a GB to 4.6 and 4.3. 0.3.0 takes 4.0 and 4.4.

## Reading

A read plans its takes, joins those that adjoin in the file, and makes one call for each strand. It first tries without waiting. Only
if that fails does it announce all its ranges to the disk, so warm reads pay nothing for that. The kernel does not read ahead in
dozens of places, so a large read without a known end announces 64 KiB of each strand. With 55 strands that took
cold reads by HTTP from 2.8 to 2.5 CPU-seconds a GB on the workers, and by Python from 2.9 to 2.4, in one run each. 0.3.0 took 2.7 and 1.8.

I overlooked the cuts of shards, which read four bytes of each coded record since the last mark. Each such read passes the takes before it in
its stretch. With a million records of text and 65,536 shards, a job took 34 CPU-seconds a GB where 0.3.0 took 14. Cuts now read through windows of 32 KiB, and it takes 4.3.
