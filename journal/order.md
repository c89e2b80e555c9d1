# The order

## The problem

The order had to be uniform, and the same bytes for any number of workers, any memory and any
failure. A worker holds 64 MB, so a bucket that chance makes too large must be dealt with, and
every familiar way to do that (cap it, redirect, draw again) changes the odds. For four records in
two buckets we enumerated the damage: a total variation of 1/6 for capping, 5/24 for a redraw on
bytes, and 1/3 for equal packets. So the order was fixed first, as a function of the seed, the epoch
and the record count, before any code that moves records.

| shortcut, with four records and two buckets | probabilities of the 24 orders |
|---|---|
| equal packets: each sender gives each bucket one record | 0 or 1/16 |
| buckets capped at two, late records redirected | 1/32 or 1/16 |
| redraw when two large records overflow a bucket | from 1/48 to 7/96 |

## The options

| option | cost a record | why not |
|---|---|---|
| **sort by AES-256 of the record's number** | 2.4 ns in batches, 21 ns singly | chosen |
| sort by SHA-256 of the key and the number | 280 ns, through our one-shot call | 100 times the cost; a receiver could not afford to compute keys again, so they would have to travel |
| sort by a 64-bit random key | not measured | 40 billion records give about 43 tied pairs, and a tie-break by number is a bias |
| a seeded generator at each sender and receiver | not built | the order then depends on who held which block, so it changes with the cluster and after a failure |
| a Feistel network from record to position | not built | needs no sort, but destinations are not independent, and its claim is weakest on small inputs, where we could test it |
| keys from byte offsets | not built | needs no count at load, but the order changes with record lengths, so aligned files drift apart |
| exact shard boundaries from histograms, before the exchange | not built | more rounds, for shards that slicing gives afterwards |

The times are of 20 million keys (1 million for SHA-256) on one core of an AMD EPYC, three runs
within 2% of each other. The last four were set aside on paper.

## What followed from it

- Keys never travel and are never stored. A record carries its number, and the receiver computes
  the key again. That is only cheap in batches, which is why `KeyCipher::ToKeyPrefixes` exists.
- Sorting looks at the first 64 bits, and at the rest only in a tie.
- Loading must count records before a shuffle can start.
- The order can be checked by someone who trusts none of our code. `tests/reference.py` does it in
  ten lines through AES in counter mode, where the engine encrypts the numbers as single blocks.
- The name `eshuf-order-1` is part of the hashed text, so another order would need another name.
