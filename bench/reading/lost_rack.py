"""Times the longest wait for a batch when a tenth of the workers fall silent under many ranks.

As in a rack, no segment has both copies on those workers. They are frozen once every rank has its
first batch, when no rank has read ahead yet. Each rank is a process, checks every batch, and
then sleeps for a training step.
"""

import argparse
import json
import mmap
import os
import signal
import time
from collections.abc import Iterator

from bench.common import report
from bench.epoch.cluster import Cluster
from bench.reading import rig as rigs
from bench.reading.rig import Rig

import eshuf  # isort: skip

STEPS, STEP_SECONDS = 120, 0.1


def choose_rack(rig: Rig) -> list[int]:
    """The ids of its processes."""
    holders = [set(segment["holders"]) for segment in rig.listing()["segments"]]
    admin = rig.cluster.environment | {"ESHUF_TOKEN": rig.processes["token"]}
    workers = json.loads(Cluster(rig.cluster.program, admin).call("workers", "--json"))["workers"]
    rack: dict[str, str] = {}
    for worker in workers:
        if len(rack) < len(workers) / 10 and not any(x <= {*rack, worker["url"]} for x in holders):
            rack[worker["url"]] = worker["name"]
    return [x["pid"] for x in rig.processes["workers"] if x["name"] in rack.values()]


def measure(rig: Rig, ranks: int, batch: int, loses: bool) -> report.Figures:
    rig.job().remove()
    epoch = rig.job().wait(all_copies=True)
    rack = choose_rack(rig) if loses else []
    ready = mmap.mmap(-1, ranks)

    def read(rank: int) -> float:
        longest, asked = 0.0, float("inf")
        batches = eshuf.Batches(epoch, batch * ranks, tail="drop", rank=rank, ranks=ranks)
        for step, records in zip(range(STEPS), batches.read(), strict=False):
            longest = max(longest, time.monotonic() - asked)
            if not rig.lines.are(b"".join(records), (step * ranks + rank) * batch, batch):
                raise RuntimeError(f"batch {step} of rank {rank} is wrong")
            if step == 0:
                ready[rank] = 1
                while 0 in ready[:]:
                    time.sleep(0.1)
                for pid in rack * (rank == 0):
                    os.kill(pid, signal.SIGSTOP)
            time.sleep(STEP_SECONDS)
            asked = time.monotonic()
        return longest

    try:
        waits = sorted(rigs.in_processes(read, ranks))
    finally:
        for pid in rack:
            os.kill(pid, signal.SIGCONT)
    return {"frozen": len(rack), "longest_wait": waits[-1], "median_rank": waits[ranks // 2]}


def measure_round(args: argparse.Namespace, rig: Rig) -> Iterator[tuple[str, report.Figures]]:
    for name, loses in ("no fault", False), ("lost rack", True):
        yield name, measure(rig, args.ranks, args.batch, loses)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    rigs.add_arguments(parser)
    parser.set_defaults(workers=40, memory="1GB")
    parser.add_argument("--ranks", type=int, default=1000)
    parser.add_argument("--batch", type=int, default=8, help="records, for each rank")
    rigs.run_rounds(parser.parse_args(), measure_round)


if __name__ == "__main__":
    main()
