"""The room that retention makes, on disks and within a quota."""

from networks import needs_root
from small_disks import cluster_on_small_disks  # noqa: F401

from harness import wait_until


def is_gone(cluster, job):
    return cluster.request("GET", f"/v1/jobs/{job}").status == 404


@needs_root
def test_an_epoch_expires_on_a_disk_that_has_no_byte_left(cluster, tmp_path):
    cluster.add_workers(1, 30)
    cluster.load("a", 1)
    cluster.run("rm", cluster.shuffle("a", "--seed=1"))
    cluster.run("backup", tmp_path / "backup")
    job = cluster.shuffle("a", "--seed=2", "--expire-after=5s")

    def has_expired():
        cluster.shell(f"cat /dev/zero >> {cluster.workers[0].dir}/filler 2>&- || true")
        return is_gone(cluster, job)

    wait_until(has_expired, "it has expired")
