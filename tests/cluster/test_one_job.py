"""Caches of objects in a real S3 server, and the guide to a cluster for one job."""

import gzip
import os
import re
import subprocess
import uuid

import pytest
from s3_server import ACCESS_KEY, SECRET_KEY, Bucket, Proxy, is_setting

import made_up
import reference
from harness import BINARY, ROOT, Eshuf, assert_output, wait_until

KEYS = {"AWS_ACCESS_KEY_ID": ACCESS_KEY, "AWS_SECRET_ACCESS_KEY": SECRET_KEY}
RECORDS = made_up.typical(200_000)
FILES = 20  # Of 3 MB. A unit has three.


@pytest.fixture
def bucket(minio):
    bucket = Bucket(minio, f"test-{uuid.uuid4()}")
    each = len(RECORDS) // FILES
    for number in range(FILES):
        text = b"".join(RECORDS[number * each : (number + 1) * each])
        bucket.put(f"in/{number:02}.txt.gz", gzip.compress(text, 0))
    return bucket


@pytest.fixture(autouse=True)
def proxy(minio, monkeypatch, tmp_path):
    """Every process that a test starts has the proxy as its endpoint, and credentials."""
    with Proxy(minio.address) as proxy:
        for variable in [name for name in os.environ if is_setting(name)]:
            monkeypatch.delenv(variable)
        settings = {"HOME": str(tmp_path), "AWS_ENDPOINT_URL": proxy.url, **KEYS}
        for variable, value in (settings | {"AWS_EC2_METADATA_DISABLED": "true"}).items():
            monkeypatch.setenv(variable, value)
        yield proxy
        proxy.shutdown()


def add(cluster, bucket):
    """Its arguments and options. The client goes round the proxy, which then sees only workers."""
    direct = cluster.environment | {"AWS_ENDPOINT_URL": f"http://{bucket.server.address}"}
    return ("dataset", "add", "data", bucket.url("in/"), "--cache"), {"env": direct}


def files_read(proxy):
    """Since the last call."""
    requests, proxy.requests = proxy.requests, []
    return {path.rpartition("/")[2] for method, path, _ in requests if method == "GET"}


def test_the_guide(bucket, tmp_path):
    guide = (ROOT / "docs" / "one-job.md").read_text()
    script = "\n".join(re.findall(r"```sh\n(.*?)```", guide, re.DOTALL))
    names = {"DIR": tmp_path / "cluster", "IN": bucket.url("in/"), "OUT": bucket.url("out")}
    eshuf = Eshuf(PATH=f"{BINARY.parent}:{os.environ['PATH']}", **names)
    try:
        subprocess.run(["bash", "-euc", script], env=eshuf.environment, check=True)
    finally:
        eshuf.attempt("cluster", "down", "--dir", names["DIR"])
    assert_output(bucket.download("out/", tmp_path / "out"), RECORDS, 42)


def test_only_the_files_of_a_lost_worker_are_read_again(start_cluster, proxy, bucket):
    cluster = start_cluster(workers=4)
    arguments, options = add(cluster, bucket)
    cluster.run(*arguments, **options)
    assert len(files_read(proxy)) == FILES
    lost = cluster.workers[0]
    units = {path.name.split("-")[2] for path in lost.dir.glob("blobs/*/block-0-*")}
    lost.kill()
    jobs = [cluster.json("submit", "data", "--seed", seed)["job"] for seed in range(3)]
    for job in jobs:
        cluster.run("wait", job)
    assert 0 < len(files_read(proxy)) <= 3 * len(units) < FILES
    assert cluster.run("cat", jobs[0]) == b"".join(reference.shuffle(RECORDS, 0))

    for number in range(FILES):
        bucket.put(f"in/{number:02}.txt.gz", gzip.compress(b"another\n"))
    wait_until(lambda: b".txt.gz: changed" in cluster.attempt("health").stdout, "health says so")
    for worker in cluster.workers:
        worker.wipe()
    cluster.up()
    assert ".txt.gz" in cluster.fail("submit", "data", "--seed", 9, "--wait")


def test_a_resumed_load_reads_only_the_rest(start_cluster, proxy, bucket):
    cluster = start_cluster(workers=4)
    last = f"{FILES - 1}.txt.gz"
    proxy.meddle = lambda request: "throttle" if request.path.endswith(last) else None
    arguments, options = add(cluster, bucket)
    with cluster.start(*arguments, **options) as load:
        notes = "worker-*/blobs/*/unit-*"
        wait_until(lambda: len(list(cluster.folder.glob(notes))) == FILES // 3, "one unit is left")
        load.kill()
    proxy.meddle = lambda request: None
    files_read(proxy)
    assert cluster.json(*arguments, **options)["records"] == len(RECORDS)
    assert files_read(proxy) <= {f"{FILES - 2}.txt.gz", last}
    job = cluster.shuffle("data", "--seed", 1)
    assert cluster.run("cat", job) == b"".join(reference.shuffle(RECORDS, 1))


def test_a_cache_is_refused_if_the_workers_have_no_credentials(start_cluster, bucket, monkeypatch):
    for variable in KEYS:
        monkeypatch.delenv(variable)
    cluster = start_cluster()
    arguments, _ = add(cluster, bucket)
    refusal = cluster.fail(*arguments, env=cluster.environment | KEYS)
    assert "--cache is refused" in refusal
    assert "no AWS credentials" in refusal


def test_one_worker_that_can_still_read_the_source_is_enough(start_cluster, bucket):
    cluster = start_cluster(workers=8)
    arguments, options = add(cluster, bucket)
    cluster.run(*arguments, **options)
    for worker in cluster.workers[1:]:
        worker.wipe()
    cluster.environment = {k: v for k, v in cluster.environment.items() if k not in KEYS}
    cluster.up()
    job = cluster.shuffle("data", "--seed", 1)
    assert cluster.run("cat", job) == b"".join(reference.shuffle(RECORDS, 1))
