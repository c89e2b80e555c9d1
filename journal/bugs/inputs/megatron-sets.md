# Megatron's partitions were read twice, and labels became documents

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** A folder that `preprocess_data.py --partitions` had written gave each document twice. GPT-NeoX's `_label_document` put -100
among the tokens. Both exited 0.

**Cause.** Second sets were told only by a list of names.

**Fix.** The indexes tell more than the names. A merged file begins with all of one part, whatever either is called, and labels have the
lengths of their tokens. Packed sequences all have one length, so that rule would refuse any two shards of one size. It therefore needs uneven
lengths, and the field in the name covers the rest.

**Test.** `test_a_second_set_of_megatrons_files_is_refused` and `test_megatrons_files_of_different_documents_are_one_set`.

**Cost.** The listing reads the start of each file and its index, which is about seven small requests a file.
