"""Sees whether a model keeps the records of a packed row apart. See journal/packed-records.md."""
# ruff: noqa: ANN401

import random
import warnings
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from typing import Any, NoReturn

import numpy as np
import torch

from eshuf.read.packed import Packed, PackedBatch
from eshuf.read.runs import Runs

_TOKENS = 16  # In a record of the trial.
_ROUNDING = 1e-5  # Of an output's size, by which 32-bit sums may depend on their order.
_OTHER_PLACE = 0.1  # The same for 16-bit kernels, on a record in another part of its row.
_WEIGHT = 0.02  # The size of the random weights that stand in for zeros.

_ADVICE = (
    "Take a model that finds records by position_ids, as Llama does, and have any collate_fn begin "
    "with causal_lm_inputs. Or leave out `samples`, so that each record has a row of its own"
)


class _Called(BaseException):
    """Ends the trainer's code at its first call of the model. No `except Exception` stops it."""

    def __init__(self, inputs: list[Any], result: Any) -> None:
        self.inputs, self.result = inputs, result


def require_records_apart(
    model: torch.nn.Module, ways: Sequence[Callable[[PackedBatch], Any]], packed: Packed, rows: int
) -> None:
    """Raises ValueError if the model mixes records in the last of the `ways`, and no other passes.

    A way takes a batch of `rows` to the model. The model and the random numbers stay as they were.
    """
    if (records := _three_records(packed)) is None:
        return
    fault: str | None = None
    outputs: list[Any] | None = None
    obstacle = "the model was not seen to turn whole rows into logits or a loss"
    backbones = [each for each in model.modules() if getattr(each, "base_model", None) is each]
    devices = {each.device for each in model.parameters()}
    for watched in model, *backbones[:1]:  # A loss in chunks calls only the backbone.
        for way in ways:
            outputs = fault = None
            try:
                with _on_trial(model, watched):
                    outputs = _outputs(way, records, rows, packed.length, devices)
            except Exception as error:  # If real rows fail too, the first step says so.
                obstacle = f"rows of made-up records gave {error!r:.200}"
                continue
            if outputs and not (fault := _fault_in(*outputs)):
                return
        if outputs is not None:
            break
    name = type(getattr(model, "module", model)).__name__
    if fault:
        raise ValueError(f"{fault.format(name)}. {_ADVICE}")
    warnings.warn(f"check that {name} keeps packed records apart, since {obstacle}", stacklevel=1)


def _fault_in(one: Any, other: Any, other_again: Any, one_again: Any, first: Any) -> str | None:
    """A record's logits must be the same whichever of two others precedes it, and like those that
    it has as the `first`. Both orders have the same tokens, so they round alike even in 16 bits."""
    scale = one.square().mean().sqrt()
    noise = torch.maximum((one - one_again).abs().max(), (other - other_again).abs().max())
    if (one - other).abs().max() > 4 * noise + _ROUNDING * scale:
        return "the records of a packed row would see each other in {}"
    if one.dim() and (one - first).abs().median() > noise + _OTHER_PLACE * scale:
        return "{} reads a packed record otherwise than one alone"
    return None


