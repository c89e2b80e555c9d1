"""A cluster whose workers have small disks, in a mount namespace of its own."""

import os
import random
import subprocess

import pytest

from harness import Cluster, write_records


class ClusterOnSmallDisks(Cluster):
    """Its commands run in the mount namespace of the process `holder`."""

    def __init__(self, folder, holder):
        super().__init__(folder, memory="64MB")
        self.enter = ["nsenter", f"--target={holder}", "--mount"]
        self.disks = 0

    def start(self, *arguments, **options):
        return super().start(*arguments, under=self.enter, **options)

    def shell(self, script):
        return subprocess.check_output([*self.enter, "sh", "-ec", script])

    def add_workers(self, count, megabytes):
        for number in range(self.disks, self.disks + count):
            disk = self.folder / f"worker-{number}"
            self.shell(f"mkdir {disk}; mount -t tmpfs -o size={megabytes}m,mode=700 disk {disk}")
        self.disks += count
        self.flags = ["--memory=64MB", f"--workers={self.disks}"]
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

    def logged(self, event):
        logs = self.folder.glob("logs/coordinator*")
        return sum(log.read_text().count(f'"{event}"') for log in logs)

    def waits_for_space(self, job):
        return "disk space" in self.json("status", job).get("waiting_for", "")


@pytest.fixture(name="cluster")
def cluster_on_small_disks(tmp_path):
    if os.geteuid() != 0:
        pytest.skip("only root can mount small disks")
    hold = ["unshare", "--mount", "sh", "-c", "echo && cat"]
    with subprocess.Popen(hold, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        if not holder.stdout.readline():
            pytest.skip("needs a mount namespace")
        cluster = ClusterOnSmallDisks(tmp_path / "cluster", holder.pid)
        cluster.folder.mkdir(mode=0o700)
        yield cluster
        cluster.down()
