"""Open bugs of workers whose disks are full."""

import collections

from epochs import fetch
from open_bugs import open_bug, state_of, the_bug, within
from test_disks import cluster  # noqa: F401

import made_up
import reference
from harness import wait_until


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
    cluster.shell(f"! cat /dev/zero >{disk}/filler 2>&-")
    response = fetch(cluster, f"/v1/jobs/{job}/shards/shard-00000.txt")
    assert response.status == 200 or b"No space left" in response.body, response.body
    with the_bug():
        assert response.status == 200, response.body
    same = response.body == expected
    assert same


@open_bug("the last copy is left out if it fits nowhere")
def test_an_epoch_commits_only_once_it_survives_two_losses(cluster):  # noqa: F811
    def fewest_copies(pattern):
        found = cluster.shell(
            f"find {cluster.folder}/worker-*/blobs -name '{pattern}' -printf '%f '"
        )
        return min(collections.Counter(found.split()).values())

    cluster.add_workers(3, megabytes=60)
    cluster.load("data", 8)
    replaced = cluster.workers[0]
    replaced.kill()
    cluster.shell(f"rm -r {replaced.dir}/*; mount -o remount,size=2m {replaced.dir}")
    cluster.up()
    wait_until(lambda: b"copies" in cluster.attempt("health").stdout, "the loss is known")
    job = cluster.json("submit", "data", "--seed=1")["job"]
    if within(120, lambda: state_of(cluster, job) == "committed"):
        copies = fewest_copies("s-*"), fewest_copies("block-0*")
        with the_bug():
            assert max(copies) == 3, f"copies of the epoch and of its dataset: {copies}"
    else:
        assert cluster.waits_for_space(job)
