"""A load that is confirmed leaves its team within the quota."""

import random
import subprocess

from open_bugs import open_bug, the_bug

from harness import add_team, wait_until


def megabytes(count):
    return b"".join(random.randbytes(5000).hex().encode()[1:] + b"\n" for _ in range(100 * count))


def stored(team):
    return team.json("team", "list")["teams"][0]["stored_bytes"]


@open_bug("a load's check leaves out higher parts, until a killed one is given up", strict=False)
def test_no_load_passes_the_quota_beside_a_killed_one(start_cluster):
    cluster = start_cluster(workers=1, coordinators=1)
    team = add_team(cluster, "a")
    cluster.run("team", "set", "a", "--max-stored=62MB")
    add = "dataset", "add", "d", "-", "--format=lines"
    with team.start(*add, "--part=1/2", stdin=subprocess.PIPE) as load:
        load.stdin.write(megabytes(60))
        load.stdin.flush()

        def requests():
            lines = cluster.request("GET", "/metrics").body.decode().splitlines()
            return sum(float(x.split()[1]) for x in lines if 'requests_total{team="a"' in x)

        before = requests()
        wait_until(lambda: requests() >= before + 2, "the load has been renewed")
        load.kill()
    team.attempt(*add, "--part=0/2", input=megabytes(60))
    with the_bug():
        assert stored(team) <= 62e6
