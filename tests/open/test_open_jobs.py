"""Open bugs of jobs at their limits."""

import contextlib
import random
import subprocess
import time
import urllib.request

import pytest
from open_bugs import open_bug, state_of, the_bug, within

import made_up
from harness import ROOT, logged, wait_until, write_records


def progress_of(cluster, job):
    return cluster.json("status", job).get("progress", 0)


def load_random_rows(cluster, folder, megabytes):
    path = write_records(folder / "rows.bin", (random.randbytes(10**6) for _ in range(megabytes)))
    cluster.run("dataset", "add", "rows", path, "--format=fixed:1000")
    path.unlink()


@pytest.mark.large
@open_bug("an order task keeps two files open for each segment, and those grow with the job")
def test_a_large_job_does_not_run_out_of_open_files(make_nodes, tmp_path):
    def has_settled():
        return state_of(nodes, job) in ("committed", "failed") or logged(tmp_path, "Too many") > 10

    nodes = make_nodes(named=1)
    nodes.memory = "32MB"
    nodes.launch(0, under=["prlimit", "--nofile=280"])
    nodes.await_workers(1)
    with (tmp_path / "rows.bin").open("wb") as rows:
        rows.write(random.randbytes(10**6))
        rows.seek(3_099_000_000)
        rows.write(random.randbytes(10**6))
    nodes.run("dataset", "add", "rows", tmp_path / "rows.bin", "--format=fixed:1000", "--in-place")
    job = nodes.json("submit", "rows", "--seed=1", "--no-spare")["job"]
    wait_until(has_settled, "the job has ended, or has failed often")
    with the_bug():
        assert state_of(nodes, job) == "committed"


@pytest.mark.large
@open_bug("a larger worker counts for only a minute of silence")
def test_a_job_waits_for_the_only_worker_that_can_hold_its_records(make_nodes, tmp_path):
    nodes = make_nodes(named=1)
    nodes.memory = "256MB"
    nodes.launch(0)
    nodes.await_workers(1)
    records = made_up.with_sizes([1000] * 7000 + [20_000_000] + [1000] * 13_000)
    nodes.run("dataset", "add", "data", "-", "--format=lines", input=b"".join(records))
    nodes.memory = "32MB"
    for index in (1, 2):
        nodes.launch(index)
    nodes.await_workers(3)
    nodes.run("wait", nodes.shuffle("data", "--seed=1"), "--all-copies")
    wait_until(lambda: nodes.attempt("health").returncode == 0, "all copies exist")
    (large,) = nodes.processes(0, "workers")
    large.pause()
    try:
        job = nodes.json("submit", "data", "--seed=2")["job"]
        within(100, lambda: state_of(nodes, job) == "failed")
    finally:
        large.resume()
    with the_bug():
        nodes.run("wait", job)


@pytest.mark.large
@open_bug("each further heir on a worker gets only half of the memory that is left", strict=False)
def test_a_job_keeps_its_pace_after_two_of_four_workers_are_lost(start_cluster, tmp_path):
    """On crowded cores the bug does not show, and this test is untried on idle ones."""
    cluster = start_cluster(workers=4, memory="32MB")
    load_random_rows(cluster, tmp_path, 500)
    calm = cluster.json("submit", "rows", "--seed=0", "--no-spare", "--wait")
    cluster.run("rm", calm["job"])

    def commits_in_time(seed):
        job = cluster.json("submit", "rows", "--seed", seed, "--no-spare")["job"]
        for worker in cluster.workers[:2]:
            goal = min(1, progress_of(cluster, job) + 0.02)
            within(10, lambda goal=goal: progress_of(cluster, job) >= goal)
            worker.kill()
        in_time = within(20 + 8 * calm["seconds"], lambda: state_of(cluster, job) == "committed")
        cluster.run("rm", job)
        cluster.up()
        return in_time

    all_in_time = all(map(commits_in_time, range(1, 4)))  # How the cells are dealt out varies.
    with the_bug():
        assert all_in_time


@pytest.mark.large
@open_bug("a job is forgotten while its tasks run, and their end waits for a sync", strict=False)
def test_a_worker_whose_syncs_hang_answers_after_it_has_forgotten_a_job(make_nodes, tmp_path):
    def answers():
        with contextlib.suppress(OSError):
            return urllib.request.urlopen(f"http://{nodes.host(3)}:7405/healthz", timeout=3).status
        return None

    def stall(processes, seconds):
        for process in processes:
            process.pause()
        time.sleep(seconds)
        for process in processes:
            process.resume()

    library, held = tmp_path / "held_syncs.so", tmp_path / "held"
    source = ROOT / "tests/faults/held_syncs.c"
    subprocess.run(["clang-19", "-shared", "-fPIC", source, "-o", library], check=True)
    nodes = make_nodes(named=1)
    for index in range(3):
        nodes.launch(index)
    nodes.launch(3, under=["env", f"LD_PRELOAD={library}", f"HELD_SYNCS={held}"])
    nodes.await_workers(4)
    workers = [nodes.processes(index, "workers")[0] for index in range(4)]
    load_random_rows(nodes, tmp_path, 400)
    for _ in range(2):  # Stalls raise the slack, and so the time for which tasks are kept.
        stall(workers, 7)
        time.sleep(1.5)
    held.touch()
    try:
        job = nodes.json("submit", "rows", "--seed=1")["job"]
        within(5, lambda: progress_of(nodes, job) > 0.9)
        assert answers() == 200
        stall(nodes.processes(0, "coordinators"), 25)
        time.sleep(5)
        statuses = [answers() for _ in range(3)]
    finally:
        held.unlink()
    with the_bug():
        assert 200 in statuses
