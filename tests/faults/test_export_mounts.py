"""Exports while a machine lacks the shared mount."""

import os
import shutil

import pytest

from harness import flip_a_bit, wait_until

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount")


@pytest.fixture
def without_mount(tmp_path):
    """What a node is run under, so that it finds the folder `bare` in the place of `shared`."""
    (tmp_path / "shared").mkdir()
    (tmp_path / "bare").mkdir()
    hide = f'mount --bind {tmp_path / "bare"} {tmp_path / "shared"} && exec "$@"'
    return ["unshare", "--mount", "sh", "-c", hide, "sh"]


def add_job(nodes, shards):
    nodes.run("dataset", "add", "data", "-", input=b"".join(b"%d\n" % n for n in range(100)))
    job = nodes.shuffle("data", "--seed=1", "--shards", shards)
    nodes.run("wait", job, "--all-copies")
    return job


@pytest.mark.parametrize("real_has", ["nothing", "the same shards", "no witness"])
def test_an_export_is_not_finished_on_the_disk_of_a_host_that_lacks_the_mount(
    make_nodes,
    tmp_path,
    without_mount,
    real_has,
):
    nodes, real, bare = make_nodes(named=1), tmp_path / "shared/out", tmp_path / "bare/out"
    nodes.launch(0, under=without_mount)
    nodes.launch(1)
    nodes.await_workers(2)
    job = add_job(nodes, shards=20)
    if real_has == "the same shards":
        nodes.run("get", job, "-o", bare)
        shutil.copytree(bare, real)
        (real / "shard-00005.txt").unlink()
    if real_has == "no witness":
        nodes.running[1].terminate()
        nodes.running[1].wait()
        nodes.await_workers(1)
    shards, had_manifest = set(bare.glob("shard-*")), (bare / "_manifest.json").exists()

    def has_ended_or_doubts():
        return export.poll() is not None or "export_unseen" in (tmp_path / "n0.log").read_text()

    with nodes.start("export", job, real) as export:
        try:
            wait_until(has_ended_or_doubts, "the export has asked the other machine")
            assert export.poll() is None
            assert set(bare.glob("shard-*")) == shards
            assert (bare / "_manifest.json").exists() == had_manifest
            # As if the other machine had only been slow to show the folder.
            shutil.rmtree(real, ignore_errors=True)
            real.symlink_to(bare)
            if real_has == "no witness":
                nodes.launch(1)
            assert export.wait() == 0
        finally:
            export.kill()
    nodes.run("verify", bare)
    assert not list(bare.glob(".*unfinished"))


def test_a_worker_that_lacks_the_mount_vouches_for_no_shard(make_nodes, tmp_path, without_mount):
    nodes, real = make_nodes(named=1), tmp_path / "shared/out"
    nodes.launch(0)
    nodes.launch(1)
    nodes.launch(2, under=without_mount)
    nodes.await_workers(3)
    job = add_job(nodes, shards=30)
    nodes.run("get", job, "-o", real)
    shutil.copytree(real, tmp_path / "bare/out")
    for shard in real.glob("shard-*"):
        flip_a_bit(shard)
    nodes.run("export", job, real)
    nodes.run("verify", real)
