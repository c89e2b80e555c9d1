"""Trains a tiny language model on the packed sequences of a job. See docs/pretraining.md.

It resumes from its checkpoint on any number of ranks. Given another job, it keeps the weights and
goes on with that job, after the rest of the document in which it stopped.
"""

import argparse
import os
import signal
import zlib
from pathlib import Path
from typing import Any

import torch
import torch.distributed as dist
from torch.nn.parallel import DistributedDataParallel
from train import process_group, save

import eshuf
from eshuf.read.sequences import TokenBatch
from eshuf.torch import EpochDataset, EpochLoader

VOCABULARY = 257
LENGTH = 128
GLOBAL_BATCH_SIZE = 24
CHECKPOINT_STEPS = 20


class Model(torch.nn.Module):
    """It predicts the next token from this one and its place in its document."""

    def __init__(self) -> None:
        super().__init__()
        self.tokens = torch.nn.Embedding(VOCABULARY, 32)
        self.positions = torch.nn.Embedding(LENGTH, 32)
        self.head = torch.nn.Linear(32, VOCABULARY)

    def forward(self, inputs: torch.Tensor, positions: torch.Tensor) -> Any:  # noqa: ANN401
        return self.head(torch.tanh(self.tokens(inputs) + self.positions(positions)))


def losses_of(model: torch.nn.Module, batch: TokenBatch) -> torch.Tensor:
    logits = model(torch.from_numpy(batch.inputs), torch.from_numpy(batch.position_ids()))
    labels = torch.from_numpy(batch.labels)
    return torch.nn.functional.cross_entropy(logits.transpose(1, 2), labels, reduction="none")


def add_to_checksum(checksum: int, batch: TokenBatch) -> int:
    """Of the steps' tokens in order, however ranks have shared them."""
    rows = zip(batch.numbers.tolist(), batch.inputs, strict=True)
    total = torch.tensor(sum(zlib.crc32(row.tobytes(), number) for number, row in rows))
    dist.all_reduce(total)
    return zlib.crc32(b"%d" % int(total), checksum)


def validate(model: Model, job: eshuf.Job) -> None:
    held_out = job.wait().sequences(LENGTH).with_sources()
    [(batch, sources)] = eshuf.Batches(held_out, len(held_out), tail="drop", rank=0, ranks=1).read()
    with torch.no_grad():
        losses = losses_of(model, batch)
    print(f"validation loss {losses.mean():.3f}")
    for number, name in enumerate(held_out.names):
        print(f"  of {name}: {losses[sources == number].mean():.3f}")


def pretrain(args: argparse.Namespace) -> None:
    torch.manual_seed(0)
    client, model = eshuf.Client(), Model()
    optimizer = torch.optim.Adam(model.parameters(), lr=0.02)
    saved: dict[str, Any] = {"job": None, "step": 0, "checksum": 0, "next_carry": []}
    if args.checkpoint.exists():
        saved = torch.load(args.checkpoint)
        model.load_state_dict(saved["model"])
        optimizer.load_state_dict(saved["optimizer"])
    step, checksum, resumes = saved["step"], saved["checksum"], saved["job"] == args.job
    epoch = client.job(args.job).wait()
    is_taken_down = epoch.sequences(LENGTH, saved["next_carry"]).is_carry_excluded
    next_carry = [] if is_taken_down else saved["next_carry"]
    carry, first_step = (saved["carry"], saved["first_step"]) if resumes else (next_carry, step)
    sequences = epoch.sequences(LENGTH, carry)
    loader = EpochLoader(EpochDataset(sequences, GLOBAL_BATCH_SIZE, tail="drop"))
    bookmark = eshuf.Bookmark(saved_epoch=epoch.number)  # Each job is one pass.
    if resumes:
        bookmark.load_state_dict(saved["data"])
    is_finished = bookmark.epoch > epoch.number
    replicated, first = DistributedDataParallel(model), dist.get_rank() == 0
    if first:
        print(f"{dist.get_world_size()} ranks start after step {step}", flush=True)
        print(f"this job began with a carry of {len(carry)} tokens", flush=True)

    def checkpoint() -> int:
        stop = sequences.stop_at((step - first_step) * GLOBAL_BATCH_SIZE)
        place = {"job": args.job, "data": bookmark.state_dict(), "step": step, "checksum": checksum}
        place |= {"first_step": first_step, "carry": carry, "next_carry": stop.carry}
        weights = {"model": model.state_dict(), "optimizer": optimizer.state_dict()}
        save(place | weights, args.checkpoint)
        return stop.position

    for batch in () if is_finished else bookmark.follow(loader):
        optimizer.zero_grad()
        torch.autograd.backward(losses_of(replicated, batch).mean())
        optimizer.step()
        step, checksum = step + 1, add_to_checksum(checksum, batch)
        if step == args.kill_at_step:
            os.kill(os.getpid(), signal.SIGKILL)
        if step == args.stop_at_step:
            break
        if first and step % CHECKPOINT_STEPS == 0:
            checkpoint()

    if first:
        print(f"stopped at {args.job}:{checkpoint()}")
        print(f"step {step}: tokens {checksum:08x}", end=", ")
        validate(model, client.job(args.validation))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkpoint", type=Path)
    parser.add_argument("job")
    parser.add_argument("validation", help="the job of the validation set")
    parser.add_argument("--kill-at-step", type=int, help="send this process SIGKILL there")
    parser.add_argument("--stop-at-step", type=int, help="save a checkpoint there, and end")
    args = parser.parse_args()
    with process_group():
        pretrain(args)


if __name__ == "__main__":
    main()
