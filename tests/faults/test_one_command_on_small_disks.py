"""`eshuf shuffle --cluster` compresses its records only if the disks need that."""

import gzip
import random

import pytest
from small_disks import cluster_on_small_disks  # noqa: F401

from harness import assert_output, write_records

LINE = b"%050x " + b"the same words come again and again, " * 26 + b"\n"


@pytest.mark.parametrize(
    ("megabytes", "name", "way"),
    [(5, "a.txt", "plain"), (100, "a.txt", "cached"), (100, "a.txt.gz", "again")],
)
def test_records_stay_plain_if_they_fit(cluster, tmp_path, megabytes, name, way):
    cluster.add_workers(3, megabytes=80)
    dice = random.Random(1)
    records = [LINE % dice.getrandbits(200) for _ in range(1000 * megabytes)]
    text = b"".join(records)
    path = write_records(tmp_path / name, [gzip.compress(text, 1) if way == "again" else text])
    result = cluster.attempt("shuffle", path, "-o", tmp_path / "out", "--seed=1", "--cluster")
    assert result.returncode == 0, result.stderr
    assert_output(tmp_path / "out", records, 1)
    assert ("loaded again" in result.stderr) == (way == "again")
    assert ('-plain"' in cluster.run("events", "--json").decode()) == (way == "plain")
