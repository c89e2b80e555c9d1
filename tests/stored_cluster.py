"""What the clusters in tests/stored/ hold. Run as a program, it has build/eshuf write new ones."""

import contextlib
import fcntl
import hashlib
import io
import json
import os
import shutil
import struct
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

from harness import Cluster, hold_port, wait_until, write_records

FOLDER = Path(__file__).parent / "stored"

# etcd's log holds its members' addresses, so these are fixed. They lie just below the ports that
# `cluster up` draws, and whoever uses them holds the last one meanwhile.
FIRST_PORT, GUARD_PORT = 10208, 10239

# More than a page of a blob, and many marks of a segment.
LINES = [b"%d %s\n" % (number, b"x" * (number % 61)) for number in range(6000)]
CSV_HEADER = b"number,text\n"
CSV_ROWS = [b'%d,"one\ntwo"\n' % number for number in range(300)]
SAMPLE_KEYS = ["a", "b", "c"]

# Enough to be compressed, from 0.2.0 on. One is too short to shrink, and one is cut into pieces.
TEXT = [b"%d%s\n" % (number, b" the word %d" % (number % 7) * 200) for number in range(1000)]
TEXT += [b"\n", b"a long record " * 6000 + b"\n"]

# From 0.3.0 on.
DOCUMENTS = [b"document %d %s\n" % (number, b"z" * (number % 50)) for number in range(400)]
HOLDOUT = ["--holdout=0.2", "--holdout-by=content"]
ROW_HOLDOUT = ["--holdout=0.2", "--holdout-by=content:unchecked"]  # The rows have decimals.
MIXTURE = ["--seed=stored", "--repeat=0.5", "--consumed=0.25", *HOLDOUT]

# From format 5 on. Datasets name their files here, so this is fixed too, and guarded as the ports.
SOURCES = Path("/tmp/eshuf-stored-sources")
EOS = 50256
TOKENS = [struct.pack(f"<{n % 37 + 2}H", *range(n, n + n % 37 + 1), EOS) for n in range(200)]
HEADED_ROWS = [b"1,one\n", CSV_HEADER, b"2,two\n"]
CACHED_KEYS = ["x", "y", "z"]
# For each dataset whose files are in SOURCES: its file and its flags. Each has one epoch.
FROM_SOURCES = {
    "tokens": ["tokens.bin", f"--format=tokens:uint16:{EOS}"],
    "megatron": ["megatron.bin"],
    "megatron-in-place": ["megatron.bin", "--in-place"],
    "megatron-cache": ["megatron.bin", "--cache"],
    "headers-kept": ["headed.csv", "--format=csv:keep-headers", "--in-place"],
    "headers-skipped": ["headed.csv", "--format=csv:skip-headers", "--in-place"],
    "headers-cache": ["headed.csv", "--format=csv:keep-headers", "--cache"],
    "samples-cache": ["samples.tar", "--cache"],
    "recoded-cache": ["text.txt", "--cache"],
}

# For the clusters in runs/. Few records, repeated until they outgrow the workers, pack well.
NOISE = [
    hashlib.shake_128(b"%d" % n).digest(10_000).replace(b"\n", b" ") + b"\n" for n in range(10)
]
NOISE_REPEAT = 800
NUMBERS = [b"%d\n" % number for number in range(24_000)]
EXCLUDED = range(0, len(NUMBERS), 2)  # Too many for a manifest.
STOP = 100

# From format 7 on.
KEYED = [b'{"text": "%s", "id": %d}\n' % (b"z" * (n % 50), n) for n in range(400)]
KEPT_RUNS = {
    "named": ["--seed=stored", "--repeat=0.5", "--keep-last=1", "--run=main"],
    "unnamed": ["--seed=stored", "--repeat=0.5", "--keep-last=1"],
}


