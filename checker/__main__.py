"""Loads the cluster in ESHUF_URL while you make it fail, and checks what its clients saw."""

import argparse
import os
import signal
import sys
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from checker import history, load, promises
from checker.administrator import Administrator
from checker.client import Client
from checker.counts import counts
from checker.facts import History
from checker.gate import BEGUN, END, GO_ON, HELD, HOLD
from checker.patience import Patience
from checker.storage import Storage


def _admin(args: argparse.Namespace) -> Client:
    return Client(args.eshuf, os.environ["ESHUF_URL"].split(","), os.environ["ESHUF_TOKEN"])


def _administrator(args: argparse.Namespace) -> Administrator:
    patience = Patience()
    patience.allow(args.patience)
    return Administrator(_admin(args), history.Recorder(args.history), patience)


def _say(text: str) -> None:
    print(text, file=sys.stderr, flush=True)


def run(args: argparse.Namespace) -> None:
    if args.ranks and not args.export:
        sys.exit("--ranks needs --export, as a place for its files")
    admin = _admin(args)
    client, clients = map(int, args.client.split("/"))
    shape = load.Shape(
        teams=range(client, args.teams, clients),
        largest_bytes=int(args.largest_mb * 1e6),
        readers=args.readers,
        pause_seconds=args.pause,
        seed=args.seed,
        patience_seconds=args.patience,
        storage=Storage(*args.export) if args.export else None,
        export_bytes=int(args.export_mb * 1e6),
        sources=Storage(*args.cache) if args.cache else None,
        ranks=args.ranks,
        unheld=True,
    )
    signal.pthread_sigmask(signal.SIG_BLOCK, {END, HOLD, GO_ON})
    with load.running(admin, history.Recorder(args.history), shape):
        _say(BEGUN)
        end = time.monotonic() + args.seconds
        while got := signal.sigtimedwait({END, HOLD, GO_ON}, max(0, end - time.monotonic())):
            if got.si_signo == END:
                break
            if got.si_signo == HOLD:
                admin.gate.close()
                _say(HELD)
            else:
                admin.gate.open()


def drain(args: argparse.Namespace) -> None:
    sys.exit(not _administrator(args).drain(args.machines))


def backup(args: argparse.Namespace) -> None:
    sys.exit(not _administrator(args).back_up(args.file))


def loss(args: argparse.Namespace) -> None:
    _administrator(args).note_loss()


def restore(args: argparse.Namespace) -> None:
    sys.exit(not _administrator(args).restore(args.file))


def disk(args: argparse.Namespace) -> None:
    _administrator(args).wait_for_empty_disks(args.folder)


def fault(args: argparse.Namespace) -> None:
    history.Recorder(args.history).note_fault(args.name, args.at, args.clock_error)


def check(args: argparse.Namespace) -> None:
    seen = History(history.load(args.histories))
    with ProcessPoolExecutor(args.processes) as pool:
        violations = promises.violations(seen, partial(pool.map, chunksize=16))
    for violation in violations:
        print(f"promise {violation.promise}: {violation.what}: {violation.event}")
    for name, count in (counts(seen) | {"violations": len(violations)}).items():
        print(f"{name:<56}{count:>16,}")
    if violations or not seen.jobs:
        sys.exit(1)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m checker", description=__doc__)
    commands = parser.add_subparsers(required=True)

    def recording(
        action: Callable[[argparse.Namespace], None], text: str
    ) -> argparse.ArgumentParser:
        command = commands.add_parser(action.__name__, help=text)
        command.set_defaults(action=action)
        command.add_argument("history", type=Path)
        command.add_argument("--eshuf", type=Path, default="eshuf")
        command.add_argument("--patience", type=float, default=300, help="seconds to finish in")
        return command

    command = recording(run, "add teams, run their load and record it")
    command.epilog = "SIGUSR2 holds back most requests, and SIGCONT lets them go on."
    command.add_argument("--seconds", type=float, default=60, help="for faults; SIGUSR1 ends it")
    command.add_argument("--teams", type=int, default=30, help="on all client machines together")
    command.add_argument("--client", default="0/1", metavar="I/N", help="this one, of N machines")
    command.add_argument("--largest-mb", type=float, default=100, help="team n has 1/n of this")
    command.add_argument("--readers", type=int, default=1, help="for each team")
    command.add_argument("--pause", type=float, default=0.1, help="seconds between their reads")
    command.add_argument("--seed", type=int, default=0)
    command.add_argument(
        "--export",
        nargs=2,
        metavar=("ROOT", "URL"),
        help="a folder or bucket, and where to read and write it",
    )
    command.add_argument("--export-mb", type=float, default=3, help="the size of an export")
    command.add_argument(
        "--cache",
        nargs=2,
        metavar=("ROOT", "URL"),
        help="as --export; all datasets are caches of files there",
    )
    command.add_argument("--ranks", type=int, default=0, help="to train with; needs --export")

    command = recording(drain, "drain machines; success means that they can be stopped for good")
    command.add_argument("machines", nargs="+")
    recording(backup, "back up the metadata").add_argument("file", type=Path)
    recording(loss, "note that all metadata hosts are down, and will come back empty")
    recording(restore, "restore it").add_argument("file", type=Path)
    command = recording(disk, "after a run, wait until this machine's workers hold nothing")
    command.add_argument("folder", type=Path)

    command = commands.add_parser("fault", help="note a fault, to be counted")
    command.set_defaults(action=fault)
    command.add_argument("history", type=Path)
    command.add_argument("name")
    command.add_argument("--at", type=float, default=history.now(), help="Unix seconds")
    command.add_argument("--clock-error", type=float, default=0, help="seconds, if it sets a clock")

    command = commands.add_parser("check", help="check histories together, and print counts")
    command.set_defaults(action=check)
    command.add_argument("histories", type=Path, nargs="+")
    command.add_argument("--processes", type=int, default=4)

    args = parser.parse_args()
    args.action(args)


main()
