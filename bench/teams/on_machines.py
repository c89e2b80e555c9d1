"""Times the mix of bench.teams.mix on a bed of real machines, for several builds in turn.

It runs as bench.epoch.bed does, and the first machine plays the teams. For the 800-worker bed, give
it 100 machines beside the three for metadata, and --records 100000000 --spread 8. Each of --scenes
is one burst, written as the flags that differ for it, such as "--fault third-paused". A scene may
also be "--queues TEAMS".
"""

import argparse
import os
import shutil
import signal
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext

from bench.common import report
from bench.common.machines import Machines
from bench.epoch import bed, bed_machine
from bench.epoch.bed_machine import METADATA_HOSTS, Node
from bench.faults.on_machines import killed, signal_children, slow_cores
from bench.teams import mix
from bench.teams.burst import Mix
from bench.teams.crowd import Api, team_of
from bench.teams.queues import Queues

PAUSE_SECONDS = 5


def pause(node: Node, role: str) -> None:
    signal_children(node, role, signal.SIGSTOP)
    time.sleep(PAUSE_SECONDS)
    signal_children(node, role, signal.SIGCONT)


def strike(fault: str, node: Node, machines: Machines) -> AbstractContextManager[None]:
    """This machine's part in the fault."""
    worker_index = machines.index - METADATA_HOSTS
    if fault == "dead-and-slow" and worker_index in (0, 1):
        return (killed, slow_cores)[worker_index](node)
    if fault == "third-paused" and worker_index >= 0 and worker_index % 3 == 0:
        pause(node, "worker")
    if fault == "coordinators-paused":
        pause(node, "coordinator")
    return nullcontext()


@contextmanager
def with_fault(args: argparse.Namespace, node: Node, machines: Machines) -> Iterator[None]:
    """Every machine enters it together, and the fault lasts until all have left."""
    machines.gather()
    with ExitStack() as stack, ThreadPoolExecutor(1) as pool:

        def at_peak() -> None:
            time.sleep(args.peak)
            stack.enter_context(strike(args.fault, node, machines))

        struck = pool.submit(at_peak)
        yield
        struck.result()
        machines.gather()


def play(
    args: argparse.Namespace, scene: Mix, fault: AbstractContextManager[None]
) -> report.Figures:
    if args.queues:
        teams = [scene.teams[args.rank], *[scene.teams[args.rank - 1]] * args.queues]
        with ExitStack() as stack:
            teams = [stack.enter_context(team_of(scene.api, team.dataset)) for team in teams]
            return Queues(args, scene.api, teams).run()[0]
    scene.args = args
    return scene.run(fault if args.fault else None)[0]


def run_program(
    name: str, args: argparse.Namespace, scenes: dict[str, argparse.Namespace], machines: Machines
) -> None:
    shutil.rmtree(args.dir / name, ignore_errors=True)
    with bed_machine.running(args, machines, name) as node, ExitStack() as stack:
        if machines.index >= METADATA_HOSTS:
            workers = len(machines.addresses) - METADATA_HOSTS
            mix.load(args, node, machines.index - METADATA_HOSTS, workers)
        os.sync()
        machines.gather()
        if machines.first:
            api = Api(node)
            teams = [stack.enter_context(team_of(api, each)) for each in mix.datasets_of(args)]
            scene = Mix(args, api, teams)
        for flags in args.scenes:
            fault = with_fault(scenes[flags], node, machines)
            if machines.first:
                report.log_run(f"{name} {flags}", play(scenes[flags], scene, fault), warmup=False)
            elif scenes[flags].fault:
                with fault:
                    pass


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    mix.add_arguments(parser)
    parser.add_argument("--scenes", nargs="+", default=["", "", ""])
    parser.add_argument("--fault", choices=["dead-and-slow", "third-paused", "coordinators-paused"])
    parser.add_argument("--peak", type=float, default=3, help="seconds until the fault")
    parser.add_argument("--queues", type=int, help="so many teams keep --rank's dataset queued")
    args = bed.parse_arguments(
        parser, mode="mix", files=4, content="random", workers=8, memory="64MB"
    )
    scenes = {flags: parser.parse_args([*sys.argv[1:], *flags.split()]) for flags in args.scenes}
    machines = bed.meet(args)
    for scene in scenes.values():
        scene.data_seed = args.data_seed
    for name in args.programs:
        run_program(name, args, scenes, machines)


if __name__ == "__main__":
    main()
