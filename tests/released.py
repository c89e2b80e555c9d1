"""Clusters as earlier releases stored them."""

import io
import json
import shutil
import struct
import subprocess
import tarfile
import time
from base64 import b64encode

import mix_reference
import pytest
from nodes import etcd_call

import reference
from harness import Cluster, Eshuf, Team, assert_output, write_records
from stored_cluster import (
    CACHED_KEYS,
    CSV_HEADER,
    CSV_ROWS,
    DOCUMENTS,
    FROM_SOURCES,
    HEADED_ROWS,
    LINES,
    MIXTURE,
    SAMPLE_KEYS,
    SOURCES,
    TEXT,
    TOKENS,
    guarded,
    tar_of,
)

# As the programs of 0.1.0, 0.2.0 and 0.3.0 gave them.
ETAGS = {
    ("lines_job", "manifest"): '"51e9376c-400"',
    ("lines_job", "shards/shard-00001.txt"): '"33138cb1-71436"',
    ("table_job", "shards/shard-00000.csv"): '"1e9c6d39-4102"',
}


@pytest.fixture
def stored(request, tmp_path):
    """A stored cluster that has not been started, with the `names` that it drew."""
    subprocess.run(["tar", "--no-same-owner", "-xf", request.param, "-C", tmp_path], check=True)
    cluster = Cluster(tmp_path / "cluster")
    cluster.names = json.loads((tmp_path / "names.json").read_text())
    with guarded():
        if (tmp_path / "sources").exists():
            shutil.copytree(tmp_path / "sources", SOURCES)
        yield cluster
        cluster.down()


def assert_same_etags(cluster):
    for (job, name), etag in ETAGS.items():
        answer = cluster.request("GET", f"/v1/jobs/{cluster.names[job]}/{name}")
        if answer.status == 307:
            answer = cluster.request("GET", answer.getheader("Location"))
        assert (answer.status, answer.getheader("ETag")) == (200, etag)


def assert_whole_from_format_3(cluster, folder):
    job = cluster.names["mixture_job"]
    mixture = {"repeats": [0.5], "consumed": [0.25], "holdout": 0.2, "holdout_by": "content"}
    assert cluster.run("cat", job) == b"".join(mix_reference.mix([DOCUMENTS], "stored", **mixture))
    assert cluster.shuffle("documents", *MIXTURE) == job
    assert cluster.run("manifest", job) == next(folder.glob("mixture/*manifest.json")).read_bytes()
    assert cluster.json("verify", folder / "mixture")["ok"]
    assert cluster.copies_not_good(job) == 0
    assert cluster.json("audit", job)["ok"]
    new = cluster.run("cat", cluster.shuffle("documents", "--seed=new"))
    assert new == b"".join(reference.shuffle(DOCUMENTS, "new"))

    # The backup still has the shares and the root of the team `ended`.
    for path in ("datasets/documents", f"jobs/{job}"):
        assert json.loads(cluster.request("GET", f"/v1/{path}").body)["shared_with"] == ["kept"]
    roots = {team["name"]: team["roots"] for team in cluster.json("team", "list")["teams"]}
    assert (roots["kept"], roots["ended"]) == (["/data"], [])


def assert_sources_give_their_records(cluster, names, seed):
    """With the seed `stored`, these are the stored epochs. Any other makes new ones."""
    headed = {"headers-skipped": [row for row in HEADED_ROWS if row != CSV_HEADER]}
    for name in names:
        job = cluster.shuffle(name, "--seed", seed, "--shards=2")
        assert (job in cluster.names.values()) == (seed == "stored")
        output = cluster.run("cat", job)
        if name == "samples-cache":
            with tarfile.open(fileobj=io.BytesIO(output)) as tar:
                assert tar.getnames() == [f"{k}.txt" for k in reference.shuffle(CACHED_KEYS, seed)]
        elif name.startswith("headers"):
            rows = reference.shuffle(headed.get(name, HEADED_ROWS), seed)
            assert output == b"".join([CSV_HEADER, *rows])
        else:
            records = TEXT if name == "recoded-cache" else TOKENS
            assert output == b"".join(reference.shuffle(records, seed)), name


