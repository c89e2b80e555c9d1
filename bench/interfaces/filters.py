"""Counts the CPU-seconds that --where adds to a load, and to the local command.

Each filter reads two fields that stand after the text. The one that keeps all is the worst case,
since a record that is left out is neither compressed nor stored.
"""

import argparse
import json
import os
import random
import resource
import shutil
import statistics
import tempfile
from pathlib import Path

import pyarrow.json
import pyarrow.parquet

from bench.common import workload
from bench.epoch.cluster import Cluster, local_cluster

# Each with the lowest score that it keeps.
FILTERS = {"none": None, "keeps all": 0.0, "keeps half": 0.5}


def write_inputs(folder: Path, total_bytes: int, text_bytes: int) -> list[float]:
    """The texts are pieces of Python's own library, so they have escapes. Returns the scores."""
    files = sorted(Path(os.__file__).parent.glob("*.py"))
    corpus = "".join(path.read_text(errors="replace") for path in files)
    scores = []
    with (folder / "in.jsonl").open("w") as file:
        while total_bytes > 0:
            start = random.randrange(len(corpus))
            text = corpus[start : start + int(random.expovariate(1 / text_bytes))]
            scores.append(round(random.random(), 4))
            row = {"id": len(scores), "text": text, "lang": "en", "score": scores[-1]}
            total_bytes -= file.write(json.dumps(row) + "\n")
    table = pyarrow.json.read_json(folder / "in.jsonl")
    pyarrow.parquet.write_table(table, folder / "in.parquet", row_group_size=10_000)
    return scores


def cpu_seconds(cluster: Cluster) -> float:
    """Of the commands and the workers. These are too small to start helpers for Parquet."""
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    workers = sum(worker["cpu_seconds"] for worker in cluster.workers())
    return float(usage.ru_utime + usage.ru_stime + workers)


def measure(cluster: Cluster, way: str, source: Path, lowest: float | None, kept: int) -> float:
    name, output = f"d{workload.fresh_seed()}", source.with_name("out")
    words = ["dataset", "add", name] if way == "load" else ["shuffle", "--seed=1", f"-o{output}"]
    if lowest is not None:
        words.append(f"--where=lang = 'en' and score >= {lowest}")
    before = cpu_seconds(cluster)
    result = json.loads(cluster.call(*words, source, "--json"))
    seconds = cpu_seconds(cluster) - before
    if result["records"] != kept:
        raise RuntimeError(f"{result['records']} records were kept, not {kept}")
    if way == "load":
        cluster.call("dataset", "rm", name)
    else:
        shutil.rmtree(output)
    return seconds


def compare(cluster: Cluster, way: str, source: Path, scores: list[float], runs: int) -> None:
    found: dict[str, list[float]] = {name: [] for name in FILTERS}
    for name, lowest in list(FILTERS.items()) * runs:
        kept = sum(score >= (lowest or 0) for score in scores)
        found[name].append(measure(cluster, way, source, lowest, kept))
    for name, all_seconds in found.items():
        median = statistics.median(all_seconds)
        spread = f"{median:.2f} ({min(all_seconds):.2f} to {max(all_seconds):.2f})"
        ratio = f"{median / statistics.median(found['none']):.2f}"
        print(way, source.suffix[1:], name, spread, ratio, sep=" | ", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--eshuf", type=Path, default=workload.BUILD / "eshuf")
    parser.add_argument("--dir", type=Path, default=Path("/dev/shm"), help="for all files")
    parser.add_argument("--bytes", type=int, default=400_000_000)
    parser.add_argument("--text-bytes", type=int, default=3000, help="the mean of a record")
    parser.add_argument("--ways", nargs="+", choices=["load", "local"], default=["load", "local"])
    parser.add_argument("--runs", type=int, default=3)
    parser.set_defaults(workers=3, memory="128MB", copies=None)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=args.dir) as folder:
        scores = write_inputs(Path(folder), args.bytes, args.text_bytes)
        print("way | format | filter | CPU-seconds (range) | against none")
        with local_cluster(args, Path(folder, "cluster")) as cluster:
            for way in args.ways:
                for name in "in.jsonl", "in.parquet":
                    compare(cluster, way, Path(folder, name), scores, args.runs)


if __name__ == "__main__":
    main()
