"""Open bugs of `shuffle --cluster`."""

import contextlib
import itertools
import os
import subprocess
import threading
import time

import pytest
from cluster_shuffles import RECORDS, command, holdings, put_input, stop_after_some_shards
from open_bugs import open_bug, the_bug, within
from s3_objects import is_put, lines
from s3_server import hold

from harness import PATIENCE_S, Team, assert_output, wait_until, write_records


@contextlib.contextmanager
def held_request(proxy, matches):
    """Keeps back the requests that match, until the block ends. Gives the event of the first."""
    arrived, released = threading.Event(), threading.Event()

    def meddle(request):
        if not released.is_set() and matches(request):
            arrived.set()
            hold(proxy, released.is_set)

    proxy.meddle = meddle
    try:
        yield arrived
    finally:
        released.set()


def mixture(bucket):
    for name in "ab":
        bucket.put(f"{name}/{name}.txt", b"".join(lines(1000, name)))
    inputs = bucket.url("a/"), bucket.url("b/")
    return "shuffle", *inputs, "--weights=1,2", "--seed=1", "-o", bucket.url("out"), "--cluster"


@open_bug("a run removes all that the cluster has under the hash of its output's path")
def test_a_dry_run_does_not_break_a_shuffle_to_the_same_path(s3_cluster, proxy, bucket):
    put_input(bucket)
    dry_run = ["shuffle", "-", "--format=lines", "--repeat=2", "--dry-run", "--cluster"]
    with s3_cluster.start(*dry_run, "-o", bucket.url("out"), stdin=subprocess.PIPE) as dry:
        dry.stdin.write(b"".join(lines(12_000)))
        dry.stdin.flush()
        wait_until(lambda: holdings(s3_cluster), "the dry run loads")
        of_dry_run = {each["name"] for each in holdings(s3_cluster)}

        def is_real_load(request):
            names = (each["name"] for each in holdings(s3_cluster))
            return "in/2.txt" in request.path and not of_dry_run.issuperset(names)

        with held_request(proxy, is_real_load) as arrived:
            real = s3_cluster.start(*command(bucket, "--seed=1"))
            wait_until(lambda: arrived.is_set() or real.poll() is not None, "the real run loads")
            said = dry.communicate(timeout=PATIENCE_S)[1]
    said += real.communicate(timeout=PATIENCE_S)[1]
    with the_bug():
        assert (dry.returncode, real.returncode) == (0, 0), said


@open_bug("any 400 of the store counts as a mistake in the command, and the job is removed")
def test_a_parquet_shuffle_goes_on_once_a_full_bucket_has_room(s3_cluster, proxy, bucket, tmp_path):
    def fill_up(request, *answer):
        full = b"<Error><Code>XMinioAdminBucketQuotaExceeded</Code></Error>"
        return (400, {}, full) if answer[0] == 403 else answer

    pa, pq = pytest.importorskip("pyarrow"), pytest.importorskip("pyarrow.parquet")
    pq.write_table(pa.table({"x": range(500)}), tmp_path / "t.parquet")
    bucket.put("in/t.parquet", (tmp_path / "t.parquet").read_bytes())
    proxy.amend = fill_up
    stop_after_some_shards(s3_cluster, proxy, bucket, command(bucket))
    with the_bug():
        s3_cluster.run(*command(bucket))


@open_bug("the second run takes the begun shards for input, and refuses them")
def test_a_shuffle_into_its_input_folder_goes_on(s3_cluster, proxy, bucket):
    put_input(bucket)
    shuffle = ["shuffle", bucket.url("in/"), "-o", bucket.url("in/out"), "--cluster"]
    shuffle += ["--shards=8", "--seed=1"]
    stop_after_some_shards(s3_cluster, proxy, bucket, shuffle)
    with the_bug():
        if holdings(s3_cluster):  # A refusal of the first run would be right too.
            s3_cluster.run(*shuffle)


@open_bug("a dry run takes the datasets of a stopped dry run for those of a real run")
def test_a_dry_run_removes_what_a_stopped_one_has_loaded(s3_cluster, proxy, bucket):
    def datasets():
        return s3_cluster.json("dataset", "list")["datasets"]

    dry_run = *mixture(bucket), "--dry-run"
    with (
        held_request(proxy, lambda request: "b/b.txt" in request.path and datasets()) as arrived,
        s3_cluster.start(*dry_run) as first,
    ):
        wait_until(arrived.is_set, "it has loaded the first input")
        first.kill()
    s3_cluster.run(*dry_run)
    with the_bug():
        assert not datasets()


@open_bug("a pipe is loaded under a random name, so the seed that was drawn is not found")
def test_a_shuffle_of_a_pipe_goes_on_with_the_seed_that_it_drew(s3_cluster, proxy, bucket):
    shuffle = ["shuffle", "-", "--format=lines", "-o", bucket.url("out"), "--cluster", "--shards=8"]
    stop_after_some_shards(s3_cluster, proxy, bucket, shuffle, input=b"".join(RECORDS))
    with the_bug():
        s3_cluster.run(*shuffle, input=b"".join(RECORDS))
    assert not holdings(s3_cluster)


