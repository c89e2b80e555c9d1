# A later stage went on in a changed dataset

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** A stage took a quarter of a dataset, which was then loaded again with one more record. A later stage had the match, and repeated records without an error.
That needed a first stage with `mixture` or weights, a stage between without the dataset, or its name with the team in front.

**Cause.** A stage was compared only with the exact names and repeats of the last match.

**Fix.** A match has `partly_used`: the digests of all datasets that the run has taken with a repeat that is not whole. Every stage hands it on. A stage that takes part of such a dataset needs the same records.

**Wrong guess.** [The earlier fix](match-lacks-a-counted-dataset.md) held that nothing continues under another repeat. But weights give another repeat just because the data has changed,
and after the mixtures 0.1 and 0.3, the repeat 0.2 goes on exactly in epoch 2. So repeats are no longer compared.

**Test.** `test_a_stage_does_not_go_on_in_changed_data` and the two after it.

**Cost.** A match grows by 20 bytes for each partly used dataset. New data under such a dataset's name is refused even if the stage would have overlapped with the earlier ones anyway, unless it is taken whole.
