# Tables in TFRecord or in text of other names lost their partitions

Severity: wrong answer. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** Under `label=pos/`, Impala's text and Spark's TFRecord were shuffled without the label, and without a word.

**Cause.** The rule knew a table's text only by the names that Hive and Spark give it, and no binary format.

**Fix.** Text is also a table if its lines have fields: Hive's separator, JSON objects, or equally many of one other separator. TFRecord is one unless an Example in its first MiB has the feature.
Any other text in such folders is read, with a note that names the column. Refusing it too would have stopped every corpus that is sorted into `lang=en/`.

**Test.** `test_a_refusal_names_its_rule_and_never_reaches_a_repeated_load`, `test_folders_of_plain_text_are_read_with_a_note_on_their_names`.

**Cost.** The first MiB of two files is read for each column. Sound TFRecord in such folders needs `--allow lost-partitions`.
