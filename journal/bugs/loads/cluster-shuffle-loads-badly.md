# `shuffle --cluster` failed on some files, loaded inputs in turn, and waited without a word

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model).

| how it showed | cause | fix | test |
|---|---|---|---|
| `/dev/stdin`, or a path at which each machine has its own copy, failed with "has changed since it was listed". | A worker's refusal of a file was final. | The client reads a refused unit itself. If it is sound there, the workers count as unable to read it, and it is sent. | `test_a_file_that_the_workers_see_otherwise_is_sent` |
| 300 small inputs of a mixture took 51 s, and 3,100 were loaded before the job's limit refused them. | Each input is a dataset, and they were loaded one after another. | Loads run side by side, up to 32 files or pieces of 12 MiB in all, and share the memory of one. The limit is checked first. | `test_the_inputs_of_a_mixture_are_loaded_together`, `test_too_many_sources_are_refused_before_any_is_loaded` |
| In a log, nothing told that the job was waiting. | Only the progress bar was told. | Without a terminal, every wait for a job prints its id and its cause every 15 s. | `test_a_shuffle_says_in_a_log_what_its_job_waits_for` |

**Cost.** A unit with bad input is read twice before the load fails.
