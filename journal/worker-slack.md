# A tenth of slack in a worker of 64 MB

`RLIMIT_DATA` counts only a worker's private memory, so its resident size could pass `--memory` unnoticed. It reached 64.3 MB
with 23 cores under rebuilds. To see where that went, three workers on 32 cores ran 100 downloads of 12 epochs, three jobs, a load and a
compressed export at once, just after one of them was wiped. Each row adds to the one above, and shows all its runs.

| | peak RSS, MB | mapped files | threads |
|---|---|---|---|
| 0.2.0 | 64.0 | 15.2 | 20 |
| dictionaries shared among epochs | 65.8, 65.9 | 15.3 | 20 |
| a core for each 16 MB at most; code unmapped after the start | 60.9 | 12.1 | 14 |
| the export's compressor counted against the work pool; that pool 2 MB smaller | 56.1, 55.2 | 12.3 | 14 |
| the pool as large as before; 2 MB for dictionaries in place of 2.7 | 56.8, 58.3, 56.0 | 12.1 | 14 |
| downloads read ahead into half of the pool, in place of seven eighths | 57.2, 56.4, 56.6 | 12.1 | 14 |

Sharing dictionaries made this load worse at first, probably because its 40 dictionaries had gone to a file before and now mostly stayed in memory.

I had expected the threads to be the cause. Their stacks held 0.6 MB. A quarter of the worker was code and tables mapped from files, which
the kernel maps in large runs around each page that is touched. Linking and starting touch much that is never used again, and
giving those pages back once saves 3 MB for good. They are shared among processes, so the machine gains little; but resident size is
the measure that users and schedulers apply. A static binary might save more, but would fix OpenSSL's version into the package.

The pools' pages stay resident once touched, so a grant alone frees nothing for the heap. An export therefore gives the pages of its
compressor's share back to the kernel. Taking those 4 MB from the work pool for good would have made every task an eighth smaller.

The smaller pool was a mistake. With 60 MB of a job for each worker it made four order tasks of three, and so a third more pulls.
What downloads hold on the heap grows with how far they read ahead, so that gave the last megabyte instead.

This was not run among 800 workers, where connections take more of the heap.

## When the program grew

The program's text went from 8.3 to 9.1 MB after 0.3.0, and `eshuf shuffle` with `--memory 32MB` passed its limit. The table has the
peak RSS in MB. The shuffle had 2,000 files of 21 MB in all and 64 shards, in four runs. The workers were three, with a load, two
jobs, ten downloads and a compressed export at once, in three runs. The machine was busy.

| | shuffle, 32 MB | worker of 32 MB | worker of 64 MB |
|---|---|---|---|
| 0.3.0 | 30.8 to 32.0 | 27.1 to 27.3 | 52.1 to 52.6 |
| the larger program | 31.7 to 32.5 | 26.9 to 28.3 | 52.8 to 53.3 |
| code given back | 22.1 to 23.4 | 22.9 to 24.3 | 49.7 to 50.1 |

A shuffle had never given back the code of its start. It now does so before each of its two passes. A worker did so only once, and then
gathered the code of every kind of work that it had ever done. One of less than 128 MB now gives it back at a heartbeat, if it has used
0.1 s of CPU since the last time. Doing so at every heartbeat would have hundreds of idle workers on one host fault their code in again
and again. The cost in time was not measured.

Raising `kProgramBytes` would have refused inputs that 0.3.0 took, and made every task smaller. Folding identical functions
(`--icf=safe`) saves 0.5 MB of text, but only once, so it was left out.
