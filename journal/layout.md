# The layout of the tree

## The problem

`src/` was 26 folders in one chain, and a folder could include any before it. That kept cycles out, and said little else:
the driver was allowed to include the worker, and the one-machine shuffle came after the whole cluster and did include its
protocol. Prefixes such as `load_` and `read_` grouped files in five places each. Nothing showed that eshuf is three
programs.

## Options

| option | verdict |
|---|---|
| keep the chain, and rename folders | a chain cannot say that two folders must not know each other |
| a graph in `CMakeLists.txt`, enforced by private include paths | needs an `include/` tree for each module, or links in the build folder, and `.proto` imports escape it |
| a graph in a text file, read by CMake and by a 50-line check (chosen) | one list gives the libraries, the test programs and the rule |

Only the last was built. A module may include what its dependencies may. Listing every direct use would have tripled the
file and added nothing to the two rules that matter, which the check holds against the graph itself: the three programs
stay apart, and `local` stays clear of `cluster`.

## What the move found

Surprisingly little. The programs had never included each other, although they could have. The one real breach was
`local` taking the least memory and the largest record from the cluster's `limits.h`; both moved to `shuffle/`.
The scrubber had been started by the service for reads, only because its declaration stood in that header.

The move (870c30a) was made by a script, first of all changes after 0.1.0, so that no other work had to be carried across it.
Renaming and stronger types came later and piecemeal, since the driver was about to be rewritten anyway.

Includes name the whole path from `src/`. They are longer, and a wrong one is plain to see in a review.

## Types, names and waits

Ranges of slots and of cells were one type, and every id was a `uint64_t`. Ranges are now `SlotRange`, `CellRange` and, for a
task that may be of either kind, `TaskRange`. Ids are `WorkerId`, `OwnerId` and `JobId`, and a job's id passes as an owner's.

| option for ids | verdict |
|---|---|
| aliases of `uint64_t` | the compiler checks nothing |
| `enum class` | cannot say that a job is an owner, and needs a cast at every setter of a message |
| a class that is made from a number only explicitly, and turns into one freely (chosen) | costs a word at every getter of a message; an id can still be passed as a count |

Only the last was built. Declarations were changed by their names. A throwaway version of the class, whose constructor was
implicit but deprecated, then made the compiler list each place where a number became an id, and a script wrapped the 268
that were calls or literals. The rest were done by hand. The types found no bug. They did show that
healing takes an owner for a job in several places, which `Holding::job` now says. A getter still returns a bare number, so
nothing stops `JobId(peer.id())`.

The simulator made it cheap to check that behaviour stayed the same: seeds 1 to 300 gave the same trace hashes before and
after.

Related waits now stand in one header for each subject: `protocol/timing.h`, `protocol/load_timing.h`,
`fleet/absence_timing.h`, `jobs/timing.h` and `reader/timing.h`. Every relation that was asserted already held. Some had been
kept only by a comment: a client gave its load up after 105 s because a constant in another program said 120 s. Waits that
nothing depends on stay beside their one use.

"Run" now means sorted data, and one start of a process or of a load is an incarnation. The field `run` of `/v1/workers` and
the parameter `run` of a strided read keep their names, since users see them.

Memory planning looked as if it were written twice, and mostly is not. One machine shares a budget among threads and sizes
pieces for caches and disks, while the cluster sizes tasks for links and pools. Both already took the engine's needs from
`OrderScratchBytes` and `RecordBytesMax`. The only true twin left was the 14 MB that the program itself takes.

## The coordinator's folders, after 0.5.0

`fleet/` mixed membership with the counting of copies, `core/` held whatever was shared, and `cleanup/` held the restore. They were regrouped by subject in one commit.
The first plan had six new folders. The includes allowed it only with four more. `holdings/` needs the coordinator's context, and the driver must not see that, so it could not join `replicas/`.
`probes/` needs `Fleet`, which `membership/` must not. `scheduling/` lies between `membership/` and `documents/`, and `context/` above both. The logic of `api/membership.cc` did not move, since that was no mechanical change.

## The quick tier of tests

On a busy machine, the black-box tests took 18,500 s in all. Faults had 5,500 of those, trainers 3,500, `cluster/` 2,600 and the statistical tests 1,200. So `scripts/test quick` takes the folders that start few
processes, less four slow files, and the sample of the others that the sanitizers run. A list of slow tests by their measured times would go stale. The tier has not been timed on a quiet machine.

A precompiled header of the standard library, fmt, JSON and protobuf took two files from 6.2 to 4.2 s, and from 13.7 to 10.5 s. `-O1` saved only 7%, since parsing is over half of the time.
The header was not adopted: it hides missing includes, and I expected it to keep checkouts from sharing a compiler cache.
