"""Loads the cluster in ESHUF_URL while you make it fail, and checks what its clients saw."""

import argparse
import os
import signal
import sys
import threading
from pathlib import Path

from checker import history, load
from checker.client import Client
from checker.promises import History


def run(args: argparse.Namespace) -> None:
    admin = Client(args.eshuf, os.environ["ESHUF_URL"].split(","), os.environ["ESHUF_TOKEN"])
    client, clients = map(int, args.client.split("/"))
    shape = load.Shape(
        teams=range(client, args.teams, clients),
        largest_bytes=int(args.largest_mb * 1e6),
        readers=args.readers,
        pause_seconds=args.pause,
        seed=args.seed,
    )
    faults_are_over = threading.Event()
    signal.signal(signal.SIGUSR1, lambda *_: faults_are_over.set())
    with load.running(admin, history.Recorder(args.history), shape):
        print("The first datasets are in: faults may begin.", file=sys.stderr, flush=True)
        faults_are_over.wait(args.seconds)


def fault(args: argparse.Namespace) -> None:
    history.Recorder(args.history).note_fault(args.name, args.at)


def check(args: argparse.Namespace) -> None:
    seen = History(history.load(args.histories))
    violations = seen.violations()
    for violation in violations:
        print(f"promise {violation.promise}: {violation.what}: {violation.event}")
    for name, count in (seen.counts() | {"violations": len(violations)}).items():
        print(f"{name:<32}{count:>16,}")
    if violations or not seen.jobs:
        sys.exit(1)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m checker", description=__doc__)
    commands = parser.add_subparsers(required=True)

    command = commands.add_parser("run", help="add teams, run their load and record it")
    command.set_defaults(action=run)
    command.add_argument("history", type=Path)
    command.add_argument("--eshuf", type=Path, default="eshuf")
    command.add_argument("--seconds", type=float, default=60, help="for faults; SIGUSR1 ends it")
    command.add_argument("--teams", type=int, default=30, help="on all client machines together")
    command.add_argument("--client", default="0/1", metavar="I/N", help="this one, of N machines")
    command.add_argument("--largest-mb", type=float, default=100, help="team n has 1/n of this")
    command.add_argument("--readers", type=int, default=1, help="for each team")
    command.add_argument("--pause", type=float, default=0.1, help="seconds between their reads")
    command.add_argument("--seed", type=int, default=0)

    command = commands.add_parser("fault", help="note a fault, to be counted")
    command.set_defaults(action=fault)
    command.add_argument("history", type=Path)
    command.add_argument("name")
    command.add_argument("--at", type=float, default=history.now(), help="Unix seconds")

    command = commands.add_parser("check", help="check histories together, and print counts")
    command.set_defaults(action=check)
    command.add_argument("histories", type=Path, nargs="+")

    args = parser.parse_args()
    args.action(args)


main()
