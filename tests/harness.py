"""Runs eshuf and its clusters as a user would. conftest.py offers these as fixtures."""

import contextlib
import http.client
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import time
import urllib.parse
import uuid
from pathlib import Path

import reference

ROOT = Path(__file__).resolve().parent.parent
BINARY = Path(os.environ.get("ESHUF_BINARY", ROOT / "build" / "eshuf")).resolve()
PATIENCE_S = 600  # Only ends a test that hangs. No test asserts a speed.


def _look(condition):
    """`glob` raises if a folder is deleted while it lists, and that look then shows nothing."""
    try:
        return condition()
    except FileNotFoundError:
        return None


def wait_until(condition, what):
    """Returns the first true value of `condition()`."""
    deadline = time.monotonic() + PATIENCE_S
    while not (value := _look(condition)):
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.005)
    return value


def new_name():
    """A name that nothing on the shared cluster has. A module's fixtures need one too, since a
    process that steals tests makes them again."""
    return f"data-{uuid.uuid4().hex[:12]}"


@contextlib.contextmanager
def reserved_port():
    """A port that is kept from all but those who ask for it by its number."""
    with socket.socket() as holder:
        holder.bind(("127.0.0.1", 0))
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        yield holder.getsockname()[1]


def hold_port(port):
    """A socket that listens on `port`, once nobody else does."""

    def listen():
        with contextlib.suppress(OSError):
            return socket.create_server(("127.0.0.1", port))

    return wait_until(listen, f"port {port} is free")


def write_records(path, records):
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("wb") as file:
        file.writelines(records)
    return path


