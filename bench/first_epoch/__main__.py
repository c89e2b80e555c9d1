"""Times a first epoch, from the input's files to shards in the same place, beside its floor.

The floor fetches each file, decodes it and writes it once, with curl, zstd, libdeflate or pyarrow.
The place `s3` is a MinIO on this machine, and all files lie in memory. The ways are:

  cluster  `eshuf shuffle --cluster`, on a new cluster
  cache    `dataset add --cache`, a job without spare copies, and `export`
  stored   the same with the default copies
  shuffle  `eshuf shuffle`, without a cluster

Beside the plain formats, `one.gz` and `one.zst` are one large file, `small-files` 100,000 files,
`tiny` lines of 8 bytes, `wide` Parquet of 200 columns, `lists` Parquet of token ids, and `images`
tar. Every output is read back by `eshuf verify`, must have the input's count of records, and must
have the same shards in all ways. The last line is the worst median ratio to the floor.
Needs the files of `bench.common.real_text`.
"""

import argparse
import itertools
import json
import os
import random
import secrets
import statistics
import sys
import tempfile
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from bench.common import report
from bench.common.workload import BUILD, fresh_seed
from bench.epoch.cluster import Cluster, local_cluster
from bench.faults.with_store import timed
from bench.first_epoch import shapes
from bench.first_epoch.places import Files, Place, Store
from bench.interfaces.inputs import remove
from bench.interfaces.limits import CORES
from bench.interfaces.meter import busy_seconds
from checker.bucket import Bucket
from checker.daemon import Daemon


def measure(place: Place, steps: dict[str, Callable[[], object]]) -> report.Figures:
    """CPU-seconds are those of all processes on these cores, the store's too."""
    busy = busy_seconds()
    times = {f"{name}_seconds": timed(step) for name, step in steps.items()}
    cpu_a_gb = 1e9 * (busy_seconds() - busy) / sum(place.source.plain_bytes.values())
    return {"seconds": sum(times.values()), "cpu_a_gb": cpu_a_gb} | (
        times if len(times) > 1 else {}
    )


def one_epoch(args: argparse.Namespace, place: Place, way: str, seed: str) -> report.Figures:
    source, output = [f"{place.root}/in/", *place.source.flags], f"{place.root}/out"
    order = [f"--seed={seed}", f"--shards={2 * CORES}"]
    if way == "shuffle":
        memory = f"--memory={args.memory_gb * 1000:.0f}MB"
        call = partial(Cluster(args.eshuf, dict(os.environ)).call, "shuffle", *source, *order)
        return measure(place, {"shuffle": partial(call, "-o", output, memory)})
    with (
        tempfile.TemporaryDirectory("", "eshuf-bench-", args.dir) as folder,
        local_cluster(args, Path(folder)) as cluster,
    ):
        if way == "cluster":
            call = partial(cluster.call, "shuffle", *source, *order, "-o", output, "--cluster")
            return measure(place, {"shuffle": call})
        cache, no_spare = (["--cache"], ["--no-spare"]) if way == "cache" else ([], [])
        submit = partial(cluster.call, "submit", "data", *order, *no_spare, "--wait")
        jobs: list[str] = []
        steps: dict[str, Callable[[], object]] = {
            "load": partial(cluster.call, "dataset", "add", "data", *source, *cache),
            "job": lambda: jobs.append(submit().decode().strip()),
            "export": lambda: cluster.call("export", *jobs, output),
        }
        return measure(place, steps)


def checked_shards(args: argparse.Namespace, place: Place) -> tuple[tuple[object, ...], ...]:
    Cluster(args.eshuf, dict(os.environ)).call("verify", f"{place.root}/out")
    try:
        manifest = place.read("out/_manifest.json")
    except OSError:  # The releases with which we compare have another name for it.
        manifest = place.read("out/manifest.json")
    shards = json.loads(manifest)["shards"]
    if sum(shard["records"] for shard in shards) != place.source.records:
        raise RuntimeError("the output has another count of records than the input")
    return tuple((shard["records"], shard["bytes"], shard["crc32"]) for shard in shards)


