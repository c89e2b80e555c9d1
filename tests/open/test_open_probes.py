"""Open bugs of `/readyz` and of the list of orphans, which a rollout relies on."""

import contextlib
import http.client
import shutil

import pytest
from open_bugs import open_bug, the_bug, within
from restoring import lose_metadata

from harness import wait_until, write_records


def load_part(cluster, part, data):
    return cluster.attempt("dataset", "add", "data", "-", f"--part={part}/2", input=data).returncode


def has_orphans(cluster):
    return b'"id"' in cluster.attempt("orphans", "--json").stdout


@open_bug("later parts are sought only after `eshuf restore`", strict=False)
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
    with the_bug():
        assert within(10, lambda: has_orphans(cluster))


@open_bug("blocks that were stored after the restore count as newer data too", strict=False)
def test_a_part_that_is_refused_after_a_restore_is_no_orphan(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=1)
    assert load_part(cluster, 0, b"a\n") == 0
    cluster.run("backup", tmp_path / "backup")
    lose_metadata(cluster)
    cluster.run("restore", tmp_path / "backup")
    assert load_part(cluster, 1, b"a\n") != 0
    with the_bug():
        assert not within(15, lambda: has_orphans(cluster))


@pytest.mark.large
@open_bug("each coordinator checks the sources by itself, a few files at a time", strict=False)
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
    with the_bug():
        assert passing == []
