"""Once a client has had its answer, none of its earlier attempts changes anything."""

import contextlib
import http.client
import http.server
import json
import threading
import uuid

import pytest

import eshuf
from harness import Eshuf, Team


class Delay(http.server.BaseHTTPRequestHandler):
    """Keeps the first attempt of each change for later, as a paused coordinator does."""

    def pass_on(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        request = (self.command, self.path, body, dict(self.headers))
        if self.command != "GET" and request[:3] not in [kept[:3] for kept in self.server.kept]:
            self.server.kept.append(request)
            return
        response = self.server.send(request)
        self.send_response(response.status)
        self.send_header("Content-Length", len(response.body))
        self.end_headers()
        self.wfile.write(response.body)

    do_GET = do_POST = do_PUT = do_PATCH = do_DELETE = pass_on  # noqa: N815

    def log_message(self, *_):
        pass


class Proxy(http.server.ThreadingHTTPServer):
    def __init__(self, cluster):
        super().__init__(("127.0.0.1", 0), Delay)
        self.cluster, self.kept = cluster, []
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.run = Eshuf(ESHUF_URL=self.url, ESHUF_TOKEN=cluster.token).run

    def send(self, request):
        connection = http.client.HTTPConnection(self.cluster.coordinators[0].address)
        with contextlib.closing(connection):
            connection.request(*request)
            response = connection.getresponse()
            response.body = response.read()
        return response

    def deliver_late(self):
        assert self.kept
        while self.kept:
            assert self.send(self.kept.pop(0)).status in (404, 409)


@pytest.fixture
def proxy(start_cluster):
    with Proxy(start_cluster(workers=1)) as server:
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


def test_datasets_and_shares(proxy):
    cluster = proxy.cluster
    other = Team(cluster, "other", cluster.json("team", "add", "other")["token"])
    proxy.run("dataset", "add", "web", "-", input=b"old\n")
    cluster.run("dataset", "rm", "web")
    proxy.deliver_late()
    assert cluster.json("dataset", "list") == {"datasets": [], "uploads": []}

    cluster.run("dataset", "add", "web", "-", input=b"old\n")
    proxy.run("dataset", "rm", "web")
    cluster.run("dataset", "add", "web", "-", input=b"new\n")
    proxy.deliver_late()
    proxy.run("share", "dataset", "web", "other")
    cluster.run("unshare", "dataset", "web", "other")
    proxy.deliver_late()
    assert other.datasets() == []
    assert cluster.run("cat", cluster.shuffle("web", "--seed=1")) == b"new\n"


def test_jobs_and_exports(proxy, tmp_path):
    cluster = proxy.cluster
    cluster.run("dataset", "add", "web", "-", input=b"a\n")
    eshuf.Client(proxy.url, cluster.token).submit("web", seed="run").wait()
    [job] = [listed["job"] for listed in cluster.json("jobs")["jobs"]]
    submissions, proxy.kept = proxy.kept, []
    proxy.run("export", job, tmp_path / "out")
    (tmp_path / "out").rename(tmp_path / "moved")
    proxy.deliver_late()
    assert not (tmp_path / "out").exists()

    cluster.run("rm", job)
    proxy.kept = submissions
    proxy.deliver_late()
    assert cluster.json("jobs")["jobs"] == []


def test_teams_and_drains(proxy):
    cluster = proxy.cluster
    proxy.run("team", "add", "vision")
    cluster.run("team", "rm", "vision")
    proxy.deliver_late()
    assert cluster.json("team", "list")["teams"] == []

    cluster.run("team", "add", "vision")
    proxy.run("team", "rm", "vision")
    team = Team(cluster, "vision", cluster.json("team", "add", "vision")["token"])
    proxy.run("team", "token", "vision")
    proxy.run("team", "set", "vision", "--root=/secret")
    cluster.run("team", "set", "vision", "--root=/public")
    proxy.run("drain", cluster.workers[0].name)
    cluster.run("undrain", cluster.workers[0].name)
    proxy.deliver_late()
    assert [listed["roots"] for listed in team.json("team", "list")["teams"]] == [["/public"]]
    assert len(cluster.json("team", "tokens", "vision")["tokens"]) == 2
    assert not cluster.json("workers")["workers"][0]["draining"]


def send_twice(cluster, method, path, meanwhile, body=None):
    """The first attempt is applied, but its answer is lost."""
    request = uuid.uuid4().hex

    def attempt(number):
        headers = {
            "Authorization": f"Bearer {cluster.token}",
            "Eshuf-Attempt": f"{request}/{number}",
        }
        response = cluster.request(method, path, body, headers=headers)
        assert response.status == 200, response.body
        return response.body

    lost = attempt(1)
    cluster.run(*meanwhile, input=b"new\n")
    assert [attempt(2), attempt(3)] == [lost, lost]
    return json.loads(lost)


def test_a_repeated_removal_or_share_acts_once(start_cluster):
    cluster = start_cluster(workers=1)
    other = Team(cluster, "other", cluster.json("team", "add", "other")["token"])
    cluster.run("dataset", "add", "web", "-", input=b"old\n")
    send_twice(cluster, "DELETE", "/v1/datasets/web", ["dataset", "add", "web", "-"])
    assert cluster.run("cat", cluster.shuffle("web", "--seed=1")) == b"new\n"
    share = "/v1/datasets/web/shares/other"
    send_twice(cluster, "PUT", share, ["unshare", "dataset", "web", "other"])
    assert other.datasets() == []
    send_twice(cluster, "DELETE", share, ["share", "dataset", "web", "other"])
    assert len(other.datasets()) == 1


def test_a_repeated_change_of_a_team_or_a_drain_acts_once(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.run("team", "add", "vision")
    send_twice(cluster, "DELETE", "/v1/teams/vision", ["team", "add", "vision"])
    public = ["team", "set", "vision", "--root=/public"]
    send_twice(cluster, "PATCH", "/v1/teams/vision", public, {"roots": ["/secret"]})
    assert [team["roots"] for team in cluster.json("team", "list")["teams"]] == [["/public"]]
    worker = cluster.workers[0].name
    send_twice(cluster, "PUT", f"/v1/workers/{worker}/drain", ["undrain", worker])
    assert not cluster.json("workers")["workers"][0]["draining"]


def test_a_repeated_addition_of_a_team_acts_once(start_cluster):
    cluster = start_cluster(workers=1)
    send_twice(cluster, "POST", "/v1/teams", ["team", "rm", "vision"], {"name": "vision"})
    assert cluster.json("team", "list")["teams"] == []
    added = send_twice(cluster, "POST", "/v1/teams", ["team", "list"], {"name": "vision"})
    assert Team(cluster, "vision", added["token"]).datasets() == []
    assert len(cluster.json("team", "tokens", "vision")["tokens"]) == 1


def test_a_token_is_made_and_revoked_once(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.run("team", "add", "vision")
    path = "/v1/teams/vision/tokens"
    made = send_twice(cluster, "POST", path, ["team", "list"], {})
    team = Team(cluster, "vision", made["token"])
    assert len(cluster.json("team", "tokens", "vision")["tokens"]) == 2
    reader = team.json("team", "token", "vision", "--read-only")
    revoked = send_twice(cluster, "DELETE", f"{path}/{made['token_id']}", ["team", "list"])
    assert revoked["also_revoked"] == [reader["token_id"]]
    assert team.request("GET", "/v1/jobs").status == 401


def test_a_new_token_is_told_only_to_the_token_that_asked(start_cluster):
    cluster = start_cluster(workers=1)
    first = cluster.json("team", "add", "vision")["token"]
    second = cluster.json("team", "token", "vision")["token"]
    statuses = [
        cluster.request(
            "POST",
            "/v1/teams/vision/tokens",
            {"read_only": True},
            {"Authorization": f"Bearer {token}", "Eshuf-Attempt": f"same/{number}"},
        ).status
        for number, token in enumerate([first, second, first], 1)
    ]
    assert statuses == [200, 409, 200]


def test_a_repeated_submission_or_removal_of_a_job_acts_once(start_cluster):
    def submit(number):
        headers = {"Authorization": f"Bearer {cluster.token}", "Eshuf-Attempt": f"job/{number}"}
        return cluster.request("POST", "/v1/jobs", {"datasets": ["web"], "seed": "1"}, headers)

    cluster = start_cluster(workers=1)
    cluster.run("dataset", "add", "web", "-", input=b"a\n")
    job = json.loads(submit(1).body)["job"]
    assert json.loads(submit(2).body)["job"] == job
    send_twice(cluster, "DELETE", f"/v1/jobs/{job}", ["jobs"])
    late = submit(3)
    assert (late.status, b"has been removed since" in late.body) == (409, True)
    assert cluster.json("jobs")["jobs"] == []


def test_an_id_that_is_used_for_another_request_is_refused(start_cluster):
    def send(number, method, path, body=None):
        headers = {"Authorization": f"Bearer {cluster.token}", "Eshuf-Attempt": f"one/{number}"}
        return cluster.request(method, path, body, headers)

    cluster = start_cluster(workers=1)
    token = cluster.json("team", "add", "vision")["token_id"]
    cluster.run("dataset", "add", "web", "-", input=b"a\n")
    old = cluster.shuffle("web", "--seed=0")
    request = {"datasets": ["web"], "seed": "1"}
    new = json.loads(send(1, "POST", "/v1/jobs?wait=60", request).body)["job"]
    for other in (
        send(2, "DELETE", f"/v1/jobs/{old}"),
        send(3, "DELETE", f"/v1/teams/vision/tokens/{token}"),
        send(4, "POST", "/v1/jobs", request | {"seed": "2"}),
    ):
        assert (other.status, b"another request" in other.body) == (409, True)
    assert json.loads(send(5, "POST", "/v1/jobs", request).body)["job"] == new
    assert [cluster.run("cat", job) for job in (old, new)] == [b"a\n"] * 2


@pytest.mark.parametrize("attempt", ["no-number", "a/0", "a/b", "../1", "/1"])
def test_a_malformed_attempt_is_refused(cluster, attempt):
    headers = {"Authorization": f"Bearer {cluster.token}", "Eshuf-Attempt": attempt}
    assert cluster.request("DELETE", "/v1/datasets/none", headers=headers).status == 400
