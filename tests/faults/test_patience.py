"""A read that cannot go on ends, and says why. Two requests for one export both succeed."""

import contextlib
import http.server
import json
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from epochs import commit, make_records

import eshuf
from eshuf.net.api import Api
from harness import assert_output, wait_until, write_records


def test_patience_bounds_the_wait_for_silent_workers_and_coordinators(start_cluster, tmp_path):
    cluster = start_cluster(workers=2, coordinators=2)
    epoch = commit(cluster, tmp_path, "data", make_records(20_000) * 14, shards=1)
    with cluster.start("cat", epoch.job, "--patience", 5) as cat:
        first = cat.stdout.read(1)
        for process in cluster.coordinators + cluster.workers:
            process.pause()
        opening = cluster.fail("cat", epoch.job, "--patience", 5)
        assert epoch.shards[0].startswith(first + cat.stdout.read())
        reading = cat.stderr.read().decode()
    assert cat.returncode > 0
    assert "gave up after 5 s" in opening
    assert "gave up after 5 s" in reading


def test_all_coordinators_may_be_asked_for_one_export(start_cluster, tmp_path):
    cluster = start_cluster(workers=3, coordinators=3)
    records = make_records(50_000)
    epoch = commit(cluster, tmp_path / "in", "data", records, shards=24)

    def export(url, out):
        path, status = f"{url}/v1/jobs/{epoch.job}/export", {"state": "running"}
        while status["state"] == "running":
            status = json.loads(cluster.request("POST", path, {"path": str(out)}).body)
        return status

    urls = [f"http://{coordinator.address}" for coordinator in cluster.coordinators]
    for out in (tmp_path / f"out-{number}" for number in range(5)):
        with ThreadPoolExecutor(len(urls)) as pool:
            ends = list(pool.map(export, urls, [out] * len(urls)))
        assert [end["state"] for end in ends] == ["done"] * 3, ends
        assert_output(out, records, 7, shard_count=24)


def test_a_rebuild_that_always_fails_does_not_keep_readers_waiting(start_cluster, tmp_path):
    cluster = start_cluster(workers=3)
    source = write_records(tmp_path / "a.txt", make_records(50_000))
    cluster.run("dataset", "add", "data", source, "--in-place")
    job = cluster.shuffle("data", "--seed", 7, "--no-spare")
    epoch = eshuf.Client(cluster.url, cluster.token, patience_seconds=5).job(job).wait()
    source.unlink()
    for path in cluster.folder.glob(f"**/blobs/{job}/s-*"):
        path.unlink()
    assert "gave up after 5 s" in cluster.fail("cat", job, "--patience", 5)
    with pytest.raises(eshuf.UnavailableError, match="gave up after 5 s"):
        list(epoch)


def test_a_coordinator_says_that_it_rebuilds(start_cluster, tmp_path):
    cluster = start_cluster(workers=3, coordinators=1)
    cluster.run("dataset", "add", "data", write_records(tmp_path / "a.txt", make_records(50_000)))
    job = cluster.shuffle("data", "--seed", 7, "--no-spare")

    def lose_and_ask():
        for path in cluster.folder.glob(f"**/blobs/{job}/s-*"):
            path.unlink(missing_ok=True)
        return cluster.request("GET", f"/v1/jobs/{job}/segments?failed=1").headers

    assert "Eshuf-Rebuilding" not in cluster.request("GET", f"/v1/jobs/{job}/segments").headers
    wait_until(lambda: "Eshuf-Rebuilding" in lose_and_ask(), "an answer has the header")


@pytest.mark.parametrize("rebuilding", [True, False])
def test_python_waits_beyond_its_patience_only_for_a_rebuild(rebuilding):
    refusals = iter(range(6))

    class Coordinator(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200 if next(refusals, None) is None else 503)
            if rebuilding:
                self.send_header("Eshuf-Rebuilding", "1")
            self.end_headers()

    with http.server.HTTPServer(("127.0.0.1", 0), Coordinator) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        api = Api(f"127.0.0.1:{server.server_port}", "token", patience_seconds=0)
        with contextlib.nullcontext() if rebuilding else pytest.raises(eshuf.UnavailableError):
            api.call("/v1/jobs/1/segments")
        server.shutdown()
