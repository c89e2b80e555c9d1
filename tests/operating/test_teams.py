"""Teams see and use only what is theirs or shared, and stay within their limits."""

import contextlib
import http.client
import http.server
import json
import os
import random
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import reference
from harness import PATIENCE_S, Team, wait_until, write_records

RECORDS = [b"record %03d\n" % i for i in range(1000)]  # 11,000 bytes.


@pytest.fixture
def add_team(cluster, name):
    def add(suffix, *flags):
        team = f"{name}-{suffix}"
        return Team(cluster, team, cluster.json("team", "add", team, *flags)["token"])

    return add


@pytest.fixture
def text(tmp_path):
    return write_records(tmp_path / "text.txt", RECORDS)


@pytest.mark.sanitized
def test_a_team_sees_only_its_own_and_what_is_shared(add_team, text, tmp_path):
    owner, other = add_team("a"), add_team("b")
    owner.run("dataset", "add", "text", text)
    other.run("dataset", "add", "text", write_records(tmp_path / "b.txt", [b"b\n"]))
    job = owner.shuffle("text")
    expected = b"".join(reference.shuffle(RECORDS, 1))
    assert other.run("cat", other.shuffle("text")) == b"b\n"
    assert job not in [listed["job"] for listed in other.json("jobs")["jobs"]]

    def assert_hidden():
        assert other.datasets() == ["text"]
        assert "no dataset named" in other.fail("submit", f"{owner.name}/text", "--seed", 2)
        for path in ("", "/manifest", "/shards/shard-00000.txt"):
            assert other.request("GET", f"/v1/jobs/{job}{path}").status == 404
        assert other.request("DELETE", f"/v1/jobs/{job}").status == 404

    assert_hidden()
    for thing in (("dataset", "text"), ("job", job)):
        owner.run("share", *thing, other.name)
    assert other.run("cat", job) == expected
    assert other.run("cat", other.shuffle(f"{owner.name}/text")) == expected
    for change in (("rm", job), ("dataset", "rm", f"{owner.name}/text")):
        assert f"only team {owner.name}" in other.fail(*change)
    assert f"only team {owner.name}" in other.fail("share", "job", job, other.name)
    for thing in (("dataset", "text"), ("job", job)):
        owner.run("unshare", *thing, other.name)
    assert_hidden()


def test_a_job_shuffles_what_its_dataset_name_means_now(add_team, tmp_path):
    team = add_team("a")
    for seed, record in enumerate((b"old\n", b"new\n")):
        team.run("dataset", "add", "text", write_records(tmp_path / f"{seed}.txt", [record]))
        first = team.run("submit", "text", "--seed", seed, "--wait").decode().strip()
        assert team.run("submit", "text", "--seed", seed, "--wait").decode().strip() == first
        assert team.run("cat", first) == record
        team.run("dataset", "rm", "text")
        assert "no dataset named" in team.fail("submit", "text", "--seed", 9)


def test_a_later_team_of_the_same_name_inherits_no_share(cluster, add_team, text):
    owner, other = add_team("a"), add_team("b")
    owner.run("dataset", "add", "text", text)
    owner.run("share", "dataset", "text", other.name)
    assert other.datasets() == [f"{owner.name}/text"]
    cluster.run("team", "rm", other.name)
    assert add_team("b").datasets() == []


def test_a_read_only_token_reads_and_changes_nothing(cluster, add_team, text):
    team = add_team("a")
    team.run("dataset", "add", "text", text)
    job = team.shuffle("text")
    trainer = Team(
        cluster, team.name, team.json("team", "token", team.name, "--read-only")["token"]
    )
    assert trainer.run("cat", job) == b"".join(reference.shuffle(RECORDS, 1))
    for change in (
        ("submit", "text"),
        ("rm", job),
        ("dataset", "add", "more", text),
        ("dataset", "rm", "text"),
        ("team", "token", team.name, "--read-only"),
    ):
        assert "read-only" in trainer.fail(*change)


