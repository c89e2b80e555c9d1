"""Trains a byte-level bigram model with JAX on a dataset of lines, and resumes from its checkpoint.

python examples/train_jax.py DATASET run.npz --coordinator HOST:PORT --processes 2 --process 0
python examples/train_jax.py DATASET run.npz --coordinator HOST:PORT --processes 2 --process 1

Under Slurm or on TPUs, JAX finds those three options itself.
"""

import argparse
import hashlib
from pathlib import Path
from typing import Any

import jax
import numpy as np

import eshuf

GLOBAL_BATCH_SIZE = 64
LINE_BYTES = 16


def to_tokens(lines: list[bytes]) -> Any:  # noqa: ANN401
    return np.array([[*line[:LINE_BYTES].ljust(LINE_BYTES)] for line in lines], np.int32)


def descend(weights: Any, tokens: Any) -> Any:  # noqa: ANN401
    def loss(weights: Any) -> Any:  # noqa: ANN401
        return -jax.nn.log_softmax(weights)[tokens[:, :-1], tokens[:, 1:]].mean()

    return weights - 10 * jax.grad(loss)(weights)


def train(args: argparse.Namespace) -> None:
    mesh = jax.sharding.Mesh(np.array(jax.devices()), ("data",))
    by_rows = jax.sharding.NamedSharding(mesh, jax.sharding.PartitionSpec("data"))
    everywhere = jax.sharding.NamedSharding(mesh, jax.sharding.PartitionSpec())
    train_step = jax.jit(descend, out_shardings=everywhere)
    bookmark, weights, step = eshuf.Bookmark(), np.zeros((256, 256), np.float32), 0
    if args.checkpoint.exists():
        saved = np.load(args.checkpoint)
        bookmark.load_array(saved["data"])
        weights, step = saved["weights"], int(saved["step"])
    print(f"process {jax.process_index()} starts after step {step}")

    for epoch in eshuf.Client().epochs(args.dataset, range(bookmark.epoch, 2), seed=42):
        for lines in bookmark.follow(eshuf.Batches(epoch, GLOBAL_BATCH_SIZE, tail="pad")):
            tokens = jax.make_array_from_process_local_data(by_rows, to_tokens(lines))
            weights, step = jax.block_until_ready(train_step(weights, tokens)), step + 1
            if step % 10 == 0 and jax.process_index() == 0:
                draft = args.checkpoint.with_suffix(".draft.npz")
                np.savez(draft, weights=weights, step=step, data=bookmark.to_array())
                draft.replace(args.checkpoint)
            if step == args.stop_at_step:
                return
    print(f"weights after step {step}: {hashlib.sha256(weights.tobytes()).hexdigest()}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset")
    parser.add_argument("checkpoint", type=Path)
    parser.add_argument("--coordinator", help="HOST:PORT, at which process 0 listens")
    parser.add_argument("--processes", type=int)
    parser.add_argument("--process", type=int)
    parser.add_argument("--stop-at-step", type=int)
    args = parser.parse_args()
    jax.distributed.initialize(
        args.coordinator, args.processes, args.process, coordinator_bind_address=args.coordinator
    )
    train(args)
