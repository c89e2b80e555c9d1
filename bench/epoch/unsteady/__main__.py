"""Times a first job on unsteady fleets of real nodes, against the ideal. Needs root, ip and tc.

Each run has a new cluster on this machine, in which every worker has a capped link of its own. The
ideal is the time in which the links that are there move each byte once, and each lost byte once
more. Every epoch is read back and checked. The last line is the worst ratio to the ideal.

`fullest_for_its_link` is the most that a machine holds of the dataset, for its share of all links'
speed. No job on a cache can come nearer to the ideal than that.

Bytes sent, read and written are the workers' up to the commit, for each byte of records. All copies
and the last byte are timed from the submit; faults end at the commit, but the caps stay. Files lie
in memory, so disks are never slow.

The preset `full` needs 12 cores and about 45 GB. `small` needs 4 cores and 4 GB, or 4.5 for a
cache. Its workers have room for their whole share. With --memory 32MB they have not.

A dataset is `stored` in three copies, `cached` from files that all machines see, or `cached-s3`
from a MinIO. Only the last costs the links, and so the ideal, when a lost block is read again.

A fleet is NAME or NAME:N. These are the names, with the default of N:
"""

import argparse
import itertools
import json
import os
import pickle
import secrets
import subprocess
import sys
import tempfile
from pathlib import Path

from bench.common import report
from bench.common.workload import BUILD, ROOT
from bench.epoch.unsteady import fleets, network

PRESETS: dict[str, dict[str, object]] = {
    "full": {"workers": 48, "memory": "96MB", "mb_each": 240, "mbit": 40, "timeout": 300},
    "small": {"workers": 16, "memory": "96MB", "mb_each": 40, "mbit": 16, "timeout": 130},
}


# The kernel ends every process of the namespaces with the first, and that one with its parent.
ALONE = ["setpriv", "--pdeathsig=KILL", "unshare", "--net", "--pid", "--kill-child", "--mount-proc"]


def fleet(text: str) -> str:
    try:
        fleets.plan(text, fleets.Setting(8, 1, 1, 1, 1))
    except KeyError as error:
        raise ValueError(text) from error
    return text


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python -m bench.epoch.unsteady",
        description=f"{__doc__}\n{fleets.describe()}",
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    add("fleets", nargs="*", type=fleet, default=["both"], metavar="FLEET")
    add("--eshuf", nargs="+", type=Path, default=[BUILD / "eshuf"], help="several take turns")
    add("--seeds", nargs="+", type=int, default=[1], help="of the faults and the order; a run each")
    add(
        "--datasets", nargs="+", choices=["stored", "cached", "cached-s3"], help="default: by fleet"
    )
    add("--queues", nargs="+", choices=network.QUEUES, default=["fair"], help="of the links")
    add("--sizes", choices=["lognormal", "heavy"], default="lognormal", help="heavy: very uneven")
    add("--corpus", type=Path, help="whose lines replace random bytes; the ideal stays the same")
    add("--record-bytes-max", type=int, default=2_000_000)
    add("--preset", choices=PRESETS, default="full", help="sets the next five defaults")
    add("--workers", type=int)
    add("--memory", help="of each worker")
    add("--mb-each", type=float, help="of data, for each worker")
    add("--mbit", type=float, help="of a usual link, each way")
    add("--timeout", type=float, help="seconds after which a job counts as never ending")
    add("--spinners", type=int, default=4, help="for each core, in the fleet `busy`")
    add("--cap-load", action="store_true", help="also for a stored dataset, as for a cache")
    add("--load-only", action="store_true", help="no job; the ratio is of the fullest link's share")
    add("--quick", action="store_true", help="lift the caps at the commit, and time nothing later")
    add("--export", action="store_true", help="the ratio is of load, job and export to a MinIO")
    add("--one-command", action="store_true", help="with --export: by `shuffle --cluster`")
    add("--shards", type=int, default=16)
    add("--trainers", type=int, default=0, help="that resume on another epoch during the job")
    add("--kill-driver", type=float, metavar="N", help="the job's coordinator, after N ideals")
    add("--logs", type=Path, help="keep the nodes' logs and each link's bytes a second here")
    add("--json", action="store_true", help="print each run's figures as a line of JSON")
    add("--dir", type=Path, default=Path("/dev/shm"), help="under which a private tmpfs is mounted")
    add("--data-seed", type=int, default=secrets.randbits(32))
    add("--data-tool", type=Path, default=BUILD / "eshuf-bench-data")
    add("--minio", type=Path, default=Path(sys.executable).with_name("minio"))
    parser.set_defaults(content="random", files=64, uneven=False)
    parser.set_defaults(**PRESETS[parser.parse_known_args()[0].preset])
    args = parser.parse_args()
    if args.export and args.datasets != ["cached-s3"]:
        parser.error("--export needs --datasets cached-s3")
    if args.one_command and not args.export:
        parser.error("--one-command needs --export")
    return args


def run_alone(args: argparse.Namespace) -> report.Figures:
    """In namespaces of its own, so that nothing outlives it and several can run at once."""
    with tempfile.TemporaryDirectory("", "eshuf-bench-", args.dir) as folder:
        own = {"dir": Path(folder), "logs": args.logs or Path(folder)}
        answer = subprocess.check_output(
            [*ALONE, sys.executable, "-m", "bench.epoch.unsteady.trial"],
            input=pickle.dumps(argparse.Namespace(**vars(args) | own)),
            env=os.environ | {"PYTHONPATH": f"{ROOT}:{ROOT}/python"},
        )
    return dict(json.loads(answer))


def main() -> None:
    args = parse_arguments()
    ratios = []
    for seed, fleet, queue in itertools.product(args.seeds, args.fleets, args.queues):
        datasets = args.datasets or [fleets.DEFAULT_DATASETS.get(fleet.split(":")[0], "stored")]
        for dataset, (turn, program) in itertools.product(datasets, enumerate(args.eshuf)):
            case = {"fleet": fleet, "dataset": dataset, "queue": queue, "seed": seed}
            name = "-".join(map(str, case.values())) + f"-program{turn}" * (len(args.eshuf) > 1)
            paths = {"eshuf": program.resolve(), "logs": args.logs and args.logs.resolve() / name}
            paths |= {key: vars(args)[key].resolve() for key in ("dir", "data_tool", "minio")}
            figures = run_alone(argparse.Namespace(**vars(args) | case | paths))
            ratios.append(figures["times_the_ideal"])
            if args.json:
                print(json.dumps(case | {"eshuf": str(program)} | figures), flush=True)
            else:
                print(f"{name}: {report.one_line(figures, digits=3)}", flush=True)
    print(f"{max(ratios):.2f}")


if __name__ == "__main__":
    main()
