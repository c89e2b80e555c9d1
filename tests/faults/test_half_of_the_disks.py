"""Work that stands still says why, also when so many disks hang that none stands out."""

import os

from hanging_mount import RECORDS

from harness import wait_until, write_records


def test_every_wait_says_what_it_waits_for(flag, start_cluster, tmp_path):
    def has_said(command, words):
        os.set_blocking(command.stderr.fileno(), False)
        said[command] = said.get(command, b"") + (command.stderr.read() or b"")
        return words in said[command]

    cluster = start_cluster(workers=4)
    for worker in cluster.workers[:2]:
        worker.kill()
    cluster.environment["HANGING_FOLDER"] = f"{cluster.folder}/worker-"
    cluster.up()
    for part in range(8):
        path = write_records(tmp_path / f"{part}.txt", RECORDS * (10 + part))
        cluster.run("dataset", "add", "data", path, "--cache", f"--part={part}/8")
    old = cluster.shuffle("data", "--seed=1", "--no-spare")
    for path in tmp_path.glob("*.txt"):
        path.unlink()  # Otherwise the others would make all again.

    flag.touch()
    said = {}
    get = cluster.start("get", old, "--output", tmp_path / "got")
    export = cluster.start("export", old, tmp_path / "exported")
    try:
        job = cluster.json("submit", "data", "--seed=2")["job"]
        hanging = "disks that hang: worker-0, worker-1"
        wait_until(
            lambda: cluster.json("status", job).get("waiting_for") == hanging, "the job says"
        )
        wait_until(lambda: has_said(export, b"hang"), "the export says")
        wait_until(lambda: has_said(get, b"Waiting, since no copy of"), "the download says")
    finally:
        flag.unlink()
        for command in (get, export):
            command.kill()
            command.wait()
