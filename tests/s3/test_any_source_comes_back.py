"""One property: whatever was loaded, the loss of all workers changes no epoch's bytes.

Each seed loads every kind of input once, and draws the rest: how many parts and files there are,
their options and compression, and how the cluster gets at them.
"""

import gzip
import io
import os
import random
import shutil

import numpy as np
import pytest
import token_files
from format_files import npy, tar, tfrecord, zstd
from last_copies import empty
from restoring import lose_metadata, restore_and_confirm
from s3_server import KEYS

import made_up
from harness import BINARY, Team, write_records

SEEDS = range(*map(int, os.environ.get("ESHUF_SOURCE_SEEDS", "0-3").split("-")))

# Each of the next functions gives the flags of one part, and a maker of its files. That is given a
# text that no other file has, and returns the contents by extension.


def texts(draw, mark):
    count = draw.choice([1, 40, 3000])
    return [b"%s %s" % (mark, line[:-1]) for line in made_up.prose(count, draw.randrange(99), 9)]


def lines(draw):
    def make(mark):
        end = draw.choice([b"\n", b"\r\n", b"\n\n"])
        start, last = draw.choice([b"", b"\xef\xbb\xbf"]), draw.choice([b"", end])
        return {"txt": start + end.join(texts(draw, mark)) + last}

    return draw.choice([[], ["--format=lines"]]), make


def jsonl(draw):
    def make(mark):
        end = draw.choice([b"\n", b"\n \n"])
        return {"jsonl": b"".join(b'{"text": "%s"}%s' % (x, end) for x in texts(draw, mark))}

    return draw.choice([[], ["--format=jsonl"]]), make


def table(draw, name="csv", separator=b","):
    option = draw.choice(["", ":skip-headers", ":keep-headers"] + [None] * (name == "csv"))
    end = draw.choice([b"\n", b"\r\n"])

    def make(mark):
        header = b"id%stext" % separator
        rows = [b"%d%s%s" % (n, separator, text) for n, text in enumerate(texts(draw, mark))]
        return {name: end.join([header, *rows, *[header] * bool(option), *rows[:1], b""])}

    return [] if option is None else [f"--format={name}{option}"], make


def tsv(draw):
    return table(draw, "tsv", b"\t")


def documents(draw, **options):
    return token_files.documents(draw.choice([5, 2000]), draw.randrange(1 << 30), **options)


def with_remainder(draw, name, content):
    remainder = draw.choice([b"", b"a\0"])
    flags = [f"--format={name}{':drop-remainder' * bool(remainder)}"]
    return flags, lambda mark: {"bin": content() + remainder}


def tokens(draw):
    return with_remainder(draw, token_files.FORMAT, lambda: b"".join(documents(draw)))


def fixed(draw):
    return with_remainder(draw, "fixed:16", lambda: draw.randbytes(16 * draw.choice([1, 9000])))


def megatron(draw):
    def make(mark):
        records = documents(draw, eos=None)
        return {"bin": b"".join(records), "idx": token_files.index_of(records)}

    return [], make


def arrays(draw):
    def make(mark):
        return {"npy": npy(np.frombuffer(draw.randbytes(24_000), "<i4").reshape(-1, 6))}

    return [], make


def tfrecords(draw):
    return [], lambda mark: {"tfrecord": b"".join(map(tfrecord, texts(draw, mark)[:40]))}


def samples(draw, *flags):
    def make(mark):
        numbered = enumerate(texts(draw, mark)[:300])
        return {"tar": tar((f"{mark.decode()}-{n}.txt", text) for n, text in numbered)}

    return flags, make


def rekeyed(draw):
    return samples(draw, "--format=webdataset:rekey")


def parquet(draw):
    import pyarrow as pa
    import pyarrow.parquet as pq

    wide = draw.choice([pa.string(), pa.large_string()])
    has_labels = draw.choice([False, True])

    def make(mark):
        text = pa.array(map(bytes.decode, texts(draw, mark)), wide)
        labels = range(len(text)) if has_labels else pa.nulls(len(text))
        file = io.BytesIO()
        pq.write_table(pa.table({"text": text, "label": labels}), file, row_group_size=500)
        return {"parquet": file.getvalue()}

    return [], make


