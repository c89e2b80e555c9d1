"""The mixture `eshuf-mix-1`, written plainly from its definition and sharing no code with eshuf."""

import hashlib
import itertools
import json
import math
import zlib
from dataclasses import dataclass, field
from fractions import Fraction

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

import reference

B = 10**9


def draws(label, indices):
    key = hashlib.sha256(label.encode()).digest()
    counters = b"".join(index.to_bytes(16, "big") for index in indices)
    stream = Cipher(algorithms.AES(key), modes.ECB()).encryptor().update(counters)
    firsts = (int.from_bytes(stream[at : at + 8], "big") for at in range(0, len(stream), 16))
    return [v * B // 2**64 for v in firsts]


def billionths(decimal):
    exact = Fraction(str(decimal)) * B
    assert exact.denominator == 1
    return int(exact)


def repeats_for(weights, sizes, size=None):
    """The repeats that give sources of these sizes, in bytes or in records, these weights."""
    weights = [Fraction(str(weight)) for weight in weights]
    size = sum(sizes) if size is None else size
    return [
        Fraction(math.floor(B * (weight / sum(weights)) * size / own), B)
        for weight, own in zip(weights, sizes, strict=True)
    ]


def holdout_draws(records, holdout_by):
    if holdout_by == "position":
        return draws("eshuf-holdout-1", range(len(records)))
    label = "eshuf-holdout-2"
    if holdout_by and holdout_by.startswith("column:"):
        label, name = "eshuf-holdout-3", holdout_by.removeprefix("column:")
        records = [str(json.loads(each)[name]).encode() for each in records]
    return draws(label, (len(each) * 2**32 + zlib.crc32(each) for each in records))


def appearances(
    sources,
    seed,
    epoch=0,
    repeats=None,
    holdout=0,
    holdout_by="position",
    only_holdout=False,
    consumed=None,
):
    """(number, source, index) in output order, for sources that are lists of records."""
    offsets = draws(f"eshuf-mix-1:{seed}", range(max(map(len, sources))))
    chosen = []
    first = 0
    for source, (records, repeat) in enumerate(
        zip(sources, repeats or [1] * len(sources), strict=True)
    ):
        start = billionths(consumed[source]) if consumed else epoch * billionths(repeat)
        end, bound, count = start + billionths(repeat), billionths(holdout), len(records)
        candidates = range(start // B, end // B + 1)
        for i, draw in enumerate(holdout_draws(records, holdout_by)):
            if (draw < bound) == only_holdout:
                times = sum(start <= p * B + offsets[i] < end for p in candidates)
                chosen += [(first + k * count + i, source, i) for k in range(times)]
        first += math.ceil(Fraction(str(repeat))) * count
    keys = reference.keys(seed, epoch, first)
    return sorted(chosen, key=lambda appearance: keys[appearance[0]])


def mix(sources, seed, epoch=0, **mixture):
    """The output."""
    return [sources[source][i] for _, source, i in appearances(sources, seed, epoch, **mixture)]


@dataclass
class Queue:
    """What a run knows of one source. Unlike eshuf, it lists each appearance that was given."""

    start: int = 0
    given: set = field(default_factory=set)  # Of (p, i).
    stops: list = field(default_factory=list)  # Of (the end of its span, the share that it left).
    excluded: set = field(default_factory=set)
    rest: int = 0  # Its span in the last epoch, if that was stopped.

    def span_for(self, repeat):
        ends = sorted({self.start, math.inf, *(end for end, _ in self.stops if end > self.start)})
        for begin, end in itertools.pairwise(ends):
            share = math.prod(
                (left for until, left in self.stops if until >= end), start=Fraction(1)
            )
            if share * (end - begin) >= repeat:
                break
            repeat -= share * (end - begin)
        return begin + math.ceil(repeat / share) - self.start


class Run:
    """Epochs of which each comes `--after` the one before it."""

    def __init__(self, seed, holdout=0, holdout_by="position"):
        self.seed, self.holdout, self.holdout_by = seed, billionths(holdout), holdout_by
        self.queues = {}

    def epoch(self, sources, epoch, repeats=None, excluded=()):
        """The output. `excluded` has (source, index), and no two sources are equal."""
        is_first, first, chosen, self.spans = not self.queues, 0, [], []
        for source, records in enumerate(sources):
            repeat = billionths(repeats[source]) if repeats else B
            queue = self.queues.setdefault(tuple(records), Queue(epoch * repeat if is_first else 0))
            queue.excluded |= {i for of, i in excluded if of == source}
            span = queue.rest if queue.rest and not repeats else queue.span_for(repeat)
            start, end = queue.start, queue.start + span
            offsets = draws(f"eshuf-mix-1:{self.seed}", range(len(records)))
            for i, draw in enumerate(holdout_draws(records, self.holdout_by)):
                points = [
                    p for p in range(start // B, end // B + 1) if start <= p * B + offsets[i] < end
                ]
                chosen += [
                    (first + k * len(records) + i, queue, (p, i), records[i])
                    for k, p in enumerate(points)
                    if draw >= self.holdout
                    and i not in queue.excluded
                    and (p, i) not in queue.given
                ]
            first += -(-span // B) * len(records)
            self.spans.append((queue, span))
        keys = reference.keys(self.seed, epoch, first)
        self.order = sorted(chosen, key=lambda appearance: keys[appearance[0]])
        return [record for *_, record in self.order]

    def stop(self, position=None):
        """The last epoch has given all its records, or else those before the position."""
        for _, queue, appearance, _ in self.order[:position]:
            queue.given.add(appearance)
        for queue in self.queues.values():
            queue.rest = 0
        for queue, span in self.spans:
            if position is None:
                queue.start += span
            else:
                queue.rest = span
            if position:
                queue.stops.append((queue.start + span, 1 - Fraction(position, len(self.order))))
