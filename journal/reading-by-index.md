# Reading an epoch by index, and a state that fits other shards

## By index

The samplers of Megatron, torchtitan and Grain ask a dataset for positions. A wrapper around `epoch.records(i, i + 1)` made two
requests for each record, and got 73 rows a second where `EpochLoader` got 14,000.

| option | outcome |
|---|---|
| Cache blocks of consecutive records, and read the next ones ahead | Simple, but each of R ranks would read the whole epoch. |
| Have the program say its stride | Samplers that one cannot change are the reason for indexing. |
| **Learn the stride from the latest positions** | Chosen. Workers already select evenly spaced runs, and a wrong guess costs only time. |

Three patterns cover those samplers: consecutive positions, equal runs at equal distances, and positions with a common step that come slightly
out of order, as from Grain's threads. A position with no pattern is read alone and leaves the read-ahead as it is. A loader worker's turns
within a rank's steps are not learned, so W workers each read all of their rank's records.

Grain itself could not be installed, so the tests only imitate its order.

Parquet rows are dicts that a program may change. Giving each out only once made a second pass over a small epoch read row by row, so they are
held as pickles.

Records for each second of the reader's CPU time, from a cluster of three workers, in batches of 32. The machine was busy, so these are not
wall times. Each is the range of three runs.

| records | `EpochLoader` | `epoch[i]` | `DataLoader(epoch)` | the wrapper |
|---|---|---|---|---|
| 8 kB rows | 38,000-46,000 | 40,000-46,000 | 40,000-42,000 | 370-380 |
| Parquet rows of 1 kB, as dicts | 101,000-108,000 | 74,000-86,000 | 82,000-84,000 | 190-230 |
| lines of 100 bytes | 1,058,000-1,098,000 | 485,000-498,000 | 608,000-627,000 | 390 |

The aim was half of the loader's rate. Single calls on short lines missed it, at 46%: they cost a microsecond of Python each. The next position now
needs no lock and no `getpid`, and gets 1.1 to 1.7 million where the loader gets 1.2 to 1.5.

## Other shards

A state named its epoch by the hash of the manifest, which lists the shards. Leaving the shards out of that hash would have let a state fit other
data with as many records. A new field in the manifest would have changed its bytes. But CRCs can be joined: the shards' CRCs give that of all
records end to end, once each shard's header and trailer are taken out. So `Epoch.order` needs no read but that of one header, and works for epochs
of every release. It has 32 bits against an accident that also keeps the count of records and of bytes, as the manifest has for each shard.
