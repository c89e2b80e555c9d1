"""Runs one case on one machine, or through a cluster."""

import reference
from harness import write_records

SEED = "42"


class Route:
    """Shuffles a folder of files that are given as {name: content}."""

    def __init__(self, cluster, name, folder, in_cluster):
        self.cluster, self.name, self.in_cluster = cluster, name, in_cluster
        self.input, self.out = folder / "in", folder / "out"

    def _command(self, files, flags):
        for name, content in files.items():
            write_records(self.input / name, [content])
        if self.in_cluster:
            return ["dataset", "add", self.name, self.input, *flags]
        return ["shuffle", self.input, "-o", self.out, "--seed", SEED, "--shards", 1, *flags]

    def shard(self, files, *flags):
        self.result = self.cluster.json(*self._command(files, flags))
        if self.in_cluster:
            job = self.cluster.shuffle(self.name, "--seed", SEED, "--shards", 1)
            self.cluster.run("get", job, "-o", self.out)
        self.cluster.run("verify", self.out)
        return min(self.out.glob("shard-*")).read_bytes()

    def refusal(self, files, *flags):
        return self.cluster.fail(*self._command(files, flags))


def in_order(records):
    return b"".join(reference.shuffle(records, SEED))
