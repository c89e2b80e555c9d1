# Shared files and exclusions upset an epoch's shares

Severity: wrong answer. Fixed in 0.6.0.

**How it showed.** Three daily loads of a growing folder, submitted together, gave the first day's records three times. And `--weights 70,30` gave 19 to 81 when most of the first source was excluded.

**Cause.** Only the inputs of one command were compared. Weights count a source's whole size, and a request's bytes may never change.

**Fix.** `submit` [compares the datasets' files](../../named-runs.md#shared-files). A run's first epoch is refused if it excludes over a tenth of a weighted source.

**Tests.** `tests/order/test_upset_shares.py`.