@contextlib.contextmanager
def guarded():
    """Has the fixed ports and SOURCES to itself.

    A port does not guard SOURCES, since each test process may have a network of its own.
    """
    with SOURCES.with_suffix(".lock").open("a") as lock, contextlib.ExitStack() as ports:
        fcntl.flock(lock, fcntl.LOCK_EX)
        ports.enter_context(hold_port(GUARD_PORT))
        shutil.rmtree(SOURCES, ignore_errors=True)
        try:
            yield
        finally:
            shutil.rmtree(SOURCES, ignore_errors=True)


def tar_of(keys):
    archive = io.BytesIO()
    with tarfile.open(fileobj=archive, mode="w") as tar:
        for key in keys:
            tar.addfile(tarfile.TarInfo(f"{key}.txt"))
    return archive.getvalue()


def start_on_fixed_ports(cluster):
    cluster.up()
    cluster.down()
    for process in cluster.workers + cluster.etcd:
        process.wipe()
    path = cluster.folder / "settings.json"
    bases = [f"127.0.0.1:{FIRST_PORT + 4 * index}" for index in range(3)]
    changes = {"etcd": bases, "coordinators": bases[:2], "rack": "r1"}
    path.write_text(json.dumps(json.loads(path.read_text()) | changes))
    cluster.up()


def fill(cluster, inputs):
    """Returns the names that the cluster has drawn."""

    def add(name, file, records, *flags):
        write_records(inputs / file, records)
        cluster.run("dataset", "add", name, file, *flags, cwd=inputs)

    add("lines", "first.txt", LINES[:4000], "--part=0/2")
    add("lines", "second.txt", LINES[4000:], "--part=1/2")
    add("unfinished", "first.txt", LINES[:100], "--part=0/2")
    add("table", "table.csv", [CSV_HEADER, *CSV_ROWS])
    add("text", "text.txt", TEXT)
    add("samples", "samples.tar", [tar_of(SAMPLE_KEYS)])
    cluster.run("team", "add", "vision", "--max-stored=1GB")
    names = {
        "token": cluster.json("team", "token", "vision", "--read-only")["token"],
        "revoked_token": cluster.json("team", "token", "vision")["token"],
        "lines_job": cluster.shuffle("lines", "--seed=stored", "--epoch=1", "--shards=3"),
        "table_job": cluster.shuffle("table", "--seed=stored", "--keep-last=1"),
        "text_job": cluster.shuffle("text", "lines", "--seed=stored", "--shards=2"),
    }
    for job in ("lines_job", "table_job", "text_job"):
        cluster.run("wait", names[job], "--all-copies")
    cluster.run("share", "job", names["lines_job"], "vision")
    cluster.run("dataset", "rm", "table")
    return names


def fill_with_withheld(cluster, folder):
    names = {}
    for name in "withheld", "kept":
        cluster.run("dataset", "add", name, "-", input=b"".join(LINES[:50]))
        names[f"{name}_job"] = cluster.shuffle(name, "--seed=stored")
        cluster.run("wait", names[f"{name}_job"], "--all-copies")
    names["closed_token"] = cluster.json("team", "add", "closed")["token"]  # From format 7 on.
    cluster.run("backup", folder / "earlier.json")
    for name in "withheld", "kept":
        cluster.run("dataset", "rm", name)
    cluster.down()
    for member in cluster.etcd:
        member.wipe()
    cluster.up()
    cluster.run("restore", folder / "earlier.json")
    cluster.run("dataset", "keep", "kept")
    return names


def recode(cluster, folder, job):
    """Has the cache's blocks and its epoch's segments made again by what seems another zstd."""
    library, code = folder / "other_zstd.so", FOLDER.parent / "faults/other_zstd.c"
    subprocess.run(["clang-19", "-shared", "-fPIC", code, "-o", library], check=True)
    ids = {x["name"]: x["id"] for x in cluster.json("dataset", "list")["datasets"]}
    cluster.down()
    for pattern in f"{ids['recoded-cache']}/block-[0-9]*", f"{job}/s-*":
        for path in cluster.folder.glob(f"worker-*/blobs/{pattern}"):
            path.unlink()
    cluster.environment["LD_PRELOAD"] = library
    cluster.up()
    del cluster.environment["LD_PRELOAD"]
    cluster.run("cat", job)
    wait_until(lambda: cluster.attempt("health").returncode == 0, "the cluster is healthy")
    cluster.down()
    cluster.up()


