"""Exports to S3 that meet faults, and other exports."""

import json
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from open_bugs import state_of, within
from s3_objects import HIDDEN, hidden_names, is_put, lines
from s3_server import KEYS, hold
from token_files import documents, write_megatron

import reference
from harness import assert_output, logged, wait_until, write_records


def test_an_export_of_many_shards_goes_on_after_a_refusal(s3_cluster, proxy, bucket, tmp_path):
    records = lines(500)
    s3_cluster.run("dataset", "add", "data", write_records(tmp_path / "a.txt", records))
    job = s3_cluster.shuffle("data", "--seed=1", "--shards=70")
    proxy.meddle = lambda request: "deny" if "shard-00060" in request.path else None
    assert "AccessDenied" in s3_cluster.fail("export", job, bucket.url("out"))
    assert "out/_manifest.json" not in bucket.list_keys()
    proxy.meddle = lambda request: None
    proxy.requests.clear()
    s3_cluster.run("export", job, bucket.url("out"))
    assert sum(method == "PUT" and "shard-" in path for method, path, _ in proxy.requests) < 70
    assert hidden_names(bucket) == HIDDEN
    assert_output(bucket.download("out/", tmp_path / "out"), records, 1, shard_count=70)


class Poller:
    """Repeats one request for an export, as a program without an `id` does."""

    def __init__(self, cluster, job, folder):
        self.cluster, self.path, self.folder = cluster, f"/v1/jobs/{job}/export", folder
        self.answers = 0

    def ask(self, base=""):
        answer = self.cluster.request("POST", base + self.path, {"path": self.folder})
        self.answers += 1
        return json.loads(answer.body)["state"]

    def follow(self):
        while (state := self.ask()) == "running":
            pass
        return state


@pytest.mark.parametrize("older_runs", [1, 2])
def test_an_export_is_done_only_by_a_check_that_began_after_its_first_request(
    s3_cluster, proxy, bucket, tmp_path, older_runs
):
    records = lines(50)
    s3_cluster.run("dataset", "add", "data", write_records(tmp_path / "a.txt", records))
    job = s3_cluster.shuffle("data", "--seed=1", "--shards=1")
    s3_cluster.run("export", job, bucket.url("out"))
    early, late = (Poller(s3_cluster, job, bucket.url("out")) for _ in range(2))
    held, released = [], threading.Event()

    def hold_runs_that_have_checked_and_now_tidy_up(request):
        if (
            request.command == "DELETE"
            and ".eshuf-export" in request.path
            and not released.is_set()
        ):
            held.append(request.path)
            is_last = len(held) == older_runs
            wait_until(released.is_set if is_last else lambda: early.answers, "it may go on")

    proxy.meddle = hold_runs_that_have_checked_and_now_tidy_up
    with ThreadPoolExecutor(2) as pool:
        first = pool.submit(early.follow)
        wait_until(lambda: len(held) == older_runs, "a run has found the folder whole")
        shard = b"".join(reference.shuffle(records, 1))
        bucket.put("out/shard-00000.txt", shard[:-1] if older_runs == 2 else shard.upper())
        second = pool.submit(late.follow)
        wait_until(lambda: late.answers, "the later caller has met that run")
        released.set()
        assert second.result() == "done"
        assert_output(bucket.download("out/", tmp_path / "out"), records, 1, shard_count=1)
        assert first.result() == "done"