def test_only_an_administrator_manages_the_cluster(cluster, add_team, tmp_path):
    team, other = add_team("a"), add_team("b")
    for command in (
        ("team", "add", "more"),
        ("team", "set", team.name, "--root", "/"),
        ("team", "tokens", other.name),
        ("team", "token", other.name, "--read-only"),
        ("drain", cluster.workers[0].name),
        ("backup", tmp_path / "backup.json"),
    ):
        assert "administrator" in team.fail(*command)
    assert "only read-only" in team.fail("team", "token", team.name)
    assert [listed["name"] for listed in team.json("team", "list")["teams"]] == [team.name]
    for taken in (team.name, "admin"):
        assert "already exists" in cluster.fail("team", "add", taken)


@pytest.mark.sanitized
def test_a_token_is_stored_hashed_and_revoked_everywhere_at_once(cluster, add_team, tmp_path):
    team = add_team("a")
    second = Team(cluster, team.name, cluster.json("team", "token", team.name)["token"])
    cluster.run("backup", tmp_path / "backup.json")
    stored = (tmp_path / "backup.json").read_text()
    assert team.name in stored
    assert team.token not in stored
    assert team.token.encode().hex() not in stored

    def statuses(holder):
        urls = (f"http://{process.address}/v1/jobs" for process in cluster.coordinators)
        return {holder.request("GET", url).status for url in urls}

    assert statuses(team) == {200}
    cluster.run("team", "revoke", team.name, team.token)
    assert (statuses(team), statuses(second)) == ({401}, {200})
    cluster.run("team", "rm", team.name)
    add_team("a")
    assert statuses(second) == {401}
    assert cluster.request("GET", "/v1/jobs", headers={}).status == 401
    assert cluster.request("GET", "/readyz", headers={}).status == 200


def test_server_side_paths_stay_under_the_roots(add_team, text, tmp_path):
    root = tmp_path / "root"
    inside = write_records(root / "inside.txt", RECORDS)
    (root / "link.txt").symlink_to(text)
    (root / "out").symlink_to(tmp_path)
    team = add_team("a", "--root", root)
    for path in (text, root / "link.txt", root / ".." / "text.txt"):
        assert "not under the roots" in team.fail("dataset", "add", "bad", path, "--in-place")
    team.run("dataset", "add", "text", inside, "--in-place")
    job = team.shuffle("text")
    for folder in (tmp_path / "epoch", root / "out" / "epoch", f"{root}-epoch"):
        assert "not under the roots" in team.fail("export", job, folder)
    assert not list(tmp_path.glob("*epoch*"))
    team.run("export", job, root / "epoch")
    assert (root / "epoch" / "_manifest.json").exists()


def test_a_root_stays_the_folder_that_was_granted(cluster, add_team, text, tmp_path):
    root, link = tmp_path / "root", tmp_path / "link"
    write_records(root / "inside.txt", RECORDS)
    link.symlink_to(root)
    team = add_team("a", "--root", root)
    assert f"link to {root}." in cluster.fail("team", "set", team.name, "--root", link)
    team.run("dataset", "add", "text", link / "inside.txt", "--in-place")
    job = team.shuffle("text")

    root.rename(tmp_path / "moved")
    root.symlink_to(tmp_path)
    for again in (root, link):
        roots = ("--root", again, "--root", "s3://another")
        assert f"link to {tmp_path}." in cluster.fail("team", "set", team.name, *roots)
    for path in (text, root / text.name, link / text.name):
        assert "symbolic link" in team.fail("dataset", "add", "bad", path, "--in-place")
    assert "not under the roots" in team.fail("export", job, tmp_path / "epoch")
    assert not (tmp_path / "epoch").exists()


def test_the_quota_of_bytes_holds_for_jobs_that_arrive_together(cluster, add_team, text):
    team = add_team("a", "--max-stored", "35kB")  # The dataset and two epochs.
    team.run("dataset", "add", "text", text)

    def submit(seed):
        return team.request("POST", "/v1/jobs", {"datasets": ["text"], "seed": seed})

    with ThreadPoolExecutor(8) as pool:
        answers = list(pool.map(submit, range(8)))
    assert sorted(answer.status for answer in answers) == [200] * 2 + [429] * 6
    assert "quota" in team.fail("dataset", "add", "more", text)
    assert team.datasets() == ["text"]
    assert "still has" in cluster.fail("team", "rm", team.name)
    team.run("rm", next(json.loads(a.body)["job"] for a in answers if a.status == 200))
    team.shuffle("text", "again")


