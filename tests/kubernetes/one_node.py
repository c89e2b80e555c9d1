"""A real API server, scheduler, controller manager and kubelet, with the project's image."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

from harness import BINARY, ROOT, wait_until

BUILD = BINARY.parent
CHART = ROOT / "packaging/helm/eshuf"
IMAGE = "localhost/eshuf:1"
PACKAGES = ("containerd", "runc", "containernetworking-plugins")


def run(*command, **options):
    result = subprocess.run([*map(str, command)], capture_output=True, text=True, **options)
    assert result.returncode == 0, f"{command}: {result.stdout[-2000:]}{result.stderr[-4000:]}"
    return result.stdout


def install_tools():
    run(ROOT / "scripts/apt-install", "buildah", "mmdebstrap")
    for package in PACKAGES:
        run(ROOT / "scripts/apt-unpack", package, BUILD / package)
    if not (BUILD / "kubernetes").exists():
        programs = ("kubernetes-server=1.34.3", "kubernetes-client=1.34.3")
        run(
            "micromamba", "create", "-y", "-p", BUILD / "kubernetes", "-c", "conda-forge", *programs
        )


def build_images(folder):
    """From the Dockerfile, on a minimal Debian that is made here, so that no registry is needed."""
    folder.mkdir()
    storage = folder / "storage"

    def buildah(*words):
        own = ["--root", storage, "--runroot", storage / "run", "--storage-driver", "vfs"]
        return run("buildah", *own, *words, cwd=ROOT).strip()

    run(ROOT / "scripts/package")
    run("unshare", "--mount", "mmdebstrap", "--variant=minbase", "bookworm", folder / "debian.tar")
    base = buildah("from", "scratch")
    buildah("add", base, folder / "debian.tar")
    (folder / "debian.tar").unlink()
    buildah("commit", base, "localhost/debian:12")
    buildah("config", "--entrypoint", '["/bin/sleep", "inf"]', base)
    buildah("commit", base, f"docker-archive:{folder}/pause.tar:localhost/pause:1")
    local = ["--isolation=chroot", "--pull-never", "--build-arg", "BASE=localhost/debian:12"]
    buildah("build", *local, "-f", "packaging/Dockerfile", "-t", IMAGE, ".")
    buildah("push", IMAGE, f"docker-archive:{folder}/eshuf.tar:{IMAGE}")
    shutil.rmtree(storage)


class OneNode:
    def __init__(self, folder):
        self.folder = folder
        path = [Path(sys.executable).parent, BUILD / "kubernetes/bin", BUILD]
        path += [BUILD / "containerd/usr/bin", BUILD / "runc/usr/sbin", "/usr/sbin", "/usr/bin"]
        self.environment = {
            "PATH": ":".join(map(str, path)),
            "HOME": str(folder),
            "KUBECONFIG": str(folder / "config"),
        }
        self.first_process = None

    def inside(self, *command):
        """The words that run a command on the node's network."""
        return ["nsenter", "--target", str(self.first_process), "-n", "-m", *map(str, command)]

    def run(self, *command, **options):
        return run(*self.inside(*command), env=self.environment, **options)

    def get(self, *words):
        return json.loads(self.run("kubectl", "get", *words, "-o", "json"))

    def apply(self, *objects):
        listed = {"apiVersion": "v1", "kind": "List", "items": objects}
        self.run("kubectl", "apply", "-f", "-", input=json.dumps(listed))

    def add_volumes(self, count):
        """Folders, which claims without a storage class take."""
        on_node = {"key": "kubernetes.io/hostname", "operator": "Exists"}
        for number in range(count):
            (folder := self.folder / f"volumes/volume-{number}").mkdir(parents=True)
            spec = {
                "capacity": {"storage": "1Ti"},
                "accessModes": ["ReadWriteOnce"],
                "local": {"path": str(folder)},
                "nodeAffinity": {
                    "required": {"nodeSelectorTerms": [{"matchExpressions": [on_node]}]}
                },
            }
            named = {
                "apiVersion": "v1",
                "kind": "PersistentVolume",
                "metadata": {"name": folder.name},
            }
            self.apply(named | {"spec": spec})


@contextlib.contextmanager
def _child_cgroup():
    mount = run("findmnt", "--noheadings", "--first-only", "-t", "cgroup2", "-o", "TARGET").strip()
    own = Path("/proc/self/cgroup").read_text().split("0::")[-1].strip()
    cgroup = Path(f"{mount}{own}/eshuf-kubernetes-{os.getpid()}")
    cgroup.mkdir()
    try:
        yield cgroup
    finally:
        wait_until(lambda: "populated 0" in (cgroup / "cgroup.events").read_text(), "all has ended")
        for folder, _, _ in os.walk(cgroup, topdown=False):
            Path(folder).rmdir()


@contextlib.contextmanager
def one_node(folder):
    """`folder` has the `images`. Every process ends with the first, and only logs are left."""
    node = OneNode(folder / "node")
    node.folder.mkdir()
    namespaces = ["--net", "--mount-proc", "--pid", "--uts", "--ipc", "--cgroup", "--kill-child"]
    script = [Path(__file__).with_name("node.sh"), BUILD / PACKAGES[2] / "usr/lib/cni"]
    with _child_cgroup() as cgroup, (node.folder / "node.log").open("w") as log:
        process = subprocess.Popen(
            ["setpriv", "--pdeathsig", "KILL", "unshare", *namespaces, *script],
            preexec_fn=lambda: (cgroup / "cgroup.procs").write_text("0"),
            cwd=node.folder,
            env=node.environment,
            stdout=log,
            stderr=log,
        )
        try:
            wait_until(lambda: process.poll() or (node.folder / "started").exists(), "it starts")
            assert process.poll() is None, Path(log.name).read_text()
            node.first_process = int(run("pgrep", "--parent", process.pid))
            yield node
        finally:
            process.send_signal(signal.SIGKILL)
            process.wait()
    for name in "containerd", "kubelet", "volumes":
        shutil.rmtree(node.folder / name, ignore_errors=True)
