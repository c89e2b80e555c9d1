"""Exports while a machine lacks the shared mount."""

import os
import shutil

import pytest
from test_launch import make_nodes  # noqa: F401

from harness import wait_until, write_records


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount")
@pytest.mark.parametrize("real_has", ["nothing", "another epoch", "this epoch"])
def test_an_export_is_not_finished_on_the_disk_of_a_host_that_lacks_the_mount(
    make_nodes,  # noqa: F811
    tmp_path,
    real_has,
):
    nodes, shared, bare = make_nodes(named=1), tmp_path / "shared", tmp_path / "bare"
    shared.mkdir()
    bare.mkdir()
    hide = f'mount --bind {bare} {shared} && exec "$@"'
    nodes.launch(0, under=["unshare", "--mount", "sh", "-c", hide, "sh"])
    nodes.launch(1)
    nodes.await_workers(2)
    nodes.run("dataset", "add", "data", "-", input=b"one\n")
    job = nodes.shuffle("data", "--seed=1")
    if real_has != "nothing":
        seed = f"--seed={1 if real_has == 'this epoch' else 2}"
        nodes.run("shuffle", "-", "-o", shared / "out", seed, input=b"one\n")
        for path in shared.glob("out/shard-*"):
            os.utime(path, (0, 0))

    def has_ended_or_doubts():
        return export.poll() is not None or "export_unseen" in (tmp_path / "n0.log").read_text()

    with nodes.start("export", job, shared / "out") as export:
        try:
            wait_until(has_ended_or_doubts, "the shard is written")
            assert export.poll() is None
            assert not (bare / "out/manifest.json").exists()
            # As if a mount that gives whole seconds had only been slow to show the folder.
            shutil.rmtree(shared / "out", ignore_errors=True)
            [shard] = bare.glob("out/shard-*")
            copy = write_records(tmp_path / "view" / shard.name, [shard.read_bytes()])
            os.utime(copy, (0, shard.stat().st_mtime_ns // 10**9))
            copy.parent.rename(shared / "out")
            assert export.wait() == 0
        finally:
            export.kill()
    nodes.run("verify", bare / "out")
