"""A cluster in a network namespace of its own, where packets can be dropped."""

import subprocess

import pytest
from namespaced import ClusterInNamespace, namespace


class ClusterOnItsOwnNetwork(ClusterInNamespace):
    def drop_connections_to(self, process, only=""):
        port = process.address.split(":")[1]
        rule = f"chain c {{\ntype filter hook input priority 0\ntcp dport {port} {only} drop\n}}"
        table = f"table inet t {{\n{rule}\n}}\n"
        subprocess.run([*self.enter, "nft", "-f", "-"], input=table, text=True, check=True)

    def drop_nothing(self):
        subprocess.run([*self.enter, "nft", "delete", "table", "inet", "t"], check=True)


@pytest.fixture(name="cluster")
def cluster_on_its_own_network(tmp_path):
    with namespace("net", "ip link set lo up") as enter:
        cluster = ClusterOnItsOwnNetwork(tmp_path / "cluster", enter, workers=3)
        try:
            cluster.up()
            yield cluster
        finally:
            cluster.down()
