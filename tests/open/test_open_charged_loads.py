"""A load is charged only for its own blocks."""

import os
import subprocess
import time

from open_bugs import open_bug, the_bug

from harness import Team, wait_until

BUG = open_bug("a load is charged for the blocks of another load of its part", strict=False)
ADD = "dataset", "add", "large", "-", "--format=fixed:1000"


def megabytes(count):
    return b"x" * 1000 + os.urandom(count * 10**6 - 1000)


@BUG
def test_30_mb_fit_beside_a_killed_one(start_cluster):
    cluster = start_cluster(workers=1, coordinators=2)
    team = Team(cluster, "a", cluster.json("team", "add", "a", "--max-stored=160MB")["token"])

    def begin(at, count):
        env = team.environment | {"ESHUF_URL": f"http://{cluster.coordinators[at].address}"}
        load = team.start(*ADD, "--part=1/2", stdin=subprocess.PIPE, env=env)
        load.stdin.write(megabytes(count))
        load.stdin.flush()
        wait_until(
            lambda: team.json("team", "list")["teams"][0]["stored_bytes"] > 0.7e6 * count,
            "it counts",
        )
        return load

    with begin(0, 30) as load:
        with begin(1, 150) as killed:
            killed.kill()
        time.sleep(6)  # For the next count.
        team.run(*ADD, "--part=0/2", input=megabytes(60))
        refusal = load.communicate()[1]
    with the_bug():
        assert load.returncode == 0, refusal