@open_bug("a worker's word that the file has changed ends the load, and nothing is sent")
def test_a_file_that_the_workers_see_otherwise_is_sent(s3_cluster, tmp_path):
    shuffle = ["shuffle", "/dev/stdin", "--format=lines", "--cluster", "--seed=1"]
    with write_records(tmp_path / "a.txt", RECORDS).open("rb") as file, the_bug():
        s3_cluster.run(*shuffle, "-o", tmp_path / "out", stdin=file, input=None)
    assert_output(tmp_path / "out", RECORDS, 1)


@open_bug("each input of a mixture is loaded only once the one before it is complete")
def test_the_inputs_of_a_mixture_are_loaded_together(s3_cluster, proxy, bucket):
    with (
        held_request(
            proxy, lambda each: "a/a.txt" in each.path and holdings(s3_cluster)
        ) as arrived,
        s3_cluster.start(*mixture(bucket)) as shuffle,
    ):
        wait_until(arrived.is_set, "it loads the first input")
        has_begun_both = within(5, lambda: len(holdings(s3_cluster)) == 2)
        shuffle.kill()
    with the_bug():
        assert has_begun_both


@open_bug("only the progress bar, which needs a terminal, is told what the job waits for")
def test_a_shuffle_says_in_a_log_what_its_job_waits_for(s3_cluster, bucket, tmp_path):
    """No record is held out, so the job outgrows its estimate and waits for the quota."""

    def waits():
        assert shuffle.poll() is None, log.read_text()
        return any("quota" in job.get("waiting_for", "") for job in team.json("jobs")["jobs"])

    bucket.put("in/a.txt", b"the same.\n" * 10_000)
    added = s3_cluster.json("team", "add", "a", "--root", bucket.url(), "--max-stored=160kB")
    team, log = Team(s3_cluster, "a", added["token"]), tmp_path / "log"
    flags = "--seed=1", "--holdout=0.5", "--holdout-by=content"
    with log.open("wb") as errors, team.start(*command(bucket, *flags), stderr=errors) as shuffle:
        try:
            wait_until(waits, "the job waits")
            has_said = within(12, lambda: "quota" in log.read_text())
        finally:
            shuffle.kill()
    with the_bug():
        assert has_said


@open_bug("any lack of room for plain records is taken for full disks", strict=False)
def test_a_quota_is_not_called_small_disks(s3_cluster, bucket):
    """On slow disks the records are compressed from the start, and the bug does not show."""
    put_input(bucket)
    added = s3_cluster.json("team", "add", "a", "--root", bucket.url(), "--max-stored=1MB")
    errors = Team(s3_cluster, "a", added["token"]).fail(*command(bucket, "--seed=1"))
    assert "quota" in errors
    with the_bug():
        assert "disks are too small" not in errors


@open_bug("a file's change time is in its dataset's name, and a new link moves that time")
def test_a_shuffle_goes_on_after_its_input_got_a_hard_link(s3_cluster, proxy, bucket, tmp_path):
    path = write_records(tmp_path / "a.txt", RECORDS)
    shuffle = ["shuffle", path, "-o", bucket.url("out"), "--cluster", "--shards=8", "--seed=1"]
    stop_after_some_shards(s3_cluster, proxy, bucket, shuffle)
    os.link(path, tmp_path / "snapshot.txt")
    with the_bug():
        s3_cluster.run(*shuffle)


@open_bug("only a local writer removes the draft of a killed one")
def test_a_shuffle_on_the_cluster_removes_a_killed_runs_draft(s3_cluster, tmp_path):
    (out := tmp_path / "out").mkdir()
    shuffle = ["shuffle", "-", "--format=lines", "-o", out, "--seed=1"]
    with s3_cluster.start(*shuffle, stdin=subprocess.PIPE) as local:
        local.stdin.write(b"".join(RECORDS))
        local.stdin.flush()
        wait_until(lambda: any(out.iterdir()), "it has a draft")
        local.kill()
    with the_bug():
        s3_cluster.run(*shuffle, "--cluster", input=b"".join(RECORDS))
    assert_output(out, RECORDS, 1)


@open_bug("a rerun cancels the killed run's export, which then removes nothing", strict=False)
def test_a_finished_folder_keeps_no_late_claim(s3_cluster, proxy, bucket):
    def claims():
        return [key for key in bucket.list_keys() if "/.eshuf-export" in key]

    put_input(bucket)
    puts = itertools.count()
    with held_request(proxy, lambda request: is_put(request, "/out/") and next(puts) == 0) as late:
        with s3_cluster.start(*command(bucket, "--seed=1")) as first:
            wait_until(late.is_set, "the export claims the folder")
            first.kill()
        s3_cluster.run(*command(bucket, "--seed=1"))
        time.sleep(5)  # The first export learns that its job is gone.
    within(3, claims)
    with the_bug():
        assert within(5, lambda: not claims())
