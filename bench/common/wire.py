"""Measures the raw all-to-all TCP rate: the wire that cluster figures are compared with.

Run it on every machine at once, with the same hosts and each machine's own index. Each keeps a
few connections sending, moving on through its peers in turn, and prints the MB/s that it received.
"""

import argparse
import socket
import threading
import time
import urllib.request
import zlib
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

RAMP_SECONDS = 2.0


def crc_of_url(url: str) -> str:
    crc = 0
    with urllib.request.urlopen(url, timeout=600) as response:
        while chunk := response.read(1 << 20):
            crc = zlib.crc32(chunk, crc)
    return f"{crc:08x}"


def connect(host: str, port: int) -> socket.socket:
    deadline = time.monotonic() + 60
    while True:
        try:
            return socket.create_connection((host, port))
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)


def receive(peer: socket.socket, counts: list[int], index: int, piece_bytes: int) -> None:
    buffer = bytearray(piece_bytes)
    with suppress(ConnectionError):
        while count := peer.recv_into(buffer, len(buffer), socket.MSG_WAITALL):
            counts[index] += count
            peer.sendall(b".")


def send(peers: list[socket.socket], piece: bytes) -> None:
    with suppress(ConnectionError):
        while True:
            for peer in peers:
                peer.sendall(piece)
                peer.recv(1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", required=True, help="all machines, with commas")
    parser.add_argument("--index", type=int, required=True, help="this machine's place in them")
    parser.add_argument("--port", type=int, default=7399)
    parser.add_argument("--seconds", type=float, default=5)
    parser.add_argument("--streams", type=int, default=16, help="sending at once")
    parser.add_argument("--piece-bytes", type=int, default=1 << 20, help="of each turn")
    args = parser.parse_args()
    hosts = args.hosts.split(",")
    others = hosts[args.index + 1 :] + hosts[: args.index]
    others *= -(-args.streams // len(others))

    server = socket.create_server(("", args.port), backlog=4096)
    with ThreadPoolExecutor(32) as pool:
        outgoing = list(pool.map(lambda host: connect(host, args.port), others))
    counts = [0] * len(others)
    for index in range(len(others)):
        incoming = server.accept()[0]
        work = (incoming, counts, index, args.piece_bytes)
        threading.Thread(target=receive, args=work, daemon=True).start()
    for stream in range(args.streams):
        turns = (outgoing[stream :: args.streams], bytes(args.piece_bytes))
        threading.Thread(target=send, args=turns, daemon=True).start()

    time.sleep(RAMP_SECONDS)
    before = sum(counts)
    time.sleep(args.seconds)
    print(f"{(sum(counts) - before) / args.seconds / 1e6:.1f} MB/s received", flush=True)
    time.sleep(RAMP_SECONDS)


if __name__ == "__main__":
    main()
