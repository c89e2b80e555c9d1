"""Times processes of jax.distributed that read a small and a large epoch from a cluster.

`arrays` makes a global array of each batch, `records` only reads, and `resumed` reads from a
bookmark of the epoch's middle. Seconds are those of the slowest process, from opening the job, and
CPU-seconds those of all. Each process's records are compared by their CRC with the checked epoch.
Needs `scripts/tools jax`.
"""

import argparse
import json
import socket
import subprocess
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from bench.common import report, workload
from bench.reading import rig as rigs
from bench.reading.rig import Rig

PATIENCE_SECONDS = 3600


def run_processes(args: argparse.Namespace, rig: Rig) -> list[Any]:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = f"127.0.0.1:{probe.getsockname()[1]}"
    own = {"PYTHONPATH": str(workload.ROOT / "python"), "JAX_PLATFORMS": "cpu"}
    command = [args.python, "-m", "bench.reading.jax_process", rig.job().name, address]
    command += [str(args.batch * args.processes), str(args.processes)]
    options: Any = {"env": rig.cluster.environment | own, "cwd": workload.ROOT}
    processes = [
        subprocess.Popen([*command, str(number)], stdout=subprocess.PIPE, **options)
        for number in range(args.processes)
    ]
    try:
        printed = [each.communicate(timeout=PATIENCE_SECONDS)[0] for each in processes]
    finally:
        for each in processes:
            each.kill()
    if any(each.returncode for each in processes):
        raise RuntimeError("a process has failed")
    return [json.loads(each.splitlines()[-1]) for each in printed]


def measure_round(args: argparse.Namespace, rig: Rig) -> Iterator[tuple[str, report.Figures]]:
    said = run_processes(args, rig)
    count = args.records // (args.batch * args.processes)
    for way in said[0]:
        steps = range(count // 2 if way == "resumed" else 0, count)
        for process, ways in enumerate(said):
            crc = 0
            for step in steps:
                first = (step * args.processes + process) * args.batch
                crc = zlib.crc32(rig.lines.part(first, args.batch), crc)
            if ways[way].pop("crc") != crc:
                raise RuntimeError(f"the records of process {process} are wrong in `{way}`")
        figures = {
            name: (sum if name == "cpu_seconds" else max)(ways[way][name] for ways in said)
            for name in said[0][way]
        }
        records = len(steps) * args.batch * args.processes
        yield f"{args.records}: {way}", figures | {"records_a_second": records / figures["seconds"]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    rigs.add_arguments(parser)
    parser.set_defaults(workers=2, memory="1GB")
    parser.add_argument("--counts", nargs="+", type=int, default=[2000, 4_000_000], help="records")
    parser.add_argument("--processes", type=int, default=2)
    parser.add_argument("--batch", type=int, default=256, help="of one process")
    parser.add_argument("--python", type=Path, default=workload.BUILD / "jax/bin/python")
    args = parser.parse_args()
    for count in args.counts:
        rigs.run_rounds(argparse.Namespace(**vars(args) | {"records": count}), measure_round)


if __name__ == "__main__":
    main()
