# Relays for thousands of loaders

## The problem

4,096 ranks with four loaders each take 8 records of 300 bytes at a time. A loader's share of a segment of 175 MB is then 11 kB, and it meets 800 holders in turn,
so 86% of its requests need a new connection. The aim is 15 CPU-seconds a GB for the workers, of which reading and decoding take 4 to 5. Requests cannot grow, since a
holder has only one segment in any 140 GB.

| option | verdict |
|---|---|
| Make each request cheaper | No. A TLS handshake alone took 4.4 ms, which is 340 CPU-seconds a GB. Our machines' OpenSSL prefers P-384, but even 1 ms would be too much |
| Keep 800 connections in each loader | No. A process may have 1,024 descriptors, and a worker serves 11,000 connections |
| Share among a machine's loaders | No. It needs shared memory between processes that do not know of each other |
| **One worker fetches for a band of neighbouring loaders** | Chosen, and the only one that was built |

A stride is cut into 256 bands. A relay asks the holders for runs of 150 kB, over the cluster's own connections, and each loader asks it for about 100 kB at a time.

- A relay is never needed. After any failure the loader reads that window from the holders, so rebuilds and patience stay in one place.
- Bands lie in the pool for readers, since a job may want the task memory. Losing a band would cost all of it again for each of its 64 loaders.
- A lone rank would also cost 64 times its share. So a relay refuses once four of that rank's bands wait for most of their readers.
- All relays come to a holder at once. It sends signs of life to those in its line, or they would give it up after 2 s.

## Figures

`bench.reading.full_size` ran on a quiet machine of 32 cores, with four workers of 16 GB, and text in memory. These are the workers' CPU-seconds a GB. Coordinators and etcd add
1.3 to 6, much of which they also use when idle. A range stands for three runs.

| | 4,096 loaders | 16,384 loaders |
|---|---|---|
| from the holders | 9.8 | 18.8 |
| relayed | 12.6 | 10.7 |
| relayed, with TLS | | 10.7 |
| the same, in a build whose holders get no cache | | 10.7 to 11.9 |
| relayed, with a TLS handshake for every request: an epoch of 2.4 GB; of 0.9 GB, with smaller requests | | 70; 97 to 103 |

So without TLS a relay is used only for requests under 32 KiB. The last row is a loader that asks less than once a minute, since idle connections are closed. That is under three steps a second, at which
all handshakes together take about one core of the cluster.

We did not check that those segments were woven. On four busy cores, with workers of 4 GB, relayed reads took 7.9 with the cache and 8.3 without. Reads from the holders took 21 without it.

We had believed that the next epoch's job leaves no cache at all. By the code, a job in waves leaves a quarter of the task memory, so the cache only halves. It vanishes while tasks wait for memory.
128 ranks of 4 records, which use no relay, then cost 14.5 in the place of 5.9.

Relays have not run on real links. Tokens are relayed too, but were not timed. Records' numbers are not relayed.
