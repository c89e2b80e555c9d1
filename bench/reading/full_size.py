"""What small slices of an epoch of 12 TB cost the cluster, from counted requests.

It counts the requests and connections that the package would plan for one loader without relays, on
a made-up list of segments. Then it reads a real epoch once, with requests of that mean size and
that share of new connections. It reads it again through relays, with every request of every loader,
but band after band, since each worker here stands for many. Loaders that ask less than once a
minute need a new connection each time. Every record is checked. Cold disks are not included.
"""

import argparse
import itertools
import random
from collections import OrderedDict
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any, TypeAlias

from bench.common import report
from bench.reading import rig as rigs
from bench.reading.rig import Rig

from eshuf.net import connections  # isort: skip
from eshuf.read import cluster_epoch, relays, stretches  # isort: skip
from eshuf.read.runs import Runs  # isort: skip

Listing: TypeAlias = dict[str, Any]

RECORDS, RECORD_BYTES, WORKERS = 40_000_000_000, 300, 800
STRETCH_BYTES = 380_000_000  # Of a worker of 16 GB.
BANDS = 256
SENDERS = 8


def count(loaders: int, batch: int, segment_bytes: float) -> tuple[float, float]:
    """The mean bytes of a request, and the share of requests that need a new connection."""
    length = int(segment_bytes / RECORD_BYTES)
    sizes = {"bytes": length * RECORD_BYTES, "stretch_bytes": STRETCH_BYTES}
    segments = [
        sizes | {"begin": x, "end": x + length, "holders": random.sample(range(WORKERS), 2)}
        for x in range(0, RECORDS, length)
    ]
    runs = Runs(0, RECORDS, 0, batch, loaders * batch)
    planned = stretches.stretches_in({"path": "/records", "segments": segments}, 0, runs, 16)
    limits = cluster_epoch._WINDOW_BYTES_MAX, cluster_epoch._WINDOW_STRETCHES_MAX
    requests, new, kept = 0, 0, OrderedDict[str, bool]()
    while window := stretches.next_window(planned, *limits):
        for holder, _ in stretches.requests_for(window, lambda holders: holders):
            requests, new = requests + 1, new + (not kept.pop(holder or "", False))
            kept[holder or ""] = True
            if len(kept) > connections._IDLE_MAX:
                kept.popitem(last=False)
    return len(runs) * RECORD_BYTES / requests, new / requests


def ask(rig: Rig, address: str, runs: Runs, band: Runs | None, closes: bool) -> None:
    url = f"{address}?{stretches.query_for([runs], band)}"
    answer = connections.request(url, 60, {"Connection": "close"} if closes else {})
    parts = [rig.lines.part(x.start, x.stop - x.start) for x in runs.slices(0, runs.end)]
    if answer.body[4 * len(runs) : -4] != b"".join(parts):
        raise RuntimeError(f"the records of {runs} are wrong: {answer.describe()}")


def ask_holders(
    batch: int, request_bytes: float, new_share: float, rig: Rig, listing: Listing, sender: int
) -> None:
    for segment in listing["segments"]:
        begin, end, address = (
            segment["begin"],
            segment["end"],
            segment["holders"][0] + listing["path"],
        )
        stride = batch * max(1, round(segment["bytes"] / request_bytes))
        for first in range(begin + sender * batch, min(end, begin + stride), SENDERS * batch):
            runs = Runs(begin, end, first, batch, stride)
            ask(rig, address, runs, None, random.random() < new_share)


def ask_relays(
    batch: int, loaders: int, closes: bool, rig: Rig, listing: Listing, sender: int
) -> None:
    workers = sorted({url for segment in listing["segments"] for url in segment["holders"]})
    listing["relay"] |= {"url": workers[sender % len(workers)], "bands": BANDS}
    for band in range(sender, BANDS, SENDERS):
        own = range(band * loaders // BANDS, (band + 1) * loaders // BANDS)
        shares = [Runs(0, listing["records"], x * batch, batch, loaders * batch) for x in own]
        windows = itertools.zip_longest(*(relays.relayed_in(listing, 0, x) for x in shares))
        for each in filter(None, itertools.chain(*windows)):
            ask(rig, each.holders[0] + each.path, each.runs, each.band, closes)


def cost_of(rig: Rig, send: Callable[[Rig, Listing, int], None]) -> report.Figures:
    rig.job().remove()
    rig.job().wait(all_copies=True)
    listing = rig.listing()
    with rig.metered() as spent:
        rigs.in_processes(partial(send, rig, listing), SENDERS)
    gigabytes = len(rig.lines.text) / 1e9
    return {
        "cluster_cpu_a_gb": sum(spent.values()) / gigabytes,
        "workers_cpu_a_gb": spent["workers"] / gigabytes,
    }


def measure_round(args: argparse.Namespace, rig: Rig) -> Iterator[tuple[str, report.Figures]]:
    for loaders, segment_bytes in itertools.product(args.loaders, args.segment_bytes):
        size, new_share = count(loaders, args.batch, segment_bytes)
        figures = {"kb_a_request": size / 1e3, "new_connections": new_share}
        figures |= cost_of(rig, partial(ask_holders, args.batch, size, new_share))
        yield f"{loaders} unrelayed, {segment_bytes / 1e6:.0f} MB", figures
    for loaders, closes in itertools.product(args.loaders, [False, True]):
        figures = cost_of(rig, partial(ask_relays, args.batch, loaders, closes))
        yield f"{loaders} relayed{', new connections' * closes}", figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    rigs.add_arguments(parser)
    parser.set_defaults(memory="16GB")
    parser.add_argument("--loaders", type=int, nargs="+", default=[4096, 16384])
    parser.add_argument("--batch", type=int, default=8, help="records, for each rank")
    parser.add_argument("--segment-bytes", type=float, nargs="*", default=[175e6, 2e9])
    rigs.run_rounds(parser.parse_args(), measure_round)


if __name__ == "__main__":
    main()
