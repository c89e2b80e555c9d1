"""Times eshuf, Spark and Ray Data in turn on the same machines, with one copy of the output.

Run it with the peers' Python (see install) on every machine at once, with the same arguments but
for --index. The first machine prints the results. Every machine gets all of the input under --dir,
which stands in for storage that is local to any task; outputs and spills go there too. Only eshuf
syncs. Ray listens on all of a machine's addresses and asks for no password: use a closed network.
"""

import argparse
import os
import shutil
import time
from collections.abc import Iterator
from contextlib import nullcontext
from pathlib import Path

from bench.common import report, workload
from bench.common.machines import Machines
from bench.epoch import bed_machine
from bench.peers.engines import Engine, Eshuf, Ray, Spark, data_of

ENGINES: dict[str, type[Eshuf | Spark | Ray]] = {"eshuf": Eshuf, "spark": Spark, "ray": Ray}
ENTRIES = ["eshuf:large", "eshuf:small", "spark:raw", "spark:lz4", "ray:pull", "ray:push"]
FIRST_EPOCHS = ["eshuf:cache", "eshuf:in-place"]  # Their times include the load.

# So that no run starts amid the last one's clean-up, or on memory that it has just freed.
REST_SECONDS = 3

# The first machine keeps so much more than --cache-bytes, for Spark's master and driver.
DRIVER_BYTES = 2e9


def time_once(engine: Engine) -> report.Figures:
    machines = engine.machines
    os.sync()
    if engine.args.cache_bytes:
        bed_machine.drop_page_cache()
    time.sleep(REST_SECONDS)
    seed = machines.gather(workload.fresh_seed())[0]
    start = time.monotonic()
    if machines.first:
        engine.shuffle(seed)
    seconds = machines.gather(time.monotonic() - start)[0]
    engine.check_and_remove(seed)
    return {"seconds": seconds}


def take_turn(
    args: argparse.Namespace, machines: Machines, entry: str
) -> Iterator[tuple[str, report.Figures]]:
    """The engines do not fit in memory together, so each starts afresh and then has its runs."""
    name, form = entry.split(":")
    files = sorted((args.dir / "in").iterdir())
    if not args.cache_bytes:
        for file in files:
            file.read_bytes()  # Into the page cache.
    with ENGINES[name](args, machines, files) as engine:
        if figures := engine.start(form):
            yield f"{entry}, before any job", figures
        for run in range(-args.warmups, args.runs):
            yield entry + ", warm-up" * (run < 0), time_once(engine)
        machines.gather()
    machines.gather()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    workload.add_arguments(parser)
    parser.set_defaults(dir=Path("/var/tmp/eshuf-peers"))
    parser.add_argument("--hosts", required=True, help="all machines, with commas")
    parser.add_argument("--index", type=int, required=True, help="this machine's place in them")
    parser.add_argument("--entries", nargs="+", default=ENTRIES, choices=ENTRIES + FIRST_EPOCHS)
    parser.add_argument("--sample", type=Path, help="real lines, of which each file is a copy")
    parser.add_argument("--rounds", type=int, default=2, help="turns that each entry gets")
    parser.add_argument("--memory-gb", type=float, default=5, help="of each machine's engine")
    parser.add_argument("--cache-bytes", type=float, help="for engine and cold cache; else warm")
    parser.add_argument("--partitions-a-core", type=int, default=4, help="for Spark")
    args = parser.parse_args()
    hosts = args.hosts.split(",")
    if args.files % len(hosts):
        parser.error("--files must be a multiple of the number of hosts")

    machines = Machines(hosts, args.index)
    args.data_seed = machines.gather(args.data_seed)[0]
    args.dir.mkdir()
    data_bytes = data_of(args).generate(args.dir / "in")
    bytes_left = args.cache_bytes and int(args.cache_bytes + machines.first * DRIVER_BYTES)
    with bed_machine.take_memory(bytes_left) if bytes_left else nullcontext():
        runs = report.repeat(
            0,
            args.rounds,
            lambda: (run for entry in args.entries for run in take_turn(args, machines, entry)),
        )
    shutil.rmtree(args.dir)
    if machines.first:
        report.summarise(runs, data_bytes, args.json)


if __name__ == "__main__":
    main()
