# Publishing a folder without a lock

All writers of a folder shared one draft, and `flock` kept them apart. Through two FUSE mounts, as on
NFS, each machine has its own lock: two shuffles both succeeded, and the folder held 792,028 distinct
lines of a million. An S3 server that ignores `If-None-Match` did the same.

## File systems

Each writer now has its own draft, and a rename onto a folder that holds files fails at the server.
That alone picks the winner. Only this design was built. Set aside on paper:

- A lock file made with `O_EXCL`. After `kill -9` nobody can tell whether its owner lives, so every
  crash would need a person.
- Removing every other draft at the start. It is safe, but a second run would end the first, hours in.

So a draft's name says which host and mount made it. There, `flock` still tells a crashed draft from a
live one. Other machines' drafts are removed by the winner. A draft is renamed before it is removed,
so a wrong guess about its owner costs that run, and never yields a partial output.

Reading the first version again found a way to lose data: a loser whose draft the winner had begun to
remove would "take back" the missing files, which were the winner's. A writer now takes files back
only after it has found the folder empty.

The test makes `flock` do nothing, or fail, with a seccomp filter. It fails with 0.1.0 in all four
cases, as does the test through two bindfs mounts. NFS itself was not tried.

## S3

A writer puts a bid, lists the bids, and goes on only if it is alone. This needs a listing that shows
new objects at once, and a writer that does not see its own bid refuses the server. Keeping the
conditional write as well would have needed a probe of the server, and two paths to test.

`export` already worked this way, but looked for a manifest only before its claim. Another export that
began and ended in between would have been overwritten. It now looks again afterwards.

## An export's late attempt

Attempts at a shard were taken to give the same bytes, so the last one could win. With `--compress zstd` they do not
if the workers have different versions of libzstd. A worker with 1.5.4 was paused while it sent a shard, one with 1.5.7
finished the export, and the first then replaced a shard of 2,038,725 bytes by one of 2,040,709. The index no longer
fitted, and repeating the export saw the manifest and did nothing.

| option | verdict |
|---|---|
| look for the manifest just before the commit | the pause can come after the look |
| link zstd statically | it hides the case until two builds of eshuf meet, and Parquet has the same fault |
| pin the first writer's version in the folder | the export would wait for a paused worker if no other has its version |
| the first commit wins, and its writer then notes it | a writer that dies in between leaves a file that nobody can describe or replace |
| every attempt notes its bytes first, the first commit wins, and the note of the file's size counts | chosen |

So an export does use a conditional write after all, and `link` on a file system. Stores that refuse the header get the
write without it, and are as exposed as before. Two different notes of one size fit equally well. Then the shard counts
as missing, and the next attempt removes it.

## When an export may say `done`

Callers repeat one request until it says `done`. The checker cut a shard short, asked again, and was told `done` by a run
that another poll had started before the damage. A first patch confirmed a joined run with a second one, and believed that
one (`3de8d8c`). Damage during the second run was still missed, as a test that holds each run at its last step now shows.
And repeating compared only sizes, because a request that came just after the end would have read everything again.

The rule is now that a caller is told `done` only by a run that began after its first request. The difficulty is that a
program written for 0.2.0 does not show which request is its first.

| option | verdict |
|---|---|
| every request waits for a whole new check | it outlasts any time-out, and each poll reads the export again |
| the answer carries a token to send back | old programs send none, and each coordinator would take another's token for a first request, for ever |
| keep "checked at" in etcd or in the folder | a request still cannot be told from a poll, and it needs clocks that agree |
| the caller picks an `id`, and gets a run of its own | chosen, and what the command does |
| without an `id`, each request counts as a first one, and waits for a run that reads only files whose size, time or ETag changed | chosen for the others |

An outcome, also a failure, waits a day for its caller, and is forgotten once told. So a slow poller ends, one that hops
between coordinators ends, and the next series reads everything. What is left: a caller without an `id` who collects
somebody else's outcome misses damage that came after that run and changed no time. Each coordinator that is asked reads
the shards once for itself. A first export by the command reads nothing back.

A repair used to reopen the folder: it wrote a claim and notes, and removed the manifest. With three callers repairing at once,
3 of 120 requests failed, and in two other runs the folder was refused for good: one attempt had seen the manifest, and
tidied away the claim of another that had just removed it. More retries (`8af7d2af`) did not cure that. Now a finished
folder stays finished. A repair writes only the shard, and the index too if the shard's bytes are new. The price is that
the manifest is there while a damaged shard is not.

Only a wrong CRC makes the coordinator delete a shard, and only if the file is still the one that was read. My first
sketch also counted a file that the worker could not open, so a worker without the mount would have had good shards deleted.

## Signals on FUSE

FUSE keeps a removed file under a hidden name while it is open, so removing the draft never ended. The
signal's handler now points the draft's descriptors at `/dev/null` first, and removal gives up after
five seconds.

## Hugging Face

`datasets` took `manifest.json` for data. It reads its configuration from `README.md` or from
`.huggingface.yaml`. The hidden name was chosen, because a README would make the folder an invalid
input to eshuf. The file also carries the CSV dialect, since pandas takes the first line of every
shard for a header unless told otherwise.

*The commits 3de8d8c and 8af7d2af are not in the history. They were joined into 1b4e970, which has the code that was kept.*