def assert_whole_from_format_5(cluster, folder):
    names, tokens = cluster.names, sum(map(len, TOKENS)) // 2
    workers = cluster.json("workers")["workers"]
    assert [worker["rack"] for worker in workers] == ["r1"] * 3
    until = workers[2]["maintained_until"]
    assert until == names["maintenance"] or (until is None and time.time() > names["maintenance"])

    datasets = {each["name"]: each for each in cluster.json("dataset", "list")["datasets"]}
    for name, (file, *flags) in FROM_SOURCES.items():
        found = [datasets[name][field] for field in ("state", "cache", "in_place")]
        assert found == ["ready", "--cache" in flags, "--in-place" in flags]
        assert datasets[name].get("tokens") == (tokens if file.endswith(".bin") else None)
    for seed in "stored", "new":
        assert_sources_give_their_records(cluster, FROM_SOURCES, seed)

    repeats = mix_reference.repeats_for([1], [tokens], 1000)
    weighted = mix_reference.mix([TOKENS], "stored", repeats=repeats)
    assert cluster.run("cat", names["weighted_job"]) == b"".join(weighted)
    assert cluster.json("status", names["tokens_job"])["tokens"] == tokens
    assert cluster.json("verify", folder / "megatron")["ok"]
    cluster.run("get", names["megatron_job"], "-o", folder / "megatron again")
    for path in (folder / "megatron").iterdir():
        name = path.name if path.name != "manifest.json" else "_manifest.json"
        assert (folder / "megatron again" / name).read_bytes() == path.read_bytes()
    for number, shard in enumerate(reference.shards(TOKENS, "stored", 0, 2)):
        index = (folder / f"megatron/shard-{number:05}.idx").read_bytes()
        lengths = struct.unpack_from(f"<{len(shard)}i", index, 34)
        assert lengths == tuple(len(record) // 2 for record in shard)

    assert (datasets["withheld"]["state"], datasets["kept"]["state"]) == ("withheld", "ready")
    assert "is withheld" in cluster.fail("submit", "withheld", "--seed=new")
    jobs = [(names["withheld_job"], "stored"), (cluster.shuffle("kept", "--seed=new"), "new")]
    for job, seed in jobs:
        assert cluster.run("cat", job) == b"".join(reference.shuffle(LINES[:50], seed))


def assert_whole(cluster, folder):
    lines_job, table_job = cluster.names["lines_job"], cluster.names["table_job"]
    trainer = Eshuf(ESHUF_URL=cluster.url, ESHUF_TOKEN=cluster.names["token"])
    trainer.run("get", lines_job, "-o", folder / "stored")
    assert_output(folder / "stored", LINES, "stored", epoch=1, shard_count=3)
    assert "no job" in trainer.fail("status", table_job)
    if "revoked_token" in cluster.names:  # From format 3 on. The backup still has the token.
        revoked = Eshuf(ESHUF_URL=cluster.url, ESHUF_TOKEN=cluster.names["revoked_token"])
        assert "revoked" in revoked.fail("jobs")
    if "removed" in cluster.names:  # From format 4 on. The backup still has the job.
        assert "no job" in cluster.fail("status", cluster.names["removed"])
    assert cluster.run("cat", table_job) == b"".join(
        [CSV_HEADER, *reference.shuffle(CSV_ROWS, "stored")]
    )
    for job in (lines_job, table_job):
        assert cluster.copies_not_good(job) == 0
        assert cluster.json("audit", job)["ok"]
    place = cluster.json("locate", lines_job, reference.order(len(LINES), "stored", 1).index(4500))
    assert (place["record"], place["file"], place["record_in_file"]) == (4500, "second.txt", 500)
    assert cluster.shuffle("lines", "--seed=stored", "--epoch=1", "--shards=3") == lines_job
    datasets = cluster.json("dataset", "list")["datasets"]
    later = ["text"] * ("text_job" in cluster.names)
    latest = ["documents"] * ("mixture_job" in cluster.names)
    names = sorted(dataset["name"] for dataset in datasets)
    fifth = [*FROM_SOURCES, "withheld", "kept"] * ("withheld_job" in cluster.names)
    assert names == sorted(["lines", "samples", *later, *latest, *fifth])
    if token := cluster.names.get("closed_token"):
        assert Team(cluster, "closed", token).request("GET", "/v1/jobs").status == 401
        review = cluster.json("team", "confirm", "closed", "--dry-run")
        assert (review["closed"], len(review["tokens"])) == (True, 1)
    if fifth:
        assert_whole_from_format_5(cluster, folder)
    if latest:
        assert_whole_from_format_3(cluster, folder)
    if later:
        cluster.run("get", cluster.names["text_job"], "-o", folder / "text")
        assert_output(folder / "text", TEXT + LINES, "stored", shard_count=2)
        cluster.run("export", cluster.names["text_job"], folder / "decoded by workers")
        assert_output(folder / "decoded by workers", TEXT + LINES, "stored", shard_count=2)
    cluster.run("dataset", "add", "compressed", write_records(folder / "text.txt", TEXT))
    mixed = cluster.run("cat", cluster.shuffle("compressed", "lines", *later, "--seed=new"))
    assert mixed == b"".join(reference.shuffle(TEXT + LINES + TEXT * len(later), "new"))

    rest = write_records(folder / "rest.txt", LINES[100:200])
    cluster.run("dataset", "add", "unfinished", rest, "--part=1/2")
    cluster.run("get", cluster.shuffle("lines", "unfinished", "--seed=new"), "-o", folder / "new")
    assert_output(folder / "new", LINES + LINES[:200], "new")

    cluster.run("dataset", "add", "twin", write_records(folder / "twin.tar", [tar_of(["b"])]))
    assert "`b`" in cluster.fail("submit", "samples", "twin", "--wait")
    samples = io.BytesIO(cluster.run("cat", cluster.shuffle("samples", "--seed=new")))
    with tarfile.open(fileobj=samples) as tar:
        assert tar.getnames() == [f"{key}.txt" for key in reference.shuffle(SAMPLE_KEYS, "new")]


def add_team_of_0_2_0(cluster, name, root):
    """Its TeamRecord is as 0.2.0 stored it, with the root as it was typed."""

    def text(field, value):
        size = len(value)
        return bytes([field << 3 | 2, size & 127 | 128, size >> 7]) + value

    team = Team(cluster, name, cluster.json("team", "add", name)["token"])
    key = f"catalog/team/{name}".encode()
    record = b"\x08\x01" + text(2, name.encode()) + text(3, bytes(root))
    etcd_call(
        cluster.etcd[0], "kv/put", key=b64encode(key).decode(), value=b64encode(record).decode()
    )
    return team
