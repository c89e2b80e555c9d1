"""Loads while most disks are very slow."""

import subprocess
from pathlib import Path

from open_bugs import within

from harness import Cluster, wait_until, write_records


def test_a_load_counts_no_copy_on_slow_disks_that_then_hang_together(tmp_path):
    def stalling():
        return cluster.attempt("health").stdout.count(b"it hangs, or is very slow")

    library, held = tmp_path / "held_syncs.so", tmp_path / "held"
    source = Path(__file__).with_name("held_syncs.c")
    subprocess.run(["clang-19", "-shared", "-fPIC", source, "-o", library], check=True)
    cluster = Cluster(tmp_path / "cluster", workers=3, memory="64MB", coordinators=1)
    asan = "verify_asan_link_order=0:" + cluster.environment.get("ASAN_OPTIONS", "")
    cluster.environment |= {"LD_PRELOAD": library, "HELD_SYNCS": held, "ASAN_OPTIONS": asan}
    add = ["dataset", "add", "data", write_records(tmp_path / "a.txt", [b"a\n"])]
    try:
        cluster.up()
        cluster.run(*add)
        held.touch()
        wait_until(lambda: stalling() == 3, "all disks stall")
        held.unlink()
        wait_until(lambda: cluster.attempt("health").returncode == 0, "their stalls end")
        held.touch()
        wait_until(lambda: stalling() == 3, "all disks hang")
        with cluster.start(*add) as load:
            confirmed = within(20, lambda: load.poll() == 0)
            load.kill()
        assert not confirmed
    finally:
        held.unlink(missing_ok=True)
        cluster.down()
