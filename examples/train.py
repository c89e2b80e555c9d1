"""Trains a byte-level bigram model on a dataset of lines, and resumes from its checkpoint.

torchrun --nproc-per-node 2 examples/train.py DATASET run.pt --kill-at-step 50
torchrun --nproc-per-node 2 examples/train.py DATASET run.pt

The second command prints the same last line as a run that was never killed.
"""

import argparse
import contextlib
import gc
import hashlib
import os
import signal
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import torch
import torch.distributed as dist
import torch.distributed.nn  # Imported later, it would keep the process group for ever.
from torch.nn.parallel import DistributedDataParallel

import eshuf
from eshuf.torch import EpochDataset, EpochLoader

GLOBAL_BATCH_SIZE = 64
CHECKPOINT_STEPS = 20


def to_tokens(records: list[bytes]) -> torch.Tensor:
    return torch.frombuffer(bytearray(b"\n" + b"".join(records)), dtype=torch.uint8).long()


def save(checkpoint: dict[str, Any], path: Path) -> None:
    draft = path.with_name(path.name + ".draft")
    with draft.open("wb") as file:
        torch.save(checkpoint, file)
        file.flush()
        os.fsync(file.fileno())
    draft.replace(path)


def train(args: argparse.Namespace) -> None:
    torch.manual_seed(0)
    model = torch.nn.Embedding(256, 256)
    optimizer = torch.optim.Adam(model.parameters(), lr=0.05)
    bookmark, step = eshuf.Bookmark(), 0
    if args.checkpoint.exists():
        saved = torch.load(args.checkpoint)
        model.load_state_dict(saved["model"])
        optimizer.load_state_dict(saved["optimizer"])
        bookmark.load_state_dict(saved["data"])
        step = saved["step"]
    replicated = DistributedDataParallel(model)
    print(f"rank {dist.get_rank()} starts after step {step}", flush=True)

    for epoch in eshuf.Client().epochs(args.dataset, range(bookmark.epoch, args.epochs), seed=42):
        dataset = EpochDataset(epoch, GLOBAL_BATCH_SIZE, tail="pad")
        loader = EpochLoader(dataset, to_tokens, num_workers=args.loader_workers)
        for tokens in bookmark.follow(loader):
            optimizer.zero_grad()
            loss = torch.nn.functional.cross_entropy(replicated(tokens[:-1]), tokens[1:])
            torch.autograd.backward(loss)
            optimizer.step()
            step += 1
            if step == args.kill_at_step:
                os.kill(os.getpid(), signal.SIGKILL)
            if step % CHECKPOINT_STEPS == 0 and dist.get_rank() == 0:
                place = {"step": step, "data": bookmark.state_dict()}
                weights = {"model": model.state_dict(), "optimizer": optimizer.state_dict()}
                save(place | weights, args.checkpoint)
                print(f"epoch {epoch.number}, step {step}: loss {loss:.4f}", flush=True)

    if dist.get_rank() == 0:
        digest = hashlib.sha256(model.weight.detach().numpy().tobytes()).hexdigest()
        print(f"weights after step {step}: {digest}")


@contextlib.contextmanager
def process_group() -> Iterator[None]:
    """Its threads end with its last reference. If they outlive Python, the process may abort."""
    dist.init_process_group("gloo")
    yield
    gc.collect()
    dist.destroy_process_group()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset")
    parser.add_argument("checkpoint", type=Path)
    parser.add_argument("--epochs", type=int, default=2)
    parser.add_argument("--loader-workers", type=int, default=2)
    parser.add_argument("--kill-at-step", type=int, help="send this process SIGKILL there")
    args = parser.parse_args()
    with process_group():
        train(args)


if __name__ == "__main__":
    main()
