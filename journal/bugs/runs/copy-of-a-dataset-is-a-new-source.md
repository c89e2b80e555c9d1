# A copy of a dataset passed for a new source, and its excluded records came back

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model), in five forms, after three fixes of [the same kind](rewritten-folder-is-a-new-source.md).

**How it showed.** `shuffle --after JOB` exited with 0, and gave a record that the job had excluded. The input was an unchanged copy that a shell's glob had divided into its files.
Or it had changed, and lay behind a working folder whose link was turned, below a folder with `[` in its name, behind a link to links, or in new files.

**Cause.** A job knows datasets, and `shuffle` knows paths. The command guessed from paths and names which dataset an input had been, and took it for new if no guess fitted.

**Fix.** Nothing rests on the guesses now. If no input has just the records of a dataset that is partly used or has exclusions, any input that the run does not know is refused.

**Why a flag.** A run may really swap such a dataset for other data, and the old files may have been deleted because of the takedown. Only the user can tell, so there is `--new-sources`.

**What failed.** Each earlier fix added a guess, and the next tester found paths that it missed. The guesses stay, since they still catch a changed source beside the flag.

**What else was weighed.** The first form refused only for exclusions, to spare runs that swap one source of a weighted mixture. But a divided copy then repeated the used records,
and a folder has the wider rule already.

**Tests.** `tests/order/test_takedown_copies.py`. Older tests now give the flag where they swap a source.

**Cost.** Such a swap needs the flag.

**What the next tester (a model) found in the fix.** A holdout by position was no reason to refuse, so a divided copy gave 44 of 89 held-out records. One input stood for two datasets with its records.
The error named one dataset and one input, although the flag covers all, so its advice could bring an excluded record back. The guess by a file's name refused other data even with the flag, and is gone.
The flag did nothing after a folder. Each now has a test. Six older cases passed on the new error's words, and now give the flag, so that they test the guesses again.

**And the one after that.** The older refusal, for sources without names, now advised the flag too, but still named one source and one input. Both refusals are now one, which lists all.
That tester calls one changed test less strict: a changed file under its old name in another folder is now refused only without the flag.
