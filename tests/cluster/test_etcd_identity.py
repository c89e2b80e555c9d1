"""Metadata disks of another founding of the cluster, and members whose etcd cannot start."""

import base64
import contextlib
import http.client
import os
import re
import shutil
import time

import pytest
from nodes import (
    Nodes,
    assert_epoch,
    commit_epoch,
    etcd_call,
    etcd_has,
    etcd_id,
    etcd_put,
    etcd_request,
    voters,
)

from harness import wait_until


class ThreeNodes(Nodes):
    def __init__(self, folder):
        super().__init__(folder, named=3)

    def member(self, index):
        return wait_until(
            lambda: (
                (self.folder / f"n{index}/settings.json").exists()
                and next((each for each in self.processes(index, "etcd") if each.address), None)
            ),
            "the member's launcher runs",
        )

    def launch_all(self):
        for index in range(3):
            self.launch(index)
        self.await_voters()

    def await_voters(self):
        wait_until(lambda: len(voters(self.member(2))) == 3, "three members vote")

    def halt(self, *indices):
        for index in indices:
            node = self.running.pop(index)
            node.terminate()
            node.wait()

    def logged(self, index, text):
        return (self.folder / f"n{index}.log").read_text().count(text)

    def disk(self, index):
        return self.folder / f"n{index}/etcd-{index}"


@pytest.fixture
def nodes(tmp_path):
    nodes = ThreeNodes(tmp_path)
    try:
        nodes.launch_all()
        etcd_put(nodes.member(0), b"fact")
        assert all(etcd_has(nodes.member(index), b"fact") for index in range(3))
        yield nodes
    finally:
        nodes.stop()


def test_a_rolling_restart_after_a_start_on_empty_folders_keeps_the_metadata(nodes, tmp_path):
    nodes.halt(0, 1, 2)
    for index in range(3):
        nodes.disk(index).rename(tmp_path / f"disk-{index}")
    nodes.launch_all()
    assert not etcd_has(nodes.member(0), b"fact")

    for index, event in enumerate(["etcd_waiting", "etcd_resuming", None]):
        nodes.halt(index)
        shutil.rmtree(nodes.disk(index))
        (tmp_path / f"disk-{index}").rename(nodes.disk(index))
        (tmp_path / f"n{index}.log").unlink()
        nodes.launch(index)
        if event:
            wait_until(
                lambda i=index, e=event: nodes.logged(i, e) or nodes.logged(i, "etcd_rejoining"),
                "the member has decided",
            )
            assert not nodes.logged(index, "etcd_rejoining")
    nodes.await_voters()
    assert all(etcd_has(nodes.member(index), b"fact") for index in range(3))
    assert nodes.logged(0, "another cluster")


def test_no_member_follows_a_host_that_was_started_with_only_its_own_name(nodes, tmp_path):
    nodes.halt(0, 1, 2)
    shutil.rmtree(tmp_path / "n0")
    hosts, nodes.hosts = nodes.hosts, nodes.hosts[:1]
    nodes.launch(0)
    nodes.hosts = hosts
    assert not etcd_has(nodes.member(0), b"fact")

    def decisions():
        return nodes.logged(1, "etcd_waiting") + nodes.logged(1, "etcd_rejoining")

    nodes.disk(1).rename(tmp_path / "disk")
    at_the_founding = decisions()
    nodes.launch(1)
    wait_until(lambda: decisions() > at_the_founding, "the member with an empty disk has decided")
    nodes.halt(1)
    shutil.rmtree(nodes.disk(1))
    (tmp_path / "disk").rename(nodes.disk(1))

    nodes.launch(1)
    nodes.launch(2)
    assert etcd_has(nodes.member(1), b"fact")
    assert etcd_has(nodes.member(2), b"fact")
    assert len(voters(nodes.member(0))) == 1


def test_a_disk_from_before_a_restore_is_set_aside(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=1)
    cluster.run("dataset", "add", "first", "-", input=b"a\n")
    for _ in range(3):  # So that the former cluster's log has the later term.
        cluster.down()
        cluster.up()
    cluster.run("backup", tmp_path / "backup.json")
    cluster.down()
    cluster.etcd[2].dir.rename(tmp_path / "old")
    for member in cluster.etcd[:2]:
        member.wipe()
    cluster.up()
    cluster.run("restore", tmp_path / "backup.json")
    job = commit_epoch(cluster, tmp_path)
    cluster.down()

    shutil.rmtree(cluster.etcd[2].dir)
    (tmp_path / "old").rename(cluster.etcd[2].dir)
    cluster.up()
    assert_epoch(cluster, job, tmp_path)
    assert list(cluster.etcd[2].dir.glob("former-*/member/wal/*.wal"))


