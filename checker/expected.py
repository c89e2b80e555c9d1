"""The workload's records, and the epoch that they must become. Shares no code with eshuf."""

import hashlib
import math
import random
import subprocess
import zlib
from collections.abc import Iterable
from dataclasses import dataclass
from fractions import Fraction
from functools import cache, lru_cache
from typing import Any

Data = tuple[str, int]  # A label, which seeds the records, and about how many bytes they hold.

BILLION = 10**9
_RECORD_BYTES_MAX = 200_000


def count(data: Data) -> int:
    return max(1, data[1] // 1000)


@cache
def _text() -> bytes:
    """Made-up words, a few of them common, which a dictionary shrinks to less than half."""
    draw = random.Random(0)
    words = [bytes(draw.choices(b"etaoinshrdlu", k=draw.randint(2, 9))) for _ in range(2000)]
    weights = [1 / rank for rank in range(1, len(words) + 1)]
    return b" ".join(draw.choices(words, weights, k=_RECORD_BYTES_MAX))


@lru_cache(maxsize=16)
def records(data: Data) -> list[bytes]:
    """Distinct lines of about 1 kB, with a long tail. Those of half of all labels compress."""
    label = data[0].encode()
    draw, is_text = random.Random(label), zlib.crc32(label) % 2
    lines = []
    for number in range(count(data)):
        length = min(int(draw.lognormvariate(6.2, 1.2)), _RECORD_BYTES_MAX)
        if is_text:
            start = draw.randrange(len(_text()) - length)
            filler = _text()[start : start + length]
        else:
            filler = draw.randbytes(length).replace(b"\n", b" ")
        lines.append(b"%s %d %s\n" % (label, number, filler))
    return lines


@dataclass(frozen=True)
class Recipe:
    """All that a job's output may depend on. The fields are those of a request."""

    sources: tuple[tuple[Data, ...], ...]  # The parts of each dataset.
    seed: str
    epoch: int
    shards: int
    repeat: tuple[str, ...] = ()
    weights: tuple[str, ...] = ()
    size: int = 0
    records: int = 0
    holdout: str = "0"
    holdout_by: str = "position"
    only_holdout: bool = False
    consumed: tuple[str, ...] = ()

    def counts(self) -> list[int]:
        return [sum(map(count, parts)) for parts in self.sources]

    def repeats(self) -> list[Fraction]:
        if not self.weights:
            return [Fraction(text) for text in self.repeat or ["1"] * len(self.sources)]
        amounts = self.counts()
        if not self.records:
            amounts = [sum(len(x) for data in s for x in records(data)) for s in self.sources]
        weights = [Fraction(text) for text in self.weights]
        unit = (self.records or self.size or sum(amounts)) / sum(weights)
        return [
            Fraction(math.floor(BILLION * weight * unit / amount), BILLION)
            for weight, amount in zip(weights, amounts, strict=True)
        ]

    def starts(self) -> list[Fraction]:
        return [Fraction(text) for text in self.consumed] or self.usual_starts()

    def usual_starts(self) -> list[Fraction]:
        return [self.epoch * repeat for repeat in self.repeats()]


def _blocks(label: str, indices: Iterable[int]) -> list[bytes]:
    """Of the label's AES-256-CTR stream."""
    key = hashlib.sha256(label.encode()).hexdigest()
    cipher = ["openssl", "enc", "-aes-256-ecb", "-nopad", "-K", key]
    stream = subprocess.check_output(cipher, input=b"".join(i.to_bytes(16, "big") for i in indices))
    return [stream[at : at + 16] for at in range(0, len(stream), 16)]


def draws(label: str, indices: Iterable[int]) -> list[int]:
    return [int.from_bytes(block[:8], "big") * BILLION >> 64 for block in _blocks(label, indices)]


def order(count: int, seed: str, epoch: int) -> list[int]:
    keys = _blocks(f"eshuf-order-1:{epoch}:{seed}", range(count))
    return sorted(range(count), key=keys.__getitem__)


def _holdout_draws(recipe: Recipe, source: int) -> list[int]:
    if recipe.holdout_by == "position":
        return draws("eshuf-holdout-1", range(recipe.counts()[source]))
    lines = (line for data in recipe.sources[source] for line in records(data))
    return draws("eshuf-holdout-2", (len(line) * 2**32 + zlib.crc32(line) for line in lines))


def _appearances(
    recipe: Recipe, source: int, start: Fraction, repeat: Fraction, count: int
) -> list[int]:
    """How often each record of a source appears, by trying each pass as the definition does."""
    times = [1] * count
    if repeat != 1:
        window = range(int(start * BILLION), int((start + repeat) * BILLION))
        passes = range(window.start // BILLION, window.stop // BILLION + 1)
        offsets = draws(f"eshuf-mix-1:{recipe.seed}", range(count))
        times = [sum(p * BILLION + offset in window for p in passes) for offset in offsets]
    if bound := int(Fraction(recipe.holdout) * BILLION):
        held_out = (draw < bound for draw in _holdout_draws(recipe, source))
        times = [n * (out == recipe.only_holdout) for n, out in zip(times, held_out, strict=True)]
    return times


def origins(recipe: Recipe) -> list[int]:
    """For each position of the output, the record's number in the datasets, end to end."""
    by_number: list[int | None] = []
    first = 0
    amounts = zip(recipe.starts(), recipe.repeats(), recipe.counts(), strict=True)
    for source, (start, repeat, size) in enumerate(amounts):
        times = _appearances(recipe, source, start, repeat, size)
        for earlier in range(math.ceil(repeat)):
            by_number += [first + i if earlier < n else None for i, n in enumerate(times)]
        first += size
    ordered = (by_number[n] for n in order(len(by_number), recipe.seed, recipe.epoch))
    return [origin for origin in ordered if origin is not None]


def shards(recipe: Recipe) -> list[list[bytes]]:
    """The records of each shard."""
    lines = [line for parts in recipe.sources for data in parts for line in records(data)]
    output = [lines[origin] for origin in origins(recipe)]
    starts = [shard * len(output) // recipe.shards for shard in range(recipe.shards + 1)]
    return [output[starts[shard] : starts[shard + 1]] for shard in range(recipe.shards)]


def mix_field(recipe: Recipe) -> dict[str, Any] | None:
    """What the manifest must say of the mixture, with exact numbers."""
    repeats, holdout = recipe.repeats(), Fraction(recipe.holdout)
    if set(repeats) == {1} and not holdout:
        return None
    has_starts = recipe.starts() != recipe.usual_starts()
    return ({"holdout_by": "content"} if holdout and recipe.holdout_by == "content" else {}) | {
        "name": "eshuf-mix-1",
        "holdout": holdout,
        "only_holdout": recipe.only_holdout,
        "sources": [
            {"records": size, "repeat": repeat} | ({"consumed": start} if has_starts else {})
            for size, repeat, start in zip(recipe.counts(), repeats, recipe.starts(), strict=True)
        ],
    }
