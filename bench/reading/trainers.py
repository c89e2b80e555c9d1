"""Times ranks that read an epoch with the Python package, and what that costs the cluster.

Each rank is a process, and compares every batch with the checked epoch inside the timed loop.
As in training, no rank gets far ahead: they wait for each other after every 8 MB of global batches.
"""

import argparse
import mmap
import time
from collections.abc import Iterator
from typing import NamedTuple

from bench.common import report
from bench.reading import rig as rigs
from bench.reading.rig import Rig

import eshuf  # isort: skip

LEAD_BYTES = 8e6


class Reading(NamedTuple):
    began: float
    ended: float
    cpu_seconds: float
    requests: int


def measure(rig: Rig, ranks: int, batch: int, readers: int) -> report.Figures:
    """Only the first `readers` of the ranks read."""
    rig.job().remove()  # So that no worker has any of the epoch in its cache.
    epoch = rig.job().wait(all_copies=True)
    steps = len(epoch) // (ranks * batch)
    size = len(rig.lines.text) * steps * ranks * batch / len(epoch)
    lead = max(1, round(steps * LEAD_BYTES / size))
    done = memoryview(mmap.mmap(-1, 4 * readers)).cast("I")

    def read(rank: int) -> Reading:
        requests: list[None] = []
        rigs.watch_requests(lambda *_: requests.append(None))
        if ranks == 1:
            rig.lines.map_all()
        began = time.monotonic()
        batches = eshuf.Batches(epoch, batch * ranks, tail="drop", rank=rank, ranks=ranks)
        for step, records in zip(range(steps), batches.read(), strict=True):
            if not rig.lines.are(b"".join(records), (step * ranks + rank) * batch, batch):
                raise RuntimeError(f"batch {step} of rank {rank} is wrong")
            done[rank] = step
            while step % lead == 0 and min(done) < step - lead:
                time.sleep(readers / 20_000)
        return Reading(began, time.monotonic(), time.process_time(), len(requests))

    with rig.metered() as spent:
        readings = rigs.in_processes(read, readers)
    seconds = max(x.ended for x in readings) - min(x.began for x in readings)
    gigabytes = size * readers / ranks / 1e9
    return {
        "gb_a_second": gigabytes / seconds,
        "cluster_cpu_a_gb": sum(spent.values()) / gigabytes,
        "workers_cpu_a_gb": spent["workers"] / gigabytes,
        "ranks_cpu_a_gb": sum(x.cpu_seconds for x in readings) / gigabytes,
        "kb_a_request": gigabytes * 1e6 / sum(x.requests for x in readings),
    }


def measure_round(args: argparse.Namespace, rig: Rig) -> Iterator[tuple[str, report.Figures]]:
    for shape in args.shapes:
        readers, _, world = shape.rpartition("of")
        ranks, batch = map(int, world.split("x"))
        yield shape, measure(rig, ranks, batch, int(readers or ranks))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    rigs.add_arguments(parser)
    parser.add_argument(
        "--shapes",
        nargs="+",
        default=["1x256", "8x256", "512x4"],
        help="ranks x records a step; with 1of64x16, one of those ranks reads alone",
    )
    rigs.run_rounds(parser.parse_args(), measure_round)


if __name__ == "__main__":
    main()
