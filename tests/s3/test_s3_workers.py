"""Workers that read and write objects."""

import collections
import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from s3_objects import add_faults, fill, lines, use_credential_process
from s3_server import KEYS
from token_files import documents, index_of

import reference
from eshuf import open_folder
from harness import Eshuf, assert_output, write_records


def test_small_workers_run_a_credential_process(start_cluster, bucket, tmp_path):
    fill(bucket)
    use_credential_process(tmp_path, bucket.server, 3600)
    cluster = start_cluster()
    assert cluster.json("dataset", "add", "data", bucket.url("in"))["read_by"] == "workers"
    cluster.run("export", cluster.shuffle("data", "--seed=1"), bucket.url("out"))


@pytest.mark.sanitized
def test_workers_load_and_export_objects_through_every_fault(s3_cluster, proxy, bucket, tmp_path):
    records = fill(bucket)
    add_faults(proxy)
    assert s3_cluster.json("dataset", "add", "data", bucket.url("in/"))["read_by"] == "workers"
    job = s3_cluster.shuffle("data", "--seed=1", "--shards=2")
    s3_cluster.run("export", job, bucket.url("out"))
    writes = [path for method, path, _ in proxy.requests if method in ("PUT", "POST")]
    assert writes[-1].endswith("/out/_manifest.json")
    out = bucket.download("out/", tmp_path / "out")
    assert_output(out, records, 1, shard_count=2)
    assert json.loads(s3_cluster.run("manifest", job)) == json.loads(
        (out / "_manifest.json").read_bytes()
    )


def test_a_load_outlasts_a_store_that_is_away_for_a_minute(s3_cluster, proxy, bucket):
    records, failed_at = lines(50), []
    bucket.put("in/a.txt", b"".join(records))

    def stay_away_after_the_first_answer(request):
        if not proxy.requests or (failed_at and time.monotonic() > failed_at[0] + 59):
            return None
        failed_at.append(time.monotonic())
        return "lose the answer"

    proxy.requests.clear()
    proxy.meddle = stay_away_after_the_first_answer
    assert s3_cluster.json("dataset", "add", "data", bucket.url("in/"))["records"] == len(records)
    assert failed_at


def test_parts_in_a_large_workers_memory_outlast_every_fault(
    proxy, start_cluster, monkeypatch, bucket, tmp_path
):
    for variable, value in KEYS.items():
        monkeypatch.setenv(variable, value)
    cluster, records = start_cluster(workers=1, memory="512MB"), lines(60_000)
    bucket.put("in/a.txt", b"".join(records))
    cluster.run("dataset", "add", "data", bucket.url("in/"))
    job = cluster.shuffle("data", "--seed=1", "--shards=1")
    add_faults(proxy)
    cluster.run("export", job, bucket.url("out"))
    assert any("partNumber=6" in path for _, path, _ in proxy.requests)
    assert_output(bucket.download("out/", tmp_path / "out"), records, 1, shard_count=1)


def test_workers_read_and_write_megatrons_indexes(s3_cluster, bucket, tmp_path):
    records = documents(25_000, eos=None)
    bucket.put("in/a.bin", b"".join(records))
    bucket.put("in/a.idx", index_of(records))
    assert s3_cluster.json("dataset", "add", "data", bucket.url("in/a"))["read_by"] == "workers"
    s3_cluster.run("export", s3_cluster.shuffle("data", "--seed=1"), bucket.url("out"))
    s3_cluster.run("verify", bucket.url("out"))
    out, shuffled = bucket.download("out/", tmp_path / "out"), reference.shuffle(records, 1)
    assert (out / "shard-00000.bin").read_bytes() == b"".join(shuffled)
    assert (out / "shard-00000.idx").read_bytes() == index_of(shuffled)
    s3_cluster.run("shuffle", bucket.url("in/"), "-o", bucket.url("local"), "--seed=1")
    same = list(open_folder(bucket.url("local"))) == shuffled
    assert same


def test_workers_meet_every_fault_of_a_read_themselves(s3_cluster, proxy, bucket):
    """The client goes round the proxy, or its sample of the records would use the faults up."""
    records = fill(bucket)
    add_faults(proxy)
    direct = s3_cluster.environment | {"AWS_ENDPOINT_URL": f"http://{bucket.server.address}"}
    added = s3_cluster.json("dataset", "add", "data", bucket.url("in/"), env=direct)
    assert added["read_by"] == "workers"
    met = {fault for method, path, fault in proxy.requests if method == "GET" and "/in/" in path}
    assert met == {"throttle", "cut the answer", "lose the answer", None}
    job = s3_cluster.shuffle("data", "--seed=1")
    assert s3_cluster.run("cat", job) == b"".join(reference.shuffle(records, 1))


