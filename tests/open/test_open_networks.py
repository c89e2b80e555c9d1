"""Open bugs of a cluster in which a worker is heard, but cannot be reached."""

import os
import subprocess

import pytest
from open_bugs import open_bug, state_of, the_bug, within

from harness import Cluster


class ClusterOnItsOwnNetwork(Cluster):
    """Its commands run in the network namespace of the process `holder`."""

    def __init__(self, folder, holder):
        super().__init__(folder, workers=3, memory="64MB")
        self.enter = ["nsenter", f"--target={holder}", "--net"]

    def start(self, *arguments, **options):
        return super().start(*arguments, under=self.enter, **options)

    def drop_connections_to(self, process):
        port = process.address.split(":")[1]
        rule = f"chain c {{\ntype filter hook input priority 0\ntcp dport {port} drop\n}}"
        table = f"table inet t {{\n{rule}\n}}\n"
        subprocess.run([*self.enter, "nft", "-f", "-"], input=table, text=True, check=True)


@pytest.fixture
def cluster(tmp_path):
    if os.geteuid() != 0:
        pytest.skip("only root can make a network")
    hold = ["unshare", "--net", "sh", "-c", "ip link set lo up && echo && cat"]
    with subprocess.Popen(hold, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        if not holder.stdout.readline():
            pytest.skip("needs a network namespace")
        cluster = ClusterOnItsOwnNetwork(tmp_path / "cluster", holder.pid)
        try:
            cluster.up()
            yield cluster
        finally:
            cluster.down()


@open_bug("a worker that is heard counts as writable, so documents wait for a copy on it")
def test_a_job_commits_while_one_of_three_workers_takes_no_connection(cluster):
    cluster.run("dataset", "add", "data", "-", input=b"a\nb\n")
    cluster.drop_connections_to(cluster.workers[2])
    job = cluster.json("submit", "data", "--seed=1")["job"]
    with the_bug():
        assert within(20, lambda: state_of(cluster, job) == "committed")
