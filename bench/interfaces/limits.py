"""What plain tools take to move the same bytes, and what other programs take to shuffle them."""

import argparse
import os
import tempfile
import threading
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from socketserver import StreamRequestHandler, ThreadingTCPServer

from bench.common import report, workload
from bench.interfaces.inputs import Lines, remove
from bench.interfaces.meter import measure

CORES = len(os.sched_getaffinity(0))
DOWNLOADS = 16

# The memory limit in GB and the threads that each peer gets. Its RSS may well be higher.
PEER_SETTINGS = {
    "ample": {"duckdb": (80, 16), "polars": (80, CORES), "ray": (30, CORES), "spark": (30, CORES)},
    "10GB": {"duckdb": (8, 16), "ray": (4, 8), "spark": (10, CORES)},
    "2GB": {"duckdb": (2, 4), "spark": (2, CORES)},
}

# Huge pages for both, and Polars keeps what it frees. See journal/interfaces.md.
ALLOCATORS = {
    "duckdb": {
        "DUCKDB_JE_MALLOC_CONF": "thp:always,metadata_thp:always,background_thread:true",
        "GLIBC_TUNABLES": "glibc.malloc.hugetlb=1",
    },
    "polars": {"POLARS_THP": "1", "_RJEM_MALLOC_CONF": "dirty_decay_ms:-1,muzzy_decay_ms:-1"},
}

# Peers run with no network but loopback, so that none can report its use to anyone.
OFFLINE = ["unshare", "--map-root-user", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "-"]


def for_each(arguments: Sequence[object], at_once: int, command: str) -> list[object]:
    """A command that runs `command` on each of the arguments."""
    return [
        "sh",
        "-c",
        f'printf "%s\\0" "$@" | xargs -0 -n1 -P{at_once} {command}',
        "-",
        *arguments,
    ]


def download(urls: Sequence[str], at_once: int) -> list[object]:
    return for_each(urls, at_once, "curl -sSfL") if at_once > 1 else ["curl", "-sSfL", *urls]


def copy(source: Lines, output: Path) -> report.Figures:
    output.mkdir()
    command = for_each(list(source.folder.iterdir()), CORES, 'cp -t "$OUTPUT"')
    figures, _ = measure(command, os.environ | {"OUTPUT": str(output)})
    remove(output)
    return figures


@contextmanager
def served(folder: Path) -> Iterator[list[str]]:
    """The addresses of the folder's files, at a server that checks nothing and copies nothing."""
    files = sorted(folder.iterdir())

    class Sender(StreamRequestHandler):
        def handle(self) -> None:
            path = files[int(self.request.recv(65536).split()[1][1:])]
            self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Length: %d\r\n\r\n" % path.stat().st_size)
            with path.open("rb") as file:
                self.request.sendfile(file)

    class Server(ThreadingTCPServer):
        request_queue_size = DOWNLOADS

    with Server(("127.0.0.1", 0), Sender) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            yield [f"http://127.0.0.1:{server.server_address[1]}/{n}" for n in range(len(files))]
        finally:
            server.shutdown()


def send_files(source: Lines) -> report.Figures:
    with served(source.folder) as urls:
        return measure(download(urls, DOWNLOADS), keeps_output=False)[0]


def shuffle_by_peer(
    args: argparse.Namespace, peer: str, memory: str, source: Lines, output: Path
) -> report.Figures:
    """Its seconds are without the peer's start-up."""
    with tempfile.TemporaryDirectory(dir=output.parent) as spill:
        job = [source.folder, output, spill, workload.fresh_seed(), *PEER_SETTINGS[memory][peer]]
        figures, said = measure(
            [*OFFLINE, args.peer_python, "-m", f"bench.peers.with_{peer}", *job],
            os.environ | ALLOCATORS.get(peer, {}),
        )
    source.check(output, None)
    remove(output)
    return figures | {"seconds": float(said.split()[-1])}
