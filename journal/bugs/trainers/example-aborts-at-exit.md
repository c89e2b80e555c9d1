# An example's rank could abort as it exited

Severity: failure. Fixed in 0.4.0.

**How it showed.** On a busy machine, a rank of `examples/pretrain.py` once ended with "terminate called without an active exception", after its last step.

**The cause.** Gloo's threads outlived `destroy_process_group`, since two things still held the group: cyclic garbage, and the default arguments of
`torch.distributed.nn`, which PyTorch had imported late. A thread that still wants the interpreter when Python exits aborts the process. A script without
eshuf, on one core and with a long switch interval, aborted in 11 of 72 processes while it kept the group, and in none of 60 otherwise.

**The fix.** The examples import that module first, and collect garbage before they destroy the group. Gloo's threads are then gone before they exit.
