"""Open bugs in what eshuf tells its users, or fails to."""

import json
import re
import time

import pytest
from open_bugs import open_bug, the_bug
from small_jobs import LARGE, add

from eshuf import open_folder
from harness import add_team, wait_until, write_records


@open_bug("all time since the job's start is divided by the fraction done", strict=False)
def test_the_time_left_does_not_count_a_wait_that_is_over(start_cluster, flag, tmp_path):
    def has_committed():
        status = json.loads(cluster.request("GET", f"/v1/jobs/{job}").body)
        if not flag.exists():
            estimates.append((time.monotonic(), status.get("seconds_left", 0)))
        return status["state"] == "committed"

    cluster, estimates = start_cluster(workers=1, coordinators=1, memory="32MB"), []
    path = write_records(tmp_path / "mount/a.txt", LARGE * 10)
    cluster.run("dataset", "add", "a", path, "--in-place")
    flag.touch()
    job = cluster.json("submit", "a", "--seed=1")["job"]
    time.sleep(10)
    flag.unlink()
    wait_until(has_committed, "the job has committed")
    end = time.monotonic()
    with the_bug():
        assert all(left < 5 * (end - at) + 5 for at, left in estimates)


@open_bug("only --json has the exclusions and the expiry")
def test_status_tells_of_exclusions_and_of_an_expiry(cluster, name, tmp_path):
    takedown = write_records(tmp_path / "takedown", [f"{name}:{n}\n".encode() for n in range(137)])
    flags = ["--seed=1", "--repeat=0.5", "--exclude", takedown, "--expire-after=7d"]
    job = cluster.shuffle(add(cluster, tmp_path, name), *flags)
    status = cluster.run("status", job).decode().lower()
    with the_bug():
        assert "exclu" in status
        assert re.search("expir|remov|until", status)


@open_bug("a listing has only the team's own jobs")
def test_a_shared_job_is_listed_for_the_team_that_got_it(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=1)
    owner, reader = add_team(cluster, "a"), add_team(cluster, "b")
    job = owner.shuffle(add(owner, tmp_path, "web"))
    owner.run("share", "job", job, "b")
    reader.run("cat", job)
    listings = reader.run("jobs") + reader.attempt("jobs", "--team=a").stdout
    with the_bug():
        assert job.encode() in listings


@open_bug("the marker of a path whose links have been resolved reaches the message")
def test_a_refused_export_names_the_folder_as_it_is(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=1)
    folder = write_records(tmp_path / "root/epoch/notes.txt", [b"mine\n"]).parent
    team = add_team(cluster, "a")
    cluster.run("team", "set", "a", "--root", folder.parent)
    errors = team.fail("export", team.shuffle(add(team, tmp_path, "web")), folder)
    assert "not empty" in errors
    with the_bug():
        assert "resolved:" not in errors


@open_bug("the empty text is one key, and nothing compares the held-out share with the asked one")
def test_a_holdout_does_not_take_all_empty_keys_in_silence(eshuf, tmp_path):
    rows = ({"url": f"https://example.org/{n}" if n % 2 else "", "n": n} for n in range(2000))
    path = write_records(tmp_path / "a.jsonl", [f"{json.dumps(row)}\n".encode() for row in rows])
    flags = ["--seed=1", "--holdout=0.1", "--holdout-by=column:url", "--json"]
    result = eshuf.attempt("shuffle", path, "-o", tmp_path / "out", *flags)
    with the_bug():
        assert "empty" in result.stderr or json.loads(result.stdout)["records"] > 1700


@open_bug("the masks are checked before the records are cut")
def test_records_that_are_cut_before_their_answers_are_refused(eshuf, tmp_path):
    pa, pq = pytest.importorskip("pyarrow"), pytest.importorskip("pyarrow.parquet")
    rows = [{"input_ids": [*range(1, 41)], "loss_mask": [0] * 36 + [1] * 4}] * 16
    pq.write_table(pa.Table.from_pylist(rows), tmp_path / "a.parquet")
    eshuf.run("shuffle", tmp_path / "a.parquet", "-o", tmp_path / "out")
    epoch, refusal = open_folder(tmp_path / "out"), ""
    try:
        epoch.packed(32, too_long="cut")
    except ValueError as error:
        refusal = str(error)
    with the_bug():
        assert "loss_mask" in refusal


@open_bug("only a folder of the format jsonl gets the file on which DuckDB fails")
def test_duckdb_never_takes_the_manifest_for_plain_lines_of_json(eshuf, tmp_path):
    duckdb = pytest.importorskip("duckdb")
    eshuf.run("shuffle", "-", "--format=lines", "-o", tmp_path / "out", input=b'{"a": 1}\n' * 9)
    try:
        rows = duckdb.read_json(str(tmp_path / "out")).fetchall()
    except duckdb.Error:
        rows = None
    with the_bug():
        assert rows in (None, [(1,)] * 9)
