"""What an epoch leaves out outlives the job before it, all workers, and the metadata."""

import shutil

import mix_reference
import numpy as np

from harness import write_records


def test_an_epoch_is_rebuilt_from_a_backup_and_its_source_alone(start_cluster, tmp_path):
    cluster = start_cluster()
    records = [b"%d\n" % n for n in range(200_000)]
    cluster.run("dataset", "add", "a", write_records(tmp_path / "a.txt", records), "--cache")
    gone = range(0, len(records), 3)
    listed = write_records(tmp_path / "list", [b"a:%d\n" % n for n in gone])
    first = cluster.shuffle("a", "--seed=1", "--repeat=1.5", "--exclude", listed)
    job = cluster.shuffle("a", "--seed=1", "--repeat=1.2", "--epoch=1", f"--after={first}:90000")
    run = mix_reference.Run("1")
    run.epoch([records], 0, ["1.5"], [(0, n) for n in gone])
    run.stop(90_000)
    expected = b"".join(run.epoch([records], 1, ["1.2"]))
    cluster.run("rm", first)
    listed.unlink()
    cluster.run("wait", job, "--all-copies")
    cluster.run("backup", tmp_path / "backup.json")

    def empty(processes):
        cluster.down()
        for process in processes:
            shutil.rmtree(process.dir)
        cluster.up()

    empty(cluster.etcd)
    cluster.run("restore", tmp_path / "backup.json")
    empty(cluster.workers)
    same = cluster.run("cat", job) == expected
    assert same


def test_ten_million_exclusions_on_small_workers_and_no_more_than_the_limit(
    start_cluster, tmp_path
):
    cluster = start_cluster(workers=2, memory="64MB")
    count = 10_500_000
    np.arange(count, dtype="<u4").tofile(tmp_path / "a")
    listed = tmp_path / "list"
    with listed.open("w") as file:
        for phase in range(1, 21):
            file.writelines(map("a:{}\n".format, range(phase, count, 21)))
    cluster.run("dataset", "add", "a", tmp_path / "a", "--format=fixed:4")
    output = cluster.run("cat", cluster.shuffle("a", "--seed=1", "--exclude", listed))
    assert np.array_equal(np.sort(np.frombuffer(output, "<u4")), np.arange(0, count, 21))
    assert all(worker.peak_rss_bytes() <= 64e6 for worker in cluster.workers)
    flags = ["--format=fixed:4", "--seed=1", "--memory=64MB", "--exclude", listed]
    assert cluster.json("shuffle", "a", "-o", "out", *flags, cwd=tmp_path)["peak_rss_bytes"] <= 64e6
    assert (tmp_path / "out/shard-00000.bin").read_bytes() == output

    error = cluster.fail("submit", "a", "--exclude", listed, "--exclude", listed)
    assert "line 6000001: at most 16000000 records may be excluded" in error
    listed.unlink()
