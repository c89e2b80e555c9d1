"""Starts that come at a bad moment, or find a member that will not serve."""

import contextlib
import fcntl
import http.client
import resource
import socket
import subprocess

from nodes import etcd_has, etcd_put, etcd_request

from harness import wait_until


def test_two_sound_members_elect_a_leader_just_after_a_promotion(start_cluster):
    def has_leader():
        member = cluster.etcd[1]
        with contextlib.suppress(OSError, http.client.HTTPException):
            reply = etcd_request(member.address, member.dir, "/v3/maintenance/status", {}, 2)
            return reply.get("leader", "0") != "0"

    cluster = start_cluster(workers=1, coordinators=1)
    cluster.run("team", "add", "kept")
    cluster.etcd[2].wipe()
    cluster.up()
    cluster.down()
    (cluster.etcd[0].dir / "data/member/snap/db").write_bytes(b"damaged" * 10_000)
    with cluster.start("cluster", "up", "--dir", cluster.folder) as up:
        try:
            wait_until(has_leader, "there is a leader")
        finally:
            up.kill()


def test_a_member_that_never_serves_is_replaced(start_cluster):
    cluster = start_cluster(workers=1, coordinators=1)
    etcd_put(cluster.etcd[0], b"fact")
    assert all(etcd_has(member, b"fact") for member in cluster.etcd)
    cluster.down()
    # etcd waits for this lock without end, with its ports open.
    with (cluster.etcd[0].dir / "data/member/snap/db").open("rb") as database:
        fcntl.flock(database, fcntl.LOCK_EX)
        cluster.up()
    assert all(etcd_has(member, b"fact") for member in cluster.etcd)


def test_a_node_starts_at_once_after_it_was_killed(make_nodes, tmp_path):
    def launch():
        """Whether the node gets as far as starting its processes."""
        starts = log.read_text().count("node_started")
        nodes.launch(0)
        node = nodes.running[0]
        wait_until(
            lambda: node.poll() is not None or log.read_text().count("node_started") > starts,
            "the node starts or ends",
        )
        return node.poll() is None

    nodes, log = make_nodes(named=1), tmp_path / "n0.log"
    log.touch()
    assert launch()
    for _ in range(10):
        nodes.await_workers(1)
        with contextlib.ExitStack() as stack:
            limits = resource.getrlimit(resource.RLIMIT_NOFILE)
            stack.callback(resource.setrlimit, resource.RLIMIT_NOFILE, limits)
            resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
            for _ in range(1500):  # A dying coordinator takes a while to close them.
                stack.enter_context(socket.create_connection((nodes.host(0), 7400)))
            nodes.running[0].kill()
            nodes.running[0].wait()
            started = launch()
        if not started:
            del nodes.running[0]
        assert started, log.read_text()
    nodes.await_workers(1)


def test_a_node_that_starts_again_waits_for_its_port(make_nodes):
    nodes = make_nodes(named=1)
    nodes.launch(0)
    nodes.await_workers(1)
    nodes.stop()
    with socket.create_server((nodes.host(0), 7400)):
        nodes.launch(0)
        with contextlib.suppress(subprocess.TimeoutExpired):
            nodes.running[0].wait(1)
    nodes.await_workers(1)