@pytest.mark.parametrize("command", ["shuffle", "export"])
def test_an_upload_whose_first_answer_was_lost_is_aborted_through_faults(
    s3_cluster, proxy, bucket, tmp_path, command
):
    source = write_records(tmp_path / "a.txt", lines(20_000))
    add_faults(proxy)
    if command == "shuffle":
        s3_cluster.run("shuffle", source, "-o", bucket.url("out"), "--shards=2")
    else:
        s3_cluster.run("dataset", "add", "data", source)
        s3_cluster.run("export", s3_cluster.shuffle("data", "--shards=2"), bucket.url("out"))
    for shard in "out/shard-00000.txt", "out/shard-00001.txt":
        assert ("POST", f"/{bucket.name}/{shard}?uploads=", "lose the answer") in proxy.requests
        assert not bucket.unfinished_uploads(shard)


def test_the_workers_credentials_serve_a_team_only_under_its_roots(s3_cluster, bucket):
    bucket.put("ours/a.txt", b"a\n")
    bucket.put("ours-not/a.txt", b"b\n")
    token = s3_cluster.json("team", "add", "team", "--root", bucket.url("ours"))["token"]
    team = {"env": s3_cluster.environment | {"ESHUF_TOKEN": token}}
    for name, reader in (("ours", "workers"), ("ours-not", "client")):
        assert (
            s3_cluster.json("dataset", "add", name, bucket.url(name), **team)["read_by"] == reader
        )
    job = s3_cluster.json("submit", "ours", "--seed=1", "--wait", **team)["job"]
    assert "root" in s3_cluster.fail("export", job, bucket.url("ours-not/out"), **team)


def test_the_client_reads_what_the_workers_cannot(start_cluster, bucket, tmp_path):
    cluster = start_cluster()
    cluster.environment |= KEYS
    records = fill(bucket)
    assert cluster.json("dataset", "add", "data", bucket.url("in"))["read_by"] == "client"
    cluster.run("get", cluster.shuffle("data", "--seed=1"), "-o", tmp_path / "out")
    assert_output(tmp_path / "out", records, 1)


def test_the_client_reads_an_object_that_needs_more_memory_than_workers_have(s3_cluster, bucket):
    raw_block = (2 << 3 | 1).to_bytes(3, "little") + b"a\n"
    bucket.put("a.txt.zst", b"\x28\xb5\x2f\xfd\x00" + bytes([(27 - 10) << 3]) + raw_block)
    added = s3_cluster.json("dataset", "add", "data", bucket.url("a.txt.zst"))
    assert (added["read_by"], added["records"]) == ("client", 1)


def test_the_client_reads_a_csv_whose_header_is_too_long_for_a_request(s3_cluster, bucket):
    header = b",".join(b"column_%d" % i for i in range(10_000))
    bucket.put("a.csv", header + b"\n" + b"1," * 9999 + b"1\n")
    added = s3_cluster.json("dataset", "add", "data", bucket.url("a.csv"))
    assert (added["read_by"], added["records"]) == ("client", 1)


def test_tls_is_checked_and_fits_in_a_small_worker(
    start_cluster, proxy, bucket, monkeypatch, tmp_path
):
    certificate = proxy.use_tls(tmp_path)
    for variable, value in (KEYS | {"AWS_ENDPOINT_URL": proxy.url}).items():
        monkeypatch.setenv(variable, value)
    assert "certificate" in Eshuf().fail("shuffle", bucket.url(), "-o", tmp_path / "out")

    monkeypatch.setenv("AWS_CA_BUNDLE", str(certificate))
    cluster = start_cluster(workers=1)
    records = lines(60_000)
    bucket.put("in/a.txt", b"".join(records))
    cluster.run("dataset", "add", "first", bucket.url("in"))
    job = cluster.shuffle("first", "--seed=1", "--shards=4")
    cluster.run("export", job, bucket.url("out"), "--compress=zstd")
    assert cluster.json("dataset", "add", "again", bucket.url("out"))["read_by"] == "workers"
    assert cluster.workers[0].peak_rss_bytes() <= 64_000_000


def test_throttling_outlasts_the_attempts_of_a_shuffle_and_of_a_load(
    eshuf, s3_cluster, proxy, bucket, tmp_path
):
    records, refused = lines(100), collections.Counter()

    def meddle(request):
        if request.command == "HEAD" or not request.path.endswith(("a.txt", "-00000.txt")):
            return None
        refused[request.path] += 1
        return "throttle" if refused[request.path] <= 12 else None

    proxy.meddle = meddle
    for folder in "one", "two":
        bucket.put(f"{folder}/a.txt", b"".join(records))
    local = write_records(tmp_path / "local.txt", records)
    with ThreadPoolExecutor() as pool:
        runs = [
            pool.submit(eshuf.json, "shuffle", bucket.url("one"), "-o", tmp_path / "out"),
            pool.submit(s3_cluster.json, "dataset", "add", "data", bucket.url("two")),
        ]
        written = eshuf.attempt("shuffle", local, "-o", bucket.url("out"))
        assert (written.returncode, written.stderr.count("the store is busy")) == (0, 1)
        assert [run.result()["records"] for run in runs] == [100] * 2
    assert [count > 12 for count in refused.values()] == [True] * 3
