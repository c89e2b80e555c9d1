"""Open bugs in which work takes more than it should, or never ends."""

from hanging_mount import RECORDS
from open_bugs import open_bug, the_bug, within

from harness import wait_until


@open_bug("a worker is given up for its disk only if some other disk does not hang")
def test_an_export_ends_while_all_disks_hang(flag, start_cluster, tmp_path):
    one = start_cluster(workers=1)
    one.workers[0].kill()
    one.environment["HANGING_FOLDER"] = f"{one.folder}/worker-"
    one.up()
    one.run("dataset", "add", "data", "-", input=b"".join(RECORDS))
    job = one.shuffle("data", "--seed=1")
    flag.touch()
    export = one.start("export", job, tmp_path / "out")
    try:
        wait_until(lambda: b"hang" in one.attempt("health").stdout, "the disk hangs")
        assert export.poll() is None
        with the_bug():
            assert within(130, lambda: export.poll() is not None)  # Its patience is 120 s.
    finally:
        flag.unlink()
        export.kill()
        export.communicate()
