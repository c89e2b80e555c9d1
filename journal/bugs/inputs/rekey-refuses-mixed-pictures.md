# New keys were refused for pictures of two kinds

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** Tars that each number their pictures from 0, most `.jpg` and some `.png`, were said to have members
that lie apart.

**Cause.** One pair of samples with the same key and no extension in common was enough.

**Fix.** Such a pair is torn only if its two files share no extension, or if some sample has extensions of both. Each
file now shows its first sample of each kind, so that this does not hang on which samples are compared.

**Test.** `test_new_keys_take_pictures_of_two_kinds` in `tests/cluster/test_binary_inputs.py`.

**Cost.** A load notes up to 16 more samples of each tar.