def test_a_caller_that_never_meets_the_end_of_an_export_is_told_of_it_and_reads_nothing_twice(
    s3_cluster, proxy, bucket, tmp_path
):
    s3_cluster.run("dataset", "add", "data", write_records(tmp_path / "a.txt", lines(50)))
    job = s3_cluster.shuffle("data", "--seed=1", "--shards=3")
    s3_cluster.run("export", job, bucket.url("out"))
    poller, released = Poller(s3_cluster, job, bucket.url("out")), threading.Event()
    bases = [f"http://{coordinator.address}" for coordinator in s3_cluster.coordinators]

    def reads():
        return sum(method == "GET" and "shard-" in path for method, path, _ in proxy.requests)

    assert reads() == 0
    ended = logged(s3_cluster.folder, "export_ended")
    proxy.meddle = lambda request: wait_until(released.is_set, "all have been asked") and None
    assert [poller.ask(base) for base in bases] == ["running"] * len(bases)
    released.set()
    wait_until(lambda: logged(s3_cluster.folder, "export_ended") == ended + len(bases), "all end")
    assert [poller.ask(base) for base in bases] == ["done"] * len(bases)
    assert reads() == 3 * len(bases)


def test_an_export_aborts_uploads_that_began_after_their_shard_was_written(
    s3_cluster, proxy, bucket, tmp_path
):
    def begin_as_a_worker_that_is_then_killed(request):
        if is_put(request, "_manifest.json"):
            bucket.server.call("POST", f"/{bucket.name}/out/shard-00000.txt", uploads="")

    s3_cluster.run("dataset", "add", "data", write_records(tmp_path / "a.txt", lines(10_000)))
    proxy.meddle = begin_as_a_worker_that_is_then_killed
    s3_cluster.run("export", s3_cluster.shuffle("data", "--shards=1"), bucket.url("out"))
    assert not bucket.unfinished_uploads("out/shard-00000.txt")


@pytest.mark.parametrize("conditional", [True, False])
def test_an_export_never_replaces_a_shard_where_the_store_can_see_to_it(
    s3_cluster, proxy, bucket, tmp_path, conditional
):
    records, unconditional = lines(20_000), []
    s3_cluster.run("dataset", "add", "data", write_records(tmp_path / "a.txt", records))

    def meddle(request):
        if "if-none-match" in request.headers:
            return None if conditional else "not implemented"
        makes_object = ("uploadId" in request.path) == (request.command == "POST")
        if "shard-" in request.path and request.command in ("PUT", "POST") and makes_object:
            unconditional.append(request.path)
        return None

    proxy.meddle = meddle
    for shards in (1, 4):
        job = s3_cluster.shuffle("data", "--seed=1", "--shards", shards)
        s3_cluster.run("export", job, bucket.url(f"out{shards}"))
        out = bucket.download(f"out{shards}/", tmp_path / f"out{shards}")
        assert_output(out, records, 1, shard_count=shards)
    assert any("uploadId" in path for _, path, _ in proxy.requests)
    assert len(unconditional) == (0 if conditional else 5)


def add_job(cluster, tmp_path, records, shards):
    cluster.run("dataset", "add", "data", write_records(tmp_path / "a.txt", records))
    return cluster.shuffle("data", "--seed=1", "--shards", shards)


def export_behind_a_late_upload(s3_cluster, proxy, bucket, tmp_path, late):
    """It comes just before the next export's upload of that name, and a shard has the same size."""
    records, uploads = lines(50), []
    wrong = add_job(s3_cluster, tmp_path, records, shards=1)
    right = s3_cluster.shuffle("data", "--seed=2", "--shards=1")

    def meddle(request):
        if is_put(request, late):
            uploads.append(request)
            if len(uploads) == 1:
                hold(proxy, lambda: len(uploads) > 1)
            elif len(uploads) == 2:
                hold(proxy, lambda: any(late in key for key in bucket.list_keys()))

    proxy.meddle = meddle
    with s3_cluster.start("export", wrong, bucket.url("out")) as first:
        wait_until(lambda: uploads, "the upload is under way")
        for key in bucket.list_keys():
            bucket.server.call("DELETE", f"/{bucket.name}/{key}")
        second = s3_cluster.attempt("export", right, bucket.url("out"))
        first.communicate()
    return first, second, right


