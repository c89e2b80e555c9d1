"""Loads from a store that lose a worker, or meet a slow download."""

import itertools
import random
import threading

from cluster_shuffles import holdings
from format_files import tar
from s3_objects import lines
from s3_server import KEYS, hold

from harness import PATIENCE_S, wait_until


def test_a_load_of_tars_outlives_a_worker(start_cluster, proxy, bucket):
    def holder_of_first_keys():
        """The load sends a second list of keys only once the first is stored."""
        lists = [
            (path, worker)
            for worker in cluster.workers
            for path in worker.dir.glob("blobs/*/block-keys-*")
        ]
        return len(lists) > 1 and min(lists, key=lambda each: each[0].stat().st_mtime_ns)[1]

    def hold_the_last_file(request):
        if "in/9.tar" in request.path and holdings(cluster):
            hold(proxy, lost.is_set)

    cluster = start_cluster(
        workers=4, memory="32MB", environment=KEYS | {"ESHUF_TEST_OUTAGE_PERCENT": "20"}
    )
    for number in range(10):
        names = (f"{random.randbytes(40).hex()}.txt" for _ in range(3000))
        bucket.put(f"in/{number}.tar", tar((name, b"hello") for name in names))
    lost = threading.Event()
    proxy.meddle = hold_the_last_file
    with cluster.start("dataset", "add", "tars", bucket.url("in/"), "--cache") as load:
        try:
            wait_until(holder_of_first_keys, "the load has stored keys").wipe()
        finally:
            lost.set()
        errors = load.communicate(timeout=PATIENCE_S)[1]
    assert load.returncode == 0, errors
    assert cluster.json("submit", "tars", "--seed=1", "--wait")["records"] == 30_000


def test_a_load_goes_round_a_download_that_trickles(s3_cluster, proxy, bucket):
    def trickle_once(request, status, headers, body):
        if len(body) < 1_000_000 or not holdings(s3_cluster) or next(downloads) > 0:
            return status, headers, body
        request.send_response_only(status)
        for name, value in (headers | {"content-length": len(body)}).items():
            request.send_header(name, value)
        request.end_headers()
        trickles.set()
        for at in itertools.takewhile(lambda _: not ended.wait(1), range(0, len(body), 1000)):
            request.wfile.write(body[at : at + 1000])
        raise ConnectionAbortedError

    bucket.put("in/a.txt", b"".join(lines(6000)))
    downloads, trickles, ended = itertools.count(), threading.Event(), threading.Event()
    proxy.amend = trickle_once
    with s3_cluster.start("dataset", "add", "a", bucket.url("in/")) as load:
        try:
            wait_until(trickles.is_set, "a download trickles")
            errors = load.communicate(timeout=60)[1]
        finally:
            load.kill()
            ended.set()
    assert load.returncode == 0, errors
    assert s3_cluster.json("dataset", "list")["datasets"][0]["records"] == 6000
