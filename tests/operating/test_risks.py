"""`health` and the workers' /readyz agree on what the next loss would cost."""

import base64
import contextlib
import http.client
import json
import random
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from nodes import etcd_request
from open_bugs import within
from restoring import lose_metadata, lose_metadata_while_off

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


def test_health_names_a_retired_worker_that_a_restore_has_put_in_doubt(start_cluster, tmp_path):
    """The disk that is replaced could have been the only one to know of an `undrain`."""
    cluster = start_cluster(workers=5, coordinators=1)
    cluster.run("dataset", "add", "d", "-", input=b"a\n")
    *_, replaced, retired = cluster.workers
    cluster.run("drain", retired.name, "--wait")
    cluster.run("backup", tmp_path / "backup")
    replaced.wipe()
    lose_metadata_while_off(cluster, [retired])
    retired.kill()
    cluster.run("restore", tmp_path / "backup")
    named = f"newer than the restored backup: {retired.name}.".encode()
    wait_until(lambda: named in cluster.attempt("health").stdout, "health names the worker")
    assert probe(cluster) != "ok"
    cluster.run("orphans", "--remove")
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


def load_part(cluster, part, data):
    return cluster.attempt("dataset", "add", "data", "-", f"--part={part}/2", input=data).returncode


def has_orphans(cluster):
    return b'"id"' in cluster.attempt("orphans", "--json").stdout


def test_a_later_part_is_an_orphan_after_a_rollback(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=1)
    disks = [member.dir for member in cluster.etcd]
    assert load_part(cluster, 0, b"a\n") == 0
    cluster.down()
    for disk in disks:
        shutil.copytree(disk, tmp_path / disk.name)
    cluster.up()
    assert load_part(cluster, 1, b"b\n") == 0
    cluster.down()
    for disk in disks:
        shutil.rmtree(disk)
        (tmp_path / disk.name).rename(disk)
    cluster.up()
    wait_until(lambda: has_orphans(cluster), "the part is an orphan")


def test_a_part_that_is_refused_after_a_restore_is_no_orphan(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=1)
    assert load_part(cluster, 0, b"a\n") == 0
    cluster.run("backup", tmp_path / "backup")
    lose_metadata(cluster)
    cluster.run("restore", tmp_path / "backup")
    assert load_part(cluster, 1, b"a\n") != 0
    assert not within(15, lambda: has_orphans(cluster))


def test_no_probe_passes_while_health_names_a_caches_lost_source(make_nodes, tmp_path):
    def health_names_it():
        first = nodes.environment | {"ESHUF_URL": f"http://{nodes.hosts[0]}:7400"}
        return b"source" in nodes.attempt("health", env=first).stdout

    def passes(host):
        with contextlib.closing(http.client.HTTPConnection(host, 7405)) as worker:
            worker.request("GET", "/readyz")
            return worker.getresponse().status == 200

    nodes = make_nodes(named=3)
    for index in range(3):
        nodes.launch(index, "--listen", nodes.host(index), f"--machine=m{index}")
    nodes.await_workers(3)
    files = [write_records(tmp_path / f"in/{n:04}.txt", [b"%d\n" % n]) for n in range(2000)]
    nodes.run("dataset", "add", "data", tmp_path / "in", "--cache")
    wait_until(lambda: all(map(passes, nodes.hosts)), "all probes pass")
    for file in files[1000:]:
        file.unlink()
    wait_until(health_names_it, "health names the source")
    passing = list(filter(passes, nodes.hosts))
    nodes.run("dataset", "rm", "data")
    assert passing == []


def test_after_a_restart_of_a_worker_the_probe_waits_for_all_of_a_caches_files(
    start_cluster, tmp_path
):
    def names_the_source():
        said = probe(cluster)
        assert said != "ok"
        return "cannot be read" in said

    cluster = start_cluster(coordinators=1)
    files = [write_records(tmp_path / f"in/{n:04}.txt", [b"%d\n" % n]) for n in range(2000)]
    cluster.run("dataset", "add", "d", tmp_path / "in", "--cache")
    wait_until(lambda: probe(cluster) == "ok", "the probe passes")
    files[-1].unlink()
    cluster.workers[1].kill()
    cluster.up()
    wait_until(names_the_source, "the probe fails for good")


def test_a_load_that_seems_to_run_after_a_rollback_hides_no_part(start_cluster, tmp_path):
    def has_load():
        first, last = (base64.b64encode(b"catalog/load" + end).decode() for end in (b"/", b"0"))
        member, span = cluster.etcd[0], {"key": first, "range_end": last}
        return "kvs" in etcd_request(member.address, member.dir, "/v3/kv/range", span)

    cluster = start_cluster(workers=1, coordinators=1)
    disks = [member.dir for member in cluster.etcd]
    with cluster.start("dataset", "add", "d", "-", stdin=subprocess.PIPE) as load:
        load.stdin.write(base64.encodebytes(random.randbytes(100_000)))
        load.stdin.flush()
        wait_until(has_load, "it has begun")
        for member in cluster.etcd:
            member.pause()
            shutil.copytree(member.dir, tmp_path / member.dir.name)
            member.resume()
        load.communicate(b"z\n")
    assert load.returncode == 0
    cluster.down()
    for disk in disks:
        shutil.rmtree(disk)
        (tmp_path / disk.name).rename(disk)
    cluster.up()
    wait_until(lambda: has_orphans(cluster), "the part is an orphan")
    wait_until(lambda: "the metadata does not know" in probe(cluster), "the probe says why")


def test_a_probe_passes_while_health_is_watched(start_cluster, tmp_path):
    """Each probe comes just after a check for `health`, as beside an open status page."""

    def passes():
        time.sleep(1.2)  # A source is checked at most once a second.
        cluster.request("GET", "/v1/health")
        return cluster.request("GET", url + "/readyz", headers={}).status == 200

    cluster = start_cluster(workers=4, coordinators=1)
    cluster.run("dataset", "add", "data", write_records(tmp_path / "a.txt", [b"a\n"]), "--cache")
    url = cluster.json("workers")["workers"][0]["url"]
    assert within(60, passes)
