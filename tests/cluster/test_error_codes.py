"""An error's code reaches scripts, HTTP clients and Python."""

import json
import pickle

import pytest

from eshuf import Client, QuotaError, RefusedError
from harness import Team, wait_until, write_records


def test_with_json_an_error_is_the_last_line_of_standard_error(eshuf, tmp_path):
    command = "shuffle", tmp_path / "missing\x1b.txt", "-o", tmp_path / "out"
    result = eshuf.attempt(*command, "--json")
    assert (result.returncode, result.stdout) == (1, b"")
    message, as_json = result.stderr.splitlines()
    assert eshuf.fail(*command) == f"{message}\n"
    assert "\x1b" not in as_json
    error = json.loads(as_json)
    assert (sorted(error), error["code"]) == (["code", "error"], "not_found")
    assert "missing\x1b.txt" in error["error"]


def test_a_wrong_flag_is_invalid(eshuf):
    assert eshuf.code("jobs", "--limit=many") == "invalid"
    assert eshuf.code("jobs", "--no-such-flag") == "invalid"
    assert eshuf.attempt("jobs", "--json", "--help").stderr == ""


def test_refused_input_names_its_rule(cluster, name, tmp_path):
    for split in "train", "test":
        write_records(tmp_path / "in" / f"{split}.txt", [f"{split}\n".encode()])
    for command in ["shuffle", "-o", tmp_path / "out"], ["dataset", "add", name]:
        error = cluster.error(*command, tmp_path / "in")
        assert (error["code"], error["rule"]) == ("refused_input", "splits")
        cluster.run(*command, tmp_path / "in", "--allow", error["rule"])


def test_the_api_gives_a_code_with_each_status(cluster, name):
    def answer(*request, **options):
        response = cluster.request(*request, **options)
        return response.status, json.loads(response.body)["code"]

    assert answer("POST", "/v1/jobs", {"seed": 1}) == (400, "invalid")
    assert answer("GET", "/v1/jobs", headers={}) == (401, "bad_token")
    assert answer("POST", "/v1/jobs", {"datasets": [name], "seed": 1}) == (404, "no_dataset")
    assert answer("GET", "/v1/jobs/0123456789abcdef") == (404, "no_job")
    assert answer("GET", "/v1/nothing") == (404, "not_found")
    assert answer("DELETE", "/v1/health") == (405, "invalid")


def test_a_job_that_has_not_committed(start_cluster):
    cluster = start_cluster(workers=1, coordinators=1)
    cluster.run("dataset", "add", "data", "-", input=b"a\n")
    cluster.shuffle("data", "--seed=1")  # The coordinator now has the dataset's index.
    cluster.workers[0].pause()
    job = Client(cluster.url, cluster.token).submit("data", seed=2)
    assert cluster.code("manifest", job.name) == "not_committed"
    cluster.run("cancel", job.name)
    assert cluster.code("wait", job.name) == "job_cancelled"
    with pytest.raises(RefusedError) as refusal:
        job.wait()
    assert refusal.value.code == "job_cancelled"


def test_python_has_the_clusters_code(cluster, name):
    team = Team(cluster, name, cluster.json("team", "add", name, "--max-stored", 6)["token"])
    team.run("dataset", "add", "data", "-", input=b"a\nb\n")
    for token, dataset, error_type, code in (
        ("wrong", "data", RefusedError, "bad_token"),
        (team.token, "other", RefusedError, "no_dataset"),
        (team.token, "data", QuotaError, "quota"),
    ):
        with pytest.raises(error_type) as refusal:
            Client(cluster.url, token).submit(dataset, seed=1)
        assert refusal.value.code == pickle.loads(pickle.dumps(refusal.value)).code == code


def test_removing_several_jobs_gives_a_code_for_each(cluster):
    result = cluster.attempt("rm", "0123456789abcdef", "fedcba9876543210", "--json")
    assert [job["code"] for job in json.loads(result.stdout)["jobs"]] == ["no_job"] * 2


def test_a_job_that_has_failed(cluster, name, tmp_path):
    path = write_records(tmp_path / "in.txt", [b"a\n"])
    cluster.run("dataset", "add", name, path, "--in-place")
    path.write_bytes(b"other\n")
    job = Client(cluster.url, cluster.token).submit(name, seed=1)
    assert cluster.code("wait", job.name) == "job_failed"
    with pytest.raises(RefusedError) as refusal:
        job.wait()
    assert refusal.value.code == "job_failed"
    cluster.run("dataset", "rm", name)


def test_the_limit_on_requests_is_no_quota(cluster, name):
    team = Team(cluster, name, cluster.json("team", "add", name, "--max-rate", 1)["token"])

    def refused():
        response = team.request("GET", "/v1/jobs")
        return response.status == 429 and json.loads(response.body)

    assert wait_until(refused, "the team is past its rate")["code"] == "rate_limit"
