"""A cluster of `eshuf node`s of 0.1.0 becomes one of this version, as docs/upgrading.md says."""

import os
import subprocess
import sys
from base64 import b64decode, b64encode
from pathlib import Path

import pytest
from nodes import etcd_call
from released import add_team_of_0_2_0, assert_whole

import made_up
import reference
from harness import BINARY, ROOT, Eshuf, logged, wait_until, write_records
from stored_cluster import FIRST_PORT, FOLDER

RELEASE_COMMIT = "b2596e1"


@pytest.mark.parametrize("stored", [FOLDER / "0.1.0.tar.xz"], indirect=True)
def test_stored_folders_start_as_nodes_one_by_one(stored, make_nodes, tmp_path):
    nodes = make_nodes(named=0)
    nodes.secret, nodes.names = stored.folder / "secret", stored.names
    nodes.hosts = [f"127.0.0.1:{FIRST_PORT + 4 * index}" for index in range(3)]
    nodes.url = ",".join(f"http://{host}" for host in nodes.hosts)
    token = nodes.run("token", "--secret-file", nodes.secret).decode().strip()
    nodes.environment |= {"ESHUF_URL": nodes.url, "ESHUF_TOKEN": token}
    for index in range(6):
        (tmp_path / f"n{index}").mkdir(mode=0o700)
    for index in range(3):
        (stored.folder / f"etcd-{index}").rename(tmp_path / f"n{index}/etcd-{index}")
        nodes.launch(index, "--workers=0", f"--port={FIRST_PORT + 4 * index}")
    for index in range(3, 6):
        (stored.folder / f"worker-{index - 3}").rename(tmp_path / f"n{index}/worker-0")
        nodes.launch(index, "--listen", nodes.host(index))
        nodes.await_workers(index - 2)
    assert_whole(nodes, tmp_path)
    wait_until(lambda: nodes.attempt("health").returncode == 0, "the cluster is healthy")


def upgrade_after(cluster, *writes, without="nothing"):
    """Leaves the metadata with these keys and values of 0.2.0, and without a register."""
    cluster.coordinators[0].kill()
    for key in "fleet/workers-3", without:
        etcd_call(cluster.etcd[0], "kv/deleterange", key=b64encode(key.encode()).decode())
    for write in writes:
        key, value = (b64encode(text).decode() for text in write)
        etcd_call(cluster.etcd[0], "kv/put", key=key, value=value)
    cluster.down()
    cluster.up()


def test_a_coordinator_of_an_earlier_release_is_kept_off_the_board(start_cluster):
    """Its record has version 1, it reads no other, and the lowest run would be the janitor."""
    cluster, keys = start_cluster(coordinators=1), b"catalog/board/coordinator/"
    cluster.run("dataset", "add", "data", "-", input=b"one\n")

    def call(what, **fields):
        return etcd_call(
            cluster.etcd[0], what, **{k: b64encode(v).decode() for k, v in fields.items()}
        )

    first = cluster.shuffle("data", "--seed=1", "--keep-last=1")
    listed = call("kv/range", key=keys, range_end=keys + b"g")["kvs"]
    assert [b64decode(each["value"]) for each in listed if "lease" not in each] == [b"\x08\x03"]
    call("kv/put", key=keys + b"%016d" % 1, value=b"\x08\x01")
    cluster.shuffle("data", "--seed=1", "--keep-last=1", "--epoch=1")
    wait_until(lambda: cluster.attempt("status", first).returncode, "the janitor removes it")
    assert not logged(cluster.folder, "coordinator_gone")


COUNT_OF_3, DRAIN = (b"fleet/machines-1", b"3"), (b"catalog/board/draining/worker-2", b"")


@pytest.mark.parametrize("writes", [(COUNT_OF_3, DRAIN), (DRAIN, COUNT_OF_3)])
def test_a_count_that_includes_a_drained_machine_invents_none(start_cluster, writes):
    cluster = start_cluster(coordinators=1)
    cluster.run("dataset", "add", "data", "-", input=b"one\n")
    upgrade_after(cluster, *writes)
    wait_until(lambda: cluster.attempt("health").returncode == 0, "the cluster is healthy")


def test_health_can_read_the_healers_report_of_0_1_0(start_cluster):
    cluster = start_cluster(workers=1, coordinators=1)
    wait_until(lambda: cluster.attempt("health").returncode == 0, "the cluster is healthy")

    def answer():
        key, value = (b64encode(x).decode() for x in (b"healing/report", b'{"troubled": []}'))
        etcd_call(cluster.etcd[0], "kv/put", key=key, value=value)
        return cluster.request("GET", "/v1/healing")

    assert {answer().status for _ in range(10)} == {200}


def test_a_drained_machine_hides_no_absent_one_that_holds_data(start_cluster):
    def names():
        return [worker["name"].split("-")[0] for worker in cluster.json("workers")["workers"]]

    cluster = start_cluster(workers=4, coordinators=1)
    drained = cluster.json("drain", "worker-2", "--wait")["id"]
    cluster.run("dataset", "add", "data", "-", input=b"one\n")
    cluster.workers[3].wipe()  # A new worker comes in its place, and holds nothing either.
    upgrade_after(cluster, DRAIN, COUNT_OF_3, without=f"catalog/board/draining/{drained}")
    key = b64encode(b"fleet/workers-3").decode()

    def all_are_registered():
        listed = etcd_call(cluster.etcd[0], "kv/range", key=key).get("kvs", [{"value": ""}])
        register = b64decode(listed[0]["value"])
        return all(b"\x12\x08worker-%d\x1a" % index in register for index in range(4))

    wait_until(all_are_registered, "all workers are registered")
    assert names() == ["unheard", "worker", "worker", "worker", "worker"]