def fill_from_sources(cluster, folder):
    from token_files import write_megatron  # It needs NumPy.

    write_megatron(SOURCES / "megatron", TOKENS)
    write_records(SOURCES / "tokens.bin", TOKENS)
    write_records(SOURCES / "headed.csv", [CSV_HEADER, *HEADED_ROWS])
    write_records(SOURCES / "samples.tar", [tar_of(CACHED_KEYS)])
    write_records(SOURCES / "text.txt", TEXT)
    for path in SOURCES.iterdir():
        os.utime(path, (1_700_000_000, 1_700_000_000))  # An archive keeps whole seconds exactly.
    shutil.copytree(SOURCES, folder / "sources")
    names = {}
    for name, (file, *flags) in FROM_SOURCES.items():
        cluster.run("dataset", "add", name, SOURCES / file, *flags)
        names[f"{name}_job"] = cluster.shuffle(name, "--seed=stored", "--shards=2")
    names["weighted_job"] = cluster.shuffle(
        "tokens", "--seed=stored", "--weights=1", "--size=1K-tokens"
    )
    for job in names.values():
        cluster.run("wait", job, "--all-copies")
    cluster.run("get", names["megatron_job"], "-o", folder / "megatron")
    names["recoded"] = names.pop("recoded-cache_job")  # Its segments cannot be made again alike.
    recode(cluster, folder, names["recoded"])
    return names


def fill_with_records(cluster, folder):
    names = fill_from_sources(cluster, folder)
    names |= fill_with_withheld(cluster, folder)
    names |= fill(cluster, folder / "inputs")
    cluster.run("dataset", "add", "documents", write_records(folder / "inputs/d.txt", DOCUMENTS))
    names["mixture_job"] = cluster.shuffle("documents", *MIXTURE)
    cluster.run("wait", names["mixture_job"], "--all-copies")
    cluster.run("get", names["mixture_job"], "-o", folder / "mixture")
    shares = [("dataset", "documents"), ("job", names["mixture_job"])]
    for team in ("kept", "ended"):
        cluster.run("team", "add", team, "--root=/data")
        for share in shares:
            cluster.run("share", *share, team)
    names["removed"] = cluster.shuffle("lines", "--seed=removed")
    names["maintenance"] = cluster.json("maintain", "worker-2", "--for=30d")["maintained_until"]
    cluster.run("backup", folder / "backup.json")
    cluster.run("rm", names["removed"])
    for worker in cluster.workers:
        wait_until((worker.dir / "finished").exists, "the worker knows of the removal")
    wait_until(lambda: not any(cluster.folder.glob(f"*/blobs/{names['removed']}")), "it is deleted")
    cluster.run("team", "revoke", "vision", names["revoked_token"])
    cluster.run("team", "set", "ended", "--no-roots")
    for share in shares:
        cluster.run("unshare", *share, "ended")
    return names, ["backup.json", "mixture", "megatron", "sources"]


def fill_with_parquet(cluster, folder):
    from parquet.tables import SEED, of_every_type, write  # It needs pyarrow.

    for part, name in enumerate(["first", "second"]):
        path = write(folder / f"inputs/part={part}/a.parquet", of_every_type(20, first=20 * part))
        cluster.run("dataset", "add", name, path.parent)
    order = ["--seed", SEED, "--shards=2"]
    names = {
        "job": cluster.shuffle("first", "second", *order),
        "holdout_job": cluster.shuffle("first", "second", *order, *ROW_HOLDOUT),
    }
    for job in names.values():
        cluster.run("wait", job, "--all-copies")
    cluster.run("get", names["job"], "-o", folder / "output")
    return names, ["inputs", "output"]


