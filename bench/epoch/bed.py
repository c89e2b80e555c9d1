"""Times epochs of several builds of eshuf in turn on a test bed of real machines. Needs root.

Run it on every machine at once, with the same arguments but for --index. The first three hosts hold
the metadata, and the first prints the results. Beside those, each --bed needs these machines:

  tenth  16 of 4 cores, with links capped at 1 Gbit/s and disks at 150 MiB/s
  deep   60 of 2 cores, with links capped at 312 Mbit/s and disks at 80 MiB/s
  small  100 of 4 cores, without caps; this is the 800-worker bed

You cap them by other means. To load before that, run it with --runs 0, and then with --loaded.

Every shard is read back and compared with its manifest, and all builds must give the same manifest
for a seed. Bytes sent, read and written are the kernels' counts up to the commit, for each byte of
records. The roofline is the longer of the times that links and disks need at their caps.

With caps, each job is followed by a table of where its time went. --samples keeps the counters.

For tuning, --ways without a value skips the spares and the reading, and compares only manifests.
"""

import argparse
import json
import os
import secrets
import shutil
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, nullcontext
from dataclasses import dataclass, field
from functools import partial
from itertools import islice
from pathlib import Path
from typing import Any

from bench.common import report, workload
from bench.common.machines import Machines
from bench.epoch import bed_machine, timeline
from bench.epoch.bed_machine import METADATA_HOSTS
from bench.epoch.bed_reading import WAYS, Share
from bench.epoch.cluster import Cluster

GENERATED = {"random": ("lognormal", 300), "tiny": ("tiny", 8)}  # Sizes, and their mean.
FILES_EACH = 8

BEDS: dict[str, dict[str, object]] = {
    "tenth": {"bytes": 2.4e9, "memory": "2560MB", "cache_bytes": 3.5e9}
    | {"link_mbit": 1000, "disk_mib": 150},
    "deep": {"bytes": 2e9, "memory": "256MB", "cache_bytes": 6e8, "racks": 10}
    | {"link_mbit": 312, "disk_mib": 80},
    "small": {"bytes": 480e6, "memory": "64MB", "cache_bytes": 0, "workers": 8, "jobs": 3},
}

# A link also carries a label of 6 bytes for each record, and the headers of frames and packets.
WIRE_BYTES_FOR_EACH = 1.03


def make_input(args: argparse.Namespace, size: float, folder: Path, part: str) -> list[str]:
    """Writes this machine's share, and returns the flags that load it."""
    if args.data in GENERATED:
        sizes, mean = GENERATED[args.data]
        records = int(size / mean) * int(part.split("/")[1])
        shape = {"records": records, "content": "random", "sizes": sizes, "files": FILES_EACH}
        workload.Workload(argparse.Namespace(**vars(args) | shape)).generate(folder, part)
        return []
    # Records are compressed one by one, so repeating a sample gives no build an advantage.
    path, _, format_name = args.data.partition(":")
    sample = Path(path).resolve()
    for copy in range(round(size / sample.stat().st_size)):
        shutil.copyfile(sample, folder / f"{copy:04}{sample.suffix}")
    # Parts with the same records are refused, so each has another number of the first ones too.
    count = int(part.split("/")[0]) + 1
    with sample.open("rb") as file:
        width = format_name.partition(":")[2]
        first = file.read(count * int(width)) if width else b"".join(islice(file, count))
    (folder / f"first{sample.suffix}").write_bytes(first)
    return workload.option("--format", format_name or None)


def add_dataset(cluster: Cluster, name: str, arguments: list[str]) -> None:
    if arguments:
        cluster.call("dataset", "add", name, *arguments)


def new_team(cluster: Cluster, dataset: str = "data") -> Cluster:
    """One with which the dataset is shared."""
    name = f"bench-{workload.fresh_seed()}"
    token = json.loads(cluster.call("team", "add", name, "--json"))["token"]
    cluster.call("share", "dataset", dataset, name)
    return Cluster(cluster.program, cluster.environment | {"ESHUF_TOKEN": token})


def small_job(team: Cluster, after_seconds: float) -> tuple[str, float]:
    """Returns it, with its seconds."""
    time.sleep(after_seconds)
    start = time.monotonic()
    return team.shuffle("admin/small", workload.fresh_seed(), None), time.monotonic() - start


