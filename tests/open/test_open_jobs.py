"""Open bugs of jobs that should commit."""

from open_bugs import open_bug, state_of, the_bug, within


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