@pytest.mark.xfail(strict=True, reason="S3 cannot stop an upload that is on its way")
def test_a_late_manifest_does_not_stop_the_next_export(s3_cluster, proxy, bucket, tmp_path):
    _, second, _ = export_behind_a_late_upload(
        s3_cluster, proxy, bucket, tmp_path, "_manifest.json"
    )
    assert second.returncode == 0


@pytest.mark.parametrize("late", ["shard-00000", "_index", ".huggingface", "_manifest.json"])
def test_a_late_upload_never_becomes_part_of_the_next_export(
    s3_cluster, proxy, bucket, tmp_path, late
):
    first, second, right = export_behind_a_late_upload(s3_cluster, proxy, bucket, tmp_path, late)
    if late == "_manifest.json":
        assert "another manifest" in second.stderr
        assert "manifest says" in s3_cluster.fail("verify", bucket.url("out"))
        return
    assert (first.returncode, second.returncode) == (1, 0), second.stderr
    s3_cluster.run("get", right, "-o", tmp_path / "got")
    out = bucket.download("out/", tmp_path / "out")
    for path in (tmp_path / "got").iterdir():
        assert (out / path.name).read_bytes() == path.read_bytes(), path.name


def test_a_late_megatron_index_replaces_none(s3_cluster, proxy, bucket, tmp_path):
    s3_cluster.run("dataset", "add", "data", write_megatron(tmp_path / "a", documents(200)))
    wrong, right = (s3_cluster.shuffle("data", "--seed", seed) for seed in "12")
    s3_cluster.run("get", right, "-o", tmp_path / "got")
    replaced = threading.Event()

    def empty_the_folder_and_put_another_output_there(request):
        if is_put(request, "shard-00000.idx") and not replaced.is_set():
            replaced.set()
            for key in bucket.list_keys():
                bucket.server.call("DELETE", f"/{bucket.name}/{key}")
            for path in (tmp_path / "got").iterdir():
                bucket.put(f"out/{path.name}", path.read_bytes())

    proxy.meddle = empty_the_folder_and_put_another_output_there
    assert "another manifest" in s3_cluster.fail("export", wrong, bucket.url("out"))
    s3_cluster.run("verify", bucket.url("out"))


def test_an_export_mends_a_late_megatron_index(s3_cluster, proxy, bucket, tmp_path):
    path = write_megatron(tmp_path / "a", documents(200))
    s3_cluster.run("dataset", "add", "data", path)
    late = [path.with_suffix(".idx").read_bytes()]

    def let_it_come_first(request):
        if is_put(request, "shard-00000.idx") and late:
            bucket.put("out/shard-00000.idx", late.pop())

    proxy.meddle = let_it_come_first
    s3_cluster.run("export", s3_cluster.shuffle("data", "--seed=1"), bucket.url("out"))
    assert not late
    s3_cluster.run("verify", bucket.url("out"))


def test_an_export_to_a_path_that_lists_nothing_writes_nothing(s3_cluster, bucket, tmp_path):
    bucket.put("web/shard-00001.txt", b"mine\n")
    job = add_job(s3_cluster, tmp_path, lines(50), shards=2)
    assert "doubled slash" in s3_cluster.fail("export", job, bucket.url("/web"))
    assert bucket.list_keys() == ["web/shard-00001.txt"]


def test_a_worker_that_the_store_refuses_stops_no_export(s3_cluster, proxy, bucket, tmp_path):
    records, faults = lines(50), iter(["deny"] * (len(s3_cluster.workers) - 1))
    job = add_job(s3_cluster, tmp_path, records, shards=1)
    wait_until(lambda: s3_cluster.attempt("health").returncode == 0, "all workers are heard")
    proxy.meddle = lambda request: next(faults, None) if is_put(request, "shard-") else None
    s3_cluster.run("export", job, bucket.url("out"))
    assert not list(faults)
    assert_output(bucket.download("out/", tmp_path / "out"), records, 1, shard_count=1)