@dataclass
class Bed:
    args: argparse.Namespace
    machines: Machines
    data_bytes: int = 0
    manifests: dict[str, Any] = field(default_factory=dict)  # By seed.

    @property
    def worker_index(self) -> int:
        return self.machines.index - METADATA_HOSTS

    @property
    def worker_count(self) -> int:
        return len(self.machines.addresses) - METADATA_HOSTS

    def small_cache(self) -> AbstractContextManager[object]:
        if not self.args.cache_bytes or self.worker_index < 0:
            return nullcontext()
        return bed_machine.take_memory(int(self.args.cache_bytes))

    def timed(self, work: Callable[[], Any]) -> tuple[Any, report.Figures]:
        """All machines call `work`. Returns the first one's result, and what all of it cost."""
        self.machines.gather()
        before, start = bed_machine.counters(self.args), time.monotonic()
        result = self.machines.gather(work())[0]
        seconds, after = time.monotonic() - start, bed_machine.counters(self.args)
        used = self.machines.gather({name: after[name] - before[name] for name in after})
        totals = {name: sum(each[name] for each in used[METADATA_HOSTS:]) for name in after}
        return result, {"seconds": seconds} | totals

    def for_each_byte(self, used: report.Figures, jobs: int = 1) -> report.Figures:
        data_bytes = jobs * self.data_bytes
        figures = {name: used[name] / data_bytes for name in ("sent", "read", "written")}
        return {
            "seconds": used["seconds"] / jobs,
            "cpu_a_gb": 1e9 * used["cpu"] / data_bytes,
        } | figures

    def own_part(self, size: float, folder: Path) -> list[str]:
        """The arguments with which this machine adds to a dataset, if it does."""
        if self.worker_index < 0:
            return []
        folder.mkdir()
        part = f"{self.worker_index}/{self.worker_count}"
        return [str(folder), "--part", part, *make_input(self.args, size, folder, part)]

    def load(self, then_kill: bool = False) -> Iterator[tuple[str, report.Figures]]:
        args = self.args
        with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
            if args.cache_of:
                large = [args.cache_of, "--cache"] * self.machines.first
            else:
                large = self.own_part(args.bytes, Path(folder, "data"))
            small = self.own_part(args.bytes / 100, Path(folder, "small")) if args.beside else []
            for name in args.programs:
                with bed_machine.running(args, self.machines, name) as cluster:
                    _, used = self.timed(partial(add_dataset, cluster, "data", large))
                    listed = json.loads(cluster.call("dataset", "list", "--json"))
                    self.data_bytes = self.machines.gather(listed["datasets"][0]["bytes"])[0]
                    add_dataset(cluster, "small", small)
                    if then_kill:
                        cluster.kill()
                    yield f"{name}, load", self.for_each_byte(used)

    def read_back(self, cluster: Cluster, job: str, seed: str) -> report.Figures:
        manifest = self.machines.gather(
            self.machines.first and cluster.call("manifest", job).decode()
        )[0]
        if self.manifests.setdefault(seed, manifest) != manifest:
            raise RuntimeError(f"two builds gave different manifests for seed {seed}")
        shards = json.loads(manifest)["shards"]
        python_path = self.args.python_paths.get(cluster.program, workload.ROOT / "python")
        share = Share(
            cluster,
            job,
            shards,
            self.worker_index,
            self.worker_count,
            python_path,
            self.machines.gather,
        )
        figures: report.Figures = {}
        for way in self.args.ways:
            if figures and self.args.cache_bytes:
                bed_machine.drop_page_cache()
            takes_part = self.worker_index >= 0 or way == "python_in_step"
            _, used = self.timed(partial(WAYS[way], share) if takes_part else bool)
            figures[f"{way}_seconds"] = used["seconds"]
            figures[f"{way}_cpu_a_gb"] = 1e9 * used["cpu"] / self.data_bytes
        return figures

    def submit(self, cluster: Cluster, seed: str) -> str:
        """Of several jobs at once, all but the last to commit are removed, to leave disk for it."""
        committed: list[str] = []

        def shuffle(epoch: int) -> None:
            team = cluster if self.args.one_team or self.args.at_once == 1 else new_team(cluster)
            request = ["admin/data", "--seed", f"{seed}-{epoch}", "--wait", "--json"]
            committed.append(job := json.loads(team.call("submit", *request))["job"])
            if len(committed) < self.args.at_once:
                cluster.call("rm", job)

        with ThreadPoolExecutor(self.args.at_once) as pool:
            list(pool.map(shuffle, range(self.args.at_once)))
        return committed[-1]

    def submit_beside(
        self, teams: list[Cluster], cluster: Cluster, seed: str
    ) -> tuple[str, list[tuple[str, float]]]:
        """Each of the teams submits a small job meanwhile."""
        starts = [self.args.beside_over * turn / len(teams) for turn in range(len(teams))]
        with ThreadPoolExecutor(len(teams) + 1) as pool:
            small = pool.map(small_job, teams, starts)
            return self.submit(cluster, seed), list(small)

    def stored_bytes(self, name: str) -> int:
        return sum(self.machines.gather(bed_machine.blob_bytes(self.args.dir / name)))

    def roofline(self, dataset_bytes: float) -> report.Figures:
        """A machine reads its share, sends all but its own part of that, and writes as much."""
        share = dataset_bytes / self.worker_count
        sent = WIRE_BYTES_FOR_EACH * share * (1 - 1 / self.worker_count)
        link_seconds = sent / (self.args.link_mbit * 1e6 / 8)
        return {"roofline_seconds": max(link_seconds, share / (self.args.disk_mib * 2**20))}

    def show_timeline(self, title: str, samples: list[report.Figures]) -> None:
        args, machines = self.args, self.machines.collect(samples)[METADATA_HOSTS:]
        cores = self.machines.collect(os.cpu_count())
        if machines and args.samples:
            (args.samples / f"{title}.json").write_text(json.dumps(machines))
        if machines and args.link_mbit:
            caps = timeline.Caps(args.link_mbit * 1e6 / 8, args.disk_mib * 2**20, cores[-1])
            print(title, timeline.table(machines, caps), sep="\n", file=sys.stderr, flush=True)

    def epoch(self, name: str, cluster: Cluster, seed: str) -> report.Figures:
        first, stored_before = self.machines.first, self.stored_bytes(name)
        one_copy = self.args.cache_of or self.args.copies == 1
        dataset_bytes = stored_before / (1 if one_copy else self.args.copies + 1)
        teams = [new_team(cluster, "small") for _ in range(first * self.args.beside)]
        if self.args.cache_bytes:
            bed_machine.drop_page_cache()
        self.machines.gather()
        with timeline.sampling(partial(bed_machine.counters, self.args)) as samples:
            work = partial(self.submit_beside, teams, cluster, seed) if first else bool
            (job, small), used = self.timed(work)
        self.show_timeline(f"{name}-{seed}", samples)
        figures = self.for_each_byte(used, self.args.at_once)
        if small:
            figures["slowest_small_seconds"] = max(seconds for _, seconds in small)
            dataset_bytes *= (100 + len(small)) / 101
        for other, _ in small[self.machines.index :: len(self.machines.addresses)]:
            if self.args.ways:
                cluster.call("verify", other)
            cluster.call("rm", other)
        if self.args.link_mbit:
            figures |= self.roofline(dataset_bytes)
        if self.args.ways and b"--all-copies" in cluster.call("wait", "--help"):
            _, later = self.timed(lambda: first and bool(cluster.call("wait", job, "--all-copies")))
            figures["all_copies_seconds"] = used["seconds"] + later["seconds"]
        figures["stored"] = self.stored_bytes(name) / self.data_bytes
        figures |= self.read_back(cluster, job, seed if self.args.at_once == 1 else job)
        if first:
            figures["peak_rss_mb"] = max(w["peak_rss_bytes"] for w in cluster.workers()) / 1e6
            cluster.call("rm", job)
        self.machines.gather()
        while self.stored_bytes(name) > stored_before + 0.05 * self.data_bytes:
            time.sleep(0.5)
        time.sleep(self.args.rest)
        return figures

    def round(self) -> Iterator[tuple[str, report.Figures]]:
        seeds = self.machines.gather([workload.fresh_seed() for _ in range(self.args.jobs)])[0]
        for name in self.args.programs:
            with bed_machine.running(self.args, self.machines, name) as cluster:
                for number, seed in enumerate(seeds):
                    which = "later job" if number else "first job"
                    yield f"{name}, {which}", self.epoch(name, cluster, seed)


