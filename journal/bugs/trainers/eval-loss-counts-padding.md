# `eval_loss` counted the padding

Severity: wrong answer. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** It was 20.02 for 20.50, and depended on the batch size. `predict` on an epoch failed within PyTorch.

**Cause.** The last batch was padded, and a batch has one loss. `predict` had no loader for epochs.

**Fix.** One rank has a short last batch. Several ranks compute that batch's loss again, on their real rows, which costs one forward pass. `predict` takes the same loader.

**Test.** `test_padding_counts_in_no_figure_of_an_evaluation`.
