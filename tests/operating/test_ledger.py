"""A team's quota counts each byte of its datasets, loads and jobs once."""

import random
import subprocess
import time

import pytest

from harness import Team, wait_until

ADD = "dataset", "add", "large", "-", "--format=lines"


def start(start_cluster, quota, *flags, workers=1, coordinators=1):
    cluster = start_cluster(workers=workers, coordinators=coordinators)
    token = cluster.json("team", "add", "a", "--max-stored", quota, *flags)["token"]
    return cluster, Team(cluster, "a", token)


def megabytes(count):
    return b"".join(random.randbytes(5000).hex().encode()[1:] + b"\n" for _ in range(100 * count))


def stored_bytes(team):
    return team.json("team", "list")["teams"][0]["stored_bytes"]


def send(load, data):
    load.stdin.write(data)
    load.stdin.flush()


def test_an_unfinished_load_counts_against_jobs_and_only_once(start_cluster):
    cluster, team = start(start_cluster, "1GB")
    team.run("dataset", "add", "small", "-", input=megabytes(1))
    data = megabytes(60)
    with team.start(*ADD, "--part=0/2", stdin=subprocess.PIPE) as load:
        send(load, data)
        wait_until(lambda: stored_bytes(team) > 10e6, "the load counts")
        load.kill()
    cluster.run("team", "set", "a", "--max-stored=10MB")
    assert "unfinished loads" in team.fail("submit", "small", "--seed=1")
    cluster.run("team", "set", "a", "--max-stored=62MB")
    team.run(*ADD, "--part=0/2", input=data)
    team.shuffle("small")
    assert stored_bytes(team) == 62e6


def test_a_part_that_fits_is_taken_beside_the_leftovers_of_another(start_cluster):
    cluster, team = start(start_cluster, "1GB")
    team.run(*ADD, "--part=0/3", input=b"one\n")
    with team.start(*ADD, "--part=1/3", stdin=subprocess.PIPE) as small:
        send(small, megabytes(2))
        with team.start(*ADD, "--part=2/3", stdin=subprocess.PIPE) as large:
            send(large, megabytes(100))
            large.kill()
        cluster.run("team", "set", "a", "--max-stored=10MB")

        def requests():
            lines = cluster.request("GET", "/metrics").body.decode().splitlines()
            return sum(float(x.split()[1]) for x in lines if 'requests_total{team="a"' in x)

        before = requests()
        wait_until(lambda: requests() >= before + 3 or small.poll(), "the load has been renewed")
        refusal = small.communicate()[1]
    assert small.returncode == 0, refusal


def test_no_load_passes_the_quota_beside_a_killed_one(start_cluster):
    _, team = start(start_cluster, "62MB")
    with team.start(*ADD, "--part=1/2", stdin=subprocess.PIPE) as load:
        send(load, megabytes(60))
        wait_until(lambda: stored_bytes(team) > 10e6, "the load counts")
        load.kill()
    team.run(*ADD, "--part=0/2", input=megabytes(60))
    assert stored_bytes(team) == 60e6


def test_a_later_load_that_fits_outlasts_an_earlier_one(start_cluster):
    _, team = start(start_cluster, "62MB")
    with team.start(*ADD, "--part=1/2", stdin=subprocess.PIPE) as load:
        send(load, megabytes(60))
        wait_until(lambda: stored_bytes(team) > 10e6, "the load counts")
        team.run(*ADD, "--part=0/2", input=megabytes(2))
        refusal = load.communicate()[1]
    assert load.returncode == 0, refusal


def test_a_load_sends_nothing_that_its_quota_has_no_room_for(start_cluster, tmp_path):
    cluster, team = start(start_cluster, "20MB")
    (tmp_path / "a").write_bytes(b"x" * 1000 + random.randbytes(60_000_000))
    add = "dataset", "add", "large", tmp_path / "a", "--format=fixed:1000", "--part=0/2"
    assert "would pass its quota" in team.fail(*add)
    assert stored_bytes(team) == 0
    assert sum(path.stat().st_size for path in cluster.workers[0].dir.rglob("block-*")) < 21e6


