"""What thousands of ranks need: shared work at the start, few requests, and kept connections."""

import contextlib
import http.server
import json
import multiprocessing
import os
import random
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from epochs import commit, fetch
from nodes import make_certificate
from plain_epochs import client_of

import made_up
import reference
from bench.common.etcd import etcd_requests
from eshuf import Batches, Client, RefusedError, UnavailableError
from eshuf.net import api
from eshuf.read.runs import Runs
from eshuf.read.stretches import next_window, stretches_in
from harness import PATIENCE_S, wait_until, write_records


def test_ranks_that_start_at_once_share_their_jobs_and_need_no_manifest(
    cluster, name, tmp_path, monkeypatch
):
    def first_batch(rank):
        epoch = next(client_of(cluster).epochs(name, range(2), seed=7, shards=1000))
        return next(Batches(epoch, 256, tail="drop", rank=rank, ranks=64).read(512))

    def noting(*arguments):
        sizes.append(len((answer := request(*arguments)).body))
        return answer

    records, sizes, request = made_up.typical(3000), [], api.request
    cluster.run("dataset", "add", name, write_records(tmp_path / "a.txt", records))
    monkeypatch.setattr(api, "request", noting)
    with ThreadPoolExecutor(64) as pool:
        batch = [record for own in pool.map(first_batch, range(64)) for record in own]
    assert batch == reference.shuffle(records, 7)[512:768]
    assert max(sizes) < 4000
    assert json.loads(fetch(cluster, f"/v1/jobs?dataset={name}").body)["total"] == 2
    epoch = client_of(cluster).submit(name, seed=7, shards=1000).wait()
    assert [shard.records for shard in epoch.shards] == [3] * 1000


def test_a_repeated_submission_writes_nothing_to_etcd(start_cluster):
    def writes():
        return sum(etcd_requests(member.address, member.dir, "Txn") for member in cluster.etcd)

    def writes_during_a_submission():
        before = writes()
        client.submit("data", seed=1)
        return writes() - before

    cluster = start_cluster(workers=1, coordinators=1)
    cluster.run("dataset", "add", "data", "-", input=b"a\n")
    client = client_of(cluster)
    assert writes_during_a_submission() > 0
    wait_until(lambda: writes_during_a_submission() == 0, "no chore writes at the same time")


def test_a_worker_stops_serving_a_removed_epoch_from_its_cache(cluster, name, tmp_path):
    epoch = commit(cluster, tmp_path, name, made_up.typical(3000))
    listing = json.loads(fetch(cluster, f"/v1/jobs/{epoch.job}/segments").body)
    url = f"{listing['segments'][0]['holders'][0]}{listing['path']}?begin=0&end=1"
    assert {fetch(cluster, url).body[4:-4] for _ in range(50)} == {epoch.order[0]}
    cluster.run("rm", epoch.job)
    wait_until(lambda: fetch(cluster, url).status == 404, "the address is refused")


