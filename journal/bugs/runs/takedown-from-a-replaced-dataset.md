# A takedown from a replaced dataset hit other records

Severity: wrong answer. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** A dataset was loaded again under its name, with ten more records. A list from `locate --exclusions` on an earlier epoch then dropped 20 good records and kept the 20 bad ones.

**Cause.** A line had a name and a number, and nothing said which records the number counted. Only `--after` compared a source with its past.

**Fix.** [Each line from `locate` has its dataset's digest](../../takedown-lines.md), and is refused for other records.

**Test.** `test_a_takedown_from_a_replaced_dataset_is_refused`, `test_a_takedown_outlasts_a_reload_and_gives_the_job_of_plain_lines`.

**Cost.** Lines are 24 bytes longer. A script that reads the name from them must cut it at `@`.
