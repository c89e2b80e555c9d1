# A chain of folders forgot where its sources started

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** Folders with the repeats 0.5, 1 and 0.5 gave half of the records three times and half once.

**Cause.** A manifest has no `mix` if every repeat is 1, so the start 0.5 of the second folder was lost.

**Fix.** The dataset card ends with a comment that has the starts. A folder without `mix` and without that comment is
refused, unless its epoch is 0.

**Test.** `test_a_folder_keeps_its_starts_or_is_refused` and the random chains in `tests/order/test_takedowns.py`.

**Cost.** Such folders of 0.4.0 must be written again before they are followed. One case stays: a folder that 0.4.0 wrote as
epoch 0, with every repeat 1 and other starts than 0, is taken to start at 0. It has the very bytes of a plain epoch 0.

**Other ways.** Adding `mix` to the manifest would have changed the manifests of stored epochs, and checkpoints hold their
hashes. A new file would have had to be known to every writer, lister and cleaner of outputs. The card is already written by
one function for all of them.