def _three_records(packed: Packed) -> dict[str, Any] | None:
    """By column. Their tokens are real ones, since only those are sure to be in the vocabulary.
    Each begins and ends as real records do, since a mask may be made from such tokens."""
    count, size = min(len(packed), 4), min(_TOKENS, packed.length // 3)
    if not count or size < 2:
        return None
    batch = next(packed.read_batches(Runs(0, count), count))
    is_real = (batch.segment_ids > 0) & (batch.columns.get("attention_mask", 1) != 0)
    if not is_real.any():
        return None
    owners = (batch.segment_ids + np.arange(count)[:, None] * packed.length)[is_real]
    begins, ends = np.diff(owners, prepend=0) != 0, np.diff(owners, append=0) != 0
    inner = np.flatnonzero(~(begins | ends))
    choose = np.random.default_rng(0).choice
    drawn = choose(inner if len(inner) else np.arange(len(owners)), (3, size))
    drawn[:, 0], drawn[:, -1] = choose(np.flatnonzero(begins), 3), choose(np.flatnonzero(ends), 3)
    return {name: each[is_real][drawn] for name, each in batch.columns.items()}


def _outputs(
    way: Callable[[PackedBatch], Any],
    records: dict[str, Any],
    rows: int,
    length: int,
    devices: set[torch.device],
) -> list[Any] | None:
    """For the record 1, in rows of the real shape that repeat the three in several orders.

    None if the watched module is not called, and empty if its result shows nothing.
    """
    size = next(iter(records.values())).shape[1]
    slots, places = np.divmod(np.tile(np.arange(length), (rows, 1)), size)
    outputs = []
    for order in (0, 1, 2), (2, 1, 0), (2, 1, 0), (0, 1, 2), (1, 0, 2):
        owners = np.where(slots < length // (3 * size) * 3, np.take(order, slots % 3), 1)
        columns = {name: each[owners, places] for name, each in records.items()}
        start = order.index(1) * size
        try:
            with _same_random_numbers(devices):
                way(PackedBatch(columns, slots + 1, np.arange(rows)))
        except _Called as call:
            output = _observed(call, rows, length, slice(start, start + size - 1))
        else:
            return None
        if output is None:
            return []
        outputs.append(output)
    return outputs


def _observed(call: _Called, rows: int, length: int, record: slice) -> Any:
    """The logits of the record's tokens, or else the loss of whole rows, or else None. The rows
    may have been joined, or have lost their last token to the labels."""
    parts = [*call.result.values()] if isinstance(call.result, Mapping) else call.result
    parts = [*filter(torch.is_tensor, parts if isinstance(parts, list | tuple) else [parts])]
    sizes = rows * length, rows * length - 1, rows * (length - 1)
    for each in parts:
        if each.dim() == 3 and each.shape[0] in (1, rows) and each.shape[:2].numel() in sizes:
            return each[0, record].to(torch.float32, copy=True)
    losses = [each.float().sum() for each in parts if each.dim() < 2 and each.is_floating_point()]
    has_rows = any(torch.is_tensor(each) and each.numel() in sizes for each in call.inputs)
    return losses[0] if losses and has_rows else None


@contextmanager
def _same_random_numbers(devices: set[torch.device]) -> Iterator[None]:
    """Puts back every generator that a checkpoint holds."""
    with ExitStack() as undo:
        undo.callback(random.setstate, random.getstate())
        undo.callback(np.random.set_state, np.random.get_state(legacy=False))
        undo.callback(torch.set_rng_state, torch.get_rng_state())
        for each in devices:
            if each.type not in ("cpu", "meta"):
                undo.enter_context(torch.random.fork_rng([each], device_type=each.type))
        yield


@contextmanager
def _on_trial(model: torch.nn.Module, watched: torch.nn.Module) -> Iterator[None]:
    """A call of `watched` has no dropout, and raises `_Called`. Weights that start at zero would
    hide what the layers before them do, so they are random for this time."""

    def begin(*_: object) -> None:
        model.eval()

    def end(_model: object, arguments: Any, options: Any, result: Any) -> NoReturn:
        raise _Called([*arguments, *options.values()], result)

    draws = torch.Generator().manual_seed(0)
    with torch.no_grad(), ExitStack() as undo:
        for module in reversed([*model.modules()]):
            undo.callback(module.train, module.training)
        for each in model.parameters():
            is_plain = type(each) is torch.nn.Parameter and not each.is_meta
            if is_plain and each.requires_grad and not each.any():
                undo.callback(each.zero_)
                each.copy_(_WEIGHT * torch.randn(each.shape, generator=draws, device="cpu"))
        undo.enter_context(watched.register_forward_pre_hook(begin))
        undo.enter_context(watched.register_forward_hook(end, with_kwargs=True))
        begin()
        yield
