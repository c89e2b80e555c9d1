"""A committed epoch with its reference, and ways to read it over HTTP."""

import random
import socket
import urllib.parse
from dataclasses import dataclass

import reference
from harness import write_records

SHARDS = 5


def make_records(count, seed=1):
    """Lines of about 300 bytes, with a few that are larger than any buffer on their way."""
    draw = random.Random(seed)
    sizes = [int(draw.lognormvariate(4.5, 1)) for _ in range(count)]
    sizes[count // 3], sizes[count // 2] = 200_000, 1_500_000
    return [b"%d %s\n" % (i, draw.randbytes(size).hex().encode()) for i, size in enumerate(sizes)]


@dataclass
class Epoch:
    dataset: str
    job: str
    records: list
    shards: list  # The bytes of each.

    @property
    def order(self):
        return reference.shuffle(self.records, 7)

    def path(self, shard):
        return f"/v1/jobs/{self.job}/shards/shard-{shard:05}.txt"


def commit(cluster, folder, name, records, shards=SHARDS):
    half = len(records) // 2
    write_records(folder / "a.txt", records[:half])
    write_records(folder / "b.txt", records[half:])
    cluster.run("dataset", "add", name, folder)
    job = cluster.shuffle(name, "--seed", 7, "--shards", shards)
    cluster.run("wait", job, "--all-copies")
    expected = [b"".join(x) for x in reference.shards(records, 7, 0, shards)]
    return Epoch(name, job, records, expected)


def fetch(cluster, target, **headers):
    """A GET that follows a redirect, and shows no token to the second server."""
    token = {"Authorization": f"Bearer {cluster.token}"} if target.startswith("/") else {}
    response = cluster.request("GET", target, headers=token | headers)
    if response.status == 307:
        return cluster.request("GET", response.headers["Location"], headers=headers)
    return response


def start_download(url):
    """A connection that has asked for `url`, and takes few bytes until it is read."""
    parts = urllib.parse.urlsplit(url)
    connection = socket.socket()
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64_000)
    connection.connect((parts.hostname, parts.port))
    target = parts._replace(scheme="", netloc="").geturl()
    connection.sendall(f"GET {target} HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n".encode())
    connection.recv(1, socket.MSG_PEEK)
    return connection


def finish_download(connection):
    with connection, connection.makefile("rb") as stream:
        return stream.read().partition(b"\r\n\r\n")[2]
