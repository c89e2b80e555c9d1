"""Open bugs of starting, restarting and upgrading."""

import base64
import contextlib
import http.client
import resource
import socket

from open_bugs import open_bug, the_bug, within
from test_launch import RECORDS, etcd_call, etcd_put, etcd_request, make_nodes  # noqa: F401

from harness import Team, wait_until, write_records


@open_bug("a member that was just promoted may not know it after a restart", strict=False)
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
        elected = within(20, has_leader)
        up.kill()
    with the_bug():
        assert elected


@open_bug("a dying child lets go of its lock before its ports", strict=False)
def test_a_node_starts_at_once_after_it_was_killed(make_nodes, tmp_path):  # noqa: F811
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
            with the_bug():
                assert "Address already in use" not in log.read_text()
        assert started, log.read_text()
    nodes.await_workers(1)


def encoded(value):
    return base64.b64encode(value).decode()


def team_of_0_2_0(name, root):
    """The TeamRecord that 0.2.0 stored, with the root as it was typed."""

    def text(field, value):
        size = len(value)
        return bytes([field << 3 | 2, size & 127 | 128, size >> 7]) + value

    return b"\x08\x01" + text(2, name.encode()) + text(3, bytes(root))


@open_bug("roots are compared as text with paths whose links are resolved")
def test_a_root_of_0_2_0_with_a_link_in_it_still_admits_its_files(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    write_records(tmp_path / "disk/vision/a.txt", RECORDS)
    (tmp_path / "scratch").symlink_to(tmp_path / "disk")
    results = {}
    for name in ("disk", "scratch"):
        team, root = (
            Team(cluster, name, cluster.json("team", "add", name)["token"]),
            tmp_path / name,
        )
        key, record = f"catalog/team/{name}".encode(), team_of_0_2_0(name, root / "vision")
        etcd_call(cluster.etcd[0], "kv/put", key=encoded(key), value=encoded(record))
        cluster.down()
        cluster.up()
        results[name] = team.attempt("dataset", "add", name, root / "vision/a.txt", "--in-place")
    assert results["disk"].returncode == 0, results["disk"].stderr
    with the_bug():
        assert results["scratch"].returncode == 0, results["scratch"].stderr


@open_bug("a draining worker takes the place of no machine that 0.2.0 has counted")
def test_an_upgrade_just_after_a_drain_invents_no_machine(start_cluster):
    cluster = start_cluster(coordinators=1)
    cluster.coordinators[0].kill()
    # What 0.2.0 has stored just after the drain, when it still counts that machine.
    member = cluster.etcd[0]
    etcd_call(member, "kv/deleterange", key=encoded(b"fleet/workers-3"))
    etcd_call(member, "kv/put", key=encoded(b"fleet/machines-1"), value=encoded(b"3"))
    etcd_put(member, b"catalog/board/draining/worker-2")
    cluster.down()
    cluster.up()
    with the_bug():
        assert within(20, lambda: cluster.attempt("health").returncode == 0)
