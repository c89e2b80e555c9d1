"""Times many teams at once, on a cluster that it starts here or on the one in ESHUF_URL.

mix   Team k has a dataset of 1/k^EXPONENT of --records, and submits two seeds; one team sweeps
      more. Trainers read the largest team's last epoch meanwhile.
full  Every team submits the largest dataset at once, and each epoch is checked and removed.
queues  --teams teams each keep --queue jobs of --records waiting, while one more team submits
      single jobs of half that size. Equal sharing would slow those by the number of teams.
load  Adds one machine's share of the datasets to an existing cluster. Give every command the same
      data options, --data-seed included.
"""

import argparse
import math
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from bench.common import report, workload
from bench.epoch.cluster import Cluster, local_cluster
from bench.teams.burst import SETTLE_SECONDS, Mix, span_seconds, worker_figures
from bench.teams.crowd import Api, Dataset, Done, Team, team_of
from bench.teams.queues import Queues


def datasets_of(args: argparse.Namespace) -> list[Dataset]:
    largest = Dataset.of(args, args.records, args.dataset)
    if args.mode == "full":
        return [largest] * int(args.teams)
    if args.mode == "queues":
        return [Dataset.of(args, args.records // 2), *[largest] * int(args.teams)]
    sizes = (math.ceil(args.records / rank**args.exponent) for rank in range(2, args.teams + 1))
    return [largest, *(Dataset.of(args, records) for records in sizes)]


def load(args: argparse.Namespace, cluster: Cluster, machine: int, machines: int) -> None:
    """A dataset comes in parts by its size, and the parts of all are dealt round the machines."""
    dealt = 0
    for dataset in {d.name: d for d in datasets_of(args) if d.name != args.dataset}.values():
        parts = math.ceil(machines * dataset.data.args.records / args.records)
        part, dealt = (machine - dealt) % machines, dealt + parts
        if part < parts:
            with tempfile.TemporaryDirectory("", "eshuf-bench-", args.dir) as folder:
                dataset.data.generate(Path(folder), f"{part}/{parts}")
                cluster.call("dataset", "add", dataset.name, folder, "--part", f"{part}/{parts}")


class Full:
    def __init__(self, args: argparse.Namespace, api: Api, teams: list[Team]) -> None:
        self.args, self.api, self.teams = args, api, teams

    def epoch(self, team: Team) -> Done:
        done = team.shuffle()
        self.api.check(done, self.args.check_bytes)
        self.api.remove(done)
        return done

    def run(self) -> tuple[report.Figures, int]:
        alone = self.epoch(self.teams[0])
        time.sleep(SETTLE_SECONDS)
        with ThreadPoolExecutor(len(self.teams)) as pool:
            jobs = list(pool.map(self.epoch, self.teams))
        time.sleep(SETTLE_SECONDS)
        return {
            "jobs": len(jobs),
            "large_alone_seconds": alone.seconds,
            "first_seconds": min(job.seconds for job in jobs),
            "last_commit_seconds": span_seconds(jobs),
            "commit_to_ideal": span_seconds(jobs) / (alone.seconds * len(jobs)),
        } | worker_figures(self.api.cluster), alone.job["bytes"] * len(jobs)


SCENES: dict[str, type[Mix | Full | Queues]] = {"mix": Mix, "full": Full, "queues": Queues}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    """Those that say what the teams do."""
    parser.add_argument("--dataset", help="the largest one, if it is there under this name")
    parser.add_argument("--teams", type=int, default=30)
    parser.add_argument("--exponent", type=float, default=2)
    parser.add_argument("--rank", type=int, help="every team takes the dataset of this team")
    parser.add_argument("--repeat", type=float, default=1, help="makes each job a mixture")
    parser.add_argument("--seeds", type=int, default=2, help="of each team")
    parser.add_argument("--sweep", type=int, default=12, help="further seeds of the eighth team")
    parser.add_argument("--queue", type=int, default=8, help="of queues: jobs of each busy team")
    parser.add_argument("--small", type=float, default=0.01, help="up to this share of --records")
    parser.add_argument("--spread", type=float, default=0, help="seconds in which small jobs come")
    parser.add_argument("--waves", type=float, default=0, help="seconds between a team's seeds")
    parser.add_argument(
        "--first", action="store_true", help="begin with a burst on the new cluster"
    )
    parser.add_argument("--readers", type=int, default=4)
    parser.add_argument("--read-share", type=float, default=0.1, help="of the readers' top rate")
    parser.add_argument("--check-bytes", type=float, default=3e8, help="of each job, read back")
    parser.add_argument("--each", action="store_true", help="log every job's times")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("mode", choices=["mix", "full", "queues", "load"])
    workload.add_arguments(parser)
    add_arguments(parser)
    parser.add_argument("--existing", action="store_true", help="use ESHUF_URL and ESHUF_TOKEN")
    parser.add_argument("--workers", type=int, default=32)
    parser.add_argument("--memory", default="64MB", help="of each worker")
    parser.add_argument("--part", default="0/1", help="of load: I/N, on machine I of N")
    parser.add_argument("--pause", type=float, default=0, help="seconds before each run")
    parser.set_defaults(files=4, records=8_000_000, copies=None)
    return parser.parse_args()


def main() -> None:
    args = parse_arguments()
    cluster = Cluster(args.eshuf, dict(os.environ))
    if args.mode == "load":
        load(args, cluster, *map(int, args.part.split("/")))
        return
    with ExitStack() as stack:
        if not args.existing:
            folder = stack.enter_context(tempfile.TemporaryDirectory("", "eshuf-bench-", args.dir))
            cluster = stack.enter_context(local_cluster(args, Path(folder)))
            load(args, cluster, 0, 1)
        api = Api(cluster)
        teams = [stack.enter_context(team_of(api, dataset)) for dataset in datasets_of(args)]
        scene = SCENES[args.mode](args, api, teams)
        runs = []
        for _ in range(args.runs):
            report.log_run("ready", {"pause_seconds": args.pause}, warmup=False)
            time.sleep(args.pause)
            figures, total_bytes = scene.run()
            report.log_run(args.mode, figures, warmup=False)
            runs.append(figures)
    report.summarise({args.mode: runs}, total_bytes, args.json)


if __name__ == "__main__":
    main()
