"""A mixture that outgrows its estimate stays within the quota."""

import pytest
from open_bugs import open_bug, the_bug

from harness import Team, wait_until

BUG = open_bug("each commit counts the same replaced epoch as its own room", strict=False)


@pytest.mark.parametrize("together", [False, pytest.param(True, marks=BUG)])
def test_a_replaced_epoch_makes_room_only_once(start_cluster, together):
    cluster = start_cluster(workers=1, coordinators=1)
    team = Team(cluster, "a", cluster.json("team", "add", "a", "--max-stored=410kB")["token"])
    team.run("dataset", "add", "a", "-", input=b"the same.\n" * 10_000)
    request = ["a/a", "--seed=1", "--holdout=0.5", "--holdout-by=content", "--keep-last=1"]
    if cluster.json("submit", *request, "--wait")["bytes"] == 0:
        request.append("--only-holdout")
    first = team.json("submit", *request, "--wait")["job"]
    cluster.run("drain", "worker-0")
    jobs = [team.json("submit", *request, "--epoch=1", "--shards", n)["job"] for n in (1, 2, 3, 4)]
    if not together:
        team.run("rm", first)
    cluster.run("undrain", "worker-0")

    def settled(job):
        status = team.json("status", job)
        return "ended" in status or "quota" in status.get("waiting_for", "")

    wait_until(lambda: all(map(settled, jobs)), "all have been shuffled")
    wait_until(lambda: team.request("GET", f"/v1/jobs/{first}").status == 404, "epoch 0 is gone")
    with the_bug():
        assert team.json("team", "list")["teams"][0]["stored_bytes"] <= 410_000
