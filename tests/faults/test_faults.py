"""The promises of docs/guarantees.md hold on real processes, under load, through each fault."""

import contextlib
import os
import random
import shutil
import signal
import subprocess
import time
from dataclasses import replace

import pytest
from trial import SHAPE, admin_of, blobs, under_load
from wrong_clocks import needs_faketime, restart_with_a_clock

import made_up
import reference
from checker import history
from checker.lab import open_lab
from harness import BINARY, PATIENCE_S, Eshuf, logged, wait_until, write_records

PAST_TIMEOUTS_S = 5  # Longer than a worker may be silent, and than a coordinator's lease.


def copy_disk(process, to):
    process.pause()
    subprocess.run(["cp", "-a", "--sparse=always", process.dir, to], check=True)
    process.resume()
    return to


def put_disk_back(process, copy):
    process.wipe()
    copy.replace(process.dir)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(workers=6, coordinators=3)


@pytest.fixture
def lab(tmp_path):
    probe = "nft list ruleset && ip link add name switch type bridge"
    if os.geteuid() != 0:
        pytest.skip("only root can make network namespaces")
    if subprocess.run(["unshare", "--net", "--mount", "sh", "-c", probe]).returncode != 0:
        pytest.skip("needs network namespaces, iproute2 and nftables")
    with open_lab(BINARY, tmp_path, workers=5) as lab:
        yield lab
    assert logged(tmp_path, "process_ended") == logged(tmp_path, "etcd_rejoining")
    assert logged(tmp_path, "CHECK") == 0


@pytest.mark.parametrize("memory", ["64MB", "1GB"])  # The larger keep their runs in memory.
def test_workers_killed_restarted_and_paused(start_cluster, tmp_path, memory):
    cluster = start_cluster(workers=6, coordinators=3, memory=memory)
    with under_load(admin_of(cluster), tmp_path) as trial:
        for number in (0, 1, 0):
            trial.strike("worker restarted")
            cluster.workers[number].kill()
            cluster.up()
        trial.strike("worker paused")
        cluster.workers[2].pause()
        trial.go_on(PAST_TIMEOUTS_S)
        cluster.workers[2].resume()
        trial.strike("worker killed")
        cluster.workers[3].kill()
        trial.go_on()
    assert logged(cluster.folder, "worker_silent") > 0
    cluster.up()
    wait_until(lambda: not blobs(*(x.dir for x in cluster.workers)), "all space is back")


def test_jobs_in_waves_lose_a_worker_their_driver_and_a_disk(start_cluster, tmp_path):
    cluster = start_cluster(workers=4, coordinators=3, memory="640MB")
    shape = replace(SHAPE, teams=[0], largest_bytes=150_000_000, pause_seconds=1)

    def strike(name):
        before = logged(cluster.folder, "job_in_waves")
        wait_until(lambda: logged(cluster.folder, "job_in_waves") > before, "a job is in waves")
        trial.recorder.note_fault(name, history.now())

    with under_load(admin_of(cluster), tmp_path, shape) as trial:
        workers, coordinators = cluster.workers, cluster.coordinators
        strike("worker killed")
        workers[0].kill()
        trial.go_on()
        cluster.up()
        strike("coordinators killed")
        for coordinator in coordinators:
            coordinator.kill()
        cluster.up()
        strike("disk lost")
        workers[1].wipe()
        trial.go_on()
        cluster.up()


def test_workers_back_with_an_empty_and_an_old_disk(cluster, tmp_path):
    with under_load(admin_of(cluster), tmp_path) as trial:
        old = copy_disk(cluster.workers[0], tmp_path / "old")
        trial.go_on(commits=10)
        assert blobs(old)
        trial.strike("old disk")
        put_disk_back(cluster.workers[0], old)
        cluster.up()
        trial.strike("empty disk")
        cluster.workers[1].wipe()
        cluster.up()
        trial.go_on()
        wait_until(lambda: logged(cluster.folder, "repaired"), "copies are made again")