KINDS = [lines, jsonl, table, tsv, tokens, fixed, megatron, arrays, tfrecords, samples, rekeyed]
KINDS += [parquet] * BINARY.with_name("eshuf-arrow").exists()
PACKERS = [
    ("", bytes),
    (".gz", gzip.compress),
    (".zst", zstd),
    (".zst", lambda content: zstd(content, "--zstd=wlog=23")),
    (".zst", lambda content: zstd(content, "--long")),
]


def load(team, kind, draw, folder, bucket):
    """Returns what it has drawn."""
    ways = ["cache", "S3 cache", "S3"] + ["under a root", "in place"] * (kind is not parquet)
    way, parts = draw.choice(ways), draw.choice([1, 2, 3])
    is_plain = way == "in place" or kind in (megatron, parquet)
    keeping = ["--cache"] * ("cache" in way) + ["--in-place"] * (way == "in place")
    drawn = [kind.__name__, way]
    for part in draw.sample(range(parts), parts):
        place = f"{kind.__name__}/{part}/"
        flags, make = kind(draw)
        for letter in "abc"[: draw.randint(1, 3)]:
            stem = f"{'pqr'[part]}{letter}"
            suffix, pack = PACKERS[0] if is_plain else draw.choice(PACKERS)
            for extension, content in make(stem.encode()).items():
                drawn.append(name := f"{place}{stem}.{extension}{suffix}")
                if "S3" in way:
                    bucket.put(name, pack(content))
                else:
                    write_records(folder / name, [pack(content)])
        given = bucket.url(place) if "S3" in way else folder / place
        team.run("dataset", "add", kind.__name__, given, f"--part={part}/{parts}", *flags, *keeping)
        drawn += flags
    return drawn


def give_other_times(draw, folder):
    """As if some files were written again with the same bytes."""
    for path in sorted(folder.rglob("*.*")):
        if draw.random() < 0.3:
            path.touch()


@pytest.mark.parametrize("seed", SEEDS)
def test_every_epoch_outlives_all_workers(start_cluster, monkeypatch, bucket, tmp_path, seed):
    def files_of(job):
        shutil.rmtree(tmp_path / "got", ignore_errors=True)
        team.run("get", job, "-o", tmp_path / "got")
        return {path.name: path.read_bytes() for path in (tmp_path / "got").iterdir()}

    def submit(kind):
        return team.json("submit", kind.__name__, "--seed=1", "--no-spare", "--wait")["job"]

    for variable, value in KEYS.items():
        monkeypatch.setenv(variable, value)
    draw, cluster = random.Random(seed), start_cluster(memory="1GB")
    roots = ("--root", tmp_path / "in", "--root", bucket.url())
    team = Team(cluster, "t", cluster.json("team", "add", "t", *roots)["token"])
    drawn = {kind: load(team, kind, draw, tmp_path / "in", bucket) for kind in KINDS}
    jobs = {kind: submit(kind) for kind in KINDS}
    right = {kind: files_of(job) for kind, job in jobs.items()}
    cluster.run("backup", tmp_path / "backup.json")

    def assert_same_epochs():
        for kind, job in jobs.items():
            same = files_of(job) == right[kind]
            assert same, drawn[kind]

    give_other_times(draw, tmp_path / "in")
    empty(cluster, cluster.workers)
    assert_same_epochs()
    if seed % 2 == 1:
        for worker in cluster.workers:
            worker.wipe()
        lose_metadata(cluster)
        restore_and_confirm(cluster, tmp_path / "backup.json")
        assert_same_epochs()
    for job in jobs.values():
        team.run("rm", job)
    jobs = {kind: submit(kind) for kind in KINDS}
    assert_same_epochs()
