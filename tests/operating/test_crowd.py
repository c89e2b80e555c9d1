"""What one team holds open leaves room for another."""

import contextlib
import json
import resource
import socket
import urllib.parse

import pytest

import made_up
from harness import Team, logged, write_records


@pytest.fixture
def paused_reader():
    """Sends a GET, and returns the status without reading any further."""
    with contextlib.ExitStack() as sockets:

        def get(url, token=""):
            address = urllib.parse.urlsplit(url)
            reader = sockets.enter_context(socket.socket())
            reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            reader.connect((address.hostname, address.port))
            head = (
                f"GET {address.path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n\r\n"
            )
            reader.sendall(head.encode())
            return int(reader.recv(12, socket.MSG_WAITALL).split()[1])

        yield get


def test_paused_readers_leave_connections_to_other_teams(start_cluster, tmp_path, paused_reader):
    cluster = start_cluster(workers=1, memory="32MB")
    text = write_records(tmp_path / "text.txt", made_up.typical(40_000))
    teams = [Team(cluster, name, cluster.json("team", "add", name)["token"]) for name in "ab"]
    for team in teams:
        team.run("dataset", "add", "text", text)
    first, second = (f"/v1/jobs/{team.shuffle('text')}/shards/shard-00000.txt" for team in teams)

    # A team is one party, however many tokens it has.
    tokens = [teams[0].json("team", "token", "a", "--read-only")["token"] for _ in range(3)]
    urls = [Team(cluster, "a", x).request("GET", first).getheader("location") for x in tokens]
    statuses = [paused_reader(urls[i % 3]) for i in range(400)]
    assert statuses == [200] * 156 + [503] * 244  # Three quarters of 32 MB / 150 KiB.

    shard = cluster.request("GET", teams[1].request("GET", second).getheader("location"))
    assert (shard.status, len(shard.body)) == (200, text.stat().st_size)


def test_readers_of_a_large_manifest_share_one_copy(start_cluster, tmp_path, paused_reader):
    cluster = start_cluster(workers=1, coordinators=1)
    cluster.run("dataset", "add", "text", write_records(tmp_path / "text.txt", [b"a\n"] * 100_000))
    job = cluster.shuffle("text", "--seed", 1, "--shards", 100_000)
    path = f"/v1/jobs/{job}/manifest"
    manifest_bytes = len(cluster.request("GET", path).body)
    before = cluster.coordinators[0].peak_rss_bytes()
    assert {paused_reader(cluster.url + path, cluster.token) for _ in range(64)} == {200}
    assert cluster.coordinators[0].peak_rss_bytes() - before < 8 * manifest_bytes


def restart_with_256_descriptors(cluster):
    cluster.down()
    cluster.run("cluster", "up", "--dir", cluster.folder, under=["prlimit", "--nofile=256"])
    cluster.up()


def test_a_signed_address_counts_for_its_own_team(start_cluster, tmp_path, paused_reader):
    cluster = start_cluster(workers=1, coordinators=1)
    team = Team(cluster, "a", cluster.json("team", "add", "a")["token"])
    text = write_records(tmp_path / "text.txt", [b"a\n"] * 100_000)
    manifests = []
    for holder in cluster, team:
        holder.run("dataset", "add", "text", text)
        job = holder.json("submit", "text", "--seed", 1, "--shards", 100_000, "--wait")["job"]
        ticket = json.loads(holder.request("GET", f"/v1/jobs/{job}/ticket").body)
        manifests.append(ticket["path"] + "/manifest.json")
    restart_with_256_descriptors(cluster)
    statuses = [paused_reader(cluster.url + manifests[0]) for _ in range(60)]
    assert statuses == [200] * 48 + [503] * 12  # Three quarters of 64.
    assert paused_reader(cluster.url + manifests[1]) == 200


def test_idle_strangers_leave_a_server_its_descriptors(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=1)
    cluster.run("dataset", "add", "text", write_records(tmp_path / "text.txt", [b"a\n"] * 1000))
    restart_with_256_descriptors(cluster)
    with contextlib.ExitStack() as sockets:
        for server in cluster.coordinators[0], cluster.workers[0]:
            assert resource.prlimit(server.pid, resource.RLIMIT_NOFILE) == (256, 256)
            host, port = server.address.split(":")
            for _ in range(300):
                sockets.enter_context(socket.create_connection((host, port)))
        assert cluster.run("cat", cluster.shuffle("text", "--seed", 1)) == b"a\n" * 1000
    assert logged(cluster.folder, "accept_failed") == 0