@pytest.mark.parametrize("drained", [False, True])
def test_two_machines_lost_at_once(start_cluster, tmp_path, drained):
    """Undrained, it can take minutes: each load that is under way waits two for a third machine."""
    cluster = start_cluster(workers=4)
    with under_load(admin_of(cluster), tmp_path, replace(SHAPE, loads_wait=not drained)) as trial:
        trial.go_on(commits=15)
        trial.strike("two machines lost")
        for worker in cluster.workers[:2]:
            worker.pause()
        assert all(blobs(worker.dir) for worker in cluster.workers[:2])
        for worker in cluster.workers[:2]:
            worker.wipe()
        trial.go_on_without_loads()
        if drained:
            for worker in cluster.workers[:2]:
                cluster.run("drain", worker.name)
            trial.go_on()


def test_bits_flipped_on_disk(cluster, tmp_path):
    draw = random.Random(1)
    admin = admin_of(cluster)

    def flip_and_count():
        trial.strike("bits flipped")
        paths = blobs(*(worker.dir for worker in cluster.workers[:2]))
        trial.recorder.note_flipped_bits(paths)
        for path in paths:
            with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:  # noqa: PTH123
                # A file that is being written or freed may have no such byte.
                at = draw.randrange(max(os.fstat(file.fileno()).st_size, 1))
                for byte in os.pread(file.fileno(), 1, at):
                    os.pwrite(file.fileno(), bytes([byte ^ (1 << draw.randrange(8))]), at)
        trial.go_on()
        return sum(w["blobs_damaged"] for w in admin.http("GET", "/v1/workers").json()["workers"])

    with under_load(admin, tmp_path) as trial:
        wait_until(lambda: flip_and_count() >= 30, "workers find the damage")


def test_whole_cluster_killed_as_a_commit_is_reported(cluster, tmp_path):
    with under_load(admin_of(cluster), tmp_path) as trial:
        for _ in range(2):
            trial.go_on()
            trial.strike("all killed")
            processes = cluster.etcd + cluster.coordinators + cluster.workers
            for process in processes:
                os.kill(process.pid, signal.SIGKILL)
            wait_until(lambda all=processes: not any(x.alive() for x in all), "all are dead")
            cluster.up()
        trial.go_on()


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_coordinators_lost_around_the_commit(cluster, tmp_path, fault):
    """With etcd held still, running jobs get as far as sending their commit and no further."""
    with under_load(admin_of(cluster), tmp_path) as trial:
        trial.strike(f"{fault} coordinators")
        for member in cluster.etcd:
            member.pause()
        time.sleep(1)
        for coordinator in cluster.coordinators[:2]:
            getattr(coordinator, fault)()
        for member in cluster.etcd:
            member.resume()
        trial.go_on(PAST_TIMEOUTS_S, commits=1)
        if fault == "pause":
            for coordinator in cluster.coordinators[:2]:
                coordinator.resume()
        cluster.up()
        trial.strike(f"{fault} the third")
        cluster.coordinators[2].kill()
        trial.go_on()
        cluster.up()


def test_etcd_without_a_quorum(cluster, tmp_path):
    admin = admin_of(cluster)
    with under_load(admin, tmp_path) as trial:
        trial.strike("no quorum")
        cluster.etcd[0].kill()
        cluster.etcd[1].pause()
        wait_until(lambda: admin.http("GET", "/readyz").status == 503, "the loss is noticed")
        time.sleep(PAST_TIMEOUTS_S)
        cluster.etcd[1].resume()
        cluster.up()
        trial.go_on()


def test_etcd_members_back_with_an_empty_and_an_old_disk(cluster, tmp_path):
    with under_load(admin_of(cluster), tmp_path) as trial:
        old = copy_disk(cluster.etcd[0], tmp_path / "old")
        trial.strike("empty etcd disk")
        cluster.etcd[1].wipe()
        cluster.up()
        trial.go_on()
        trial.strike("old etcd disk, as all restart")
        for member in cluster.etcd:
            member.kill()
        put_disk_back(cluster.etcd[0], old)
        cluster.up()
        trial.go_on()
    assert logged(cluster.folder, "etcd_rejoining") >= 2


