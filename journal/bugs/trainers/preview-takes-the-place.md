# A preview of several batches of the training loader took its place

Severity: wrong answer. Fixed in 0.5.0.

**Found by** a developer (a model), who ran 2,160 small programs with a preview or an evaluation under 0.4.0 and under the new code, and resumed each from every checkpoint.

**How it showed.** `islice(loader, 2)` after a load used the state up, and the loop then repeated the pass. Before a save, it made the state count two batches. 0.4.0 did the same, and its manual warns of it.

**Cause.** Only a loop of one batch is suspected of being a look.

**Fix.** In a numbered pass or within `epochs`, no loop may follow one that took the loaded state and was left early without a save. A loop that comes to its end takes the place back from a preview
within its last step.

**What is left.** Over a folder and without numbers, a preview after a load makes the calls of a resumed run that cuts its passes short. A preview before a save makes those of a run that goes round its loader
until it has made its steps, and then saves. Both are exact by the manual of 0.4.0, and to refuse the second would lose its weights. Two loaders other than `EpochLoader` over one dataset share its place, so they count as one.

| programs | 0.4.0 | before this fix and [its neighbour](saved-look-without-a-loop.md) | after |
|---|---|---|---|
| Some resume is wrong | 184 | 112 | 83 |
| Exact in 0.4.0, and refused | | 74 | 74 |

All of these read with the training loader or its dataset. Of the 720 with a dataset and loader of their own, none is wrong, and none that was exact is refused. The 74 evaluate or look after a
resume at the end of a pass, which makes the calls of a look and then training, or keep two stateful loaders on one dataset. They are in the changelog.

**Second fix.** `set_epoch`, a loop, a preview and a save still gave the preview's place. That save is now refused if the last loop had no `set_epoch` of its own and came less far than an earlier one.
It costs a run that numbers its first pass alone, and saves only after it has left a later one. Without numbers the same rule would refuse every run that cuts its passes short and stops within one.

**Test.** Those named `test_a_preview_*` in `tests/trainers/test_saved_looks.py`, and in `tests/open/test_open_loaders.py` for what is left.

**Cost.** A resumed run is refused if it leaves such a pass without having saved, and then evaluates with its training loader.
