"""What bench.interfaces asks of a peer: SOURCE OUTPUT SPILL SEED MEMORY_GB THREADS."""

import sys
import time
from collections.abc import Callable
from pathlib import Path


class PeerJob:
    def __init__(self) -> None:
        source, self.output, self.spill, seed, memory_gb, threads = sys.argv[1:]
        self.files = sorted(map(str, Path(source).iterdir()))
        self.parquet = self.files[0].endswith(".parquet")
        self.seed = int(seed)
        self.memory_bytes = int(memory_gb) * 10**9
        self.threads = int(threads)

    def time(self, shuffle: Callable[[], object]) -> None:
        """Prints the seconds that `shuffle` takes."""
        start = time.monotonic()
        shuffle()
        print(time.monotonic() - start, flush=True)
