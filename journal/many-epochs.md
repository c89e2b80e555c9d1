# Thousands of kept epochs

## The problem

A tester (a model) kept 8,100 epochs. `health` took 3.3 s, `dataset rm` listed every job, and healing two lost workers had not ended after 204 s.

I repeated that with six workers, two coordinators and epochs of 1,000 lines, and counted etcd's calls and bytes from its own metrics. etcd used four
fifths of the CPU. Its JSON gateway costs a member about 1 ms a call and 0.04 ms a key, and every read goes to two members.

| cause | cure |
|---|---|
| `health`, `dataset rm` and `jobs` listed all jobs, and so did the healer every 3.6 s | Each coordinator keeps a copy of the jobs and of the datasets, and fetches what has changed |
| The healer made two calls each time that it looked at an epoch | Background reads that wait at the same time go in one call, 37 keys on average |
| Each coordinator compared all keys of all members every 10 s. It rested longer only if that took over 5 s | The rest follows from the number of keys and bytes |
| `health` listed all live owners to find orphans | The issuers' watermarks alone settle that |

## What it gained

One run each, on a machine that other work kept busy, so only the counts are to be trusted. Calls and bytes are of all members together.

| | calls to etcd | MB from etcd | seconds |
|---|---|---|---|
| the healer's first check of all | 34,523, then 1,984 | 102, then 48 | 22, then 15 |
| 40 s with nothing to do | 3,239, then 3,041 | 188, then 1.3 | |
| `health` | 84, then 39 | 6.7, then 0.1 | 0.60, then 0.09 |
| `dataset rm` | 89, then 42 | 6.0, then 0.1 | 0.41, then 0.10 |
| healing two workers, with some 900 rebuilds | 183,747, then 61,777 | 701, then 39 | 161, then 71 |

The shared calls account for the first column, and the copies and the rest for the second. The short rows include the background's calls. With the copies and
shared calls but the old comparison, an idle etcd was as busy as before: I had blamed the healer's listing for all of it.

## Keeping a copy right

etcd lists the keys that changed after a revision, but not those that were deleted. And a coordinator can outlive the store, whose revisions then begin anew.

| option | verdict |
|---|---|
| a watch | It is a stream from one member, and no single member is believed here |
| a usage that may be a minute old | It helps only `health`, and gives it two ways to behave |
| a cache of all listings inside the store | The census decides what is deleted, and must rest on nothing but the store |
| hints of deletions in a ring of keys, checked against etcd's count of the prefix | chosen. A lost hint costs a whole listing, and never a wrong copy |

The 128 newest records are fetched each time, and one of them must be unchanged. That shows that the store has the same past.

## What is left

Half of the healing is now the rebuilds, which go one at a time at about 25 a second. Each repair still writes its record alone. A submission under a quota, and
a team's `jobs`, list that team's jobs, and each removal has every coordinator list the live owners.