@needs_faketime
def test_clocks_set_hours_wrong(cluster, tmp_path):
    set_worker = restart_with_a_clock(cluster, cluster.workers[0], tmp_path / "worker")
    set_coordinator = restart_with_a_clock(cluster, cluster.coordinators[0], tmp_path / "host")
    cluster.run("dataset", "add", "probe", write_records(tmp_path / "probe.txt", [b"a\n"]))

    def coordinator_hours_ahead():
        submitted = cluster.json("submit", "probe", "--wait")["submitted"]
        return round((submitted - time.time()) / 3600)

    with under_load(admin_of(cluster), tmp_path) as trial:
        for hours in (-2, 2, 0):
            trial.strike("clocks set", clock_error_s=3600 * hours)
            set_worker(-hours)
            set_coordinator(hours)
            trial.go_on(PAST_TIMEOUTS_S)
            assert coordinator_hours_ahead() == hours


@needs_faketime
def test_one_wrong_clock_of_two_ends_no_token(start_cluster, tmp_path):
    def status():
        headers = {"Authorization": f"Bearer {token}"}
        return cluster.request("GET", "/v1/jobs", headers=headers).status

    cluster = start_cluster(coordinators=1)
    cluster.run("team", "add", "t")
    token = cluster.json("team", "token", "t", "--expire-after=1h")["token"]
    assert status() == 200
    _, second, third = cluster.workers
    second.pause()
    third.pause()
    restart_with_a_clock(cluster, cluster.workers[0], tmp_path / "worker", hours=48)
    restart_with_a_clock(cluster, cluster.coordinators[0], tmp_path / "host", hours=48)
    wait_until(lambda: status() == 401, "it goes by its own machine, since it hears no other")
    second.resume()
    wait_until(lambda: status() == 503, "it doubts that machine")
    third.resume()
    wait_until(lambda: status() == 200, "that machine is outvoted")


@pytest.mark.parametrize("gone", ["files", "copies"])
def test_a_job_whose_input_is_gone_for_good_fails_clearly(start_cluster, tmp_path, gone):
    cluster = start_cluster()
    source = write_records(tmp_path / "in" / "a.txt", [b"%d\n" % n for n in range(100_000)])
    cluster.run("dataset", "add", "doomed", source, *["--in-place"] * (gone == "files"))
    shutil.rmtree(source.parent)
    if gone == "copies":
        for worker in cluster.workers:
            worker.wipe()
        cluster.up()
    job = cluster.json("submit", "doomed", "--seed", 1)["job"]
    error = cluster.fail("wait", job)
    assert cluster.json("status", job)["state"] == "failed"
    assert ("a.txt" if gone == "files" else "is lost") in error
    assert cluster.request("GET", f"/v1/jobs/{job}/manifest").status == 409


def partition(lab, kind):
    """Makes the partition, and returns the machines that drop packets."""
    first, second, host = lab.workers[0], lab.workers[1], lab.named[0]
    minority = [host, first]
    majority = [machine for machine in lab.machines if machine not in minority]
    unheard = (lab.named[1], second)
    deaf_to = {
        "full": dict.fromkeys(minority, majority) | dict.fromkeys(majority, minority),
        "one-way": dict.fromkeys(lab.machines, unheard),
        "two workers": {first: [second], second: [first]},
    }[kind]
    for machine, senders in deaf_to.items():
        machine.drop_from([sender for sender in senders if sender is not machine])
    return list(deaf_to)


@pytest.mark.parametrize("kind", ["full", "one-way", "two workers"])
def test_partition(lab, tmp_path, kind):
    lab.start()
    with under_load(lab.admin, tmp_path) as trial:
        trial.strike(f"partition: {kind}")
        machines = partition(lab, kind)
        trial.go_on(PAST_TIMEOUTS_S)
        assert sum(machine.heal() for machine in machines) > 0
        trial.go_on()


def test_flapping_links(lab, tmp_path):
    draw = random.Random(1)
    lab.start()
    with under_load(lab.admin, tmp_path) as trial:
        trial.strike("flapping")
        dropped = 0
        for _ in range(4):
            machines = [draw.choice(lab.named), *draw.sample(lab.workers, 2)]
            for machine in machines:
                machine.cut_off()
            time.sleep(draw.uniform(0.3, 2.5))
            dropped += sum(machine.heal() for machine in machines)
            time.sleep(draw.uniform(0.1, 0.7))
        assert dropped > 0
        trial.go_on()


def test_a_slow_link(lab, tmp_path):
    lab.start()
    with under_load(lab.admin, tmp_path) as trial:
        trial.strike("slow link")
        lab.workers[0].limit_link(2)
        wait_until(lambda: logged(tmp_path, "worker_late"), "a job goes on without it")
        trial.go_on(PAST_TIMEOUTS_S)
        lab.workers[0].limit_link(None)
        trial.go_on()


