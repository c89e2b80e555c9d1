# Seeing whether a model keeps packed records apart

**The problem.** `causal_lm_inputs` gave only `position_ids`. In 9 of 26 kinds of model that a tester tried, and under FlashAttention with several rows, each record saw those before it.

| option | outcome |
|---|---|
| A list of good models | It would be wrong at the next release of transformers, and knows nothing of a `collate_fn` or a kernel. |
| A mask of four dimensions | Models take it as it is, so a sliding window would be lost without a word. Convolutions ignore it. |
| Compare a packed record with the same record alone | The shapes differ, so 16-bit kernels round differently. A tolerance for that hides a small leak. It is kept, at 10% of the median, to find wrong positions. |
| The gradient from one record to another, which is exactly 0 | It needs a backward pass through DDP, FSDP or DeepSpeed before the first step. Not tried. |
| **The rows X R Y and Y R X must give R the same logits** | Chosen. Shapes, tokens and the experts' loads are equal. Each is run twice, to measure noise. |

It costs five forward passes of one micro-batch, for each pass and each evaluation. We tried 28 kinds of tiny random model on a CPU, in 32 and in 16 bits, with the same verdict in both.
OPT, Bloom, Falcon, gpt-oss, LFM2, Mamba and Qwen3.5 are refused, and 21 pass. No GPU was at hand: FlashAttention was tried with stand-ins for its two kernels, and FSDP and DeepSpeed not at all.

A loop of one's own around `causal_lm_inputs` has no such trial, since the package never sees its model.

## Through the trainer's own code

The first trial called the model itself, on rows of 48 tokens. It [missed some mixing](bugs/trainers/trial-misses-mixed-records.md) and [refused sound runs](bugs/trainers/trial-refuses-sound-runs.md). The 28 kinds above were tried with that one.

| question | rejected | chosen |
|---|---|---|
| Which rows? | Padding, which a `collate_fn` may strip. One long record, which may pass the model's last position. | The real shape, filled with the three records in turn. Each begins and ends with tokens that real records do. |
| Which code? | Always `training_step`, in which subclasses count tokens. | `compute_loss`, and the whole step only before a refusal. A hook ends each at the model's first result, so nothing after it runs. A mix that only `training_step` causes is missed. |
| A head of zeros? | Hidden states, which other zeros hide too. Trying again after the first steps, whose rate may be 0. | Trainable weights that are all zero are random during the trial. |
| A trial that cannot run, or shows nothing? | A refusal, which would be a guess. | A warning. |
