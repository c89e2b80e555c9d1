# A signal that the trainer handled killed its Parquet decoder

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A warning of preemption, SIGUSR1, went to the trainer's process group. The trainer had a handler, but its loop soon
raised "`eshuf decode-rows` failed: it ended with -10".

**Cause.** The decoder is a child process, and had the default response to every signal.

**Fix.** It starts with all signals blocked. It ends when its input does, or by the kill of its parent. A session of its own would not
have been enough, since Slurm signals every process of a step.

**Test.** `test_signals_for_the_trainer_leave_its_decoder_running` in `tests/parquet/test_parquet_cluster.py`.

**Cost.** Only SIGKILL ends a decoder by hand.