def test_bytes_garbled_on_the_wire(lab, tmp_path):
    """Only on eshuf's own protocol: plain HTTP has TCP's checksum alone, and virtual links none."""
    lab.start()
    with under_load(lab.admin, tmp_path) as trial:
        trial.strike("bytes garbled")
        for machine in lab.workers:
            for port in ("sport", "dport"):
                match = f"tcp {port} 7404 meta length gt 1400 limit rate 2/second burst 1 packets"
                machine.filter("output", match, "@th,8000,8 set 0x55")
        trial.go_on(3)
        assert sum(machine.heal() for machine in lab.workers) >= 10


def test_full_disks(lab, tmp_path):
    full = lab.workers[:2]
    for machine in full:
        machine.shell(f"mount -t tmpfs -o size=300m disk {machine.folder}")
    lab.start()

    def fill_and_count():
        """Again and again, since a write fails only until heartbeats show that the disk is full."""
        for machine in full:
            machine.shell(f"rm -f {machine.folder}/filler")
        trial.go_on(seconds=2)
        trial.strike("disks filled")
        for machine in full:
            machine.shell(f"cat /dev/zero >> {machine.folder}/filler 2>/dev/null || true")
        trial.go_on()
        return logged(tmp_path, "No space left")

    with under_load(lab.admin, tmp_path) as trial:
        wait_until(lambda: fill_and_count() >= 5, "writes fail")
        for machine in full:
            machine.shell(f"rm {machine.folder}/filler")
        trial.go_on()


def start_with_small_disks(lab):
    for machine in lab.workers:
        machine.shell(f"mount -t tmpfs -o size=20m disk {machine.folder}")
    lab.start()
    return Eshuf(ESHUF_URL=",".join(lab.admin.urls), ESHUF_TOKEN=lab.admin.token)


def test_a_job_that_can_never_fit_beside_its_input_is_refused(lab, tmp_path):
    client = start_with_small_disks(lab)
    records = made_up.with_sizes([1000] * 22_000)
    client.run("dataset", "add", "text", write_records(tmp_path / "text.txt", records))
    assert "can never fit" in client.fail("submit", "text", "--seed", 1)


def test_a_load_outlasts_disks_that_are_full_for_a_while(lab, tmp_path):
    client = start_with_small_disks(lab)
    records = made_up.with_sizes([1000] * 1000)
    for machine in lab.workers[2:]:
        machine.shell(f"cat /dev/zero > {machine.folder}/filler 2>/dev/null || true")
    with client.start("dataset", "add", "text", write_records(tmp_path / "a.txt", records)) as add:
        with pytest.raises(subprocess.TimeoutExpired):
            add.wait(15)
        for machine in lab.workers[2:]:
            machine.shell(f"rm {machine.folder}/filler")
        assert add.wait(PATIENCE_S) == 0
    job = client.run("submit", "text", "--seed", 1, "--wait").decode().strip()
    assert client.run("cat", job) == b"".join(reference.shuffle(records, 1))


def test_a_job_waits_for_room_on_the_disks_unless_it_can_never_fit(lab, tmp_path):
    client = start_with_small_disks(lab)
    records = made_up.with_sizes([1000] * 5000)
    client.run("dataset", "add", "text", write_records(tmp_path / "text.txt", records))
    assert "can never fit" in client.fail("submit", *["text"] * 8, "--seed", 1)

    def known_to_be_full():
        for machine in lab.workers:  # Each time, since the healer frees what the load left behind.
            machine.shell(f"cat /dev/zero >> {machine.folder}/filler 2>/dev/null || true")
        return not any(
            worker["disk_free_bytes"]
            for url in lab.admin.urls
            for worker in lab.admin.http("GET", f"{url}/v1/workers").json()["workers"]
        )

    wait_until(known_to_be_full, "the disks are known to be full")
    job = client.json("submit", "text", "--seed", 1)["job"]
    wait_until(lambda: "disk space" in str(client.json("status", job)), "it says why it waits")
    for machine in lab.workers:
        machine.shell(f"rm {machine.folder}/filler")
    client.run("wait", job)
    assert client.run("cat", job) == b"".join(reference.shuffle(records, 1))
