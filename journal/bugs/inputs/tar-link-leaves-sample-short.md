# A link in a tar left a sample without its data

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** `tar` stores the second of two hard-linked files as a link, and its sample came out without that
member.

**Cause.** Links were skipped and counted, as WebDataset skips them.

**Fix.** A link is refused if its sample has other members.

**Test.** `test_a_link_leaves_no_sample_without_its_data` in `tests/cluster/test_binary_inputs.py`.

**Cost.** Such a tar must be packed again.

**Later.** A tar of nothing but links gave no records. Without `--format`, a sample of links is now refused too (`tests/local/test_bundles.py`).
