"""What all commands have in common."""

import json
import re
from pathlib import Path

import pytest

from harness import Team, add_team


@pytest.mark.parametrize(
    "words",
    [["--seed=", "--json"], ["--seed", "--json"], ["--seed", ""], ["--scratch", "--epoch=3"]],
)
def test_a_flag_without_a_value_does_not_take_the_next_word(eshuf, tmp_path, words):
    error = eshuf.fail("shuffle", "-", "-o", tmp_path / "out", *words, input=b"a\n")
    assert f"{words[0].rstrip('=')} is given no value" in error


def test_a_seed_may_look_like_a_flag(eshuf, tmp_path):
    result = eshuf.json("shuffle", "-", "-o", tmp_path / "out", "--seed=--json", input=b"a\n")
    assert result["seed"] == "--json"


def test_an_input_in_brackets_is_a_glob_and_no_list(eshuf, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for each in "1", "2", "12", "[1,2]":
        Path(each).write_text(f"{each}\n")
    for given, records in ("[12]", ["1", "2"]), ("[1,2]", ["[1,2]"]):
        out = tmp_path / f"out-{len(records)}"
        result = eshuf.json("shuffle", given, "-o", out, "--format=lines", "--seed=[1,2]")
        assert result["seed"] == "[1,2]"
        assert sorted(next(out.glob("shard-*")).read_text().split()) == records


def test_a_dataset_in_brackets_is_a_pattern_and_no_list(cluster, name):
    team = add_team(cluster, name)
    for each in "1", "2", "12":
        team.run("dataset", "add", each, "-", input=f"{each}\n".encode())
    assert team.json("submit", "[12]", "--seed=1", "--dry-run")["datasets"] == ["1", "2"]


def test_a_result_that_cannot_be_printed_is_a_failure(eshuf, tmp_path):
    with Path("/dev/full").open("wb") as full:
        error = eshuf.fail("shuffle", "-", "-o", tmp_path / "out", "--json", stdout=full)
    assert "standard output: No space left on device" in error


def closing(redirection):
    return ("sh", "-c", f'exec "$@" {redirection}', "sh")


def test_a_command_works_without_standard_error(cluster, name):
    cluster.run("dataset", "add", name, "-", input=b"one\n", under=closing("2>&-"))
    job = cluster.json("submit", name, "--wait", under=closing("2>&-"))["job"]
    assert cluster.run("cat", job) == b"one\n"


def test_a_closed_standard_input_is_not_an_empty_one(eshuf, tmp_path):
    eshuf.fail("shuffle", "-", "-o", tmp_path / "out", under=closing("<&-"))
    assert not (tmp_path / "out").exists()


@pytest.mark.parametrize(
    ("typed", "told"),
    [
        ("sumbit web --seed 1", "no command `sumbit`. Did you mean `eshuf submit`?"),
        ("dataset lst", "`eshuf dataset` has no command `lst`. Did you mean `eshuf dataset list`?"),
        ("up", "Did you mean `eshuf cluster up`?"),
        ("frobnicate", "no command `frobnicate`. `eshuf --help` lists them"),
    ],
)
def test_a_mistyped_command_is_named(eshuf, typed, told):
    assert told in eshuf.fail(*typed.split())


def test_jobs_are_filtered_and_removed_and_a_removed_dataset_lists_them(start_cluster):
    cluster = start_cluster()
    a, b = (Team(cluster, name, cluster.json("team", "add", name)["token"]) for name in "ab")

    def listed(*flags, by=cluster):
        return {job["job"] for job in by.json("jobs", *flags)["jobs"]}

    for name in ("web", "code"):
        a.run("dataset", "add", name, "-", input=b"one\ntwo\n")
    a.run("share", "dataset", "web", "b")
    first, code, theirs = a.shuffle("web"), a.shuffle("code"), b.shuffle("a/web")
    assert listed("--team=b") == {theirs}
    assert listed("--team=b", by=a) == set()
    assert listed("--dataset=a/web") == {first, theirs}
    assert listed("--dataset=code", "--state=committed") == {code}
    assert listed("--state=failed") == set()
    assert "committed, failed" in cluster.fail("jobs", "--state=done")

    [old] = a.json("status", first)["dataset_ids"]
    told = a.run("dataset", "rm", "web").decode()
    assert (first in told, code in told, theirs in told) == (True, False, False)
    assert "other teams that hold its records: 1" in told
    a.run("dataset", "add", "web", "-", input=b"three\n")
    second = a.shuffle("web")
    assert listed("--dataset", old) == {first, theirs}
    assert re.search(rf"{first} +a +\d{{4}}-\d\d-\d\d .* web@{old} ", a.run("jobs").decode())
    assert [job["job"] for job in a.json("dataset", "rm", "web")["held_by"]] == [second]

    result = a.attempt("rm", first, theirs, second, "--json")
    assert result.returncode == 1
    assert theirs in result.stderr
    assert [job["removed"] for job in json.loads(result.stdout)["jobs"]] == [True, False, True]
    assert cluster.run("rm", code, theirs).decode() == f"Removed {code}\nRemoved {theirs}\n"
    assert listed() == set()
