"""Room for the promised losses on small, full clusters."""

import random
import time

import pytest
from networks import needs_root, run_isolated
from open_bugs import open_bug, the_bug, within
from small_disks import cluster_on_small_disks  # noqa: F401

from harness import wait_until


def submit_until_a_job_waits(cluster, *flags):
    def has_settled():
        return is_committed() or cluster.waits_for_space(job)

    def is_committed():
        return cluster.json("status", job)["state"] == "committed"

    for seed in range(100):
        job = cluster.json("submit", "data", f"--seed={seed}", *flags)["job"]
        wait_until(has_settled, "the job commits or waits")
        if not within(4, is_committed):
            return
    raise AssertionError("the disks never fill")


# Node 1 has the metadata. Epochs are made until one waits for room, and then a load waits too.
RESTART_BESIDE_A_LOAD = """
    export ESHUF_URL=http://127.0.1.1:7400
    racks=(- - a a b b c)
    node() {
        "$program" node --dir n$1 --secret-file secret --memory 32MB --workers $(($1 > 1)) \\
            --coordinators 127.0.1.1 --listen 127.0.1.$1 --machine m$1 \\
            --rack r${racks[$1]} &>log$1 &
    }
    for n in {1..6}; do
        mkdir -m 700 n$n; ((n == 1)) || mount -t tmpfs -o size=320m,mode=700 disk n$n
        node $n
    done
    small=$!
    until [[ $(eshuf workers 2>&1 | grep -c -- -worker-) == 5 ]]; do sleep 0.1; done
    eshuf dataset add first first.bin --format fixed:1000 >&2
    for seed in {1..40}; do timeout 5 "$program" submit first --seed $seed --wait >&2 || break; done
    eshuf health >&2
    timeout 30 "$program" dataset add more more.bin --format fixed:1000 >&2 &
    load=$!
    sleep 5; kill $small; sleep 6; node 6
    wait $load || true
    sleep 20
    eshuf health 2>&1 || true
"""


@pytest.mark.large
@needs_root
@open_bug("a load passes over a silent rack, whose kept room the healer then takes", strict=False)
def test_a_restart_of_a_rack_lets_no_waiting_load_take_its_room(tmp_path):
    (tmp_path / "first.bin").write_bytes(random.randbytes(20_000_000))
    (tmp_path / "more.bin").write_bytes(random.randbytes(140_000_000))
    health = run_isolated(tmp_path, "", RESTART_BESIDE_A_LOAD)
    with the_bug():
        assert b"too little disk space" not in health


@pytest.mark.large
@open_bug("each move back counts against the room that it would free", strict=False)
def test_health_returns_after_a_drain_of_a_full_cluster_is_taken_back(cluster):
    def is_healthy():
        return cluster.attempt("health").returncode == 0

    cluster.add_workers(4, megabytes=200, memory_megabytes=32)
    cluster.load("data", 8)
    path = cluster.folder.parent / "data.bin"
    cluster.run("dataset", "add", "in-place", path, "--format=fixed:1000", "--in-place")
    for seed in range(20):
        cluster.run("wait", cluster.shuffle("in-place", f"--seed={seed}"), "--all-copies")
    submit_until_a_job_waits(cluster, "--no-spare")
    wait_until(is_healthy, "health passes")
    name = cluster.json("workers")["workers"][0]["name"]
    cluster.run("drain", name)
    time.sleep(12)
    cluster.run("undrain", name)
    time.sleep(8)
    with the_bug():
        assert within(30, is_healthy)