def flip_a_bit(path, offset=None):
    """As a failing disk does: the file keeps its size and its time."""
    status = path.stat()
    with path.open("r+b") as file:
        file.seek(random.Random(1).randrange(status.st_size // 2) if offset is None else offset)
        byte = file.read(1)[0]
        file.seek(-1, 1)
        file.write(bytes([byte ^ 4]))
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def logged(folder, event):
    logs = [*folder.glob("*.log"), *folder.glob("logs/*.log")]  # Data folders come and go.
    return sum(log.read_text(errors="replace").count(event) for log in logs)


def assert_output(folder, records, seed, epoch=0, shard_count=None, extension="txt"):
    """Checks the manifest and every byte of the shards in `folder` against the reference."""
    shards = reference.shards(records, seed, epoch, shard_count)
    entries = reference.shard_entries(shards, extension)
    manifest = json.loads((folder / "_manifest.json").read_bytes())
    heading = [manifest[field] for field in ("order", "seed", "epoch", "records")]
    assert heading == ["eshuf-order-1", str(seed), epoch, len(records)]
    assert [
        {field: entry[field] for field in entries[0]} for entry in manifest["shards"]
    ] == entries
    assert {path.name for path in folder.glob("shard-*")} == {entry["name"] for entry in entries}
    for entry, shard in zip(entries, shards, strict=True):
        same = (folder / entry["name"]).read_bytes() == b"".join(shard)
        assert same, f"{entry['name']} differs from the reference"


class Eshuf:
    """The command line. Keyword options go to `subprocess`."""

    binary = BINARY

    def __init__(self, **environment):
        inherited = {k: v for k, v in os.environ.items() if not k.startswith("ESHUF_")}
        self.environment = inherited | environment

    def start(self, *arguments, under=(), **options):
        """Starts a command, perhaps `under` another such as prlimit."""
        defaults = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "env": self.environment}
        command = [*under, self.binary, *arguments]
        return subprocess.Popen(list(map(str, command)), **defaults | options)

    def attempt(self, *arguments, input=b"", **options):
        """Runs a command to its end, whatever that is."""
        with self.start(*arguments, **{"stdin": subprocess.PIPE} | options) as process:
            try:
                stdout, stderr = process.communicate(input, timeout=PATIENCE_S)
            finally:
                process.kill()
        errors = stderr.decode(errors="replace")
        assert "Sanitizer" not in errors, errors
        return subprocess.CompletedProcess(process.args, process.returncode, stdout, errors)

    def run(self, *arguments, **options):
        """The standard output of a command that must succeed."""
        result = self.attempt(*arguments, **options)
        assert result.returncode == 0, f"{result.args}: {result.stderr}"
        return result.stdout

    def json(self, *arguments, **options):
        return json.loads(self.run(*arguments, "--json", **options))

    def copies_not_good(self, job):
        """How many of the job's copies `verify` finds bad, or cannot check."""
        result = self.json("verify", job)
        return result["copies_bad"] + result["copies_unchecked"]

    def fail(self, *arguments, **options):
        """The standard error of a command that must fail, but not by a signal."""
        result = self.attempt(*arguments, **options)
        assert result.returncode > 0, f"{result.args} gave {result.returncode}: {result.stderr}"
        return result.stderr


class Process:
    """One process of a cluster, from an entry of `cluster status --json`."""

    def __init__(self, entry):
        self.name, self.pid, self.address = entry["name"], entry["pid"], entry["address"]
        self.dir = Path(entry["dir"])
        self._start = self._start_of_pid()

    def _start_of_pid(self):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            return Path(f"/proc/{self.pid}/stat").read_bytes().rpartition(b")")[2].split()[19]
        return None

    def _status(self):
        """The fields of /proc/PID/status; none if the process is gone, even if its id is in use
        again, which on a busy machine takes seconds."""
        if self._start is None or self._start != self._start_of_pid():
            return {}
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            lines = Path(f"/proc/{self.pid}/status").read_text().splitlines()
            return {name: value.strip() for name, value in (x.split(":", 1) for x in lines)}
        return {}

    def alive(self):
        status = self._status()
        return bool(status) and (status["State"][0] not in "ZX" or status["Threads"] != "1")

    def peak_rss_bytes(self):
        return 1024 * int(self._status()["VmHWM"].split()[0])

    def marks(self):
        """The withdrawals and drains that a worker has recorded. They arrive a few at a time."""
        path = self.dir / "revoked"
        return path.stat().st_size // 64 if path.exists() else 0

    def _signal(self, number):
        assert self.alive(), f"{self.name} is not running"
        os.kill(self.pid, number)

    def kill(self):
        self._signal(signal.SIGKILL)
        wait_until(lambda: not self.alive(), f"{self.name} is dead")

    def pause(self):
        self._signal(signal.SIGSTOP)
        wait_until(lambda: self._status()["State"][0] == "T", f"{self.name} is paused")

    def resume(self):
        self._signal(signal.SIGCONT)

    def wipe(self):
        """Kills the process and empties its folder."""
        if self.alive():
            self.kill()
        shutil.rmtree(self.dir)
        self.dir.mkdir()


class Cluster(Eshuf):
    """The command line of a local cluster's administrator, and that cluster's processes."""

    def __init__(self, folder, **flags):
        super().__init__()
        self.folder = folder
        self.flags = [f"--{name.replace('_', '-')}={value}" for name, value in flags.items()]
        self.workers, self.coordinators, self.etcd = [], [], []

    def up(self):
        """Starts the cluster, or whichever of its processes are down."""
        status = self.json("cluster", "up", "--dir", self.folder, *self.flags)
        self.url, self.token = status["url"], status["token"]
        self.environment |= {"ESHUF_URL": self.url, "ESHUF_TOKEN": self.token}
        self.workers, self.coordinators, self.etcd = (
            [Process(entry) for entry in status[role]]
            for role in ("workers", "coordinators", "etcd")
        )

    def down(self):
        """Stops the cluster, and fails if a process of it broke a CHECK or a sanitizer's rule."""
        processes = self.workers + self.coordinators + self.etcd
        for process in filter(Process.alive, processes):
            process.resume()
        try:
            self.run("cluster", "down", "--dir", self.folder)
        finally:
            left = list(filter(Process.alive, processes))
            for process in left:
                process.kill()
        assert not left, f"{[process.name for process in left]} outlived `cluster down`"
        for log in self.folder.rglob("*log"):
            text = log.read_text(errors="replace") if log.is_file() else ""
            for mark in ("Sanitizer", "runtime error:", "CHECK"):
                assert mark not in text, f"{log}: {text[-6000:]}"

    def shuffle(self, *arguments):
        """Submits a job and returns its name once it is committed."""
        status = self.json("submit", *arguments, "--wait")
        assert status["state"] == "committed"
        return status["job"]

    def request(self, method, target, body=None, headers=None):
        """One HTTP request, following no redirect. `target` is a path of the API or a whole URL.

        `headers` replace the administrator's token. Returns the response, with its bytes in `body`.
        """
        url = urllib.parse.urlsplit(urllib.parse.urljoin(self.url.split(",")[0], target))
        headers = {"Authorization": f"Bearer {self.token}"} if headers is None else headers
        connection = http.client.HTTPConnection(url.netloc, timeout=PATIENCE_S)
        with contextlib.closing(connection):
            path = url._replace(scheme="", netloc="").geturl()
            connection.request(method, path, None if body is None else json.dumps(body), headers)
            response = connection.getresponse()
            response.body = response.read()
        return response


class Team(Eshuf):
    """The command line of a token's holder."""

    def __init__(self, cluster, name, token):
        super().__init__(ESHUF_URL=cluster.url, ESHUF_TOKEN=token)
        self.cluster, self.name, self.token = cluster, name, token

    def request(self, method, target, body=None):
        return self.cluster.request(method, target, body, {"Authorization": f"Bearer {self.token}"})

    def shuffle(self, dataset, seed=1):
        return self.json("submit", dataset, "--seed", seed, "--wait")["job"]

    def datasets(self):
        return [dataset["name"] for dataset in self.json("dataset", "list")["datasets"]]


def add_team(cluster, name):
    return Team(cluster, name, cluster.json("team", "add", name)["token"])
