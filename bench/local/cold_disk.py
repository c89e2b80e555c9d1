"""Times `eshuf shuffle` on input that is only on disk, and counts the bytes that the disk moves.

It empties the machine's page cache before each run, so it needs root. Every output is audited
against the input.
"""

import argparse
import shutil
import subprocess
import tempfile
from contextlib import nullcontext
from pathlib import Path

from bench.common import report, workload
from bench.epoch import bed_machine
from bench.local.one_machine import measure


def run(args: argparse.Namespace, program: str, source: Path) -> report.Figures:
    output = source.with_name("out")
    shuffle = [program, "shuffle", str(source), "-o", str(output), "--memory", args.memory]
    bed_machine.drop_page_cache()
    with bed_machine.take_memory(int(args.cache_bytes)) if args.cache_bytes else nullcontext():
        before = bed_machine.disk_counters(source)
        figures, _ = measure([*shuffle, "--seed", workload.fresh_seed(), "--json"])
        after = bed_machine.disk_counters(source)
    subprocess.check_output([program, "audit", output, "--input", source])
    shutil.rmtree(output)
    return figures | {f"{name}_gb": (after[name] - before[name]) / 1e9 for name in after}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sample", type=Path, help="a file of records, which is repeated")
    parser.add_argument("--programs", nargs="+", required=True, metavar="NAME=PATH")
    parser.add_argument("--dir", type=Path, required=True, help="on the disk to be measured")
    parser.add_argument("--bytes", type=float, default=2.4e9)
    parser.add_argument("--memory", default="256MB")
    parser.add_argument("--cache-bytes", type=float, help="to leave to eshuf and the page cache")
    parser.add_argument("--runs", type=int, default=3)
    args = parser.parse_args()
    programs = {
        name: str(Path(path).resolve()) for name, path in (p.split("=") for p in args.programs)
    }

    with tempfile.TemporaryDirectory(prefix="eshuf-bench-", dir=args.dir) as folder:
        source = Path(folder, "in")
        source.mkdir()
        copies = round(args.bytes / args.sample.stat().st_size)
        for copy in range(copies):
            shutil.copyfile(args.sample, source / f"{copy:05}{args.sample.suffix}")
        runs = report.repeat(
            0,
            args.runs,
            lambda: ((name, run(args, path, source)) for name, path in programs.items()),
        )
    report.summarise(runs, copies * args.sample.stat().st_size, as_json=False)


if __name__ == "__main__":
    main()
