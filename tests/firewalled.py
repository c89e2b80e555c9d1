"""A cluster in a network namespace of its own, where packets can be dropped."""

import os
import subprocess

import pytest

from harness import Cluster


class ClusterOnItsOwnNetwork(Cluster):
    """Its commands run in the network namespace of the process `holder`."""

    def __init__(self, folder, holder):
        super().__init__(folder, workers=3, memory="64MB")
        self.enter = ["nsenter", f"--target={holder}", "--net"]

    def start(self, *arguments, **options):
        return super().start(*arguments, under=self.enter, **options)

    def drop_connections_to(self, process, only=""):
        port = process.address.split(":")[1]
        rule = f"chain c {{\ntype filter hook input priority 0\ntcp dport {port} {only} drop\n}}"
        table = f"table inet t {{\n{rule}\n}}\n"
        subprocess.run([*self.enter, "nft", "-f", "-"], input=table, text=True, check=True)

    def drop_nothing(self):
        subprocess.run([*self.enter, "nft", "delete", "table", "inet", "t"], check=True)


@pytest.fixture(name="cluster")
def cluster_on_its_own_network(tmp_path):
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