def run_round(
    args: argparse.Namespace, shape: str, places: dict[str, Place]
) -> Iterator[tuple[str, report.Figures]]:
    seed, outputs = fresh_seed(), set()
    for name, place in places.items():
        floor = measure(place, {"copy": place.copy})
        place.remove_output()
        yield f"{shape}, {name}, floor", floor
        for way, program in itertools.product(args.ways, args.programs):
            turn = argparse.Namespace(**vars(args), eshuf=program)
            figures = one_epoch(turn, place, way, seed)
            outputs.add(checked_shards(turn, place))
            place.remove_output()
            if len(outputs) > 1:
                raise RuntimeError(f"{way} by {program} gave other shards for seed {seed}")
            label = f"{shape}, {name}, {way}" + f", {program}" * (len(args.programs) > 1)
            yield label, {"times_the_floor": figures["seconds"] / floor["seconds"]} | figures


def run_shape(args: argparse.Namespace, shape: str) -> float:
    """Returns the worst median ratio to the floor."""
    with ExitStack() as stack:
        folder = Path(
            stack.enter_context(tempfile.TemporaryDirectory("", "eshuf-bench-", args.dir))
        )
        source = shapes.make(
            shape, folder / "in", args.bytes, args.files, args.text, args.data_seed
        )
        stack.callback(remove, source.folder)
        places: dict[str, Place] = {"files": Files(source)} if "files" in args.places else {}
        if "s3" in args.places:
            host = f"127.{random.randrange(1, 128)}.{random.randrange(256)}.1"
            bucket, minio = (
                Bucket(host, secrets.token_hex(16), listen=host),
                Daemon(folder, "minio"),
            )
            stack.callback(minio.kill)
            bucket.serve(minio, args.minio, folder / "minio")
            os.environ |= bucket.environment
            places["s3"] = Store(source, bucket, folder / "minio")
        runs = report.repeat(args.warmups, args.runs, partial(run_round, args, shape, places))
    report.summarise(runs, sum(source.plain_bytes.values()), args.json)
    ways = (repeats for repeats in runs.values() if "times_the_floor" in repeats[0])
    return max(statistics.median(run["times_the_floor"] for run in repeats) for repeats in ways)


def main() -> None:
    parser = argparse.ArgumentParser(
        "python -m bench.first_epoch",
        description=__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    add("--shapes", nargs="+", choices=shapes.SHAPES, default=["jsonl.zst"])
    add("--places", nargs="+", choices=["s3", "files"], default=["s3"])
    add("--ways", nargs="+", choices=["cluster", "cache", "stored", "shuffle"], default=["cluster"])
    add("--eshuf", dest="programs", nargs="+", type=Path, default=[BUILD / "eshuf"], help="in turn")
    add("--text", type=Path, default=Path("text"), help="the folder that real_text has made")
    add("--bytes", type=float, default=CORES * 3e9 / 16, help="before any compression")
    add("--files", type=int, default=4 * CORES)
    add("--workers", type=int, default=4)
    add(
        "--memory-gb", type=float, default=max(0.75 * CORES, 4), help="of all workers, or `shuffle`"
    )
    add("--runs", type=int, default=3)
    add("--warmups", type=int, default=1)
    add("--json", action="store_true", help="print every run's figures as JSON")
    add("--dir", type=Path, default=Path("/dev/shm"), help="for all files")
    add("--data-seed", type=int, default=secrets.randbits(32))
    add("--minio", type=Path, default=Path(sys.executable).with_name("minio"))
    args = parser.parse_args()
    args.memory, args.copies = f"{args.memory_gb * 1000 / args.workers:.0f}MB", None
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        del os.environ[name]
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    os.environ["PATH"] = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
    print(f"{max(run_shape(args, shape) for shape in args.shapes):.2f}")


if __name__ == "__main__":
    main()