def test_a_disk_that_was_in_use_after_a_restore_elsewhere_is_kept(nodes, tmp_path):
    def swap(index):
        nodes.disk(index).rename(tmp_path / "swapped")
        (tmp_path / f"other-{index}").rename(nodes.disk(index))
        (tmp_path / "swapped").rename(tmp_path / f"other-{index}")

    def restart_on_other_folders(*indices):
        nodes.halt(0, 1, 2)
        for index in indices:
            swap(index)

    nodes.await_workers(3)
    nodes.run("dataset", "add", "first", "-", input=b"a\n")
    nodes.run("backup", tmp_path / "backup.json")
    for index in range(3):
        (tmp_path / f"other-{index}").mkdir()
    restart_on_other_folders(0, 1, 2)
    nodes.launch_all()
    nodes.await_workers(3)
    nodes.run("restore", tmp_path / "backup.json")
    restored = time.time()
    restart_on_other_folders(0, 1, 2)
    nodes.launch_all()
    wait_until(lambda: time.time() > restored + 1, "a later second has begun")
    etcd_put(nodes.member(0), b"later")
    assert all(etcd_has(nodes.member(index), b"later") for index in range(3))

    restart_on_other_folders(0, 1)
    for index in range(3):
        nodes.launch(index)
    assert not etcd_has(nodes.member(0), b"later")
    nodes.halt(2)
    (tmp_path / "n2.log").unlink()
    nodes.launch(2)
    wait_until(
        lambda: nodes.logged(2, "etcd_waiting") or nodes.logged(2, "rejoining"), "it decides"
    )
    assert not nodes.logged(2, "etcd_rejoining")
    restart_on_other_folders(0, 1)
    nodes.launch_all()
    assert all(etcd_has(nodes.member(index), b"later") for index in range(3))


def test_two_sound_members_go_on_beside_one_whose_etcd_keeps_ending(nodes):
    nodes.halt(2)
    etcd_put(nodes.member(0), b"known to two")
    nodes.halt(1, 0)  # The first is then as far as any, and starts first.
    with (nodes.disk(0) / "data/member/snap/db").open("r+b") as database:
        database.write(bytes(8192))
    nodes.launch_all()
    assert all(etcd_has(nodes.member(index), b"known to two") for index in range(3))


def test_vote_empty_works_beside_a_learner(nodes):
    coordinators = [nodes.processes(index, "coordinators")[0] for index in range(3)]
    for coordinator in coordinators:
        coordinator.pause()  # So that nobody promotes the learner.
    rejoins = nodes.logged(0, "etcd_rejoining")
    nodes.member(0).kill()
    wait_until(lambda: nodes.logged(0, "etcd_rejoining") > rejoins, "the first member rejoins")
    wait_until(lambda: list(nodes.disk(0).glob("data/member/wal/*.wal")), "the learner runs")
    assert len(voters(nodes.member(2))) == 2

    children = [nodes.processes(1, role)[0] for role in ("etcd", "coordinators", "workers")]
    nodes.running[1].kill()
    nodes.running.pop(1).wait()
    wait_until(lambda: not any(child.alive() for child in children), "the second host is gone")
    shutil.rmtree(nodes.disk(1))
    nodes.disk(1).mkdir()
    (nodes.disk(1) / "vote-empty").touch()
    coordinators[0].resume()
    coordinators[2].resume()
    nodes.launch(1)
    nodes.await_voters()
    assert all(etcd_has(nodes.member(index), b"fact") for index in range(3))


def test_a_member_keeps_its_disk_while_the_other_two_differ(start_cluster):
    cluster = start_cluster(workers=1, coordinators=1)
    cluster.coordinators[0].pause()  # So that nobody removes the damaged member yet.
    damaged, _, restarted = cluster.etcd
    key, value = (base64.b64encode(text).decode() for text in (b"key", b"the-right-value"))
    etcd_call(damaged, "kv/put", key=key, value=value)

    def value_at(member):
        return etcd_call(member, "kv/range", key=key)["kvs"][0]["value"]

    def differs():
        with (damaged.dir / "data/member/snap/db").open("r+b") as file:
            for place in re.finditer(b"the-right-value", file.read()):
                os.pwrite(file.fileno(), b"T", place.start())
        return value_at(damaged) != value

    wait_until(differs, "the member is damaged")
    assert value_at(restarted) == value
    own_id = etcd_id(restarted)
    restarted.kill()
    with cluster.start("cluster", "up", "--dir", cluster.folder):
        assert etcd_id(restarted) == own_id
        cluster.coordinators[0].resume()
    wait_until(lambda: not damaged.alive(), "it is removed, and stops")
    cluster.up()
    assert [value_at(member) for member in cluster.etcd] == [value] * 3


def test_three_of_five_rejoin_two_that_have_kept_the_quorum(make_nodes):
    nodes = make_nodes(named=5)
    for index in range(5):
        nodes.launch(index)
    nodes.await_workers(5)
    members = [nodes.processes(index, "etcd")[0] for index in range(5)]
    witness = members[4]
    wait_until(lambda: len(voters(witness)) == 5, "five members vote")
    gone = [etcd_id(member) for member in members[:2]]

    def is_removed(member):
        with contextlib.suppress(OSError, http.client.HTTPException):
            # etcd never answers if the leader that got the request has just stopped.
            path = "/v3/cluster/member/remove"
            etcd_request(witness.address, witness.dir, path, {"ID": member}, timeout=2)
        return member not in voters(witness)

    for index in range(3):
        nodes.running[index].terminate()
        nodes.running[index].wait()
        if index < 2:
            wait_until(lambda index=index: is_removed(gone[index]), "it is removed")
    for index in range(3):
        nodes.launch(index)
    # The third was never removed, so it may come back under its old id or a new one.
    wait_until(lambda: {etcd_id(each) for each in members} == voters(witness), "all five vote")
    assert len(voters(witness) - set(gone)) == 5
