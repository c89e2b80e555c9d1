# Packed records saw each other

Severity: wrong answer. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** In 9 of 26 kinds of model, and under FlashAttention with several rows, a record's logits depended on the records before it.

**Cause.** The model got only `position_ids`, and nothing checked that it used them.

**Fix.** It also gets the records' bounds. `EpochTrainer` [tries the model](../../packed-records.md) before each pass and evaluation, and refuses one that mixes records. Such models cannot train on packed rows.

**Test.** `test_just_the_models_that_mix_records_are_refused`, `test_flash_attention_gets_the_records_of_several_rows`.
