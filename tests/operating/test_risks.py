"""`health` and the workers' /readyz agree on what the next loss would cost."""

import base64
import contextlib
import json
import random
import subprocess
from pathlib import Path

import pytest
from restoring import lose_metadata

from harness import wait_until, write_records


def http_port(worker):
    """Of the two ports on which the worker listens, the one that its address does not name."""
    process = Path(f"/proc/{worker.pid}")
    files = set()
    for descriptor in (process / "fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            files.add(str(descriptor.readlink()))
    sockets = map(str.split, (process / "net/tcp").read_text().splitlines())
    listening = [one[1] for one in sockets if one[3] == "0A" and f"socket:[{one[9]}]" in files]
    (port,) = {int(one[-4:], 16) for one in listening} - {int(worker.address.rpartition(":")[2])}
    return port


def probe(cluster):
    """What a worker's /readyz says: "ok", or the reason why not."""
    worker = cluster.workers[0]
    host = worker.address.rpartition(":")[0]
    response = cluster.request("GET", f"http://{host}:{http_port(worker)}/readyz", headers={})
    assert (response.status == 200) == (response.body == b"ok\n")
    return response.body.decode().strip()


def await_all_well(cluster):
    wait_until(lambda: probe(cluster) == "ok", "the probe passes")
    wait_until(lambda: cluster.attempt("health").returncode == 0, "health passes")


def restore(cluster, backup):
    lose_metadata(cluster)
    cluster.run("restore", backup)


def blocks(cluster, part):
    return list(cluster.folder.glob(f"worker-*/blobs/*/block-{part}-*"))


def test_no_machine_may_go_while_the_source_of_a_cache_is_gone(start_cluster, tmp_path):
    cluster = start_cluster()
    file = write_records(tmp_path / "a.txt", [b"a\n"])
    cluster.run("dataset", "add", "d", file, "--cache")
    await_all_well(cluster)
    file.rename(tmp_path / "away")
    wait_until(lambda: bytes(file) in cluster.attempt("health").stdout, "health names the file")
    wait_until(lambda: "cannot be read from its source" in probe(cluster), "the probe fails")
    (tmp_path / "away").rename(file)
    await_all_well(cluster)


@pytest.mark.parametrize("flags", [(), ("--in-place",)], ids=["stored", "in_place"])
def test_a_part_that_arrived_after_the_backup_is_an_orphan(start_cluster, tmp_path, flags):
    def add(part, record):
        file = write_records(tmp_path / f"{record}.txt", [f"{record}\n".encode()])
        return cluster.json("dataset", "add", "d", file, f"--part={part}/2", *flags)

    cluster = start_cluster()
    add(0, "a")
    cluster.run("backup", tmp_path / "older")
    add(1, "b")
    cluster.run("backup", tmp_path / "newer")
    (dataset,) = cluster.json("dataset", "list")["datasets"]

    restore(cluster, tmp_path / "older")
    assert cluster.json("orphans")["orphans"] == [{"id": dataset["id"], "workers": 3}]
    assert b"newest backup" in cluster.attempt("health").stdout
    wait_until(lambda: "the metadata does not know" in probe(cluster), "the probe says why")

    restore(cluster, tmp_path / "newer")
    await_all_well(cluster)
    assert sorted(cluster.run("cat", cluster.shuffle("d", "--seed=1")).split()) == [b"a", b"b"]


def test_removing_such_orphans_keeps_the_recorded_parts(start_cluster, tmp_path):
    cluster = start_cluster(workers=4)
    cluster.run("dataset", "add", "d", "-", "--part=0/2", input=b"a\n")
    cluster.run("backup", tmp_path / "older")
    cluster.run("dataset", "add", "d", "-", "--part=1/2", input=b"b\n")
    restore(cluster, tmp_path / "older")
    assert b"newest backup" in cluster.attempt("health").stdout

    assert len(cluster.json("orphans", "--remove")["orphans"]) == 1
    assert (len(blocks(cluster, 0)), blocks(cluster, 1)) == (3, [])
    assert cluster.json("orphans")["orphans"] == []
    await_all_well(cluster)
    cluster.run("dataset", "add", "d", "-", "--part=1/2", input=b"c\n")
    assert sorted(cluster.run("cat", cluster.shuffle("d", "--seed=1")).split()) == [b"a", b"c"]


def test_a_restored_upload_without_newer_parts_is_no_orphan(start_cluster, tmp_path):
    cluster = start_cluster(workers=4)
    cluster.run("dataset", "add", "d", "-", "--part=0/2", input=b"a\n")
    cluster.run("backup", tmp_path / "backup")
    holder = next(one for one in cluster.workers[1:] if any(one.dir.glob("blobs/*/block-0-*")))
    cluster.run("drain", holder.name, "--wait")  # The part gets another document.
    restore(cluster, tmp_path / "backup")
    assert cluster.json("orphans")["orphans"] == []
    await_all_well(cluster)


def test_a_drain_that_has_ended_waits_for_no_later_load(start_cluster):
    def drained():
        response = cluster.request("GET", "/v1/healing")
        return response.status == 200 and retired.name in json.loads(response.body)["drained"]

    cluster = start_cluster(workers=4, coordinators=1)
    cluster.run("dataset", "add", "d", "-", input=b"a\n")
    retired = cluster.workers[-1]
    cluster.run("drain", retired.name, "--wait")
    with cluster.start("dataset", "add", "long", "-", stdin=subprocess.PIPE) as load:
        load.stdin.write(base64.encodebytes(random.randbytes(100_000)))
        load.stdin.flush()
        wait_until(lambda: cluster.json("dataset", "list")["uploads"], "the load has begun")
        cluster.coordinators[0].kill()
        cluster.up()
        # Until another healer has taken over, the last one's report holds.
        cluster.workers[1].kill()
        cluster.up()
        wait_until(lambda: probe(cluster) == "ok", "the probe passes beside the load")
        assert drained()
        assert load.poll() is None
        load.communicate(b"z\n")
    assert load.returncode == 0
