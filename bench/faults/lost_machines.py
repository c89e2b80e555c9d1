"""Times an epoch on a bed of real machines while a rack, or a random tenth of them, vanishes.

It runs as bench.epoch.bed does. The victims fall silent and never come back, so the epoch is also
read without them. Every trial begins from a copy of the cluster as it was loaded, and all must give
the same manifest.
"""

import argparse
import os
import random
import shutil
import signal
import time
from collections.abc import Iterator
from pathlib import Path

from bench.common import report
from bench.epoch import bed_machine
from bench.epoch.bed import Bed, parse_arguments, prepare
from bench.epoch.bed_machine import METADATA_HOSTS, Node
from bench.faults.on_machines import signal_children


def copy_node(original: Path, copy: Path) -> None:
    """Blobs never change, so the two may share them."""

    def copy_file(source: str, target: str) -> None:
        (os.link if "blobs" in Path(source).parts else shutil.copy2)(source, target)

    shutil.rmtree(copy, ignore_errors=True)
    shutil.copytree(original, copy, copy_function=copy_file)


def draw_victims(bed: Bed) -> list[int]:
    machines = range(METADATA_HOSTS, len(bed.machines.addresses))
    if bed.args.lose == "rack":
        return list(machines[random.randrange(bed.args.racks) :: bed.args.racks])
    return random.sample(machines, round(len(machines) / 10))


def trial(bed: Bed, node: Node, after_seconds: float) -> report.Figures:
    machines, seed = bed.machines, str(bed.args.data_seed)
    is_victim = machines.index in machines.gather(draw_victims(bed))[0]

    def play() -> str | None:
        if is_victim:
            time.sleep(after_seconds)
            node.process.send_signal(signal.SIGSTOP)
            signal_children(node, "worker", signal.SIGSTOP)
        return bed.submit(node, seed) if machines.first else None

    if bed.args.cache_bytes:
        bed_machine.drop_page_cache()
    try:
        job, used = bed.timed(play)
        return bed.for_each_byte(used) | bed.read_back(node, job, seed)
    finally:
        if is_victim:
            signal_children(node, "worker", signal.SIGKILL)
            node.kill()


def one_round(bed: Bed) -> Iterator[tuple[str, report.Figures]]:
    args = bed.args
    for seconds in args.after:
        for name in args.programs:
            folder = args.dir / "trial"
            copy_node(args.dir / name, folder)
            with bed_machine.running(args, bed.machines, name, folder) as node:
                yield f"{name}, a {args.lose} after {seconds:g} s", trial(bed, node, seconds)
            shutil.rmtree(folder)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--lose", choices=["rack", "tenth"], default="rack")
    parser.add_argument(
        "--after", type=float, nargs="+", default=[5, 25, 48], help="seconds from the submit"
    )
    args = parse_arguments(parser, runs=1)
    bed, runs = prepare(args)
    with bed.small_cache():
        runs |= report.repeat(0, args.runs, lambda: one_round(bed))
    if bed.machines.first:
        report.summarise(runs, bed.data_bytes, args.json)


if __name__ == "__main__":
    main()
