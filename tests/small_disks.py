"""A cluster whose workers have small disks, in a mount namespace of its own."""

import random
import subprocess

import pytest
from namespaced import ClusterInNamespace, namespace

from harness import write_records


class ClusterOnSmallDisks(ClusterInNamespace):
    disks = 0

    def shell(self, script):
        return subprocess.check_output([*self.enter, "sh", "-ec", script])

    def add_workers(self, count, megabytes, memory_megabytes=64):
        for number in range(self.disks, self.disks + count):
            disk = self.folder / f"worker-{number}"
            self.shell(f"mkdir {disk}; mount -t tmpfs -o size={megabytes}m,mode=700 disk {disk}")
        self.disks += count
        self.flags = [f"--memory={memory_megabytes}MB", f"--workers={self.disks}"]
        self.up()

    def up_without(self, mount):
        """The processes that are down start again where the folder `mount` is empty."""
        enter, hide = self.enter, f'mount -t tmpfs none {mount} && exec "$@"'
        self.enter = [*enter, "unshare", "--mount", "sh", "-c", hide, "sh"]
        self.up()
        self.enter = enter

    def load(self, name, megabytes):
        """Of records that do not compress."""
        chance = random.Random(name)
        records = [chance.randbytes(1000) for _ in range(1000 * megabytes)]
        path = write_records(self.folder.parent / f"{name}.bin", records)
        self.run("dataset", "add", name, path, "--format", "fixed:1000")
        return records

    def free_bytes(self, worker):
        blocks, size = map(int, self.shell(f"stat -fc '%a %S' {worker.dir}").split())
        return blocks * size

    def segments_on(self, *workers):
        script = ";".join(f"cd {worker.dir}; find blobs -name 's-*'" for worker in workers)
        return set(self.shell(script).split())

    def logged(self, event):
        logs = self.folder.glob("logs/coordinator*")
        return sum(log.read_text().count(f'"{event}"') for log in logs)

    def waits_for_space(self, job):
        return "disk space" in self.json("status", job).get("waiting_for", "")


@pytest.fixture(name="cluster")
def cluster_on_small_disks(tmp_path):
    with namespace("mount") as enter:
        cluster = ClusterOnSmallDisks(tmp_path / "cluster", enter)
        cluster.folder.mkdir(mode=0o700)
        yield cluster
        cluster.down()
