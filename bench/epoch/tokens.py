"""Times documents of tokens against fixed rows, --exclude and --after, and reading in Python.

The documents are passages of `tokens.bin` from `bench.common.real_text`, with lengths as uneven as
those of web pages. Every epoch must have the manifest that `eshuf shuffle` gives, and every batch
the tokens of that folder's shards.
"""

import argparse
import itertools
import json
import multiprocessing
import re
import shutil
import struct
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np

from bench.common import report, workload
from bench.epoch.cluster import Cluster, local_cluster

sys.path.insert(0, str(workload.ROOT / "python"))

import eshuf

EOS = 50256
LENGTH = 2048
RANK_SEQUENCES = 16
INDEXED_ROWS = 200_000
FILES = 8
FORMATS = {
    "rows": f"fixed:{2 * LENGTH}:drop-remainder",
    "tokens": f"tokens:uint16:{EOS}",
    "megatron": "megatron",
}


def write_documents(text: Path, prefix: Path, tokens: int) -> None:
    """Their median is 550 tokens, and their mean 1,000."""
    ids, dice = np.memmap(text, "<u4", "r"), np.random.default_rng()
    lengths = np.minimum(dice.lognormal(6.3, 1.1, tokens // 1000), 500_000).astype("<i4") + 2
    ends = lengths.cumsum(dtype="<i8")
    starts = dice.integers(0, len(ids) - lengths).tolist()
    narrow = ids.astype("<u2")
    stream = np.concatenate([narrow[a : a + n] for a, n in zip(starts, lengths, strict=True)])
    stream[ends - 1] = EOS
    stream.tofile(prefix.with_suffix(".bin"))
    head = b"MMIDIDX\0\0" + struct.pack("<QBQQ", 1, 8, len(ends), len(ends) + 1)
    columns = (lengths, 2 * (ends - lengths), np.arange(len(ends) + 1, dtype="<i8"))
    prefix.with_suffix(".idx").write_bytes(head + b"".join(each.tobytes() for each in columns))


def read_sequences(epoch: eshuf.Epoch, ranks: int) -> tuple[report.Figures, list[int]]:
    """Runs in a process of its own, as rank 0. Also gives the sum of each batch's inputs."""
    size, began = RANK_SEQUENCES * ranks, time.monotonic()
    batches = eshuf.Batches(epoch.sequences(LENGTH), size, tail="drop", rank=0, ranks=ranks)
    sums = [int(batch.inputs.sum()) for batch in batches.read()]
    rate = len(sums) * RANK_SEQUENCES * LENGTH / (time.monotonic() - began)
    peak_kib = re.findall(r"VmHWM:\s*(\d+)", Path("/proc/self/status").read_text())[0]
    return {"million_a_second": rate / 1e6, "peak_mb": int(peak_kib) * 1024 / 1e6}, sums


def read_by_index(epoch: eshuf.Epoch) -> report.Figures:
    """The first rows, as a loader reads them and then one by one."""
    began = time.monotonic()
    batches = itertools.islice(eshuf.Batches(epoch, 32, tail="drop").read(), INDEXED_ROWS // 32)
    ends = [row[-8:] for batch in batches for row in batch]
    between = time.monotonic()
    if [epoch[position][-8:] for position in range(len(ends))] != ends:
        raise RuntimeError("the batches have other rows than their positions")
    return {
        "batched_a_second": len(ends) / (between - began),
        "indexed_a_second": len(ends) / (time.monotonic() - between),
    }


def sums_of_slices(folder: Path) -> list[int]:
    stream = np.concatenate([np.fromfile(path, "<u2") for path in sorted(folder.glob("*.bin"))])
    size = RANK_SEQUENCES * LENGTH
    slices = stream[: (len(stream) - 1) // size * size].reshape(-1, size)
    return list(slices.sum(axis=1, dtype=np.int64).tolist())


def timed(cluster: Cluster, *words: object) -> tuple[float, bytes]:
    began = time.monotonic()
    output = cluster.call(*words)
    return time.monotonic() - began, output


def shuffle_both_ways(
    cluster: Cluster, submitted: list[str], alone: list[str], folder: Path
) -> tuple[str, report.Figures]:
    epoch_s, status = timed(cluster, "submit", *submitted, "--wait", "--json")
    job = json.loads(status)["job"]
    cluster.call("wait", job, "--all-copies")
    one_machine_s, _ = timed(cluster, "shuffle", *alone, "-o", folder)
    if cluster.call("manifest", job) != (folder / "_manifest.json").read_bytes():
        raise RuntimeError("the cluster and one machine give different epochs")
    return job, {"epoch_s": epoch_s, "one_machine_s": one_machine_s}


def measure_changes(
    cluster: Cluster, inputs: list[str], folder: Path, job: str, seed: str
) -> Iterator[tuple[str, report.Figures]]:
    """All these epochs have about as many tokens as the job."""
    records, dice = json.loads(cluster.call("manifest", job))["records"], np.random.default_rng()
    gone = dice.choice(records, records // 100, replace=False)

    def excluding(source: str, path: Path) -> list[str]:
        path.write_text("".join(f"{source}:{number}\n" for number in gone))
        return ["--exclude", str(path)]

    after = ["--after", f"{job}:{records // 2}", "--repeat", "1"]
    rest = ["--after", f"{job}:{records // 100}"]
    changes = [
        ("unchanged", [], []),
        (
            "without a hundredth",
            excluding("tokens", folder.with_name("by-name")),
            excluding(inputs[0], folder.with_name("by-path")),
        ),
        ("the rest after a hundredth", rest, rest),
        ("a whole one after half an epoch", after, after),
    ]
    for index in dice.permutation(len(changes)):
        name, submitted, alone = changes[index]
        order = ["--seed", seed, "--epoch", "1"]
        changed, figures = shuffle_both_ways(
            cluster, ["tokens", *order, *submitted], [*inputs, *order, *alone], folder
        )
        shutil.rmtree(folder)
        cluster.call("rm", changed)
        yield f"tokens, {name}", figures


def measure(
    cluster: Cluster, scratch: Path, name: str, *, reads: bool
) -> Iterator[tuple[str, report.Figures]]:
    inputs = [f"{scratch}/*.bin", "--format", FORMATS[name]]
    seed, folder = workload.fresh_seed(), scratch / "out"
    load, _ = timed(cluster, "dataset", "add", name, *inputs)
    job, figures = shuffle_both_ways(
        cluster, [name, "--seed", seed], [*inputs, "--seed", seed], folder
    )
    locate, _ = timed(cluster, "locate", job, "1000:2024")
    yield name, {"load_s": load, "locate_s": locate} | figures

    client = eshuf.Client(cluster.environment["ESHUF_URL"], cluster.environment["ESHUF_TOKEN"])
    epochs = {"cluster": client.job(job).wait(), "folder": eshuf.open_folder(folder)}
    if reads and name == "rows":
        for place, epoch in epochs.items():
            yield f"rows, {place}", read_by_index(epoch)
    elif reads:
        expected = sums_of_slices(folder)
        for place, epoch in epochs.items():
            for ranks in (1, 8):
                with multiprocessing.get_context("spawn").Pool(1) as pool:
                    figures, sums = pool.apply(read_sequences, (epoch, ranks))
                if sums != expected[: len(expected) // ranks * ranks : ranks]:
                    raise RuntimeError("the batches have other tokens than the shards")
                yield f"{name}, {place}, 1 of {ranks}", figures
    shutil.rmtree(folder)
    if name == "tokens":
        yield from measure_changes(cluster, inputs, folder, job, seed)
    cluster.call("rm", job)
    cluster.call("dataset", "rm", name)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("text", type=Path, help="tokens.bin")
    parser.add_argument("--tokens", type=float, default=2e9)
    parser.add_argument("--eshuf", type=Path, default=workload.ROOT / "build/eshuf")
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--memory", default="3GB")
    parser.add_argument("--copies", type=int)
    parser.add_argument("--dir", type=Path, help="where the input and the cluster's data go")
    parser.add_argument("--warmups", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--no-reading", action="store_true")
    parser.add_argument("--json", action="store_true")
    args = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir=args.dir) as temporary,
        local_cluster(args, (scratch := Path(temporary)) / "cluster") as cluster,
    ):
        files = [(args.text, scratch / str(n), int(args.tokens) // FILES) for n in range(FILES)]
        with multiprocessing.Pool(FILES) as pool:
            pool.starmap(write_documents, files)
        data_bytes = sum(path.stat().st_size for path in scratch.glob("*.bin"))
        runs = report.repeat(
            args.warmups,
            args.rounds,
            lambda: (
                run
                for name in FORMATS
                for run in measure(cluster, scratch, name, reads=not args.no_reading)
            ),
        )
    report.summarise(runs, data_bytes, args.json)


if __name__ == "__main__":
    main()
