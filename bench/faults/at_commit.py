"""Destroys two machines at the instant of a commit, and checks that the epoch reads whole.

It runs on a bed as bench.epoch.bed does, with one of --programs. The two machines wait for the
commit themselves, and then kill their processes and delete their data.

To add a power loss of all machines, give --stop: every machine then kills its processes at the end
of the load or at the commit, and the script ends. Cut their power at once, and run it again with
the flags that it printed. The two destroyed machines then come back empty.
"""

import argparse
import json
import os
import random
import time

from bench.common import report, workload
from bench.epoch import bed_machine
from bench.epoch.bed import Bed, meet, parse_arguments
from bench.epoch.bed_machine import Node


def commit_and_destroy(bed: Bed, node: Node) -> str:
    """Returns the job. Raises if its spares existed already, which would show nothing."""
    gather, first = bed.machines.gather, bed.machines.first
    victims = gather(random.sample(range(bed.worker_count), 2))[0]
    submit = ["submit", "data", "--seed", workload.fresh_seed()]
    job: str = gather(first and node.call(*submit).decode().strip())[0]
    status = json.loads(node.call("wait", job, "--json"))
    if bed.args.stop:
        gather()  # Or a machine might find no coordinator to tell it of the commit.
        node.kill()
    if bed.worker_index in victims:
        node.destroy()
    if any(gather(status["all_copies"])):
        raise RuntimeError("all copies existed at the commit; use more data")
    if first:
        print(f"job {job} committed on one copy; worker machines {victims} are destroyed")
    return job


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--stop", choices=["load", "commit"], help="end there, for a power loss")
    parser.add_argument("--job", help="only read this job of an earlier run; needs --loaded")
    args = parse_arguments(parser)
    bed = Bed(args, meet(args), args.loaded or 0)
    os.sync()  # The secret must outlast the power loss.
    if not args.loaded:
        report.repeat(0, 1, lambda: bed.load(then_kill=args.stop == "load"))
    if args.stop == "load":
        if bed.machines.first:
            print(f"cut the power, and then run with --loaded {bed.data_bytes}")
        return
    (name,) = args.programs
    with bed_machine.running(args, bed.machines, name) as node:
        job = args.job or commit_and_destroy(bed, node)
        start = time.monotonic()
        if args.stop:
            outcome = f"cut the power, and then run with --loaded {bed.data_bytes} --job {job}"
        else:
            bed.read_back(node, job, job)
            outcome = f"every shard matches the manifest; read in {time.monotonic() - start:.1f} s"
    if bed.machines.first:
        print(outcome)


if __name__ == "__main__":
    main()
