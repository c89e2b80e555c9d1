"""`eshuf shuffle --cluster`, from a store to a store."""

import gzip
import os
import signal
import tempfile
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from cluster_shuffles import (
    RECORDS,
    command,
    fail_at_the_export,
    holdings,
    put_input,
    stop_after_some_shards,
)
from s3_objects import lines
from s3_server import KEYS

from harness import PATIENCE_S, Team, assert_output, wait_until, write_records


def files_in(folder):
    return {path.name: path.read_bytes() for path in folder.iterdir()}


def test_it_writes_the_folders_of_the_local_command(s3_cluster, tmp_path):
    a, b = (write_records(tmp_path / f"{x}.txt", lines(n)) for x, n in (("a", 30_000), ("b", 70)))
    short = write_records(tmp_path / "short", [f"{b}:3\n".encode()])
    long = write_records(tmp_path / "long", [f"{a}:{2 * n}\n".encode() for n in range(11_000)])
    table = write_records(tmp_path / "t.csv", [b"x,y\n", b"1,2\n", b"\n", b"3,4\n"])
    pq.write_table(pa.table({"x": range(500)}), tmp_path / "t.parquet")
    cases = [
        [a, b, "--epoch=2", "--shards=3", "--compress=zstd"],
        [a, a, "--several-sets"],
        [table],
        [tmp_path / "t.parquet", "--shards=2"],
        [a, b, "--repeat=0.5,2.5", "--exclude", short],
        [a, b, "--weights=9,1", "--records=400", "--holdout=0.1", "--holdout-by=content"],
        [a, b, "--repeat=0.3,1", "--exclude", long],
        [a, b, "--epoch=1", "--after", f"{tmp_path / 'local-4'}:100"],
        [a, b, "--repeat=0.2,1", "--epoch=1", "--after", tmp_path / "local-4"],
    ]
    for number, case in enumerate(cases):
        reports = []
        for way, flags in (("local", []), ("cluster", ["--cluster"])):
            shuffle = ["shuffle", *case, "--seed=7", "-o", tmp_path / f"{way}-{number}", *flags]
            preview = s3_cluster.json(*shuffle, "--dry-run")
            report = s3_cluster.json(*shuffle)
            for field in ("output", "seconds", "cpu_seconds", "peak_rss_bytes"):
                del report[field]
            reports.append([preview, report, files_in(tmp_path / f"{way}-{number}")])
        assert reports[0] == reports[1], case
        assert not holdings(s3_cluster)
    wait_until(lambda: not any(s3_cluster.folder.glob("worker-*/blobs/*/*")), "the disks are empty")


def test_it_sends_what_the_workers_cannot_read(start_cluster, bucket, tmp_path):
    cluster = start_cluster()
    put_input(bucket)
    flags = ["--cluster", "--seed=1", "-o"]
    cluster.run(
        "shuffle", bucket.url("in/"), *flags, tmp_path / "a", env=cluster.environment | KEYS
    )
    cluster.run("shuffle", "-", "--format=lines", *flags, tmp_path / "b", input=b"".join(RECORDS))
    for name in "ab":
        assert_output(tmp_path / name, RECORDS, 1)
    assert not holdings(cluster)


def test_a_team_writes_only_under_its_roots(s3_cluster, tmp_path):
    (tmp_path / "root").mkdir()
    token = s3_cluster.json("team", "add", "ours", "--root", tmp_path / "root")["token"]
    team = Team(s3_cluster, "ours", token)
    shuffle = ["shuffle", write_records(tmp_path / "a.txt", RECORDS), "--cluster", "--seed=1", "-o"]
    team.run(*shuffle, tmp_path / "root" / "out")
    assert_output(tmp_path / "root" / "out", RECORDS, 1)
    errors = team.fail(*shuffle, tmp_path / "out")
    assert "root" in errors.splitlines()[-1]
    assert not (tmp_path / "out").exists()
    for words in errors.splitlines()[0].partition("To give up: ")[2].split("; "):
        team.run(*words.split()[1:])
    assert not holdings(s3_cluster)


