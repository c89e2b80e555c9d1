"""Workers with small disks of their own, which eshuf itself fills."""

import collections
import contextlib
import itertools
import json
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from answers import unpack_records
from epochs import fetch
from small_disks import cluster_on_small_disks  # noqa: F401

import made_up
import reference
from harness import wait_until, write_records


@contextlib.contextmanager
def kept_full(cluster, worker):
    """Another program takes all of the worker's disk, and whatever the worker frees."""
    fill = f"while :; do cat /dev/zero >>{worker.dir}/filler 2>&-; sleep 0.01; done"
    with subprocess.Popen([*cluster.enter, "sh", "-c", fill]) as filler:
        try:
            wait_until(lambda: cluster.free_bytes(worker) == 0, "the disk is full")
            yield
        finally:
            filler.kill()


def test_equal_disks_on_one_host_all_count(cluster):
    cluster.add_workers(6, megabytes=20)
    records = cluster.load("data", 10)
    job = cluster.shuffle("data", "--seed", 1)
    assert cluster.run("cat", job) == b"".join(reference.shuffle(records, 1))


def test_workers_on_one_file_system_share_it(cluster):
    cluster.shell(f"for n in 0 1 2; do mkdir {cluster.folder}/worker-$n; done")
    disk = cluster.folder.parent / "disk"
    cluster.shell(
        f"mkdir {disk}; mount -t tmpfs -o size=50m disk {disk}; for n in 0 1 2; do "
        f"mkdir -m 700 {disk}/$n; mount --bind {disk}/$n {cluster.folder}/worker-$n; done"
    )
    cluster.flags.append("--workers=3")
    cluster.up()
    cluster.load("data", 10)
    assert "can never fit" in cluster.fail("submit", "data", "--seed", 1)


def test_workers_leave_room_for_etcd_on_its_disk(cluster):
    cluster.shell(f"mount -t tmpfs -o size=1500m,mode=700 disk {cluster.folder}")
    cluster.flags.append("--workers=1")
    cluster.up()
    cluster.run("dataset", "add", "data", "-", input=b"a\n")
    excess = cluster.free_bytes(cluster.workers[0]) - 400_000_000
    cluster.shell(f"fallocate -l {excess} {cluster.folder}/others")
    wait_until(
        lambda: cluster.json("workers")["workers"][0]["disk_free_bytes"] == 0,
        "the worker takes the disk for full",
    )
    job = cluster.json("submit", "data", "--seed", 1)["job"]
    wait_until(lambda: cluster.waits_for_space(job), "the job says why it waits")
    cluster.shell(f"rm {cluster.folder}/others")
    cluster.run("wait", job)


def test_empty_workers_rescue_a_full_cluster(cluster):
    cluster.add_workers(4, megabytes=20)
    records = cluster.load("data", 10)
    cluster.load("other", 12)

    # Blocks cannot be relied on to pack the disks this tightly, so files of our own do the rest.
    # The healer may still free the room of a surplus copy.
    def filled():
        for worker in cluster.workers:
            if (excess := cluster.free_bytes(worker) - 2_000_000) > 0:
                cluster.shell(f"fallocate -l {excess} $(mktemp -p {worker.dir})")
        return all(w["disk_free_bytes"] <= 2_000_000 for w in cluster.json("workers")["workers"])

    wait_until(filled, "the coordinator knows that the disks are full")
    job = cluster.json("submit", "data", "--seed", 1)["job"]
    wait_until(lambda: cluster.waits_for_space(job), "the job says why it waits")
    cluster.add_workers(3, megabytes=100)
    cluster.run("wait", job)
    assert cluster.run("cat", job) == b"".join(reference.shuffle(records, 1))


def test_loads_at_once_leave_room_for_a_segment_on_small_disks(cluster, tmp_path):
    cluster.add_workers(3, megabytes=20)
    cluster.load("data", 6)
    cluster.run("wait", cluster.shuffle("data", "--seed", 1), "--all-copies")
    path = write_records(tmp_path / "more.bin", [random.randbytes(8_000_000)])

    with contextlib.ExitStack() as stack:
        for number in range(8):
            add = cluster.start("dataset", "add", f"more-{number}", path, "--format=fixed:1000")
            stack.callback(stack.enter_context(add).kill)

        # They stop within a block of 1.3 MB of the room that is kept, which is up to 4.2 MB.
        # Each block needs all three disks, so the fullest may stop them early for the others.
        def have_stopped():
            before = list(map(cluster.free_bytes, cluster.workers))
            time.sleep(1)  # The loads go on trying.
            return min(before) < 6e6 and before == list(map(cluster.free_bytes, cluster.workers))

        wait_until(have_stopped, "the disks are full")
        for worker in cluster.workers:
            sizes = cluster.shell(f"find {worker.dir}/blobs -name 's-*' -printf '%s '").split()
            assert cluster.free_bytes(worker) > 0.9 * max(map(int, sizes)) > (20 << 20) / 20


