"""A folder knows its cluster, and holds nothing that opens it. So do the metadata hosts."""

import contextlib
import http.client
import json
import shutil
import signal
from copy import copy as clone

import pytest
from nodes import Nodes, assert_epoch, commit_epoch, etcd_call, voters
from restoring import lose_metadata

from harness import PATIENCE_S, logged, wait_until
from stored_cluster import FOLDER


@pytest.fixture
def start(tmp_path):
    """Starts a cluster of nodes in a folder of its own."""
    with contextlib.ExitStack() as stack:

        def start_nodes(name, count, named=1, secret=None):
            (tmp_path / name).mkdir()
            nodes = Nodes(tmp_path / name, named)
            stack.callback(lambda: halt(nodes, *nodes.running))
            if secret:
                shutil.copy(secret, nodes.secret)
                token = nodes.run("token", "--secret-file", secret)
                nodes.environment["ESHUF_TOKEN"] = token.decode().strip()
            for index in range(count):
                nodes.launch(index)
            nodes.await_workers(count)
            wait_until(lambda: not health(nodes)["problems"], "the cluster is healthy")
            return nodes

        yield start_nodes


def halt(nodes, *indices):
    for index in indices:
        nodes.running[index].send_signal(signal.SIGINT)
    for index in indices:
        nodes.running.pop(index).wait()


def health(cluster):
    return json.loads(cluster.attempt("health", "--json").stdout or '{"problems": ["no answer"]}')


def await_problem(cluster, text):
    wait_until(lambda: text in str(health(cluster)["problems"]), f"health says '{text}'")


