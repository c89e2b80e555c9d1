"""The workload's records, and the epoch that they must become. Shares no code with eshuf."""

import hashlib
import random
import subprocess
from collections.abc import Sequence
from functools import lru_cache

Data = tuple[str, int]  # A label, which seeds the records, and about how many bytes they hold.

_RECORD_BYTES_MAX = 200_000
_FILLER = random.Random(0).randbytes(2 * _RECORD_BYTES_MAX).replace(b"\n", b" ")


def count(data: Data) -> int:
    return max(1, data[1] // 1000)


@lru_cache(maxsize=16)
def records(data: Data) -> list[bytes]:
    """Distinct lines of about 1 kB, with a long tail."""
    label = data[0]
    draw = random.Random(label)
    lines = []
    for number in range(count(data)):
        length = min(int(draw.lognormvariate(6.2, 1.2)), _RECORD_BYTES_MAX)
        start = draw.randrange(_RECORD_BYTES_MAX)
        lines.append(b"%s %d %s\n" % (label.encode(), number, _FILLER[start : start + length]))
    return lines


def order(count: int, seed: str, epoch: int) -> list[int]:
    key = hashlib.sha256(f"eshuf-order-1:{epoch}:{seed}".encode()).hexdigest()
    cipher = ["openssl", "enc", "-aes-256-ctr", "-K", key, "-iv", "0" * 32]
    stream = subprocess.check_output(cipher, input=bytes(16 * count))
    return sorted(range(count), key=lambda number: stream[16 * number : 16 * number + 16])


def shards(inputs: Sequence[Data], seed: str, epoch: int, count: int) -> list[list[bytes]]:
    """The records of each shard."""
    lines = [line for data in inputs for line in records(data)]
    output = [lines[number] for number in order(len(lines), seed, epoch)]
    return [output[s * len(lines) // count : (s + 1) * len(lines) // count] for s in range(count)]
