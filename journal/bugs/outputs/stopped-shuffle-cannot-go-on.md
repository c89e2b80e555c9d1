# A stopped `shuffle --cluster` could not always go on

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model). The tests are in `tests/s3/test_repeated_cluster_shuffles.py`.

| how it showed | cause | fix |
|---|---|---|
| A rerun was refused after a hard link or `chmod` of an input, and a pipe never found the seed that it had drawn. | A dataset's name has the file's change time, or is random for a pipe, and only names were compared. | If an earlier job has begun the folder, the inputs are compared with its datasets, as a repeated load does. That stores nothing. |
| A killed run with a wrong seed locked out the right command. | Any job under the path counted as the shards' writer. | Only a job whose export's claim is in the folder does. |
| A rerun that was given the printed seed was refused. | The run's name leaves out a drawn seed. | It takes such a job if the seed is the same. |
| Parquet lost its drawn seed when a full bucket answered 400. | Any invalid request counted as a mistake in the command. | Once the export has begun, only an occupied folder does. |
| An output inside the input folder was refused as input. | The rerun listed its own shards. | The listing leaves out the output's files. |
| The draft of a killed local `shuffle` was refused, or stayed. | Only a local writer removed drafts. | The command begins and drops a draft if it finds one. |
| A finished S3 folder kept a killed run's claim or note. | Removing the job cancelled the late export before it tidied up. | A writer that finds the folder finished takes back what it has just put. |
| A quota was called small disks, and the load repeated. | Both are `kExhausted`. | The quota's refusal is told by its words, since HTTP gives both the same kind. |

**Cost.** A rerun with changed inputs reads them once before it is refused. Each run lists its folder once more.