def test_a_second_run_goes_on_with_the_seed_that_was_drawn(s3_cluster, proxy, bucket, tmp_path):
    put_input(bucket)
    errors = fail_at_the_export(s3_cluster, proxy, bucket)
    assert "eshuf dataset rm shuffle-" in errors
    there = {key for key in bucket.list_keys() if key.startswith("out/shard-")}
    seed = s3_cluster.json(*command(bucket))["seed"]
    assert f"Drew the seed {seed}" in errors
    assert {path[-8:] for _, path, _ in proxy.requests if ".gz" in path} <= {
        "0.txt.gz"
    }  # A glance.
    written = {path.split("/", 2)[2] for method, path, _ in proxy.requests if method == "PUT"}
    assert not written & there
    assert_output(bucket.download("out/", tmp_path / "out"), RECORDS, seed, shard_count=8)
    assert not holdings(s3_cluster)


def test_a_second_run_takes_nothing_of_other_flags_or_inputs(s3_cluster, proxy, bucket, tmp_path):
    put_input(bucket)
    fail_at_the_export(s3_cluster, proxy, bucket, "--seed=1")
    for flags in (["--seed=2"], [], ["--seed=1", "--repeat=2"], ["--seed=1", "--compress=zstd"]):
        assert "not empty" in s3_cluster.fail(*command(bucket, *flags))
    changed = [b"another\n", *RECORDS[1:]]
    put_input(bucket, changed)
    assert "not empty" in s3_cluster.fail(*command(bucket, "--seed=1"))
    for key in bucket.list_keys():
        if key.startswith("out/"):
            bucket.server.call("DELETE", f"/{bucket.name}/{key}")
    s3_cluster.run(*command(bucket, "--seed=1"))
    assert_output(bucket.download("out/", tmp_path / "out"), changed, 1, shard_count=8)
    assert not holdings(s3_cluster)


def test_a_file_that_keeps_its_size_and_time_is_loaded_again(s3_cluster, proxy, bucket, tmp_path):
    path = write_records(tmp_path / "a.txt", RECORDS)
    shuffle = ["shuffle", path, "-o", bucket.url("out"), "--cluster", "--seed=1"]
    proxy.meddle = lambda request: "deny" if request.command == "PUT" else None
    assert "AccessDenied" in s3_cluster.fail(*shuffle)
    proxy.meddle = lambda request: None
    status = path.stat()
    write_records(path, RECORDS[::-1])
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    s3_cluster.run(*shuffle)
    assert_output(bucket.download("out/", tmp_path / "out"), RECORDS[::-1], 1)
    assert not holdings(s3_cluster)


def test_it_outlives_a_kill_and_the_loss_of_all_data(s3_cluster, proxy, bucket, tmp_path):
    put_input(bucket)
    proxy.meddle = lambda request: "throttle" if "shard-00005" in request.path else None
    with s3_cluster.start(*command(bucket, "--seed=1")) as first:
        wait_until(lambda: any("out/shard-" in key for key in bucket.list_keys()), "it exports")
        first.kill()
    for worker in s3_cluster.workers:
        worker.wipe()
    proxy.meddle = lambda request: None
    s3_cluster.up()
    s3_cluster.run(*command(bucket, "--seed=1"))
    assert_output(bucket.download("out/", tmp_path / "out"), RECORDS, 1, shard_count=8)
    assert not holdings(s3_cluster)


def test_a_run_that_another_has_overtaken_says_so(s3_cluster, proxy, bucket, tmp_path):
    put_input(bucket)
    fail_at_the_export(s3_cluster, proxy, bucket, "--seed=1")
    proxy.meddle = lambda request: "throttle" if "prefix=in" in request.path else None
    with s3_cluster.start(*command(bucket, "--seed=1")) as slow:
        try:
            # It lists its input only after it has found the first run's dataset and job.
            wait_until(lambda: any(fault == "throttle" for *_, fault in proxy.requests), "it lists")
            slow.send_signal(signal.SIGSTOP)
            proxy.meddle = lambda request: None
            s3_cluster.run(*command(bucket, "--seed=1"))
            slow.send_signal(signal.SIGCONT)
            errors = slow.communicate(timeout=PATIENCE_S)[1]
        finally:
            slow.kill()
    assert slow.returncode == 1
    assert b"another `shuffle --cluster`" in errors
    s3_cluster.run(*command(bucket, "--seed=1"))
    assert_output(bucket.download("out/", tmp_path / "out"), RECORDS, 1, shard_count=8)
    assert not holdings(s3_cluster)


