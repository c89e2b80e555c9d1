"""An open bug: no load mends a removed cache that still has epochs."""

import pytest
from last_copies import RECORDS, assert_epoch, empty
from open_bugs import open_bug, the_bug

from harness import write_records

BUG = open_bug("another time counts as another file, and a removed cache cannot be repeated")


@pytest.mark.parametrize("removed", [False, pytest.param(True, marks=BUG)])
def test_the_same_bytes_at_the_same_path_bring_an_epoch_back(start_cluster, tmp_path, removed):
    cluster, records = start_cluster(), RECORDS[:20_000]
    load = "dataset", "add", "data", write_records(tmp_path / "a.txt", records), "--cache"
    cluster.run(*load)
    job = cluster.shuffle("data", "--seed=1")
    if removed:
        cluster.run("dataset", "rm", "data")
    write_records(tmp_path / "a.txt", records)  # As a restore of the file server does.
    empty(cluster, cluster.workers)
    cluster.run(*load)
    with the_bug():
        assert_epoch(cluster, job, 1, records)
