"""Sees whether a model keeps the records of a packed row apart. See journal/packed-records.md."""
# ruff: noqa: ANN401

from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from typing import Any

import numpy as np
import torch

from eshuf.read.packed import Packed, PackedBatch
from eshuf.read.runs import Runs

_TOKENS = 16  # In a record of the trial.
_ROUNDING = 1e-5  # Of an output's size, by which 32-bit sums may depend on their order.
_OTHER_SHAPE = 0.1  # The same for 16-bit kernels, which a batch of another shape may replace.

_ADVICE = (
    "Take a model that finds records by position_ids, as Llama does, and have any collate_fn begin "
    "with causal_lm_inputs. Or leave out `samples`, so that each record has a row of its own"
)


def require_records_apart(
    model: torch.nn.Module, forward: Callable[[PackedBatch], Any], packed: Packed, rows: int
) -> None:
    """Raises ValueError unless a record's logits are the same whichever of two others precedes it,
    and like those that it has alone. `rows` is the size of the model's batches.

    Both orders have the same shape and tokens, so they round alike even in 16 bits. Without
    logits, their losses are compared. The model and the random numbers stay as they were.
    """
    if (tokens := _some_tokens(packed)) is None:
        return
    size, rows = min(_TOKENS, packed.length), min(rows, 2)
    draw = np.random.default_rng(0).integers(len(next(iter(tokens.values()))), size=(3, size))

    def output(*records: int) -> Any:
        """For the record 1, in rows of these."""
        picked = np.tile(draw[[*records]].ravel(), (rows, 1))
        segments = np.tile(np.arange(1, len(records) + 1).repeat(size), (rows, 1))
        columns = {name: values[picked] for name, values in tokens.items()}
        with torch.random.fork_rng(devices=[]):
            result = forward(PackedBatch(columns, segments, np.arange(rows)))
        return _observed(result, torch.from_numpy(segments == records.index(1) + 1))

    with _evaluating(model):
        one, other, other_again, one_again = (output(n, 1, 2 - n) for n in (0, 2, 2, 0))
        alone = output(1)
    if not one.numel():
        return
    scale = one.square().mean().sqrt()
    noise = torch.maximum((one - one_again).abs().max(), (other - other_again).abs().max())
    name = type(getattr(model, "module", model)).__name__
    if (one - other).abs().max() > 4 * noise + _ROUNDING * scale:
        raise ValueError(f"the records of a packed row would see each other in {name}. {_ADVICE}")
    if one.dim() and (one - alone).abs().median() > noise + _OTHER_SHAPE * scale:
        raise ValueError(f"{name} reads a packed record otherwise than one alone. {_ADVICE}")


def _some_tokens(packed: Packed) -> dict[str, Any] | None:
    """Real ones, by column, since only those are sure to be in the model's vocabulary."""
    if not (count := min(len(packed), 4)):
        return None
    batch = next(packed.read_batches(Runs(0, count), count))
    is_real = (batch.segment_ids > 0) & (batch.columns.get("attention_mask", 1) != 0)
    return {name: each[is_real] for name, each in batch.columns.items()} if is_real.any() else None


def _observed(result: Any, is_record: torch.Tensor) -> Any:
    """The logits of the record's tokens, or else the loss, or else nothing."""
    parts = [*result.values()] if isinstance(result, Mapping) else result
    parts = (
        [each for each in parts if torch.is_tensor(each)]
        if isinstance(parts, list | tuple)
        else [parts]
    )
    for each in parts:
        if each.dim() == 3 and each.shape[:2].numel() == is_record.numel():
            return each.flatten(0, 1)[is_record.flatten().to(each.device)].float()
    losses = [each.float().sum() for each in parts if each.dim() < 2 and each.is_floating_point()]
    return losses[0] if losses else torch.zeros(0)


@contextmanager
def _evaluating(model: torch.nn.Module) -> Iterator[None]:
    modes = [(each, each.training) for each in model.modules()]
    model.eval()
    try:
        with torch.no_grad():
            yield
    finally:
        for each, mode in modes:
            each.train(mode)
