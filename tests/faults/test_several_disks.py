"""Nodes with several --dir."""

import json
import random
import shutil
import urllib.request

import pytest
from hanging_mount import flag  # noqa: F401
from nodes import Nodes

from harness import assert_output, wait_until, write_records

RECORDS = [random.Random(number).randbytes(500).hex().encode() + b"\n" for number in range(3000)]


class NodesWithDisks(Nodes):
    """The first node has `disks`, and is the metadata host."""

    def __init__(self, folder):
        super().__init__(folder, named=1)
        self.disks = [folder / name for name in ("n0", "second", "mount")]
        for disk in self.disks:
            disk.mkdir()
        self.flags = []

    def command(self, index):
        command = super().command(index)
        if index == 0:
            at = command.index("--dir")
            command[at : at + 2] = [*(f"--dir={disk}" for disk in self.disks), *self.flags]
        return command

    def begin(self, count=3):
        for index in range(count):
            self.launch(index)
        self.await_workers(count)
        self.add("data")

    def add(self, name):
        """In several parts, so that there are blocks for each disk."""
        for part in range(12):
            path = write_records(self.folder / "in.txt", RECORDS[250 * part : 250 * (part + 1)])
            self.run("dataset", "add", name, path, "--part", f"{part}/12")

    def halt(self, index=0):
        node = self.running.pop(index)
        node.terminate()
        assert node.wait() == 0

    def relaunch(self):
        self.launch(0)
        self.await_workers(len(self.running))

    def refusal(self):
        return self.fail(*self.command(0), "--listen", self.host(0))

    def worker(self):
        workers = self.json("workers")["workers"]
        return next(one for one in workers if one["name"].startswith(self.host(0) + "-"))

    def failed_disks(self):
        return [disk["folder"] for disk in self.worker()["disks"] if disk["failure"]]

    def check_epoch(self, seed, dataset="data"):
        job = self.json("submit", dataset, f"--seed={seed}", "--wait")["job"]
        self.run("get", job, "-o", self.folder / f"out-{seed}")
        assert_output(self.folder / f"out-{seed}", RECORDS, seed)


def blocks_in(*disks):
    return {
        path.relative_to(disk)
        for disk in disks
        for path in disk.glob("worker-0/blobs/*/block-[0-9]*")
    }


@pytest.fixture
def nodes(tmp_path):
    nodes = NodesWithDisks(tmp_path)
    yield nodes
    nodes.stop()


def test_a_node_gains_disks_and_takes_them_in_any_order(nodes):
    disks, nodes.disks = nodes.disks, nodes.disks[:1]
    nodes.begin(1)
    before = nodes.worker()
    nodes.halt()
    nodes.disks = disks[::-1]
    nodes.relaunch()
    nodes.add("more")
    assert all(map(blocks_in, disks))
    assert sum(len(blocks_in(disk)) for disk in disks) == len(blocks_in(*disks))
    nodes.halt()
    nodes.disks = [disks[1], disks[0], disks[2]]
    nodes.relaunch()
    nodes.check_epoch(1)
    nodes.check_epoch(2, "more")
    after = nodes.worker()
    assert (after["id"], len(after["disks"])) == (before["id"], 3)
    assert after["disk_total_bytes"] == before["disk_total_bytes"], "they share a file system"


def test_wrong_folders_are_refused_with_the_cause(nodes):
    nodes.begin(2)
    nodes.halt()
    first, second, third = nodes.disks
    (nodes.folder / "link").symlink_to(second)
    for disks, cause in [
        ([first], "last ran with 3 folders"),
        ([second, third], "last ran with 3 folders"),
        ([first, second, nodes.folder / "absent"], "Mount its disk"),
        ([first, second, nodes.folder / "link"], "are the same folder"),
        ([first, second, second / "logs"], "is within"),
        ([first, second, nodes.folder / "n1"], "belong to different workers"),
        ([first, second, f"{third}:5kB"], "a size must be at least"),
    ]:
        nodes.disks = disks
        assert cause in nodes.refusal()
    nodes.disks, nodes.flags = [first, second], ["--fewer-disks"]
    nodes.relaunch()
    wait_until(lambda: blocks_in(first, second) == blocks_in(nodes.folder / "n1"), "it has healed")
    nodes.check_epoch(1)


def test_a_disk_that_goes_away_is_healed_shown_and_taken_back(nodes):
    nodes.begin()
    *others, third = nodes.disks
    blocks, run = blocks_in(*nodes.disks), nodes.worker()["run"]
    assert blocks_in(third)
    third.rename(nodes.folder / "away")
    nodes.check_epoch(1)
    assert wait_until(nodes.failed_disks, "the disk is dropped") == [str(third)]
    assert "1 of 3 disks failed" in nodes.run("workers").decode()
    nodes.await_problem("disk_dropped", str(third))
    metrics = urllib.request.Request(
        nodes.environment["ESHUF_URL"] + "/metrics",
        headers={"Authorization": "Bearer " + nodes.environment["ESHUF_TOKEN"]},
    )
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(metrics) as answer:
        assert f'failed_disks{{worker="{nodes.worker()["name"]}"}} 1' in answer.read().decode()
    wait_until(lambda: blocks_in(*others) == blocks, "its blocks are on the other disks")
    assert not third.exists()

    (nodes.folder / "away").rename(third)
    wait_until(lambda: not nodes.failed_disks(), "the disk is back")
    nodes.check_epoch(2)
    wait_until(lambda: nodes.attempt("health").returncode == 0, "all is well")
    assert nodes.worker()["run"] == run


def test_a_disk_that_hangs_holds_up_nothing_for_good(flag, nodes):  # noqa: F811
    nodes.begin()
    *others, third = nodes.disks
    blocks = blocks_in(*nodes.disks)
    flag.touch()
    nodes.check_epoch(1)
    assert wait_until(nodes.failed_disks, "the disk is dropped") == [str(third)]
    wait_until(lambda: blocks_in(*others) == blocks, "its blocks are on the other disks")
    nodes.add("more")
    flag.unlink()
    wait_until(lambda: not nodes.failed_disks(), "the disk is back")


def test_disks_that_are_empty_or_dead_at_the_start_cost_only_their_data(nodes):
    nodes.begin()
    first, second, third = nodes.disks
    blocks, before = blocks_in(*nodes.disks), nodes.worker()["id"]
    nodes.halt()
    shutil.rmtree(second)
    second.mkdir()
    shutil.rmtree(third)
    third.symlink_to(third)  # Every call on it fails.
    nodes.relaunch()
    assert (nodes.worker()["id"], nodes.failed_disks()) == (before, [str(third)])
    wait_until(lambda: blocks_in(first, second) == blocks, "it has healed")
    nodes.check_epoch(1)


def test_a_size_limits_a_folder(nodes):
    small, large = nodes.disks[:2]
    nodes.disks = [f"{small}:1MB", f"{large}:100MB"]
    nodes.begin(1)
    nodes.check_epoch(1)
    assert nodes.worker()["disk_total_bytes"] == 101_000_000
    assert sum(path.stat().st_size for path in small.glob("worker-0/blobs/*/*")) <= 1_000_000
    assert json.loads((small / "settings.json").read_text())["disks"][0]["size_bytes"] == 1_000_000
