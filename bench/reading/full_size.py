"""What small slices of an epoch of 12 TB cost the cluster, from counted requests.

It counts the requests and connections that the package plans for one loader, on a made-up list of
segments. Then it reads a real epoch once, with requests of that mean size and that share of new
connections, and checks every record. Neither TLS nor cold disks are included.
"""

import argparse
import itertools
import random
from collections import OrderedDict
from collections.abc import Iterator

from bench.common import report
from bench.reading import rig as rigs
from bench.reading.rig import Rig

from eshuf import cluster_epoch, connections, stretches  # isort: skip
from eshuf.runs import Runs  # isort: skip

RECORDS, RECORD_BYTES, WORKERS = 40_000_000_000, 300, 800
STRETCH_BYTES = 380_000_000  # Of a worker of 16 GB.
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


def replay(rig: Rig, batch: int, request_bytes: float, new_share: float) -> float:
    """The cluster's CPU-seconds for a GB."""
    rig.job().remove()
    rig.job().wait(all_copies=True)
    listing = rig.listing()

    def send(sender: int) -> None:
        for segment in listing["segments"]:
            begin, end = segment["begin"], segment["end"]
            stride = batch * max(1, round(segment["bytes"] / request_bytes))
            for first in range(begin + sender * batch, min(end, begin + stride), SENDERS * batch):
                url = f"{segment['holders'][0]}{listing['path']}?begin={begin}&end={end}"
                url += f"&offset={first}&run={batch}&stride={stride}"
                closing = {"Connection": "close"} if random.random() < new_share else {}
                body = connections.request(url, 60, closing).body
                parts = [rig.lines.part(x, min(batch, end - x)) for x in range(first, end, stride)]
                sizes_bytes = 4 * len(Runs(begin, end, first, batch, stride))
                if body[sizes_bytes:-4] != b"".join(parts):
                    raise RuntimeError(f"the records from {first} are wrong")

    with rig.metered() as spent:
        rigs.in_processes(send, SENDERS)
    return sum(spent.values()) * 1e9 / len(rig.lines.text)


def measure_round(args: argparse.Namespace, rig: Rig) -> Iterator[tuple[str, report.Figures]]:
    for loaders, segment_bytes in itertools.product(args.loaders, args.segment_bytes):
        size, new_share = count(loaders, args.batch, segment_bytes)
        cost = replay(rig, args.batch, size, new_share)
        figures = {"kb_a_request": size / 1e3, "new_connections": new_share, "cpu_a_gb": cost}
        yield f"{loaders} loaders, {segment_bytes / 1e6:.0f} MB", figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    rigs.add_arguments(parser)
    parser.add_argument("--loaders", type=int, nargs="+", default=[4096, 16384])
    parser.add_argument("--batch", type=int, default=8, help="records, for each rank")
    parser.add_argument("--segment-bytes", type=float, nargs="+", default=[175e6, 2e9])
    args = parser.parse_args()
    with rigs.rigged(args) as rig:
        runs = report.repeat(args.warmups, args.runs, lambda: measure_round(args, rig))
        report.summarise(runs, len(rig.lines.text), args.json)


if __name__ == "__main__":
    main()
