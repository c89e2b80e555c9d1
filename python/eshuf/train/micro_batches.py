"""Turns a rank's batch for one optimizer step into what a model of `transformers` takes."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import torch

from eshuf.read.epoch import Epoch
from eshuf.read.packed import IGNORED_LABEL, MASKS, PackedBatch
from eshuf.read.parquet_values import rows_of
from eshuf.read.samples import Batch
from eshuf.read.sequences import TokenBatch

# FlashAttention and convolutions find the records by these, and other attention by the positions.
BOUNDS = "cu_seq_lens_q", "cu_seq_lens_k", "max_length_q", "max_length_k", "seq_idx"


def causal_lm_inputs(batch: TokenBatch | PackedBatch) -> dict[str, Any]:
    """For a model that shifts its labels itself. Packed records do not see each other, and have no
    loss on their first tokens, on padding, or where a mask is 0. Tokens whose `attention_mask` is 0
    move to the end of their record, where no other sees them."""
    if isinstance(batch, TokenBatch):
        return {"input_ids": torch.from_numpy(batch.inputs), "labels": torch.tensor(batch.inputs)}
    columns = {name: torch.from_numpy(column) for name, column in batch.columns.items()}
    if "input_ids" not in columns or columns.keys() - {"input_ids", "labels", *MASKS}:
        raise ValueError(
            f"the packed columns are {[*columns]}, and only input_ids with labels or any of "
            f"{[*MASKS]} have a known meaning: choose others with `columns`, or give a collate_fn"
        )
    positions = torch.from_numpy(batch.position_ids())
    records = (positions == 0).cumsum(1) - 1
    if "attention_mask" in columns:
        order = (2 * records + (columns["attention_mask"] == 0)).argsort(dim=1, stable=True)
        columns = {name: column.gather(1, order) for name, column in columns.items()}
    has_loss = (positions > 0) & torch.from_numpy(batch.segment_ids > 0)
    for name in columns.keys() & MASKS:
        has_loss &= columns[name] != 0
    labels = columns.get("labels", columns["input_ids"]).where(has_loss, IGNORED_LABEL)
    # With a cache or an attention mask, a model would not look for records in the positions.
    inputs = {"input_ids": columns["input_ids"], "position_ids": positions, "use_cache": False}
    bounds, longest = torch.from_numpy(batch.cu_seqlens()), positions.shape[1]
    values = bounds, bounds, longest, longest, records.int()
    return inputs | {"labels": labels} | dict(zip(BOUNDS, values, strict=True))


@dataclass
class Without:
    """Leaves some of a model's inputs out."""

    collate: Callable[[Batch], Any]
    names: set[str]

    def __call__(self, batch: Batch) -> dict[str, Any]:
        return {name: each for name, each in self.collate(batch).items() if name not in self.names}


@dataclass
class Decoded:
    """Gives a collator of `transformers` the list of values that it expects."""

    epoch: Epoch
    collator: Callable[[list[Any]], Any]

    def __call__(self, batch: Batch) -> Any:  # noqa: ANN401
        is_list = isinstance(batch, list)
        return self.collator([*map(self.epoch.decode, batch)] if is_list else rows_of(batch))


@dataclass
class MicroBatches:
    """Cuts a batch into `count` parts of `size`, and collates each."""

    collate: Callable[[Batch], Any]
    size: int
    count: int

    def __call__(self, batch: Batch) -> list[Any]:
        firsts = range(0, self.size * self.count, self.size)
        return [self.collate(_rows(batch, slice(first, first + self.size))) for first in firsts]


def _rows(batch: Batch, part: slice) -> Batch:
    if isinstance(batch, tuple):
        return type(batch)(*(_rows(each, part) for each in batch))
    if isinstance(batch, dict):
        return {name: _rows(each, part) for name, each in batch.items()}
    return batch[part]
