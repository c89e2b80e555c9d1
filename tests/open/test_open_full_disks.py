"""Open bugs of workers whose disks are full."""

from epochs import fetch
from open_bugs import open_bug, the_bug
from test_disks import cluster, kept_full  # noqa: F401

import made_up
import reference


@open_bug("dictionaries beyond 1/32 of the memory go to a scratch file")
def test_a_full_worker_serves_an_epoch_with_many_dictionaries(cluster):  # noqa: F811
    disk = cluster.folder / "worker-0"
    cluster.shell(f"mkdir {disk}; mount -t tmpfs -o size=200m,mode=700 disk {disk}")
    cluster.flags = ["--memory=32MB", "--workers=1"]
    cluster.up()
    datasets = {f"d{seed}": made_up.prose(1000, seed, words=350) for seed in range(16)}
    for name, records in datasets.items():  # From a pipe, a dataset gets the largest dictionary.
        cluster.run("dataset", "add", name, "-", input=b"".join(records))
    job = cluster.shuffle(*datasets, "--seed=1", "--shards=1")
    expected = b"".join(reference.shuffle([x for each in datasets.values() for x in each], 1))

    # A restart frees the files that the worker keeps for reuse.
    cluster.workers[0].kill()
    cluster.up()
    with kept_full(cluster, cluster.workers[0]):
        response = fetch(cluster, f"/v1/jobs/{job}/shards/shard-00000.txt")
    assert response.status == 200 or b"No space left" in response.body, response.body
    with the_bug():
        assert response.status == 200, response.body
    same = response.body == expected
    assert same
