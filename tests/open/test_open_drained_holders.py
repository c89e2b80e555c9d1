"""An open bug of readers of an epoch that cannot be rebuilt."""

from open_bugs import open_bug, the_bug, within

from harness import write_records


@open_bug("holders that have just died and are being drained can pass for gone", strict=False)
def test_a_reader_waits_for_holders_that_reboot_during_their_drain(start_cluster, tmp_path):
    cluster = start_cluster(workers=5, coordinators=1)
    cluster.run("dataset", "add", "data", write_records(tmp_path / "a.txt", [b"a\n"]), "--cache")
    cluster.run("wait", job := cluster.shuffle("data", "--seed=1"), "--all-copies")
    for file in tmp_path / "a.txt", *cluster.folder.glob("worker-*/blobs/*/block-0*"):
        file.unlink()
    holders = [one for one in cluster.workers if any(one.dir.glob(f"blobs/{job}/s-*"))]
    for holder in holders:
        holder.kill()
    cluster.run("drain", *(one.name for one in holders))
    with cluster.start("cat", job) as reader:
        within(8, lambda: reader.poll() is not None)
        cluster.up()
        read, errors = reader.communicate()
    with the_bug():
        assert read == b"a\n", errors
