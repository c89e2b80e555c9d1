from open_bugs import open_bug, the_bug, within
from test_hanging_files import flag  # noqa: F401

from harness import logged, wait_until


@open_bug("while most disks stall, they count as slow", strict=False)  # They begin one by one.
def test_health_fails_while_all_disks_hang(flag, start_cluster):  # noqa: F811
    cluster = start_cluster()
    for worker in cluster.workers:
        worker.kill()
    cluster.environment["HANGING_FOLDER"] = f"{cluster.folder}/worker-"
    cluster.up()
    flag.touch()
    try:
        wait_until(lambda: logged(cluster.folder, "disk_stalls") >= 3, "all disks stall")
        with the_bug():
            assert not within(10, lambda: cluster.attempt("health").returncode == 0)
    finally:
        flag.unlink()