def files_in(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def ids_in(folder):
    return sorted(path.name.split("-")[1] for path in folder.glob("*/cluster-*"))


def change_secret(nodes):
    nodes.secret.write_text("another secret of enough bytes")
    token = nodes.run("token", "--secret-file", nodes.secret)
    nodes.environment["ESHUF_TOKEN"] = token.decode().strip()


def lend(owner, borrower):
    """The second node of each takes its folder along."""
    halt(owner, 1)
    (owner.folder / "n1").rename(borrower.folder / "n1")
    before = files_in(borrower.folder / "n1/worker-0")
    borrower.launch(1, "--listen", borrower.host(1), "--drain-on-term=3600")
    return before


@pytest.mark.parametrize(
    ("same_secret", "used"), [(True, True), (False, True), (False, False)], ids=str
)
def test_a_lent_worker_is_refused_and_comes_back_whole(start, same_secret, used):
    ours = start("ours", 2)
    theirs = start("theirs", 1, secret=same_secret and ours.secret)
    job = commit_epoch(ours, ours.folder)
    if used:
        theirs.run("team", "add", "first")
    before = lend(ours, theirs)
    await_problem(theirs, "belong to another cluster")
    commit_epoch(theirs, theirs.folder)
    assert theirs.json("orphans", "--remove")["orphans"] == []
    assert len(theirs.json("workers")["workers"]) == 1
    assert "belongs to another cluster" in (theirs.folder / "n1.log").read_text()
    theirs.running[1].terminate()
    wait_until(lambda: theirs.running[1].poll() == 0, "it stops without a drain")
    assert files_in(theirs.folder / "n1/worker-0") == before

    lend(theirs, ours)
    ours.await_workers(2)
    assert_epoch(ours, job, ours.folder)


def test_a_new_cluster_with_the_same_secret_takes_no_id_from_a_lent_worker(start):
    ours = start("ours", 2)
    theirs = start("theirs", 1, secret=ours.secret)
    theirs.launch(2)
    commit_epoch(ours, ours.folder)
    lend(ours, theirs)
    theirs.await_workers(3)
    await_problem(theirs, "Stop any that were lent")
    assert "other metadata hosts" in theirs.fail("restore", "--afresh")
    assert "metadata is empty" in theirs.fail("orphans", "--remove")


def restore_in_place(nodes, backup, workers):
    halt(nodes, 0)
    shutil.rmtree(nodes.folder / "n0/etcd-0")
    nodes.launch(0)
    nodes.await_workers(workers)
    return nodes.attempt("restore", backup)


def test_a_worker_brings_no_removal_home_from_a_restored_copy(start, tmp_path):
    ours = start("ours", 2)
    copy = start("copy", 1, secret=ours.secret)
    job, backup = commit_epoch(ours, ours.folder), tmp_path / "backup.json"
    ours.run("backup", backup)
    assert restore_in_place(ours, backup, workers=2).returncode == 0
    copy.run("restore", backup)
    lend(ours, copy)
    copy.await_workers(2)
    copy.run("rm", job)
    wait_until(lambda: ids_in(copy.folder / "n1") == [health(copy)["cluster"]], "it has that id")
    lend(copy, ours)
    await_problem(ours, "belong to another cluster")
    assert_epoch(ours, job, ours.folder)

    assert "copy of this cluster" in restore_in_place(ours, backup, workers=2).stderr
    halt(ours, 1)
    wait_until(lambda: ours.attempt("restore", backup).returncode == 0, "it is not heard")
    assert [one["job"] for one in ours.json("jobs")["jobs"]] == [job]


def test_two_restores_of_one_backup_are_two_clusters(start, tmp_path):
    first = start("first", 2)
    job, backup = commit_epoch(first, first.folder), tmp_path / "backup.json"
    first.run("backup", backup)
    home, copy = (start(name, 1, secret=first.secret) for name in ("home", "copy"))
    lend(first, home)
    home.await_workers(2)
    for cluster in home, copy:
        cluster.run("restore", backup)
    assert health(home)["cluster"] != health(copy)["cluster"]
    wait_until(lambda: ids_in(home.folder / "n1") == [health(home)["cluster"]], "it has that id")
    lend(home, copy)
    wait_until(lambda: "another cluster" in str(health(copy)["problems"]), "the copy refuses it")
    copy.run("rm", job)
    lend(copy, home)
    home.await_workers(2)
    assert_epoch(home, job, tmp_path)


def test_a_folder_without_an_id_joins_no_cluster_that_knows_none_of_its_data(start):
    """As those of 0.5.0 are."""
    ours = start("ours", 2)
    theirs = start("theirs", 1, secret=ours.secret)
    job = commit_epoch(ours, ours.folder)
    theirs.run("team", "add", "first")
    halt(ours, 1)
    for file in ours.folder.glob("n1/worker-0/cluster-*"):
        file.unlink()
    (ours.folder / "n1").rename(theirs.folder / "n1")
    before = files_in(theirs.folder / "n1/worker-0")
    theirs.launch(1)
    wait_until(lambda: "another cluster" in str(health(theirs)["problems"]), "it is refused")
    assert files_in(theirs.folder / "n1/worker-0") == before
    lend(theirs, ours)
    ours.await_workers(2)
    assert_epoch(ours, job, ours.folder)


def test_a_host_that_has_gone_to_another_cluster_is_as_good_as_off(start, tmp_path):
    ours = start("ours", 4, named=3)
    commit_epoch(ours, ours.folder)
    halt(ours, 2, 3)
    ours.launch(3, "--listen", ours.host(3), "--drain-on-term=3600")
    theirs = clone(ours)
    theirs.hosts, theirs.folder = ours.hosts[2:], tmp_path
    theirs.environment = ours.environment | {"ESHUF_URL": f"http://{ours.host(2)}:7400"}
    theirs.launch(2)
    log = ours.folder / "n3.log"
    wait_until(lambda: "another --coordinators" in log.read_text(), "that host refuses the worker")
    theirs.await_workers(1)
    theirs.run("team", "add", "theirs")

    names = [f"team-{number}" for number in range(12)]  # A command begins at any address.
    for name in names:
        ours.run("team", "add", name)
    assert [team["name"] for team in theirs.json("team", "list")["teams"]] == ["theirs"]
    for _ in names:
        assert len(ours.json("team", "list")["teams"]) == len(names)

    theirs.run("cluster", "stop")
    for index in range(2):
        ours.processes(index, "coordinators")[0].pause()
    ours.running[3].terminate()
    wait_until(lambda: "node_draining" in log.read_text() or ours.running[3].poll() == 0, "it acts")
    assert "node_drained" not in log.read_text()
    assert "cluster_stopping" not in log.read_text()


def test_hosts_that_list_each_other_in_different_orders_found_a_cluster(start):
    nodes = start("ours", 3, named=3)
    halt(nodes, 0, 1, 2)
    hosts = nodes.hosts
    for index in range(3):
        shutil.rmtree(nodes.folder / f"n{index}")
        nodes.hosts = hosts[index + 1 :] + hosts[: index + 1]
        nodes.launch(index)
    nodes.run("team", "add", "first")


def test_a_cluster_moves_to_another_host_and_back_by_one_backup(start, tmp_path):
    def move(old, new):
        shutil.rmtree(nodes.folder / f"n{old}/etcd-0")
        nodes.hosts = [nodes.host(new)]
        nodes.environment["ESHUF_URL"] = f"http://{nodes.host(new)}:7400"
        nodes.launch(new)
        nodes.await_workers(1)
        nodes.run("restore", tmp_path / "backup.json")
        nodes.launch(old)
        nodes.await_workers(2)
        nodes.run("cat", job)
        own = health(nodes)["cluster"]
        wait_until(lambda: own in ids_in(nodes.folder / f"n{old}"), "the late worker has the id")

    nodes = start("ours", 2)
    job = commit_epoch(nodes, nodes.folder)
    nodes.run("backup", tmp_path / "backup.json")
    halt(nodes, 0, 1)
    move(0, 1)
    halt(nodes, 0, 1)
    for file in nodes.folder.glob("n*/worker-0/cluster-*"):
        file.unlink()
    move(1, 0)
    assert_epoch(nodes, job, nodes.folder)


def test_a_backup_is_restored_under_a_new_secret(start, tmp_path):
    nodes = start("ours", 2)
    job = commit_epoch(nodes, nodes.folder)
    nodes.run("backup", tmp_path / "backup.json")
    halt(nodes, 0, 1)
    for name in "etcd-0", "coordinator-0":
        shutil.rmtree(nodes.folder / "n0" / name)
    change_secret(nodes)
    for index in range(2):
        nodes.launch(index)
    await_problem(nodes, "belong to another cluster")
    nodes.run("restore", tmp_path / "backup.json")
    nodes.await_workers(2)
    assert_epoch(nodes, job, nodes.folder)


def test_workers_outlast_a_metadata_host_that_has_gone_to_another_cluster(start):
    ours = start("ours", 3, named=3)
    job = commit_epoch(ours, ours.folder)
    halt(ours, 0, 1, 2)
    shutil.rmtree(ours.folder / "n2")
    three, ours.hosts = ours.hosts, ours.hosts[2:]
    ours.environment["ESHUF_URL"] = f"http://{three[2]}:7400"
    ours.launch(2)
    ours.await_workers(1)
    ours.run("team", "add", "first")
    ours.hosts = three
    ours.environment["ESHUF_URL"] = f"http://{three[0]}:7400"
    for index in range(2):
        ours.launch(index)
    log = ours.folder / "n0.log"
    wait_until(lambda: "another --coordinators" in log.read_text(), "that host refuses the worker")
    assert "worker-0 exited" not in log.read_text()
    ours.await_workers(2)
    assert_epoch(ours, job, ours.folder)
    assert "worker-0 exited" not in log.read_text()


def test_a_coordinators_folder_is_refused_by_another_cluster(start_cluster):
    ours, theirs = (start_cluster(workers=1, coordinators=1) for _ in range(2))
    for cluster in ours, theirs:
        cluster.run("team", "add", "first")
        wait_until(lambda c=cluster: len(ids_in(c.folder)) == 2, "both folders have the id")
    theirs.coordinators[0].wipe()
    ours.down()
    shutil.copytree(ours.coordinators[0].dir, theirs.coordinators[0].dir, dirs_exist_ok=True)
    assert "belongs to another cluster" in theirs.fail("cluster", "up", "--dir", theirs.folder)


def test_a_backup_of_another_cluster_is_refused(start_cluster, tmp_path):
    ours, theirs = (start_cluster(workers=1, coordinators=1) for _ in range(2))
    job = commit_epoch(ours, tmp_path)
    theirs.run("team", "add", "first")
    ours.run("backup", tmp_path / "ours.json")
    theirs.run("backup", tmp_path / "theirs.json")
    own = health(ours)["cluster"]
    lose_metadata(ours)
    assert f"folders here belong to {own}" in ours.fail("restore", tmp_path / "theirs.json")
    ours.run("restore", tmp_path / "ours.json")
    assert health(ours)["cluster"] == own
    assert_epoch(ours, job, tmp_path)


@pytest.mark.parametrize("stored", [FOLDER / "0.5.0.tar.xz"], indirect=True)
@pytest.mark.parametrize("afresh", [False, True])
def test_folders_take_an_id_at_the_upgrade_and_keep_it_through_a_loss(stored, tmp_path, afresh):
    stored.up()
    wait_until(lambda: len(ids_in(stored.folder)) == 5, "all folders have the id")
    own = health(stored)["cluster"]
    for coordinator in stored.coordinators:
        coordinator.wipe()
    lose_metadata(stored)
    assert health(stored)["cluster"] is None
    stored.run("restore", "--afresh" if afresh else tmp_path / "backup.json")
    wait_until(lambda: ids_in(stored.folder) == [own] * 5, "all folders have the same id again")
    assert not logged(stored.folder, "worker_refused")


def test_a_worker_that_waits_for_a_coordinator_is_alive_but_not_ready(start):
    def status_of(path):
        connection = http.client.HTTPConnection(nodes.host(1), 7405, timeout=PATIENCE_S)
        with contextlib.closing(connection), contextlib.suppress(ConnectionError):
            connection.request("GET", path)
            return connection.getresponse().status

    nodes = start("ours", 2)
    nodes.run("team", "add", "first")
    halt(nodes, 0, 1)
    nodes.launch(1)
    wait_until(lambda: status_of("/healthz") == 200, "it is alive")
    assert status_of("/readyz") == 503
    nodes.launch(0)
    nodes.await_workers(2)


def test_a_cluster_keeps_its_folders_under_a_new_secret(start):
    nodes = start("ours", 2)
    job = commit_epoch(nodes, nodes.folder)
    halt(nodes, 0, 1)
    change_secret(nodes)
    for index in range(2):
        nodes.launch(index)
    nodes.await_workers(2)
    assert_epoch(nodes, job, nodes.folder)


def test_a_node_leaves_no_secret_and_removes_that_of_an_earlier_release(start):
    def leaks():
        marks = nodes.secret.read_bytes(), b"PRIVATE KEY", b"eshuf-admin-"
        return [path for path, file in files_in(folder).items() if any(x in file for x in marks)]

    nodes = start("ours", 1)
    folder = nodes.folder / "n0"
    job = commit_epoch(nodes, nodes.folder)
    assert leaks() == []
    assert "eshuf token" in nodes.fail("cluster", "status", "--dir", folder, "--show-token")
    halt(nodes, 0)

    def start_as_if_upgraded():
        settings = json.loads((folder / "settings.json").read_text())
        (folder / "settings.json").write_text(json.dumps(settings | {"version": 2}))
        shutil.copy(nodes.folder / "secret", folder / "secret")
        (folder / "etcd-0/key.pem").write_text("PRIVATE KEY")
        nodes.launch(0)
        nodes.await_workers(1)

    start_as_if_upgraded()
    assert leaks() == []
    assert_epoch(nodes, job, nodes.folder)
    halt(nodes, 0)
    nodes.secret = folder / "secret"  # It may be the operator's only copy.
    start_as_if_upgraded()
    assert leaks() == [nodes.secret]


@pytest.mark.parametrize("hosts", [[0, 1, 2, 3, 4], [0, 1, 3]], ids=str)
def test_a_metadata_host_with_another_list_is_refused(start, hosts):
    nodes = start("ours", 3, named=3)
    nodes.hosts = [nodes.host(index) for index in hosts]
    assert "which cannot change" in nodes.fail(*nodes.command(3), "--listen", nodes.host(3))
    assert len(voters(nodes.processes(0, "etcd")[0])) == 3


def test_a_host_with_another_list_that_started_first_never_joins(start):
    nodes = start("ours", 3, named=3)
    halt(nodes, 0, 1, 2)
    three, nodes.hosts = nodes.hosts, [*nodes.hosts, nodes.host(3)]
    nodes.launch(3)
    wait_until(lambda: "node_started" in (nodes.folder / "n3.log").read_text(), "it has started")
    nodes.hosts = three
    for index in range(3):
        nodes.launch(index)
    wait_until(lambda: nodes.running[3].poll() == 1, "it gives up")
    assert "which cannot change" in (nodes.folder / "n3.log").read_text()
    assert "etcd_rejoining" not in (nodes.folder / "n3.log").read_text()


def test_health_counts_a_voter_that_is_not_listed_until_it_is_removed(start):
    """Nothing removes it while a listed member is down."""
    nodes = start("ours", 5, named=5)
    halt(nodes, 4)
    member, extra = nodes.processes(0, "etcd")[0], f"https://{nodes.host(5)}:7403"
    etcd_call(member, "cluster/member/add", peerURLs=[extra])
    await_problem(nodes, f"{extra} is not in --coordinators")
    assert len(health(nodes)["metadata"]["members"]) == 6
    nodes.launch(4)
    wait_until(lambda: not health(nodes)["problems"], "the cluster is healthy")
    assert len(voters(member)) == 5