def outcome(team, job):
    def state():
        status = team.json("status", job)
        if "quota" in status.get("waiting_for", ""):
            return "waits"
        return "ended" in status and status["state"]

    return wait_until(state, "it has been shuffled")


def test_a_job_that_outgrows_its_estimate_waits_for_room(start_cluster):
    _, team = start(start_cluster, "160kB")
    records = b"the same.\n" * 10_000
    team.run("dataset", "add", "a", "-", input=records)

    for side in [], ["--only-holdout"]:
        job = team.json("submit", "a", "--holdout=0.5", "--holdout-by=content", *side)["job"]
        state = outcome(team, job)
        assert stored_bytes(team) <= 160_000
        if state == "waits":
            break
    team.cluster.run("team", "set", "a", "--max-stored=200kB")
    team.run("wait", job)
    assert team.run("cat", job) == records


def test_a_commit_may_use_the_room_of_the_epoch_that_it_replaces(start_cluster):
    cluster, team = start(start_cluster, "260kB")
    team.run("dataset", "add", "a", "-", input=b"the same.\n" * 10_000)
    request = ["a/a", "--seed=1", "--holdout=0.5", "--holdout-by=content", "--keep-last=1"]
    if cluster.json("submit", *request, "--wait")["bytes"] == 0:
        request.append("--only-holdout")
    team.run("submit", *request, "--wait")
    job = team.json("submit", *request, "--epoch=1")["job"]
    assert outcome(team, job) == "committed"
    wait_until(lambda: stored_bytes(team) == 200_000, "the first epoch is removed")


@pytest.mark.parametrize("coordinators", [1, 2])
def test_a_load_that_fits_outlasts_a_killed_one_of_its_part(start_cluster, coordinators):
    def begin(at):
        env = team.environment | {"ESHUF_URL": f"http://{cluster.coordinators[at].address}"}
        return team.start(*add, "--part=1/2", stdin=subprocess.PIPE, env=env)

    def noise(count):  # What compresses would count for too little on the workers.
        return b"x" * 1000 + random.randbytes(count * 10**6 - 1000)

    add = *ADD[:-1], "--format=fixed:1000"
    cluster, team = start(start_cluster, "160MB", coordinators=coordinators)
    with begin(0) as load:
        send(load, noise(30))
        wait_until(lambda: stored_bytes(team) > 0, "the load counts")
        with begin(-1) as killed:
            send(killed, noise(150))
            wait_until(lambda: stored_bytes(team) > 105e6, "the other counts")
            killed.kill()
        time.sleep(6)  # Nothing shows a renewal that changes nothing.
        assert stored_bytes(team) <= 150e6
        team.run(*add, "--part=0/2", input=noise(90))
        refusal = load.communicate()[1]
    assert load.returncode == 0, refusal


def test_a_lower_quota_ends_a_load_that_sends_nothing_more(start_cluster):
    cluster, team = start(start_cluster, "1GB")
    with team.start(*ADD, stdin=subprocess.PIPE) as load:
        send(load, megabytes(30))
        wait_until(lambda: stored_bytes(team) > 20e6, "the load counts")
        cluster.run("team", "set", "a", "--max-stored=10MB")
        wait_until(lambda: stored_bytes(team) == 0, "the load has given up")
        assert b"quota" in load.communicate()[1]


def test_an_idle_load_loses_its_room_to_an_earlier_one_that_still_sends(start_cluster):
    _, team = start(start_cluster, "50MB")
    with team.start(*ADD, "--part=1/2", stdin=subprocess.PIPE) as later:
        send(later, megabytes(30))
        wait_until(lambda: stored_bytes(team) > 25e6, "the later load counts")
        with team.start(*ADD, "--part=0/2", stdin=subprocess.PIPE) as earlier:
            send(earlier, megabytes(45))
            wait_until(lambda: 40e6 < stored_bytes(team) < 50e6, "only the earlier load counts")
            refusal = earlier.communicate()[1]
        assert earlier.returncode == 0, refusal
        assert b"quota" in later.communicate()[1]
    assert stored_bytes(team) == 45e6
