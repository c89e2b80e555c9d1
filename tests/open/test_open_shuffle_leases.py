"""`shuffle --cluster` after a restore."""

import os
import subprocess

import pytest
from open_bugs import open_bug, the_bug
from restoring import lose_metadata

from harness import wait_until, write_records

RECORDS = [b"%d\n" % number for number in range(5000)]


@pytest.mark.parametrize(
    "is_back",
    [
        pytest.param(
            True, marks=open_bug("a dataset that is withheld is taken for usable, and not replaced")
        ),
        False,
    ],
)
def test_a_shuffle_is_repeated_after_a_restore(start_cluster, tmp_path, is_back):
    cluster = start_cluster(workers=1, coordinators=1)
    path, pipe = write_records(tmp_path / "a.txt", RECORDS), tmp_path / "b.txt"
    os.mkfifo(pipe)
    shuffle = "shuffle", path, pipe, "--format=lines", "--repeat=1,2", "--seed=1", "--cluster"
    shuffle += "-o", tmp_path / "out"

    with cluster.start(*shuffle) as first:
        with pipe.open("wb") as feed:
            feed.write(b"".join(RECORDS) * 100)
            feed.flush()
            wait_until(lambda: cluster.json("dataset", "list")["datasets"], "the file is loaded")
            if is_back:
                cluster.run("backup", tmp_path / "backup")
        assert first.wait() == 0
    if not is_back:
        cluster.run("backup", tmp_path / "backup")
    lose_metadata(cluster)
    cluster.run("restore", tmp_path / "backup")
    if is_back:
        wait_until(lambda: b"withheld" in cluster.run("dataset", "list"), "it is withheld")
    text = write_records(tmp_path / "text", RECORDS * 100)
    with subprocess.Popen(["cp", text, pipe]) as feeder:
        again = cluster.attempt(*shuffle)
        feeder.kill()
    with the_bug():
        assert again.returncode == 0, again.stderr
