"""Open bugs of jobs that should commit."""

import pytest
from open_bugs import open_bug, state_of, the_bug, within

from harness import wait_until


@open_bug("a holdout by content is planned for every appearance of every record")
def test_a_small_holdout_by_content_with_a_huge_repeat_commits(start_cluster):
    cluster = start_cluster()
    cluster.run("dataset", "add", "data", "-", input=b"".join(b"%d\n" % n for n in range(10**6)))
    mixture = ["data", "--seed=1", "--repeat=100000", "--holdout=0.000005", "--only-holdout"]
    cluster.shuffle(*mixture, "--holdout-by=position")
    job = cluster.json("submit", *mixture, "--holdout-by=content")["job"]
    within(15, lambda: state_of(cluster, job) not in ("queued", "running"))
    status = cluster.json("status", job)
    assert status["state"] != "failed", status
    with the_bug():
        assert status["state"] == "committed", status


@pytest.mark.large
@open_bug("a job waits only 90 s for a holder of a block")
def test_a_job_outlasts_a_long_absence_of_its_input(start_cluster):
    cluster = start_cluster(workers=6)
    cluster.run("dataset", "add", "data", "-", input=b"a\nb\n")
    cluster.shuffle("data", "--seed=1")
    holders = [worker for worker in cluster.workers if any(worker.dir.glob("blobs/*/block-0*"))]
    for worker in holders:
        worker.pause()
    job = cluster.json("submit", "data", "--seed=2")["job"]
    within(150, lambda: state_of(cluster, job) == "failed")
    for worker in holders:
        worker.resume()
    wait_until(lambda: state_of(cluster, job) in ("committed", "failed"), "the job ends")
    with the_bug():
        assert state_of(cluster, job) == "committed", cluster.json("status", job)