def test_a_load_onto_full_disks_says_what_it_waits_for(cluster, tmp_path):
    cluster.add_workers(3, megabytes=10)
    path = write_records(tmp_path / "data.bin", [random.randbytes(12_000_000)])
    arguments = "dataset", "add", "data", path, "--format=fixed:1000"
    with cluster.start(*arguments) as add:
        said = add.stderr.readline()
        add.kill()
    assert b"the load needs disk space" in said


def test_a_burst_of_jobs_takes_turns_on_disks_that_hold_few_epochs(cluster):
    cluster.add_workers(4, megabytes=10)
    records = cluster.load("data", 3)

    def train(seed):
        job = cluster.shuffle("data", "--seed", seed)
        epoch = cluster.run("cat", job)
        cluster.run("rm", job)
        return epoch == b"".join(reference.shuffle(records, seed))

    with ThreadPoolExecutor(12) as pool:
        assert all(pool.map(train, range(12)))


def test_a_job_whose_room_is_taken_gives_way_and_resumes(cluster):
    cluster.add_workers(3, megabytes=20)
    records = cluster.load("data", 3)  # A small job, which starts with its submission.

    def start_on_paused_workers():
        """The job is not admitted if their silence is noticed first."""
        for worker in cluster.workers:
            worker.pause()
        status = cluster.json("submit", "data", "--seed", 1)
        if status["state"] == "running":
            return status["job"]
        cluster.run("rm", status["job"])
        for worker in cluster.workers:
            worker.resume()
        cluster.up()
        return None

    job = wait_until(start_on_paused_workers, "a job starts")
    cluster.shell(f"for d in {cluster.folder}/worker-*; do ! cat /dev/zero >$d/filler 2>&-; done")
    for worker in cluster.workers:
        worker.resume()
    wait_until(lambda: cluster.waits_for_space(job), "the job says why it waits")
    wait_until(lambda: cluster.logged("job_gives_way"), "the job gives way")
    assert cluster.json("status", job)["state"] == "running"
    cluster.shell(f"rm {cluster.folder}/worker-*/filler")
    cluster.run("wait", job)
    assert cluster.run("cat", job) == b"".join(reference.shuffle(records, 1))


def test_healing_leaves_room_to_rebuild_lost_segments(cluster):
    """The disks have the least size that the manual advises. The copies that the datasets lose
    would fill the three that are left, and the reserves alone are too small for the rebuilds."""
    cluster.add_workers(5, megabytes=320, memory_megabytes=32)
    records = cluster.load("data", 100)
    cluster.load("other", 120)
    jobs = [cluster.shuffle("data", "--seed", seed) for seed in range(3)]
    for job in jobs:
        cluster.run("wait", job, "--all-copies")
    held = {worker: cluster.segments_on(worker) for worker in cluster.workers}
    lost = max(itertools.combinations(held, 2), key=lambda two: len(held[two[0]] & held[two[1]]))
    assert held[lost[0]] & held[lost[1]]
    repairs = cluster.logged("repaired")
    for worker in lost:
        worker.kill()
    wait_until(lambda: cluster.logged("repaired") > repairs, "healing fills the others")
    for seed, job in enumerate(jobs):
        same = cluster.run("cat", job) == b"".join(reference.shuffle(records, seed))
        assert same
    wait_until(lambda: b"datasets lack" in cluster.attempt("health").stdout, "copies find no room")


def test_an_epoch_commits_only_once_it_survives_two_losses(cluster):
    def copies(pattern):
        found = cluster.shell(
            f"find {cluster.folder}/worker-*/blobs -name '{pattern}' -printf '%f '"
        )
        return collections.Counter(found.decode().split())

    def all_cells_have_three_copies():
        """Segments that were made in vain may still lie on the disks, with fewer copies."""
        covered = collections.defaultdict(set)
        for name, count in copies("s-*").items():
            cells, begin, end = map(int, name.split("-")[1:])
            if count == 3:
                covered[cells].update(range(begin, end))
        return any(len(some) == cells for cells, some in covered.items())

    def waits_in_line():
        status = cluster.json("status", job)
        assert status["state"] != "committed"
        return cluster.logged("job_gives_way") and "lack copies" in status.get("waiting_for", "")

    cluster.add_workers(3, megabytes=60)
    # The small disk will have room for documents, but not for one of these records.
    records = [random.randbytes(1_500_000) for _ in range(6)]
    cluster.run("dataset", "add", "data", "-", "--format=fixed:1500000", input=b"".join(records))
    replaced = cluster.workers[0]
    replaced.kill()
    cluster.shell(f"rm -r {replaced.dir}/*; mount -o remount,size=1m {replaced.dir}")
    cluster.up()
    wait_until(lambda: cluster.attempt("health").returncode != 0, "the loss is known")
    job = cluster.json("submit", "data", "--seed=1")["job"]
    wait_until(waits_in_line, "the job has given way, and says why it waits")

    cluster.shell(f"mount -o remount,size=60m {replaced.dir}")
    cluster.run("wait", job)
    assert all_cells_have_three_copies() or min(copies("block-0*").values()) == 3
    same = cluster.run("cat", job) == b"".join(reference.shuffle(records, 1))
    assert same


