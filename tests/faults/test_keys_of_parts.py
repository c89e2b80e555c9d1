"""The last part of a WebDataset reads the keys of all others, wherever they are by then."""

from format_files import tar

from harness import write_records


def test_the_last_part_of_a_cache_follows_keys_whose_worker_is_lost(start_cluster, tmp_path):
    def add(part):
        file = write_records(tmp_path / f"{part}.tar", [tar([(f"{part}.txt", b"a")])])
        cluster.run("dataset", "add", "d", file, f"--part={part}/2", "--cache")

    cluster = start_cluster(workers=4, coordinators=1)
    add(0)
    (holder,) = (one for one in cluster.workers if any(one.dir.glob("blobs/*/block-keys-0-*")))
    holder.kill()
    add(1)
    (dataset,) = cluster.json("dataset", "list")["datasets"]
    assert dataset["records"] == 2
