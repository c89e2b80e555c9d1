"""Open bugs of loads."""

import gzip

import pytest
from open_bugs import open_bug, the_bug
from small_disks import cluster_on_small_disks  # noqa: F401

import made_up
from harness import write_records


@open_bug("all blocks of a file that cannot be split go to the disk of the worker that reads it")
def test_a_cache_takes_a_compressed_file_that_is_larger_than_one_disk(cluster, tmp_path):
    cluster.environment["ESHUF_TEST_OUTAGE_PERCENT"] = "20"
    cluster.add_workers(4, megabytes=40)
    text = b"".join(made_up.with_sizes([10_000] * 4500))
    path = write_records(tmp_path / "a.txt.gz", [gzip.compress(text, 0)])
    with the_bug():
        cluster.run("dataset", "add", "a", path, "--cache")


@open_bug("the header that is compared tells of the columns that were left out")
def test_the_same_columns_of_a_wider_table_are_the_same_records(start_cluster, tmp_path):
    one = start_cluster(workers=1, coordinators=1)
    pa, pq = pytest.importorskip("pyarrow"), pytest.importorskip("pyarrow.parquet")
    table = pa.table({"id": range(1000), "text": [f"t{number}" for number in range(1000)]})
    pq.write_table(table, tmp_path / "old.parquet")
    pq.write_table(table.append_column("score", table["id"]), tmp_path / "new.parquet")
    add = ["dataset", "add", "a", "--columns=id,text"]
    one.run(*add, tmp_path / "old.parquet")
    with the_bug():
        one.run(*add, tmp_path / "new.parquet")
