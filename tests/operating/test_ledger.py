"""A team's quota counts each byte of its datasets, loads and jobs once."""

import random
import subprocess

from harness import Team, wait_until

ADD = "dataset", "add", "large", "-", "--format=lines"


def start(start_cluster, quota, *flags, workers=1):
    cluster = start_cluster(workers=workers, coordinators=1)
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
    with team.start(*ADD, "--part=0/2", stdin=subprocess.PIPE) as small:
        send(small, megabytes(2))
        with team.start(*ADD, "--part=1/2", stdin=subprocess.PIPE) as large:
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
