"""Nodes that are drained by the rack or at SIGTERM, are in maintenance, or are forgotten."""

import os
import random
import shutil
import signal
import subprocess

import pytest

import reference
from checker.loopback import reserve_network
from harness import Eshuf, Process, wait_until

RECORDS = [b"%d\n" % number for number in range(200_000)]


class Racks(Eshuf):
    """Node 0 holds the metadata and no data. The others are in racks of two."""

    def __init__(self, folder, network):
        super().__init__()
        self.folder, self.network, self.nodes = folder, network, {}
        self.secret = folder / "secret"
        self.secret.write_text(os.urandom(16).hex())
        self.environment |= {
            "ESHUF_URL": f"http://{network}.100:7400",
            "ESHUF_TOKEN": self.run("token", "--secret-file", self.secret).decode().strip(),
        }

    def launch(self, index, *flags):
        own = ["--workers=0"] if index == 0 else [f"--rack=r{(index + 1) // 2}"]
        with (self.folder / f"n{index}.log").open("ab") as log:
            self.nodes[index] = self.start(
                *("node", "--coordinators", f"{self.network}.100", "--memory=64MB", *own, *flags),
                *("--listen", f"{self.network}.{100 + index}", "--dir", self.folder / f"n{index}"),
                *("--secret-file", self.secret),
                stdout=log,
                stderr=log,
            )

    def name(self, index):
        return f"{self.network}.{100 + index}-worker-0"

    def workers(self):
        return {worker["name"]: worker for worker in self.json("workers")["workers"]}

    def log(self, index):
        return (self.folder / f"n{index}.log").read_text()

    def await_health(self, workers):
        def is_healthy():
            return self.attempt("health").returncode == 0 and len(self.workers()) == workers

        wait_until(is_healthy, f"the cluster is healthy with {workers} workers")

    def destroy(self, *indexes):
        for index in indexes:
            self.nodes[index].send_signal(signal.SIGINT)
            self.nodes[index].wait()
            shutil.rmtree(self.folder / f"n{index}")

    def assert_whole(self):
        job = self.json("submit", "data", "--seed=1", "--wait")["job"]
        assert self.run("cat", job) == b"".join(reference.shuffle(RECORDS, "1"))


@pytest.fixture
def start_racks(tmp_path):
    """Starts so many nodes with workers, each with those flags, and loads a dataset."""
    racks = Racks(tmp_path, reserve_network())

    def start(count, *flags):
        for index in range(count + 1):
            racks.launch(index, *flags)
        racks.await_health(count)
        racks.run("dataset", "add", "data", "-", input=b"".join(RECORDS))
        return racks

    yield start
    for node in racks.nodes.values():
        node.send_signal(signal.SIGINT)
    for node in racks.nodes.values():
        node.wait()


def test_a_rack_and_further_workers_are_drained_at_once(start_racks):
    racks = start_racks(5, "--copies=1")
    assert "no worker is in a rack named r9" in racks.fail("drain", "--rack=r9")
    assert "--rack" in racks.fail("drain")
    assert "no worker named typo; the" in racks.fail("drain", "typo", racks.name(5))
    assert racks.workers()[racks.name(5)]["draining"]
    assert racks.json("undrain", racks.name(5))["draining"] is False

    drained = racks.json("drain", "--rack=r1", racks.name(3), racks.name(4), "--wait")["workers"]
    assert {one["name"]: one["drained"] for one in drained} == {
        racks.name(index): True for index in range(1, 5)
    }
    racks.destroy(1, 2, 3, 4)
    racks.assert_whole()


def test_nodes_hand_over_their_only_copies_at_sigterm(start_racks):
    racks = start_racks(4, "--copies=1", "--drain-on-term=3000")
    status = racks.json("cluster", "status", "--dir", racks.folder / "n1")
    Process(status["workers"][0]).kill()  # A batch system signals every process.
    for index in 1, 2, 3:
        racks.nodes[index].terminate()
    for index in 1, 2, 3:
        assert racks.nodes[index].wait() == 0
        assert "node_drained" in racks.log(index)
    racks.destroy(1, 2)
    racks.assert_whole()

    racks.launch(3)
    wait_until(lambda: racks.workers().get(racks.name(3), {}).get("live"), "it is back")
    wait_until(lambda: not racks.workers()[racks.name(3)]["draining"], "it takes data again")


def test_nodes_hand_over_the_blocks_of_a_load_from_a_pipe(start_racks):
    def blocks():
        return set(racks.folder.glob("n*/worker-0/blobs/*/block-0*"))

    racks = start_racks(3, "--drain-on-term=3000")
    records = [random.randbytes(500).hex().encode() + b"\n" for _ in range(60_000)]
    earlier = blocks()
    with racks.start("dataset", "add", "piped", "-", stdin=subprocess.PIPE) as load:
        load.stdin.write(b"".join(records))
        load.stdin.flush()
        wait_until(lambda: blocks() - earlier, "blocks have arrived")
        for index in 4, 5, 6:
            racks.launch(index)
        racks.await_health(6)
        for index in 1, 2, 3:
            racks.nodes[index].terminate()
        wait_until(lambda: all("node_drained" in racks.log(n) for n in (1, 2, 3)), "they drain")
        racks.destroy(1, 2, 3)
        _, said = load.communicate()
    assert load.returncode == 0, said
    job = racks.json("submit", "piped", "--seed=1", "--wait")["job"]
    same = racks.run("cat", job) == b"".join(reference.shuffle(records, "1"))
    assert same


def test_a_drain_that_cannot_end_gives_way_to_its_deadline_and_to_sigint(start_racks):
    racks = start_racks(4, "--drain-on-term=3000")
    racks.destroy(3, 4)
    racks.nodes[1].terminate()
    wait_until(lambda: "Bring back" in racks.log(1), "it waits for the silent ones")
    racks.nodes[1].terminate()
    with pytest.raises(subprocess.TimeoutExpired):
        racks.nodes[1].wait(1)
    racks.nodes[1].send_signal(signal.SIGINT)
    assert racks.nodes[1].wait() == 0

    racks.launch(1, "--drain-on-term=3000", "--drain-on-term=2")
    wait_until(lambda: not racks.workers()[racks.name(1)]["draining"], "its run has ended")
    wait_until(lambda: racks.workers()[racks.name(1)]["live"], "it is back")
    racks.nodes[1].terminate()
    assert racks.nodes[1].wait() == 0
    assert "its time is up" in racks.log(1)


def test_a_silent_worker_is_forgotten_once_its_maintenance_has_ended(start_racks):
    racks = start_racks(5, "--forget-after=5h", "--forget-after=1s")
    assert "--for" in racks.fail("maintain", racks.name(1))
    assert b"is in maintenance until" in racks.run("maintain", "--rack=r3", "--for=1h")
    assert b"live, in maintenance" in racks.run("workers")
    racks.destroy(5)
    racks.destroy(1)
    wait_until(lambda: not racks.workers()[racks.name(5)]["live"], "it is missed")
    assert racks.workers()[racks.name(5)]["maintained_until"]
    assert racks.json("maintain", racks.name(5), "--for=0s")["maintained_until"] is None
    racks.await_health(3)
    assert racks.log(0).count("worker_forgotten") == 2
    racks.assert_whole()
