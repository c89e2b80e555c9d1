# A trainer's place as one value

**Superseded** by [a-stated-place](a-stated-place.md).

## The problem

Independent testers (models) found twelve ways in which the Python package lost or repeated records, or refused a sound run, with no fault in
the cluster. A place was spread over about 15 fields, its saved keys were optional, and ranks compared it only once.

## The value

`Place` is frozen, and each connector saves and loads it whole. `Position` still has to decide which loop a place is of, because a loader is told
nothing but `iter` and `next`. It has one test for that: a loop that has given a single batch may be a look.

| option for a look after a load | outcome |
|---|---|
| The look uses the state up | The old way. The loop repeats the epoch. |
| The state always stays | A pass that has one step left makes the same calls, and the next pass would silently be short. |
| **It stays if the pass has a number; otherwise the loop is refused** | Chosen. |

## Comparing ranks

| option | outcome |
|---|---|
| The n-th different answer for each dataset | The old way. It misses a rank that repeats an answer, and ranks that know a dataset by different names. |
| A collective | It hangs if one rank reads alone. |
| **The n-th loop that passes its first batch** | Chosen. It is what the manual promised, and refuses some programs that were sound. |

Workers of other loaders read ahead, so they cannot tell a look from a loop when it begins. The first draft had them count a dataset when they
started. Workers of two loaders start in any order, which would have refused equal ranks, so the rank's own thread does that before it
forks. The line from the workers to their rank also replaced the flags in shared memory.

## What the generated test found

`tests/trainers/combinations.py` failed in over 150 combinations on the first draft, which had passed all the testers' cases. Among the causes:

- A look at the empty rest of a pass used the state up. A place now records that the program takes looks, and then the next loop is refused.
- A look within the first resumed batch was refused, and one after the last batch counted as a second pass.
- torchdata keeps a look's iterator, so the look outlived the loop around it, and was what got saved.

With workers, torchdata saves whichever iterator was made last, for any dataset, and persistent workers have only one. That was [mended later](bugs/trainers/workers-cannot-tell-a-look.md).

The whole test ran once, before a tester's finds were mended: 2,664 combinations, each resumed from every checkpoint, or from three if it had
workers. Sixteen never ended, and are now left out: a look within the loop of a plain loader's persistent workers makes PyTorch begin that loop again.

**Old checkpoints.** 0.4.0 saved 156 combinations, and the new code resumed up to ten checkpoints of each. Only three kinds were neither exact nor refused as
the manual says, and 0.4.0 resumes those wrongly too. Two are now refused, and one is [a bookmark without its epoch](bugs/trainers/bookmark-takes-pass-for-epoch.md).

## Cost

The package did not come out smaller, as was hoped: it follows more set-ups, and refuses more. It still reads the call stack for refusals, but for
public classes and modules, and not for the names of private functions. It reads two private names of torchdata, and tensors' `_version`.

## Refusals that were tried for the open bugs

Each was built, and run against the tests of loaders and passes. Each ended its expected failure, but a sound program makes the same calls, so none was kept.

| open bug | refusal | the sound program that it refuses |
|---|---|---|
| An empty second pass | Of a state from after a loop's end, in `epochs` too | The manual's loop, if it saves after each epoch |
| A look at an empty rest | Of the loop after an empty one | Any run over a folder that resumes from its last batch, and makes another pass |
| A preview after a load | Of the next loop, over a folder and without numbers too | A resumed run that cuts its passes short |
| A look whose iterator is kept | Of a save at a loop's first batch after a longer loop | A run that cuts its passes short, and saves at every step |
| A run that ends after saving a look | Of every state from a loop of one batch | A run that was stopped after its first step |
