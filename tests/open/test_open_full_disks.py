import json

from open_bugs import open_bug, state_of, the_bug, within
from test_disks import cluster, kept_full  # noqa: F401

from harness import wait_until, write_records


def has_no_room(cluster):  # noqa: F811
    urls = [f"http://{one.address}/v1/workers" for one in cluster.coordinators]
    listed = [json.loads(cluster.request("GET", url).body)["workers"][3] for url in urls]
    return all(worker["disk_free_bytes"] < 1000 for worker in listed)


@open_bug("a worker without room gets no task, so it never refuses", strict=False)
def test_a_job_on_a_missing_file_fails_beside_a_full_disk(cluster, tmp_path):  # noqa: F811
    """The disk may have room for a moment, when the worker deletes something."""
    cluster.add_workers(4, megabytes=100)
    path = write_records(tmp_path / "a.txt", [b"%d\n" % number for number in range(1000)])
    cluster.run("dataset", "add", "data", path, "--in-place")
    path.unlink()
    with kept_full(cluster, cluster.workers[3]):
        wait_until(lambda: has_no_room(cluster), "the coordinators know")
        job = cluster.json("submit", "data", "--seed=1")["job"]
        with the_bug():
            assert within(20, lambda: state_of(cluster, job) == "failed")
