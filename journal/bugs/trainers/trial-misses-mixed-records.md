# The trial of packed rows passed set-ups that mix records

Severity: wrong answer. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** A `compute_loss` that gave the model only `input_ids` trained on mixed records. So did Bloom with a head that starts at zero.

**Cause.** The trial called the model itself, and took constant logits for a proof.

**Fix.** It [goes through the trainer's own code](../../packed-records.md#through-the-trainers-own-code), with random weights in place of zeros.

**Test.** `test_a_compute_loss_is_tried_too`, `test_weights_of_zero_hide_no_mixing_and_stay_zero`.
