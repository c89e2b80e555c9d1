"""`shuffle --cluster` when it is stopped, repeated or doubled."""

import itertools
import os
import signal
import subprocess
import time

import pytest
from cluster_shuffles import (
    RECORDS,
    command,
    held_request,
    holdings,
    put_input,
    stop_after_some_shards,
)
from open_bugs import within
from s3_objects import is_put, lines

from harness import PATIENCE_S, Team, assert_output, wait_until, write_records


def mixture(bucket):
    for name in "ab":
        bucket.put(f"{name}/{name}.txt", b"".join(lines(1000, name)))
    inputs = bucket.url("a/"), bucket.url("b/")
    return "shuffle", *inputs, "--weights=1,2", "--seed=1", "-o", bucket.url("out"), "--cluster"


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
    assert (dry.returncode, real.returncode) == (0, 0), said


def test_a_parquet_shuffle_goes_on_once_a_full_bucket_has_room(s3_cluster, proxy, bucket, tmp_path):
    def fill_up(request, *answer):
        full = b"<Error><Code>XMinioAdminBucketQuotaExceeded</Code></Error>"
        return (400, {}, full) if answer[0] == 403 else answer

    pa, pq = pytest.importorskip("pyarrow"), pytest.importorskip("pyarrow.parquet")
    pq.write_table(pa.table({"x": range(500)}), tmp_path / "t.parquet")
    bucket.put("in/t.parquet", (tmp_path / "t.parquet").read_bytes())
    proxy.amend = fill_up
    stop_after_some_shards(s3_cluster, proxy, bucket, command(bucket))
    s3_cluster.run(*command(bucket))


def test_a_shuffle_into_its_input_folder_goes_on(s3_cluster, proxy, bucket):
    put_input(bucket)
    shuffle = ["shuffle", bucket.url("in/"), "-o", bucket.url("in/out"), "--cluster"]
    shuffle += ["--shards=8", "--seed=1"]
    stop_after_some_shards(s3_cluster, proxy, bucket, shuffle)
    for _ in range(2):
        assert s3_cluster.json(*shuffle)["records"] == len(RECORDS)
    assert not holdings(s3_cluster)


def test_a_dry_run_removes_what_a_stopped_one_has_loaded(s3_cluster, proxy, bucket):
    def datasets():
        return s3_cluster.json("dataset", "list")["datasets"]

    dry_run = *mixture(bucket), "--dry-run"
    with (
        held_request(
            proxy, lambda request: "b/b.txt" in request.path and holdings(s3_cluster)
        ) as arrived,
        s3_cluster.start(*dry_run) as first,
    ):
        wait_until(lambda: arrived.is_set() and datasets(), "it has loaded the first input")
        first.kill()
    s3_cluster.run(*dry_run)
    assert not holdings(s3_cluster)


def test_a_shuffle_of_a_pipe_goes_on_with_the_seed_that_it_drew(
    s3_cluster, proxy, bucket, tmp_path
):
    shuffle = ["shuffle", "-", "--format=lines", "-o", bucket.url("out"), "--cluster", "--shards=8"]
    stop_after_some_shards(s3_cluster, proxy, bucket, shuffle, input=b"".join(RECORDS))
    first = holdings(s3_cluster)
    assert "other inputs" in s3_cluster.fail(*shuffle, input=b"".join(RECORDS[::-1]))
    assert holdings(s3_cluster) == first
    seed = s3_cluster.json(*shuffle, input=b"".join(RECORDS))["seed"]
    assert_output(bucket.download("out/", tmp_path / "out"), RECORDS, seed, shard_count=8)
    assert not holdings(s3_cluster)


def test_a_file_that_the_workers_see_otherwise_is_sent(s3_cluster, tmp_path):
    shuffle = ["shuffle", "/dev/stdin", "--format=lines", "--cluster", "--seed=1"]
    with write_records(tmp_path / "a.txt", RECORDS).open("rb") as file:
        s3_cluster.run(*shuffle, "-o", tmp_path / "out", stdin=file, input=None)
    assert_output(tmp_path / "out", RECORDS, 1)


def test_the_inputs_of_a_mixture_are_loaded_together(s3_cluster, proxy, bucket):
    with (
        held_request(
            proxy, lambda each: "a/a.txt" in each.path and holdings(s3_cluster)
        ) as arrived,
        s3_cluster.start(*mixture(bucket)) as shuffle,
    ):
        wait_until(arrived.is_set, "it loads the first input")
        try:
            wait_until(lambda: len(holdings(s3_cluster)) == 2, "it loads the second too")
        finally:
            shuffle.kill()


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
            wait_until(lambda: "quota" in log.read_text(), "it says so")
        finally:
            shuffle.kill()


def test_a_quota_is_not_called_small_disks(s3_cluster, bucket):
    put_input(bucket)
    added = s3_cluster.json("team", "add", "a", "--root", bucket.url(), "--max-stored=1MB")
    errors = Team(s3_cluster, "a", added["token"]).fail(*command(bucket, "--seed=1"))
    assert "quota" in errors
    assert "disks are too small" not in errors


def test_a_shuffle_goes_on_after_its_input_got_a_hard_link(s3_cluster, proxy, bucket, tmp_path):
    path = write_records(tmp_path / "a.txt", RECORDS)
    shuffle = ["shuffle", path, "-o", bucket.url("out"), "--cluster", "--shards=8", "--seed=1"]
    stop_after_some_shards(s3_cluster, proxy, bucket, shuffle)
    os.link(path, tmp_path / "snapshot.txt")
    status = path.stat()
    for records in RECORDS[::-1], RECORDS:
        path.write_bytes(b"".join(records))
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
        assert s3_cluster.attempt(*shuffle).returncode == (0 if records == RECORDS else 1)
    assert_output(bucket.download("out/", tmp_path / "out"), RECORDS, 1, shard_count=8)
    assert not holdings(s3_cluster)