def test_any_listing_names_first_the_holder_that_has_had_no_turn_for_longest(
    cluster, name, tmp_path
):
    def listed(position):
        path = f"/v1/jobs/{job}/segments?position={position}"
        return json.loads(fetch(cluster, path).body)["segments"]

    def settled_listing():
        later = listed((whole := listed(0))[len(whole) // 2]["begin"])
        return (
            whole[len(whole) // 2 :] == later
            and all(len(each["holders"]) > 1 for each in whole)
            and whole
        )

    job = commit(cluster, tmp_path, name, made_up.typical(40_000)).job
    client_of(cluster).job(job).wait(all_copies=True)
    whole = wait_until(settled_listing, "two listings agree, and have all holders")
    last_turns = {}
    for turn, segment in enumerate(whole, 1):
        waits = [last_turns.get(holder, 0) for holder in segment["holders"]]
        assert waits[0] == min(waits)
        last_turns[segment["holders"][0]] = turn


@pytest.mark.filterwarnings("ignore:This process")
def test_a_rank_and_its_fork_read_over_tls(make_nodes, tmp_path, monkeypatch):
    nodes, records = make_nodes(named=1), made_up.typical(3000)
    certificate, key = make_certificate(tmp_path, nodes.host(0))
    nodes.launch(0, "--tls-cert", certificate, "--tls-key", key)
    url, token = f"https://{nodes.host(0)}:7400", nodes.environment["ESHUF_TOKEN"]
    nodes.environment |= {"ESHUF_URL": url, "SSL_CERT_FILE": str(certificate)}
    nodes.await_workers(1)
    nodes.run("dataset", "add", "data", write_records(tmp_path / "a.txt", records))
    with pytest.raises(UnavailableError, match="CERTIFICATE_VERIFY_FAILED"):
        api.request(url, PATIENCE_S, {})
    monkeypatch.setenv("SSL_CERT_FILE", str(certificate))
    epoch = Client(url, token).submit("data", seed=7).wait()
    before = list(epoch)
    with multiprocessing.get_context("fork").Pool(1) as pool:
        forked = pool.apply(list, [epoch])
    assert before == forked == list(epoch) == reference.shuffle(records, 7)


def listing_of(segments, records):
    holders = [[f"w{n}", f"w{n + 1}"] for n in range(segments)]
    sizes = {"bytes": 300 * records, "stretch_bytes": 300_000_000}
    bounds = ({"begin": n * records, "end": (n + 1) * records} for n in range(segments))
    listed = [each | sizes | {"holders": held} for each, held in zip(bounds, holders, strict=True)]
    return {"path": "/", "segments": listed}


@pytest.mark.parametrize("records", [1, 700, 5_000_000])
@pytest.mark.parametrize(("run", "stride"), [(1, 1), (8, 131_072), (3, 5), (10**6, 10**7)])
def test_stretches_cover_a_share_once_and_are_bounded(records, run, stride):
    runs = Runs(2, 6 * records, 4, run, stride)
    found = [*stretches_in(listing_of(7, records), 0, runs, 16)]
    assert sum(len(each.runs) for each in found) == len(runs) > 0
    bounds = [bound for each in found for bound in (each.runs.begin, each.runs.end)]
    assert bounds == sorted(bounds)
    assert all(each.runs.begin // records == (each.runs.end - 1) // records for each in found)
    assert all(0 < each.memory_bytes < 24_000_000 for each in found)


def test_ranks_with_small_slices_ask_the_same_holder_for_what_fits_its_cache():
    def windows(rank):
        runs = Runs(0, 10**7, 8 * rank, 8, 8 * 16_384)
        stretches = stretches_in(listing_of(1, 10**7), 0, runs, 16)
        return [
            [(x.holders[0], x.runs.end) for x in window]
            for window in iter(lambda: next_window(stretches, 1 << 24, 256), [])
        ]

    assert windows(0) == windows(16_383)
    assert [end for [(_, end)] in windows(0)] == [*range(10**6, 10**7 + 1, 10**6)]
    assert [holder for [(holder, _)] in windows(0)].count("w0") == 5


class Coordinator(http.server.BaseHTTPRequestHandler):
    """Gives the server's `statuses` in turn, and hangs up in the place of a None."""

    protocol_version = "HTTP/1.1"

    def do_GET(self):
        self.server.heard.append((self.client_address, self.headers["Eshuf-Attempt"]))
        status, body = self.server.statuses.pop(0), b'{"error": "no such path"}'
        self.close_connection = status is None
        if status:
            self.send_response(status)
            self.send_header("RateLimit-Limit", "1")
            self.send_header("Content-Length", len(body))
            self.end_headers()
            self.wfile.write(body)

    def do_POST(self):
        self.do_GET()


@pytest.fixture
def server():
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Coordinator) as server:
        server.heard, server.api = [], api.Api(f"127.0.0.1:{server.server_port}", "token", 600)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


def call(server, method="GET"):
    server.api.call("/", method=method, patience=api.Patience(600, first_timeout_seconds=60))


@pytest.mark.filterwarnings("ignore:This process")
def test_a_connection_is_kept_but_not_shared_with_a_fork(server):
    server.statuses = [200] * 4
    call(server)
    call(server)
    if (child := os.fork()) == 0:
        try:
            call(server)
        finally:
            os._exit(0)
    os.waitpid(child, 0)
    call(server)
    first, second, forked, last = server.heard
    assert first == second == last != forked


def test_only_an_attempt_that_may_have_been_heard_uses_up_its_number(server):
    server.statuses = [429, 429, None, 503, 200]
    call(server, "POST")
    assert [attempt.partition("/")[2] for _, attempt in server.heard] == [*"11123"]


def test_an_older_cluster_is_not_taken_for_a_removed_job(server):
    server.statuses = [404]
    with pytest.raises(RefusedError, match="newer cluster"):
        call(server)


@pytest.mark.parametrize("sent", [0, 1, 300_000, 1_000_000])
def test_a_body_comes_whole_or_its_silence_is_noticed(sent):
    body = random.randbytes(1_000_000)
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as pool:
        url, is_whole = f"http://127.0.0.1:{listener.getsockname()[1]}/", sent == len(body)
        answer = pool.submit(api.request, url, PATIENCE_S if is_whole else 0.5, {})
        with listener.accept()[0] as connection:
            with contextlib.suppress(ConnectionError):  # On a busy machine, it has left already.
                connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 1000000\r\n\r\n")
                connection.sendall(body[:sent])
            if is_whole:
                assert answer.result().body == body
            else:
                with pytest.raises(UnavailableError, match="timed out"):
                    answer.result(PATIENCE_S)
