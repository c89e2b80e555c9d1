"""Times mixtures against plain jobs, on a cluster that it starts and with `eshuf shuffle`.

The sources `a` and `b` are of one size, and `c` of a tenth of that. Each mixture's time is divided
by that of a plain job in the same round: the shuffle of `a`, which has as many bytes of output, or
for the sample that of `a` and `b`. The cluster and the one machine must write the same manifest.
"""

import argparse
import copy
import json
import shutil
import tempfile
import time
from collections.abc import Iterator
from functools import partial
from pathlib import Path

from bench.common import report, workload
from bench.epoch.cluster import Cluster, local_cluster

# A job's sources, its flags, and the plain job that it is compared with.
JOBS = {
    "a": ("a", "", "a"),
    "a and b": ("a b", "", "a and b"),
    "half of two": ("a b", "--repeat 0.5,0.5", "a"),
    "weights": ("a c", "--weights 75,25 --size {size}", "a"),
    "holdout by position": ("a", "--holdout 0.01 --holdout-by position", "a"),
    "holdout by content": ("a", "--holdout 0.01 --holdout-by content", "a"),
    "sample": ("a b", "--repeat 0.01,0.01", "a and b"),
}


def on_cluster(cluster: Cluster, sources: list[str], flags: list[str]) -> tuple[float, bytes]:
    began = time.monotonic()
    job = json.loads(cluster.call("submit", *sources, *flags, "--no-spare", "--wait", "--json"))
    seconds = time.monotonic() - began
    manifest = cluster.call("manifest", job["job"])
    cluster.call("rm", job["job"])
    return seconds, manifest


def alone(cluster: Cluster, inputs: list[Path], flags: list[str], out: Path) -> tuple[float, bytes]:
    began = time.monotonic()
    cluster.call("shuffle", *inputs, *flags, "-o", out)
    seconds = time.monotonic() - began
    manifest = (out / "_manifest.json").read_bytes()
    shutil.rmtree(out)
    return seconds, manifest


def measure_round(
    cluster: Cluster, folder: Path, size: int
) -> Iterator[tuple[str, report.Figures]]:
    seconds: dict[tuple[str, str], float] = {}
    for name, (sources, words, plain) in JOBS.items():
        flags = [*words.format(size=size).split(), "--seed", workload.fresh_seed()]
        inputs = [folder / source for source in sources.split()]
        seconds[name, "alone"], expected = alone(cluster, inputs, flags, folder / "out")
        before = cluster.workers()
        seconds[name, "cluster"], manifest = on_cluster(cluster, sources.split(), flags)
        seconds[name, "workers_cpu"] = sum(
            now["cpu_seconds"] - then["cpu_seconds"]
            for then, now in zip(before, cluster.workers(), strict=True)
        )
        if manifest != expected:
            raise RuntimeError(f"{name}: the cluster and `eshuf shuffle` differ")
        kinds = ("cluster", "workers_cpu", "alone")
        if name == plain:
            yield name, {f"{kind}_seconds": seconds[name, kind] for kind in kinds}
        else:
            yield (
                name,
                {f"{kind}_ratio": seconds[name, kind] / seconds[plain, kind] for kind in kinds},
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    workload.add_arguments(parser)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--memory", default="1GB")
    parser.add_argument("--copies", type=int, default=1)
    args = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir=args.dir) as name,
        local_cluster(args, Path(name) / "cluster") as cluster,
    ):
        folder = Path(name)
        sizes: list[int] = []
        for source, part in (("a", 1), ("b", 1), ("c", 10)):
            shape = copy.copy(args)
            shape.records //= part
            shape.data_seed += len(sizes)
            sizes.append(workload.Workload(shape).generate(folder / source))
            cluster.call("dataset", "add", source, folder / source)
        runs = report.repeat(
            args.warmups, args.runs, partial(measure_round, cluster, folder, sizes[0])
        )
    report.summarise(runs, sizes[0], args.json)


if __name__ == "__main__":
    main()
