"""The room that retention makes, on disks and within a quota."""

import pytest
from networks import needs_root
from small_disks import cluster_on_small_disks  # noqa: F401

from harness import Team, wait_until


def is_gone(cluster, job):
    return cluster.request("GET", f"/v1/jobs/{job}").status == 404


@needs_root
@pytest.mark.parametrize("grows", [False, True])
def test_an_epoch_expires_on_a_disk_that_has_no_byte_left(cluster, tmp_path, grows):
    cluster.add_workers(1, 30)
    cluster.load("a", 1)
    cluster.run("rm", cluster.shuffle("a", "--seed=1"))
    cluster.run("backup", tmp_path / "backup")
    job = cluster.shuffle("a", "--seed=2", "--expire-after=5s")

    def has_expired():
        cluster.shell(f"cat /dev/zero >> {cluster.workers[0].dir}/filler 2>&- || true")
        return is_gone(cluster, job)

    if grows and not has_expired():
        cluster.add_workers(1, 30)
    wait_until(has_expired, "it has expired")


@pytest.mark.parametrize("together", [False, True])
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
    wait_until(lambda: is_gone(team, first), "epoch 0 is gone")
    assert team.json("team", "list")["teams"][0]["stored_bytes"] <= 410_000