def stored_bytes(team):
    return team.json("team", "list")["teams"][0]["stored_bytes"]


@pytest.fixture
def part_of(tmp_path):
    """The arguments that add a part as large as `text`, with records of its own."""

    def arguments(part, parts):
        records = [b"%06d%s" % (part, record[6:]) for record in RECORDS]
        return write_records(tmp_path / f"{part}.txt", records), f"--part={part}/{parts}"

    return arguments


def test_each_part_counts_once_against_the_quota(cluster, add_team, text, part_of):
    team = add_team("a", "--max-stored", "22kB")
    for part in (0, 1, 1):
        team.run("dataset", "add", "text", *part_of(part, 3))
    assert stored_bytes(team) == 22_000
    assert "quota" in team.fail("dataset", "add", "text", *part_of(2, 3))
    assert "quota" in team.fail("dataset", "add", "more", text)
    cluster.run("team", "set", team.name, "--max-stored", "33kB")
    assert team.json("dataset", "add", "text", *part_of(2, 3))["state"] == "ready"
    assert stored_bytes(team) == 33_000


@pytest.mark.parametrize("fitting", [150, 200])
def test_the_quota_of_bytes_holds_for_parts_that_arrive_together(add_team, part_of, fitting):
    team = add_team("a", "--max-stored", 11_000 * fitting)

    def add(part):
        return team.attempt("dataset", "add", "text", *part_of(part, 200))

    with ThreadPoolExecutor(200) as pool:
        errors = [result.stderr for result in pool.map(add, range(200)) if result.returncode]
    assert ["quota" in error for error in errors] == [True] * (200 - fitting), errors
    assert stored_bytes(team) == 11_000 * fitting
    assert team.datasets() == (["text"] if fitting == 200 else [])
    team.run("dataset", "rm", "text")
    assert stored_bytes(team) == 0


def test_a_load_past_the_quota_is_ended_while_it_sends(add_team):
    team = add_team("a", "--max-stored", "1MB")
    megabytes = 0
    with team.start("dataset", "add", "text", "-", stdin=subprocess.PIPE, bufsize=0) as load:
        with contextlib.suppress(BrokenPipeError), load.stdin:
            while megabytes < 200:
                load.stdin.write(b"%0999d\n" % megabytes * 1000)
                megabytes += 1
                time.sleep(0.1)
        assert b"quota" in load.stderr.read()
    assert megabytes < 200
    assert team.json("dataset", "list") == {"datasets": [], "uploads": []}


def test_the_quota_of_jobs_counts_those_that_have_not_ended(start_cluster, text):
    cluster = start_cluster(workers=1)
    team = Team(cluster, "a", cluster.json("team", "add", "a", "--max-jobs", 2)["token"])
    team.run("dataset", "add", "text", text)
    team.shuffle("text", "ended")
    cluster.run("drain", cluster.workers[0].name)
    jobs = [team.json("submit", "text", "--seed", seed)["job"] for seed in (1, 2)]
    assert "quota of 2" in team.fail("submit", "text", "--seed", 3)
    assert team.json("submit", "text", "--seed", 2)["job"] == jobs[1]
    team.run("cancel", jobs[0])
    assert team.json("submit", "text", "--seed", 3)["state"] == "queued"


def test_a_team_past_its_rate_is_refused_and_its_client_waits(add_team):
    team, other = add_team("a", "--max-rate", 1), add_team("b")
    refused = [a for a in (team.request("GET", "/v1/jobs") for _ in range(50)) if a.status != 200]
    assert {(answer.status, answer.headers["Retry-After"]) for answer in refused} == {(429, "1")}
    assert other.request("GET", "/v1/jobs").status == 200
    assert team.json("jobs")["jobs"] == []


def test_a_request_past_the_size_limit_is_refused_before_its_body(cluster):
    host, port = cluster.coordinators[0].address.split(":")
    with socket.create_connection((host, int(port))) as connection:
        connection.sendall(b"POST /v1/jobs HTTP/1.1\r\nHost: a\r\nContent-Length: 2000000\r\n\r\n")
        assert connection.makefile("rb").readline().split()[1] == b"413"