def test_two_runs_do_not_mix_parquet_compressions(s3_cluster, proxy, bucket, tmp_path):
    pq.write_table(pa.table({"x": range(500)}), tmp_path / "t.parquet")
    bucket.put("in/t.parquet", (tmp_path / "t.parquet").read_bytes())

    def compressions():
        folder = bucket.download("out/shard-", Path(tempfile.mkdtemp(dir=tmp_path)) / "out")
        shards = folder.glob("*.parquet")
        return {pq.read_metadata(shard).row_group(0).column(0).compression for shard in shards}

    def write_some_shards():
        fail_at_the_export(s3_cluster, proxy, bucket, "--seed=1", "--compress=zstd")
        return compressions() == {"ZSTD"}

    wait_until(write_some_shards, "the first run has written a shard")
    for _ in "unfinished", "finished":
        assert "--compress zstd" in s3_cluster.fail(*command(bucket, "--seed=1"))
        s3_cluster.run(*command(bucket, "--seed=1", "--compress=zstd"))
        assert compressions() == {"ZSTD"}
    assert not holdings(s3_cluster)


def test_refusals_leave_nothing_and_a_finished_output_stays(s3_cluster, bucket, tmp_path):
    put_input(bucket)
    assert "max-repeat" in s3_cluster.fail(*command(bucket, "--weights=1", "--records=900000"))
    for _ in range(2):
        s3_cluster.run(*command(bucket, "--seed=1"))
    for flags in (["--seed=2"], [], ["--seed=1", "--repeat=2"]):
        assert "never overwritten" in s3_cluster.fail(*command(bucket, *flags))
    assert_output(bucket.download("out/", tmp_path / "out"), RECORDS, 1, shard_count=8)
    bucket.put("in/3.txt.gz", gzip.compress(b"".join(RECORDS))[:-20])
    for output, cause in (("in", "not empty"), ("other", "3.txt.gz")):
        shuffle = ["shuffle", bucket.url("in/"), "-o", bucket.url(output), "--cluster"]
        assert cause in s3_cluster.fail(*shuffle)
    assert not holdings(s3_cluster)


def test_a_refused_second_run_leaves_only_what_the_first_has_left(s3_cluster, proxy, bucket):
    put_input(bucket)
    proxy.meddle = lambda request: "deny" if request.command == "PUT" else None
    assert "AccessDenied" in s3_cluster.fail(*command(bucket, "--seed=1"))
    proxy.meddle = lambda request: None
    too_many = command(bucket, "--weights=1", "--records=900000")
    first = s3_cluster.json("dataset", "list")["datasets"]
    assert "max-repeat" in s3_cluster.fail(*too_many)
    assert s3_cluster.json("dataset", "list")["datasets"] == first
    put_input(bucket, RECORDS[::-1])
    assert "max-repeat" in s3_cluster.fail(*too_many)
    assert not holdings(s3_cluster)


def test_a_run_that_meets_another_unfinished_export_leaves_nothing(s3_cluster, bucket):
    put_input(bucket)
    bucket.put("out/.eshuf-export-1/claim-of-another", b"")
    assert "another unfinished export" in s3_cluster.fail(*command(bucket, "--seed=1"))
    assert not holdings(s3_cluster)


def test_a_run_with_a_wrong_flag_does_not_lock_out_the_right_one(
    s3_cluster, start_cluster, proxy, bucket
):
    put_input(bucket)
    stop_after_some_shards(s3_cluster, proxy, bucket, command(bucket, "--seed=1"))
    s3_cluster.down()
    new = start_cluster(workers=1, coordinators=1)
    new.fail(*command(bucket, "--seed=2"))
    new.run(*command(bucket, "--seed=1"))
    assert not holdings(new)