@pytest.fixture(scope="module")
def release(tmp_path_factory):
    """The sources of 0.1.0, and its program: ESHUF_RELEASED, or else built from them."""
    folder = tmp_path_factory.mktemp("release")
    archive = subprocess.check_output(["git", "-C", ROOT, "archive", RELEASE_COMMIT])
    subprocess.run(["tar", "-xC", folder], input=archive, check=True)
    if "ESHUF_RELEASED" in os.environ:
        return folder, Path(os.environ["ESHUF_RELEASED"])
    subprocess.run([folder / "scripts/build"], check=True)
    return folder, folder / "build/eshuf"


def read_in_python(sources, nodes, seed):
    script = f"""
import eshuf, sys
sys.stdout.buffer.writelines(eshuf.Client().submit("data", seed={seed}).wait().records())
"""
    environment = nodes.environment | {"PYTHONPATH": sources / "python"}
    return subprocess.check_output([sys.executable, "-c", script], env=environment)


@pytest.mark.large
def test_running_nodes_are_replaced_one_by_one(release, make_nodes, tmp_path):
    sources, program = release
    nodes, records = make_nodes(named=3), made_up.typical(50_000)
    old, new = Eshuf(**nodes.environment), Eshuf(**nodes.environment)
    old.binary = nodes.binary = program
    for index in range(5):
        nodes.launch(index)
    nodes.await_workers(5)
    old.run("dataset", "add", "data", "-", input=b"".join(records))
    jobs = {"first": old.json("submit", "data", "--seed=first", "--wait")["job"]}
    assert "versions differ" in new.fail("jobs", "--state=failed")
    assert "versions differ" in new.fail("cat", jobs["first"])
    assert read_in_python(ROOT, nodes, 1) == b"".join(reference.shuffle(records, "1"))

    nodes.binary = BINARY
    for index in range(5):
        jobs[str(index)] = old.json("submit", "data", "--seed", index)["job"]
        nodes.running[index].terminate()
        nodes.running[index].wait()
        nodes.launch(index)
        if index < 3:
            wait_until(lambda index=index: promotions(tmp_path) > index, "the member votes")
    nodes.await_workers(5)

    for seed, job in jobs.items():
        new.run("wait", job, "--all-copies")
        assert new.run("cat", job) == b"".join(reference.shuffle(records, seed))
        assert new.copies_not_good(job) == 0
    wait_until(lambda: new.attempt("health").returncode == 0, "the cluster is healthy")
    assert "versions differ" in (tmp_path / "n4.log").read_text()
    assert "versions differ" in old.fail("cat", jobs["first"])
    assert "versions differ" in old.fail("dataset", "add", "more", "-", input=b"a\n")
    assert read_in_python(sources, nodes, 9) == b"".join(reference.shuffle(records, "9"))


def promotions(folder):
    return sum(log.read_text().count("etcd_promoted") for log in folder.glob("n*.log"))


def test_a_root_of_0_2_0_with_a_link_in_it_still_admits_its_files(start_cluster, tmp_path):
    def admits(team, root):
        return team.attempt("dataset", "add", "d", root / "a.txt", "--in-place").returncode == 0

    def restart_with_a_linked_root(name):
        """Teams are taken in the order of their names, so this one's comes last."""
        team = add_team_of_0_2_0(cluster, name, tmp_path / "scratch/vision")
        cluster.down()
        cluster.up()
        wait_until(lambda: admits(team, tmp_path / "scratch/vision"), "the root is resolved")

    cluster = start_cluster(workers=1, coordinators=1)
    for folder in "disk", "own":
        write_records(tmp_path / folder / "vision/a.txt", [b"one\n"])
    (tmp_path / "scratch").symlink_to(tmp_path / "disk")
    (tmp_path / "replaced").symlink_to(tmp_path / "disk/vision")
    hostile = {"replaced": tmp_path / "replaced"}
    if os.geteuid() == 0:
        (tmp_path / "planted").symlink_to("disk")
        os.lchown(tmp_path / "planted", 1234, 1234)
        (tmp_path / "chain").symlink_to("planted")
        hostile |= {name: tmp_path / name / "vision" for name in ("planted", "chain")}
    hostile["later"] = tmp_path / "own/vision"
    teams = {name: add_team_of_0_2_0(cluster, name, root) for name, root in hostile.items()}
    restart_with_a_linked_root("y")
    assert admits(teams["later"], hostile["later"])

    (tmp_path / "own").rename(tmp_path / "aside")
    (tmp_path / "own").symlink_to("disk")
    restart_with_a_linked_root("z")
    for name, team in teams.items():
        error = team.fail("dataset", "add", "other", hostile[name] / "a.txt", "--in-place")
        assert "symbolic link" in error