def test_an_export_waits_for_workers_that_do_not_see_its_folder_yet(
    s3_cluster, proxy, bucket, tmp_path
):
    records, faults = lines(50), iter(["miss"] * len(s3_cluster.workers))
    job = add_job(s3_cluster, tmp_path, records, shards=1)
    proxy.meddle = lambda request: next(faults, None) if is_put(request, "shard-") else None
    s3_cluster.run("export", job, bucket.url("out"))
    assert not list(faults)


def test_an_export_gives_up_although_some_worker_is_always_trying(
    start_cluster, proxy, bucket, monkeypatch, tmp_path
):
    for variable, value in (KEYS | {"AWS_MAX_ATTEMPTS": "1"}).items():
        monkeypatch.setenv(variable, value)
    cluster, uploads = start_cluster(workers=2, environment={"ESHUF_TEST_OUTAGE_PERCENT": "25"}), []
    job = add_job(cluster, tmp_path, lines(50), shards=2)

    def fail_once_the_next_has_begun(request):
        if not is_put(request, "shard-"):
            return None
        uploads.append(request)
        hold(proxy, lambda: uploads[-1] is not request)
        return "throttle"

    proxy.meddle = fail_once_the_next_has_begun
    assert "stands still" in cluster.fail("export", job, bucket.url("out"))
    uploads.append(None)


@pytest.mark.large
def test_an_export_outlives_a_failure_late_in_a_long_shard(s3_cluster, proxy, bucket, tmp_path):
    records, faults = lines(250_000), iter(["miss"])
    job = add_job(s3_cluster, tmp_path, records, shards=1)
    slow = iter(range(7 * 4))  # Four parts are sent at once.

    def meddle(request):
        if not is_put(request, "partNumber"):
            return None
        if next(slow, None) is None:
            return next(faults, None)
        end = time.monotonic() + 19
        return hold(proxy, lambda: time.monotonic() > end)

    proxy.meddle = meddle
    s3_cluster.run("export", job, bucket.url("out"))
    assert not list(faults)
    assert_output(bucket.download("out/", tmp_path / "out"), records, 1, shard_count=1)


def test_a_failure_is_kept_for_a_caller_that_is_away(s3_cluster, proxy, bucket, tmp_path):
    poller = Poller(s3_cluster, add_job(s3_cluster, tmp_path, lines(5), 1), bucket.url("out"))

    def deny_once_the_caller_has_left(request):
        if not is_put(request, "shard-"):
            return None
        hold(proxy, lambda: poller.answers)
        return "deny"

    proxy.meddle = deny_once_the_caller_has_left
    assert poller.ask() == "running"
    wait_until(lambda: logged(s3_cluster.folder, "export_ended"), "it has failed")
    proxy.meddle = lambda request: None
    assert poller.ask() == "failed"


@pytest.mark.parametrize("shards", [1, 20], ids=["in parts", "whole"])
def test_a_throttled_export_delays_no_job(start_cluster, proxy, bucket, monkeypatch, shards):
    for variable, value in KEYS.items():
        monkeypatch.setenv(variable, value)
    one = start_cluster(workers=1, memory="2GB")
    records = random.Random(1).randbytes(80_000_000)
    one.run("dataset", "add", "data", "-", "--format=fixed:1000", input=records)
    job = one.shuffle("data", "--seed=1", f"--shards={shards}")
    proxy.meddle = lambda request: "throttle" if is_put(request, "shard-") else None
    with one.start("export", job, bucket.url("out")) as export:
        try:
            wait_until(lambda: any(fault for *_, fault in proxy.requests), "a shard is held up")
            other = one.json("submit", "data", "--seed=2")["job"]
            assert within(90, lambda: state_of(one, other) == "committed")
        finally:
            proxy.meddle = lambda request: None
        assert export.wait() == 0, export.stderr.read()
    one.run("verify", bucket.url("out"))
