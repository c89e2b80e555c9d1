"""Seeded records for the tests. Each begins with its number, so no two are alike."""

import itertools
import random

from harness import write_records

# With NUL among them, random bytes are binary data, which needs `--format lines`.
_AS_TEXT = bytes.maketrans(b"\n\0", b" 0")


def with_sizes(sizes, seed=0):
    """Incompressible lines of these sizes, or as short as their numbers allow."""
    generator = random.Random(seed)
    records = []
    for number, size in enumerate(sizes):
        label = b"%x " % number
        filler = generator.randbytes(max(0, size - len(label) - 1)).translate(_AS_TEXT)
        records.append(label + filler + b"\n")
    return records


def typical(count, seed=0):
    """Log-normal sizes with a mean of 300 bytes."""
    generator = random.Random(seed)
    return with_sizes([int(generator.lognormvariate(5.204, 1)) for _ in range(count)], seed)


def heavy_tailed(total_bytes, largest, seed=0):
    """Pareto sizes, and a third of the bytes in records of exactly the `largest` size."""
    generator = random.Random(seed)
    sizes = [largest] * (total_bytes // 3 // largest)
    left = total_bytes - sum(sizes)
    while left > 0:
        sizes.append(min(largest, int(30 * generator.paretovariate(0.7))))
        left -= sizes[-1]
    generator.shuffle(sizes)
    return with_sizes(sizes, seed)


def prose(count, seed=0, words=40):
    """Lines of words, which shrink to less than half. Each seed has words of its own."""
    generator = random.Random(seed)
    known = [generator.randbytes(generator.randint(1, 5)).hex().encode() for _ in range(100)]
    return [
        b"%x %s\n"
        % (number, b" ".join(generator.choices(known, k=generator.randint(0, 2 * words))))
        for number in range(count)
    ]


def write_split(folder, records, files, seed=0):
    """Cuts the records at random places into that many files, of which some may be empty."""
    generator = random.Random(seed)
    cuts = sorted(generator.randint(0, len(records)) for _ in range(files - 1))
    for number, (begin, end) in enumerate(itertools.pairwise([0, *cuts, len(records)])):
        write_records(folder / f"{number:05}.txt", records[begin:end])
    return folder
