"""The mixture `eshuf-mix-1`, written plainly from its definition and sharing no code with eshuf."""

import hashlib
import math
import zlib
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
    return draws("eshuf-holdout-2", (len(each) * 2**32 + zlib.crc32(each) for each in records))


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