def test_an_epoch_is_rebuilt_beside_one_full_disk(cluster):
    def segments(worker):
        return cluster.shell(f"find {worker.dir}/blobs -name 's-*'").split()

    cluster.add_workers(4, megabytes=60)
    records = cluster.load("data", 8)
    job = cluster.shuffle("data", "--seed=1", "--no-spare")
    full, *_, lost = sorted(cluster.workers, key=lambda worker: len(segments(worker)))
    with kept_full(cluster, full):
        lost.kill()
        epoch = cluster.run("cat", job)
    same = epoch == b"".join(reference.shuffle(records, 1))
    assert same


def test_a_full_worker_serves_an_epoch_with_many_dictionaries(cluster):
    disk = cluster.folder / "worker-0"
    cluster.shell(f"mkdir {disk}; mount -t tmpfs -o size=200m,mode=700 disk {disk}")
    cluster.flags = ["--memory=32MB", "--workers=1"]
    cluster.up()
    datasets = {f"d{seed}": made_up.prose(1000, seed, words=350) for seed in range(16)}
    for name, records in datasets.items():  # From a pipe, a dataset gets the largest dictionary.
        cluster.run("dataset", "add", name, "-", input=b"".join(records))
    job = cluster.shuffle(*datasets, "--seed=1", "--shards=1")
    order = reference.shuffle([x for each in datasets.values() for x in each], 1)

    # A restart frees the files that the worker keeps for reuse.
    cluster.workers[0].kill()
    cluster.up()
    with kept_full(cluster, cluster.workers[0]):
        url = cluster.request("GET", f"/v1/jobs/{job}/shards/shard-00000.txt").headers["Location"]
        shard = fetch(cluster, url)
        end = json.loads(fetch(cluster, f"/v1/jobs/{job}/segments").body)["segments"][0]["end"]
        by_position = fetch(cluster, f"{url.rpartition('/')[0]}/records?begin=0&end={end}")
    assert shard.status == 200, shard.body
    same = shard.body == b"".join(order) and unpack_records(by_position.body, end) == order[:end]
    assert same


def has_no_room(cluster):
    urls = [f"http://{one.address}/v1/workers" for one in cluster.coordinators]
    listed = [json.loads(cluster.request("GET", url).body)["workers"][3] for url in urls]
    return all(worker["disk_free_bytes"] < 1000 for worker in listed)


def test_a_job_on_a_missing_file_fails_beside_a_full_disk(cluster, tmp_path):
    cluster.add_workers(4, megabytes=100)
    path = write_records(tmp_path / "a.txt", [b"%d\n" % number for number in range(1000)])
    cluster.run("dataset", "add", "data", path, "--in-place")
    path.unlink()
    with kept_full(cluster, cluster.workers[3]):
        wait_until(lambda: has_no_room(cluster), "the coordinators know")
        job = cluster.json("submit", "data", "--seed=1")["job"]
        wait_until(lambda: cluster.json("status", job)["state"] == "failed", "the job has failed")
        assert "a.txt" in cluster.json("status", job)["error"]


def test_a_job_waits_if_only_a_full_machine_has_its_files(cluster, tmp_path):
    cluster.add_workers(4, megabytes=100)
    records = made_up.typical(1000)
    path = write_records(tmp_path / "mount" / "a.txt", records)
    cluster.run("dataset", "add", "data", path, "--in-place")
    for worker in cluster.workers[:3]:
        worker.kill()
    cluster.up_without(path.parent)
    with kept_full(cluster, cluster.workers[3]):
        wait_until(lambda: has_no_room(cluster), "the coordinators know")
        job = cluster.json("submit", "data", "--seed=1")["job"]

        def has_waited():
            status = cluster.json("status", job)
            assert status["state"] != "failed", status
            return cluster.logged("job_gives_way") > 0 or status["state"] == "committed"

        wait_until(has_waited, "the job has given way")
    cluster.shell(f"rm {cluster.workers[3].dir}/filler")
    cluster.run("wait", job)
    assert cluster.run("cat", job) == b"".join(reference.shuffle(records, 1))