@pytest.mark.parametrize("exists", [True, False])
def test_a_shuffle_on_the_cluster_removes_a_killed_runs_draft(s3_cluster, tmp_path, exists):
    out = tmp_path / "top" / "out"
    (out if exists else out.parent).mkdir(parents=True)
    shuffle = ["shuffle", "-", "--format=lines", "-o", out, "--seed=1"]
    with s3_cluster.start(*shuffle, stdin=subprocess.PIPE) as local:
        local.stdin.write(b"".join(RECORDS))
        local.stdin.flush()
        wait_until(lambda: any(out.parent.rglob("*draft*")), "it has a draft")
        assert "another eshuf" in s3_cluster.fail(*shuffle, "--cluster", input=b"".join(RECORDS))
        local.kill()
    s3_cluster.run(*shuffle, "--cluster", input=b"".join(RECORDS))
    assert_output(out, RECORDS, 1)
    assert not any(out.parent.rglob("*draft*"))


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
    wait_until(lambda: not claims(), "the claim is gone")


def is_load(cluster, request):
    return "in/2.txt" in request.path and holdings(cluster)


def test_a_second_run_is_refused_while_the_first_lives(s3_cluster, proxy, bucket, tmp_path):
    put_input(bucket)
    with held_request(proxy, lambda request: is_load(s3_cluster, request)) as arrived:
        first = s3_cluster.start(*command(bucket, "--seed=1"))
        wait_until(arrived.is_set, "the first run loads")
        for flags in ["--seed=1"], ["--seed=2", "--repeat=2"]:
            assert "is writing this folder" in s3_cluster.fail(*command(bucket, *flags))
    said = first.communicate(timeout=PATIENCE_S)[1]
    assert first.returncode == 0, said
    assert_output(bucket.download("out/", tmp_path / "out"), RECORDS, 1, shard_count=8)
    assert not holdings(s3_cluster)


def test_a_run_that_was_taken_for_dead_changes_nothing(s3_cluster, proxy, bucket, tmp_path):
    """It wakes while the run that took over loads, and would remove that one's upload."""
    shuffle = "shuffle", "-", "--format=lines", "-o", bucket.url("out"), "--cluster", "--seed=2"
    put_input(bucket)
    with s3_cluster.start(*shuffle, stdin=subprocess.PIPE) as paused:
        try:
            paused.stdin.write(b"".join(lines(12_000)))
            paused.stdin.flush()
            its_name = wait_until(lambda: holdings(s3_cluster), "the first run loads")[0]["name"]
            paused.send_signal(signal.SIGSTOP)

            def is_second_load(request):
                return any(each["name"] != its_name for each in is_load(s3_cluster, request) or [])

            with held_request(proxy, is_second_load) as arrived:
                second = s3_cluster.start(*command(bucket, "--seed=1"))
                wait_until(arrived.is_set, "the second run loads")
                paused.send_signal(signal.SIGCONT)
                assert b"has lost its lease" in paused.communicate(timeout=PATIENCE_S)[1]
        finally:
            paused.kill()
    said = second.communicate(timeout=PATIENCE_S)[1]
    assert (paused.returncode, second.returncode) == (1, 0), said
    assert_output(bucket.download("out/", tmp_path / "out"), RECORDS, 1, shard_count=8)
    assert not holdings(s3_cluster)


def test_a_run_goes_on_if_it_is_given_the_seed_that_was_drawn(s3_cluster, proxy, bucket):
    put_input(bucket)
    stop_after_some_shards(s3_cluster, proxy, bucket, command(bucket))
    (job,) = s3_cluster.json("jobs")["jobs"]
    s3_cluster.run(*command(bucket, "--seed", job["seed"]))
    assert not holdings(s3_cluster)


def test_a_killed_run_with_a_wrong_seed_does_not_lock_out_the_right_one(
    s3_cluster, proxy, bucket, tmp_path
):
    def has_committed():
        return s3_cluster.json("jobs", "--state=committed")["jobs"]

    put_input(bucket)
    stop_after_some_shards(s3_cluster, proxy, bucket, command(bucket, "--seed=1"))
    s3_cluster.run("rm", has_committed()[0]["job"])
    assert "give its seed" in s3_cluster.fail(*command(bucket))
    with (
        held_request(proxy, lambda each: "/out/" in each.path and has_committed()) as arrived,
        s3_cluster.start(*command(bucket, "--seed=2")) as wrong,
    ):
        wait_until(arrived.is_set, "its export looks at the folder")
        wrong.kill()
    wait_until(lambda: "export_ended" in logs(s3_cluster, has_committed()[0]["job"]), "that ends")
    s3_cluster.run(*command(bucket, "--seed=1"))
    assert_output(bucket.download("out/", tmp_path / "out"), RECORDS, 1, shard_count=8)
    assert not holdings(s3_cluster)


def logs(cluster, subject):
    texts = (path.read_text() for path in cluster.folder.glob("**/*.log"))
    return "".join(line for text in texts for line in text.splitlines() if subject in line)


def test_too_many_sources_are_refused_before_any_is_loaded(s3_cluster, tmp_path):
    files = [write_records(tmp_path / f"in/{n}.txt", [b"%d\n" % n]) for n in range(3001)]
    flags = "--holdout=0.1", "--seed=1", "--cluster", "-o", tmp_path / "out"
    assert "at most 3000" in s3_cluster.fail("shuffle", *files, *flags)
    assert b"dataset." not in s3_cluster.run("events", "--json")
