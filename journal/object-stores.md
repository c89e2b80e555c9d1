# Object stores other than the tests' MinIO

An operator's review found that temporary keys could not last a run, that their draft then blocked the
next try, and that the program and the Python package read one config file differently. None of the
alternatives below was built; they were weighed on paper.

## Keys

| option | |
|---|---|
| STS, SSO, web identity and instance metadata in C++ | four protocols, and no real service to test them against |
| the AWS SDK | shared libraries and 23 MiB, in a worker of 64 MB |
| `credential_process` | chosen: the AWS CLI already does all four |

A child inherits a worker's `RLIMIT_DATA`, and the worker had lowered the hard limit too, so a Python
program could not have started there. Now only the soft limit is lowered, and the child lifts it. The
test's program takes 100 MB under workers of 64 MB, and assumes a role at MinIO's STS.

Its first version printed the same keys each time, and the test of renewal failed: a refused request is
repeated only if the keys have changed. That is the wanted behaviour, so the test got real temporary keys.

## The draft that expired keys leave

Expired keys cannot delete anything, so the next writer must. It may do so only if the last one will never
write again: shards have their final names, and nothing fences a writer out.

| option | |
|---|---|
| a lease, renewed by writing the draft's object | works from any machine. But a writer that was paused past its lease wakes, and puts its shards under the new manifest |
| the keys' expiry, written in the draft | unknown for most keys in variables, and wrong once keys are renewed |
| the writer's host, boot, PID namespace and process id | chosen. It is a proof, and covers `kill -9` too. It does nothing for a retry on another machine |

Taking over means deleting shards, which showed a trap: 0.1.0 wrote its claim before it checked that the
folder was empty. A writer killed in between would have left a claim beside someone else's shards. The
check now comes first as well.

## One config file, two servers

The program took an `endpoint_url` indented under `s3 =`, which botocore ignores, and ignored `[services]`,
which botocore takes. To simply follow botocore would have sent the first kind of user to Amazon, so both
now refuse that file. A test gives 16 configurations to both, and compares the first request of each. In
the other direction, botocore does not know `AWS_REGION`, so the package passes it on.

## Parts and checksums

Parts doubled after each thousand, since an object's size was unknown. R2's documentation requires equal
parts, so any shard above 8,000 MiB would have failed there at its very end. A fixed 8 MiB would limit
shards to 78 GiB. But the plan does know a shard's mean size, so parts are now 1/2,000 of that.

With Object Lock, Amazon refuses a PUT that has only the signed SHA-256, as several clients' bug reports
quote. `x-amz-checksum-sha256` would cost no time, but must be declared when an upload begins, and not all
servers know it. `Content-MD5` is as old as S3, and was at first always sent. It is not free: `openssl speed` on
blocks of 128 KiB gave 0.63 GB for a CPU-second of MD5, beside 1.30 for the SHA-256 (one run, busy machine).
Parts now get it [only on demand](store-to-store.md).