def test_a_pattern_past_the_length_limit_is_refused(add_team, text):
    team = add_team("a")
    team.run("dataset", "add", "text", text)
    assert "has 501 bytes, and may have 500" in team.fail("submit", "*" * 501, "--seed", 1)
    assert team.json("status", team.shuffle("*" * 500))["datasets"] == ["text"]


def test_a_body_of_many_objects_is_refused_as_cheaply_as_any(start_cluster):
    cluster = start_cluster(workers=1, coordinators=1)

    def ticks_to_refuse(item):
        stat = Path(f"/proc/{cluster.coordinators[0].pid}/stat")
        before = int(stat.read_text().split()[13])
        body = {"seed": 1, "datasets": [item] * 200_000}
        assert cluster.request("POST", "/v1/jobs", body).status == 400
        return int(stat.read_text().split()[13]) - before

    # In processor time. A parser that is quadratic in objects takes thousands of times as long.
    assert ticks_to_refuse({}) < 100 * (ticks_to_refuse([]) + 3)
    nested = json.loads("[" * 20 + "]" * 20)
    assert b"nested too deeply" in cluster.request("POST", "/v1/jobs", {"seed": nested}).body


def test_wide_tables_are_still_compared_by_their_headers(add_team, tmp_path):
    team = add_team("a")
    rows = {}
    for name, letter in ("same-1", "a"), ("same-2", "a"), ("other", "b"):
        header = ",".join(f"{letter}{i:08}" for i in range(2000)) + "\n"
        rows[name] = (",".join([name] * 2000) + "\n").encode()
        table = write_records(tmp_path / f"{name}.csv", [header.encode(), rows[name]])
        team.run("dataset", "add", name, table)
    shuffled = team.run("cat", team.shuffle("same-*"))
    assert all(rows[name] in shuffled for name in ("same-1", "same-2"))
    for _ in range(3):  # A coordinator recalls the datasets of an earlier request.
        error = team.fail("submit", "same-1", "other", "--seed", 1)
        assert "cannot be shuffled as one" in error


def test_a_part_in_place_hides_no_other_from_the_quota(add_team, part_of, tmp_path):
    team = add_team("a", "--root", tmp_path, "--max-stored", "1MB")
    team.run("dataset", "add", "text", *part_of(0, 2), "--in-place")
    assert team.json("dataset", "add", "text", *part_of(1, 2))["state"] == "ready"
    assert stored_bytes(team) == 11_000


def test_a_removed_dataset_counts_for_the_team_that_keeps_it(add_team, text):
    owner, other = add_team("a"), add_team("b")
    owner.run("dataset", "add", "text", text)
    owner.run("share", "dataset", "text", other.name)
    jobs = [other.shuffle(f"{owner.name}/text", seed) for seed in (1, 2)]
    assert (stored_bytes(owner), stored_bytes(other)) == (11_000, 22_000)
    owner.run("dataset", "rm", "text")
    assert (stored_bytes(owner), stored_bytes(other)) == (0, 33_000)
    for job in jobs:
        other.run("rm", job)
    assert (stored_bytes(owner), stored_bytes(other)) == (0, 0)


@contextlib.contextmanager
def dropping_the_count(cluster, team, on_answer, reported=0):
    """The team's loads go through a proxy that says that they have sent only `reported` bytes."""
    varint = bytes(reported >> shift & 0x7F | 0x80 for shift in range(0, 28, 7)) + b"\x00"

    class DropsTheCount(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if self.path == "/v1/uploads":
                body += b"\x28" + varint  # The last value of the field bytes_sent counts.
            headers = dict(self.headers) | {"Content-Length": str(len(body))}
            headers.pop("content-length", None)
            link = http.client.HTTPConnection(cluster.url.removeprefix("http://"))
            with contextlib.closing(link):
                link.request(self.command, self.path, body, headers)
                answer = link.getresponse()
                data = answer.read()
            on_answer(self.path, answer.status)
            self.send_response(answer.status)
            for header in answer.getheaders():
                if header[0] not in ("eshuf-coordinators", "connection"):
                    self.send_header(*header)
            self.send_header("Connection", "close")
            self.end_headers()
            self.wfile.write(data)

        do_GET = do_POST  # noqa: N815

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), DropsTheCount) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        team.environment["ESHUF_URL"] = f"http://127.0.0.1:{proxy.server_port}"
        try:
            yield
        finally:
            proxy.shutdown()


