"""A cluster in a namespace of its own."""

import contextlib
import os
import subprocess

import pytest

from harness import Cluster


class ClusterInNamespace(Cluster):
    """Its commands run under `enter`, which is from `namespace`."""

    def __init__(self, folder, enter, **flags):
        super().__init__(folder, memory="64MB", **flags)
        self.enter = enter

    def start(self, *arguments, **options):
        return super().start(*arguments, under=self.enter, **options)


@contextlib.contextmanager
def namespace(kind, set_up="true"):
    """Gives the command that enters a new one, such as of the kind "net"."""
    if os.geteuid() != 0:
        pytest.skip("namespaces need root")
    hold = ["unshare", f"--{kind}", "sh", "-c", f"{set_up} && echo && cat"]
    with subprocess.Popen(hold, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        if not holder.stdout.readline():
            pytest.skip(f"needs a {kind} namespace")
        yield ["nsenter", f"--target={holder.pid}", f"--{kind}"]
