# Promises that earlier releases weakened

A reader (a model) compared the manuals of 0.2.0, 0.3.0 and 0.4.0, and found promises that had become weaker or had vanished, many when the manual was shortened.
An independent tester (a model) then tried those that had vanished, on real processes. The programs kept all twelve that it tried.

| promise | what was done |
|---|---|
| Datasets outlive a smaller worker. Parts stay when the quota refuses one. `up` returns when all are heard. 1,000,000 shards. | Stated again, with tests in `tests/cluster/test_stated_limits.py`. That of the shards asks only for a dry run; the tester committed such an epoch. |
| Made tokens expire with their maker. The page keeps its token in the tab. A holdout by content is refused for new keys and row numbers. A load fits in 1,024 descriptors. `credential_process` gets 60 s. | Stated again. |
| A folder that cannot rename is refused early. Signals remove the draft. `role_arn` is refused. | They had been stated again already. |
| The list of what fails `health`. | Stated again, with today's problems. |
| After a crash, the next run clears an S3 folder. | "Usually" gave way to the exact condition. |
| After a restore, moved data is found in 20 s. | Not stated again. The tester saw 13 s, but the time grows with the cluster, and nothing bounds it. |
| Parquet and zstd have the same bytes in every version. | It cannot be kept, since the libraries of the system write them. The README says so too. |
| Longer waits for silent machines, forgetting after an hour, failed loads that can be resumed for six hours, refusals in the place of guesses, and more memory. | These are deliberate, and the changelogs of 0.3.0 and 0.4.0 name each. |

Four more were known only by their labels, and could not be tried. The promises about restores, dead disks, quotas and trainers have their entries in [bugs/](bugs/).