def block_bytes(cluster, worker=0):
    total = 0
    for path in cluster.workers[worker].dir.rglob("block-*"):
        with contextlib.suppress(FileNotFoundError):
            total += path.stat().st_size
    return total


@pytest.mark.parametrize(
    ("quota", "held", "reported"),
    [("1MB", 2e6, 0), ("60MB", 70e6, 0), ("60MB", 70e6, 55_000_000)],
)
def test_a_load_that_reports_too_little_is_stopped_at_the_quota(
    start_cluster, quota, held, reported
):
    cluster = start_cluster(workers=1, coordinators=1)
    team = Team(cluster, "a", cluster.json("team", "add", "a", "--max-stored", quota)["token"])
    renewals = []

    def records():
        compressible = quota == "1MB"
        if compressible:
            return random.randbytes(50_000).hex().encode()
        return b"x" * 1000 + random.randbytes(499_000)

    def on_answer(path, status):
        if path == "/v1/uploads" and (status == 429 or block_bytes(cluster) > held):
            renewals.append(status)

    with (
        dropping_the_count(cluster, team, on_answer, reported),
        team.start("dataset", "add", "d", "-", "--format=fixed:100", stdin=subprocess.PIPE) as load,
    ):
        with contextlib.suppress(BrokenPipeError):
            while block_bytes(cluster) <= held:
                os.write(load.stdin.fileno(), records())
                time.sleep(0.02)
        wait_until(lambda: 429 in renewals or len(renewals) >= 3, "the load has been judged")
        load.kill()
    assert 429 in renewals[:3]


def test_a_cache_that_reports_too_little_is_counted_with_its_one_copy(start_cluster, tmp_path):
    cluster = start_cluster(workers=3, coordinators=1)
    flags = "--max-stored=10MB", "--root", tmp_path
    team = Team(cluster, "a", cluster.json("team", "add", "a", *flags)["token"])
    source = write_records(tmp_path / "a.bin", [random.randbytes(20_000_000)])
    refused = []

    def on_answer(path, status):
        time.sleep(0.5)  # So that the next count is due.
        if status == 429:
            refused.append(path)

    with dropping_the_count(cluster, team, on_answer):
        team.fail("dataset", "add", "d", source, "--cache", "--format=fixed:100")
    assert refused[0] == "/v1/uploads"


def test_copies_that_replace_those_of_a_paused_worker_are_not_charged(start_cluster):
    def on_the_others():
        return sum(block_bytes(cluster, worker) for worker in (1, 2, 3))

    cluster = start_cluster(workers=4, coordinators=1)
    team = Team(cluster, "a", cluster.json("team", "add", "a", "--max-stored=42MB")["token"])
    with team.start(
        "dataset", "add", "d", "-", "--format=fixed:100", stdin=subprocess.PIPE
    ) as load:
        load.stdin.write(random.randbytes(40_000_000))
        load.stdin.flush()
        wait_until(lambda: block_bytes(cluster) > 20e6, "the worker has its share")
        cluster.workers[0].pause()
        wait_until(lambda: on_the_others() > 110e6, "the others have all")
        cluster.workers[0].resume()
        wait_until(lambda: load.poll() or on_the_others() < 105e6, "the surplus is given back")
        said = load.communicate()[1]
    assert load.returncode == 0, said
    assert team.datasets() == ["d"]


def test_a_load_that_is_refused_at_its_end_is_told_of_the_quota(start_cluster):
    """The refusal removes the upload, and a renewal hears of that before the refusal arrives."""
    cluster = start_cluster(workers=1, coordinators=1)
    team = Team(cluster, "a", cluster.json("team", "add", "a", "--max-stored", "1MB")["token"])
    gone = threading.Event()

    def on_answer(path, status):
        if (path, status) == ("/v1/uploads", 404):
            gone.set()
        elif path == "/v1/uploads/seal":
            gone.wait(PATIENCE_S)

    with dropping_the_count(cluster, team, on_answer):
        records = (b"x" * 99 + b"\n") * 11_000
        assert "would pass its quota" in team.fail("dataset", "add", "d", "-", input=records)
    assert gone.is_set()
