"""Open bugs of exports."""

from open_bugs import open_bug, the_bug
from test_launch import make_nodes  # noqa: F401
from test_networks import needs_root


@needs_root
@open_bug("only another machine can tell a bare mount point from shared storage")
def test_a_lone_host_that_lacks_the_mount_finishes_no_export(make_nodes, tmp_path):  # noqa: F811
    nodes, shared, bare = make_nodes(named=1), tmp_path / "shared", tmp_path / "bare"
    shared.mkdir()
    bare.mkdir()
    hide = f'mount --bind {bare} {shared} && exec "$@"'
    nodes.launch(0, under=["unshare", "--mount", "sh", "-c", hide, "sh"])
    nodes.await_workers(1)
    nodes.run("dataset", "add", "data", "-", input=b"one\n")
    job = nodes.shuffle("data", "--seed=1")
    nodes.launch(1)
    nodes.await_workers(2)
    nodes.running[1].terminate()
    nodes.running[1].wait()
    nodes.await_workers(1)
    result = nodes.attempt("export", job, shared / "out")
    with the_bug():
        assert result.returncode != 0
