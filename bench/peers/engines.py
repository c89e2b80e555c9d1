"""Starts eshuf, Spark or Ray on several machines. Every machine makes the same calls."""

import argparse
import json
import os
import secrets
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from abc import ABC, abstractmethod
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import pyspark

from bench.common.machines import Machines
from bench.common.wire import connect
from bench.common.workload import Workload
from bench.epoch.cluster import Cluster
from bench.peers import with_ray, with_spark
from bench.peers.sample import Sample

CORES = len(os.sched_getaffinity(0))


def data_of(args: argparse.Namespace) -> Workload:
    return Sample(args) if args.sample else Workload(args)


def wait_until(ready: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 60
    while not ready():
        if time.monotonic() > deadline:
            raise RuntimeError("not every machine has joined")
        time.sleep(0.2)


class Engine(ExitStack, ABC):
    """Leaving it stops what it has started."""

    def __init__(self, args: argparse.Namespace, machines: Machines, files: list[Path]) -> None:
        super().__init__()
        self.args, self.machines, self.files = args, machines, list(map(str, files))
        self.data = data_of(args)
        self.memory_bytes = round(args.memory_gb * 1e9)
        self.folder: Path = args.dir / "engine"
        self.folder.mkdir()
        self.callback(shutil.rmtree, self.folder)

    @abstractmethod
    def start(self, form: str) -> dict[str, float]:
        """Returns the figures of anything that it had to do first."""

    @abstractmethod
    def shuffle(self, seed: str) -> None:
        """On the first machine only."""

    @abstractmethod
    def check_and_remove(self, seed: str) -> None:
        """Raises unless the output has every record once."""

    def serve(self, *words: object) -> None:
        with (self.args.dir / "log").open("a") as log:
            server = subprocess.Popen(
                list(map(str, words)), stdout=log, stderr=log, start_new_session=True
            )
        self.callback(server.wait)
        self.callback(os.killpg, server.pid, signal.SIGTERM)


class Eshuf(Engine):
    """Its form is one large worker with all the memory, or eight small ones.

    The forms cache and in-place have a large worker, and time a first epoch: each run loads the
    files with that flag.
    """

    cluster: Cluster
    job = ""
    load_in_each_run = ""  # The flag for it.

    def start(self, form: str) -> dict[str, float]:
        machines, program = self.machines, self.args.eshuf
        secret = self.folder / "secret"
        secret.touch(mode=0o600)
        secret.write_text(machines.gather(secrets.token_hex(32))[0])
        workers, memory = (8, "64MB") if form == "small" else (1, f"{self.memory_bytes}")
        coordinators = (
            machines.addresses[-3:] if len(machines.addresses) >= 3 else machines.addresses[-1:]
        )
        self.serve(
            *(program, "node", f"--coordinators={','.join(coordinators)}", "--copies=1"),
            *(f"--dir={self.folder}/node", f"--secret-file={secret}", "--plain-http"),
            *(f"--workers={workers}", f"--memory={memory}", f"--machine={machines.address}"),
            *(f"--listen={machines.address}", f"--advertise={machines.address}"),
        )
        token = subprocess.check_output([program, "token", "--secret-file", secret], text=True)
        access = {
            "ESHUF_URL": ",".join(f"http://{host}:7400" for host in coordinators),
            "ESHUF_TOKEN": token.strip(),
        }
        self.cluster = Cluster(program, os.environ | access)
        count = len(machines.addresses)
        wait_until(lambda: self._worker_count() == workers * count)

        if form in ("cache", "in-place"):
            self.load_in_each_run = f"--{form}"
            for file in self.files:  # Workers know a file by its path, size and time.
                os.utime(file, (1e9, 1e9))
            machines.gather()
            return {}
        machines.gather()
        start = time.monotonic()
        own = self.files[len(self.files) * machines.index // count :][: len(self.files) // count]
        self.cluster.call("dataset", "add", f"data-{machines.index}", *own)
        machines.gather()
        return {"load_seconds": time.monotonic() - start}

    def _worker_count(self) -> int:
        return len(json.loads(self.cluster.call("workers", "--json"))["workers"])

    def shuffle(self, seed: str) -> None:
        """A dataset for each machine, since parts with the same records are refused."""
        datasets = [f"data-{index}" for index in range(len(self.machines.addresses))]
        request = ["--seed", seed, "--shards", str(len(self.files)), "--wait", "--json"]
        if self.load_in_each_run:
            datasets = ["data"]
            flags = [self.load_in_each_run, "--allow=links"]
            self.cluster.call("dataset", "add", "data", *self.files, *flags)
            request += ["--no-spare", "--for-export"]
        self.job = json.loads(self.cluster.call("submit", *datasets, *request))["job"]

    def check_and_remove(self, seed: str) -> None:
        machines = self.machines
        job = machines.gather(self.job)[0]
        each = len(self.files) // len(machines.addresses)
        check = partial(self.cluster.check_shard, self.data, job, seed)
        with ThreadPoolExecutor(CORES) as pool:
            found = list(pool.map(check, range(each * machines.index, each * (machines.index + 1))))
        self.data.join_shards(shard for shards in machines.gather(found) for shard in shards)
        if machines.first:
            self.cluster.call("rm", job)
        if machines.first and self.load_in_each_run:
            self.cluster.call("dataset", "rm", "data")


class Peer(Engine):
    """Reads any input file on any machine, and writes output where its task runs."""

    def __init__(self, args: argparse.Namespace, machines: Machines, files: list[Path]) -> None:
        super().__init__(args, machines, files)
        self.output = self.folder / "out"
        self.output.mkdir()
        self.input_sums = self._sums(files[machines.index :: len(machines.addresses)])

    def _sums(self, files: list[Path]) -> list[int]:
        found = self.machines.gather(self.data.check_files(files) if files else {})
        return [sum(part.get(key, 0) for part in found) % 2**64 for key in ("records", "hash_sum")]

    def check_and_remove(self, seed: str) -> None:
        files = [file for file in self.output.iterdir() if file.name[0] not in "._"]
        if self._sums(files) != self.input_sums:
            raise RuntimeError(f"with seed {seed} the output does not have the input's records")
        shutil.rmtree(self.output)
        self.output.mkdir()


class Spark(Peer):
    """Standalone, with one executor a machine. Its form is raw or lz4, for the shuffle's files."""

    def start(self, form: str) -> dict[str, float]:
        machines, home = self.machines, Path(pyspark.__file__).parent
        with_spark.prepare(machines.address)
        os.environ["SPARK_HOME"] = str(home)
        os.environ["SPARK_LOCAL_DIRS"] = str(self.folder / "spill")
        os.environ["SPARK_MASTER_OPTS"] = "-Dspark.master.rest.enabled=false"
        master = f"spark://{machines.addresses[0]}:7077"
        memory = f"{self.memory_bytes // 2**20}m"
        run, deploy = home / "bin/spark-class", "org.apache.spark.deploy"
        if machines.first:
            self.serve(run, f"{deploy}.master.Master", "--host", machines.address)
        connect(machines.addresses[0], 7077).close()
        self.serve(
            *(run, f"{deploy}.worker.Worker", master, "--host", machines.address, "--port", 7078),
            *("--memory", memory, "--cores", CORES, "--work-dir", self.folder / "work"),
        )
        if not machines.first:
            return {}
        cores = CORES * len(machines.addresses)
        settings = {
            "blockManager.port": 7100,
            "cores.max": cores,
            "driver.port": 7090,
            "executor.extraJavaOptions": with_spark.JAVA_OPTIONS,
            "executor.memory": memory,
            "scheduler.minRegisteredResourcesRatio": 1,
            "shuffle.compress": str(form == "lz4").lower(),
            "sql.shuffle.partitions": self.args.partitions_a_core * cores,
            "sql.sources.parallelPartitionDiscovery.threshold": len(self.files),
        }
        self.session = with_spark.open_session(master, self.files, settings)
        self.callback(self.session.stop)
        return {}

    def shuffle(self, seed: str) -> None:
        with_spark.shuffle(self.session, self.files, str(self.output), int(seed))


class Ray(Peer):
    """The memory is its object store's. Its form is pull or push."""

    def start(self, form: str) -> dict[str, float]:
        machines = self.machines
        home = self.enter_context(tempfile.TemporaryDirectory(dir="/tmp"))
        with_ray.prepare(home)
        import ray

        (self.folder / "spill").mkdir()
        head = f"{machines.addresses[0]}:6379"
        role = ["--head", "--include-dashboard=false", f"--temp-dir={home}"]
        if not machines.first:
            connect(machines.addresses[0], 6379).close()
            role = [f"--address={head}"]
        self.serve(
            *(sys.executable, "-m", "ray.scripts.scripts", "start", "--block", *role),
            *("--disable-usage-stats", f"--node-ip-address={machines.address}"),
            *(f"--num-cpus={CORES}", "--num-gpus=0", "--max-worker-port=11000"),
            *("--node-manager-port=6380", "--object-manager-port=6381"),
            f"--object-store-memory={self.memory_bytes}",
            f"--object-spilling-directory={self.folder}/spill",
        )
        connect(machines.address, 6380).close()
        if machines.first:
            self.callback(ray.shutdown)
            wait_until(lambda: self._node_count(head) == len(machines.addresses))
            with_ray.configure(form)
        return {}

    def _node_count(self, head: str) -> int:
        import ray

        if not ray.is_initialized():
            try:
                ray.init(address=head, log_to_driver=False, _node_ip_address=self.machines.address)
            except ConnectionError:  # This machine's node has yet to register.
                return 0
        return len(ray.nodes())

    def shuffle(self, seed: str) -> None:
        with_ray.shuffle(self.files, str(self.output), int(seed))
