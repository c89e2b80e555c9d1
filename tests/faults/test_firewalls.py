"""A cluster in which a worker is heard, but cannot be reached."""

import time
from types import SimpleNamespace

from firewalled import cluster_on_its_own_network  # noqa: F401

from harness import wait_until


def test_a_job_commits_while_one_of_three_workers_takes_no_connection(cluster):
    cluster.run("dataset", "add", "data", "-", input=b"a\nb\n")
    cluster.drop_connections_to(cluster.workers[2])
    job = cluster.shuffle("data", "--seed=1")
    assert sorted(cluster.run("cat", job).split()) == [b"a", b"b"]
    named = b"worker-2 (is heard, but takes no connections)"
    wait_until(lambda: named in cluster.attempt("health").stdout, "health names the worker")

    cluster.drop_nothing()
    cluster.run("dataset", "add", "more", "-", input=b"c\n")
    wait_until(lambda: cluster.attempt("health").returncode == 0, "the worker counts again")


def test_a_commit_waits_however_long_a_worker_gets_no_large_packets(cluster):
    def has_outlasted_two_minutes():
        time.sleep(1)
        status = cluster.json("status", job)
        assert status["state"] in ("queued", "running"), status
        if "could store" in status.get("waiting_for", ""):
            refused.append(status["seconds"])
        return refused and refused[-1] - refused[0] > 125

    records = [b"%d" % number for number in range(5000)]
    cluster.run("dataset", "add", "data", "-", input=b"\n".join(records))
    cluster.drop_connections_to(cluster.workers[2], only="meta length > 1400")
    job, refused = cluster.json("submit", "data", "--seed=1", "--shards=1000")["job"], []
    wait_until(has_outlasted_two_minutes, "the commit has waited for long")
    cluster.drop_nothing()
    cluster.run("wait", job)
    assert sorted(cluster.run("cat", job).split()) == sorted(records)


def health_names_until_mended(cluster, problem):
    wait_until(lambda: problem in cluster.attempt("health").stdout, "health names the fault")
    cluster.drop_nothing()
    wait_until(lambda: cluster.attempt("health").returncode == 0, "health passes again")


def test_health_names_a_worker_that_gets_no_large_packets(cluster):
    cluster.drop_connections_to(cluster.workers[2], only="meta length > 1400")
    health_names_until_mended(cluster, b"worker-2 (large packets are lost)")


def test_health_names_a_worker_whose_download_port_is_blocked(cluster):
    (url,) = (one["url"] for one in cluster.json("workers")["workers"] if one["name"] == "worker-2")
    cluster.drop_connections_to(SimpleNamespace(address=url.removeprefix("http://")))
    health_names_until_mended(cluster, b"worker-2 (its download port takes no connections)")
