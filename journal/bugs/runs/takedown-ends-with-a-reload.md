# A takedown ended when its source was loaded again

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent audit (by a model).

**How it showed.** A source got one more record. An epoch `--after` the last one then had its excluded records again, and
those that the run had used. The exit status was 0.

**Cause.** Sources were matched by their fingerprints alone, and no match meant a new source.

**Fix.** A mixture keeps every name that its run has given to a source, with the fingerprint. A known name with unknown
records is refused. Names are compared without the caller's own team. For `shuffle --after JOB`, an input counts as the
dataset whose files it has, or for a resting dataset, whose name its own last part has.

**Test.** `test_a_source_that_was_loaded_again_is_refused` and the random chains in `tests/order/test_takedowns.py`.

**Cost.** A changed source needs a new name. Folders, and jobs of 0.4.0, have no names for their resting sources. While such
a source has exclusions, a new source is refused unless the resting one is named too.

**What was not done.** The first plan was to store names in folders too. But `shuffle`, `get` and `export` promise the same
bytes in every file, and one knows paths where the others know datasets. A folder's own sources need no names, since they
must all be given again and are audited. Refusing every new source beside a resting one with exclusions would have needed no
names at all, but would have refused sound runs. The former names of a renamed source are part of a job's identity. Those of
a resting source are not, so that the same request still finds a job of 0.4.0.

**Second fix,** after another independent tester (a model) tried the first. A changed file at another path still passed as
new. An input now also stands for a dataset by its name, or by the name of a file that is missing from this machine. A
nameless resting source that was partly used is guarded like one with exclusions. `epochs` has a `match` whenever it has
exclusions, repeats or weights, so a resumed run notices a changed dataset without a pattern too.