def parse_arguments(parser: argparse.ArgumentParser, **defaults: object) -> argparse.Namespace:
    workload.add_arguments(parser)
    parser.set_defaults(dir=Path("/var/tmp/eshuf-bed"))
    parser.add_argument("--hosts", required=True, help="all machines, with commas")
    parser.add_argument("--index", type=int, required=True, help="this machine's place in them")
    parser.add_argument("--interface", default="eth0", help="by which it reaches the others")
    parser.add_argument("--programs", nargs="+", required=True, metavar="NAME=PATH")
    parser.add_argument("--data", default="random", help="random, tiny, or SAMPLE[:fixed:BYTES]")
    parser.add_argument("--bed", choices=BEDS, default="tenth", help="sets the next defaults")
    parser.add_argument("--link-mbit", type=float, help="the cap of each link, for the roofline")
    parser.add_argument("--disk-mib", type=float, help="the cap of each disk, each way")
    parser.add_argument("--samples", type=Path, help="a folder for all machines' counters")
    parser.add_argument("--racks", type=int, help="among which the machines are dealt out")
    parser.add_argument("--copies", type=int, default=2, help="as for `eshuf node`")
    parser.add_argument("--bytes", type=float, help="of data on each machine")
    parser.add_argument("--workers", type=int, default=1, help="on each machine")
    parser.add_argument("--memory", help="of each worker")
    parser.add_argument("--node-flags", default="", help="more flags of `eshuf node`")
    parser.add_argument("--cache-bytes", type=float, help="for workers and cold cache; 0: warm")
    parser.add_argument("--jobs", type=int, default=1, help="one after another, in each turn")
    parser.add_argument("--at-once", type=int, default=1, help="teams that submit a job together")
    parser.add_argument("--one-team", action="store_true", help="one team submits all those")
    parser.add_argument("--rest", type=float, default=3, help="seconds before each job")
    parser.add_argument("--loaded", type=int, help="keep an earlier run's dataset of so many bytes")
    parser.add_argument("--ways", nargs="*", choices=WAYS, default=["cat"], help="to read back")
    parser.add_argument("--cache-of", metavar="URL", help="cache those objects in place of --data")
    parser.add_argument("--beside", type=int, default=0, help="jobs of a hundredth of the size")
    parser.add_argument("--beside-over", type=float, default=45, help="seconds in which those come")
    parser.add_argument(
        "--python-paths", nargs="+", default=[], metavar="NAME=PATH", help="if not this tree's"
    )
    parser.set_defaults(**BEDS[parser.parse_known_args()[0].bed] | defaults)
    args = parser.parse_args()
    args.programs = {n: Path(p).resolve() for n, p in (x.split("=") for x in args.programs)}
    paths = (each.split("=") for each in args.python_paths)
    args.python_paths = {args.programs[name]: Path(path) for name, path in paths}
    return args


def meet(args: argparse.Namespace) -> Machines:
    """The machines agree on the data, and unless it is loaded, on a new cluster's secret."""
    machines = Machines(args.hosts.split(","), args.index)
    args.data_seed, secret = machines.gather([args.data_seed, secrets.token_hex(32)])[0]
    if not args.loaded:
        shutil.rmtree(args.dir, ignore_errors=True)
        args.dir.mkdir(mode=0o700)
        (args.dir / "secret").touch(0o600)
        (args.dir / "secret").write_text(secret)
    return machines


def prepare(args: argparse.Namespace) -> tuple[Bed, dict[str, list[report.Figures]]]:
    """A bed with its dataset loaded, and what the load cost."""
    bed = Bed(args, meet(args), args.loaded or 0)
    return bed, {} if args.loaded else report.repeat(0, 1, bed.load)


def main() -> None:
    args = parse_arguments(
        argparse.ArgumentParser(
            description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
        )
    )
    bed, runs = prepare(args)
    with bed.small_cache():
        runs |= report.repeat(0, args.runs, bed.round)
    if bed.machines.first and args.ways:
        report.summarise(runs, bed.data_bytes, args.json)


if __name__ == "__main__":
    main()