def fill_with_runs(cluster, folder):
    for name, records in ("noise", NOISE), ("numbers", NUMBERS), ("documents", DOCUMENTS):
        write_records(folder / name, records)
        cluster.run("dataset", "add", name, name, "--format=lines", cwd=folder)
    long = write_records(folder / "long", [b"numbers:%d\n" % number for number in EXCLUDED])
    short = write_records(folder / "short", [b"documents:3\n"])
    seed = "--seed=stored"
    names = {
        # With --repeat the records would be the same, but one block makes no waves.
        "woven": cluster.shuffle(*["noise"] * NOISE_REPEAT, seed, "--no-spare"),
        "first": cluster.shuffle("numbers", "documents", seed, "--exclude", long),
        "short": cluster.shuffle("documents", seed, "--exclude", short),
    }
    names["next"] = cluster.shuffle(
        "numbers", seed, "--epoch=1", f"--after={names['first']}:{STOP}"
    )
    cluster.run("dataset", "add", "keyed", write_records(folder / "keyed.jsonl", KEYED))
    names["keyed"] = cluster.shuffle("keyed", seed, "--holdout=0.2", "--holdout-by=column:id")
    for run, flags in KEPT_RUNS.items():
        names[run] = cluster.shuffle("documents", *flags)
    for job in names.values():
        cluster.run("wait", job, "--all-copies")
    (folder / "recipe.json").write_bytes(cluster.run("recipe", names["short"]))
    cluster.run("get", names["named"], "-o", folder / "half")
    cluster.run("backup", folder / "backup.json")
    return names, ["backup.json", "recipe.json", "half"]


def labelled(labels, long):
    """`abba` and `baab` have the same digest. The long records are compressed."""
    ending = b" a long record" * 3000 * long + b"\n"
    return [label.encode() + ending for label in labels * 50]


def fill_with_labels(cluster, folder):
    """Only for 0.2.0, the last release whose digests did not tell the order."""
    for name, long in ("short", False), ("long", True):
        for part, labels in enumerate(["abba", "cddc"]):
            path = write_records(folder / "labels.txt", labelled(labels, long))
            cluster.run("dataset", "add", name, path, f"--part={part}/2")
    cluster.run("dataset", "add", "unfinished", path, "--part=1/2")
    return {}, []


def fill_with_pandas(cluster, folder):
    """Only for 0.2.0, the last release whose exports did not tell their schema."""
    import pandas as pd  # Only this needs it.

    pd.DataFrame({"n": range(9)}).to_parquet(folder / "a.parquet")
    cluster.run("dataset", "add", "frame", folder / "a.parquet")
    job = cluster.shuffle("frame", "--seed=stored", "--shards=2")
    cluster.run("wait", job, "--all-copies")
    cluster.run("export", job, folder / "finished")
    cluster.run("export", job, folder / "unfinished", "--part=0/2")
    return {"job": job}, ["finished", "unfinished"]


def only_what_lasts(member):
    path = Path(member.name)
    if path.suffix in (".pem", ".tmp") or path.name in ("logs", "locks"):
        return None
    return member


def store(archive, fill_cluster):
    """`fill_cluster` returns the names that the cluster has drawn, and the other files to keep."""
    with tempfile.TemporaryDirectory() as temporary:
        folder = Path(temporary)
        cluster = Cluster(folder / "cluster", workers=3, memory="64MB")
        try:
            start_on_fixed_ports(cluster)
            names, files = fill_cluster(cluster, folder)
        finally:
            cluster.down()
        (folder / "names.json").write_text(json.dumps(names))
        with tarfile.open(archive, "x:xz", preset=9) as tar:
            for name in ("cluster", "names.json", *files):
                tar.add(folder / name, name, filter=only_what_lasts)


if __name__ == "__main__":
    [version] = sys.argv[1:]
    with guarded(), contextlib.chdir("/"):  # Datasets note the folder in which they were added.
        store(FOLDER / f"{version}.tar.xz", fill_with_records)
        store(FOLDER / f"parquet/{version}.tar.xz", fill_with_parquet)
        store(FOLDER / f"runs/{version}.tar.xz", fill_with_runs)
