"""A stalled download costs a worker more under TLS."""

import contextlib
import socket
import ssl
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPSConnection
from pathlib import Path

from nodes import make_certificate

import made_up
from harness import wait_until


def stalled_download(url, context):
    parts = urllib.parse.urlsplit(url)
    plain = socket.socket()
    plain.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
    plain.settimeout(60)
    connection = context.wrap_socket(plain, server_hostname=parts.hostname)
    connection.connect((parts.hostname, parts.port))
    connection.sendall(f"GET {parts.path}?{parts.query} HTTP/1.1\r\nHost: x\r\n\r\n".encode())
    return connection, connection.recv(12)[9:]


def connections_to(worker, url):
    parts = urllib.parse.urlsplit(url)
    local = f"{socket.inet_aton(parts.hostname)[::-1].hex().upper()}:{parts.port:04X}"
    rows = map(str.split, Path(f"/proc/{worker.pid}/net/tcp").read_text().splitlines())
    return {row[2] for row in rows if (row[1], row[3]) == (local, "01")}  # Established.


def test_stalled_tls_downloads_keep_a_worker_within_its_memory(make_nodes, tmp_path):
    def address_for(team):
        token = nodes.environment["ESHUF_TOKEN"]
        if team != "admin":
            token = nodes.json("team", "add", team)["token"]
            nodes.run("share", "job", job, team)
        with contextlib.closing(HTTPSConnection(nodes.host(0), 7400, context=context)) as api:
            path = f"/v1/jobs/{job}/shards/shard-00000.txt"
            api.request("GET", path, headers={"Authorization": f"Bearer {token}"})
            return api.getresponse().headers["Location"]

    nodes = make_nodes(named=1)
    nodes.memory = "96MB"  # Enough for 625 downloads.
    certificate, key = make_certificate(tmp_path, nodes.host(0))
    context = ssl.create_default_context(cafile=certificate)
    nodes.launch(0, "--tls-cert", certificate, "--tls-key", key)
    url = f"https://{nodes.host(0)}:7400"
    nodes.environment |= {"ESHUF_URL": url, "SSL_CERT_FILE": str(certificate)}
    nodes.await_workers(1)
    [worker] = nodes.processes(0, "workers")
    nodes.run("dataset", "add", "data", "-", input=b"".join(made_up.prose(100_000)) * 4)
    job = nodes.shuffle("data", "--seed=1", "--shards=1")
    # Each team may take three quarters of what is left.
    shares = {"a": 468, "b": 117, "c": 30, "admin": 7, "e": 2, "f": 1}
    addresses = [[address_for(team)] * count for team, count in shares.items()]
    lasting = set()  # The ports of the administrator, whose token needs no confirming.

    with contextlib.ExitStack() as stack, ThreadPoolExecutor(16) as pool:

        def status_of(url):
            connection, status = stalled_download(url, context)
            stack.enter_context(connection)
            if url == addresses[3][0]:
                lasting.add(f"{connection.getsockname()[1]:04X}")
            return status

        statuses = [status for urls in addresses for status in pool.map(status_of, urls)]
        assert statuses == [b"200"] * 625
        # A download whose token is not confirmed in time is cut off, and leaves its place free.
        url = addresses[0][0]
        while (status := status_of(url)) == b"200":
            wait_until(lambda: len(connections_to(worker, url)) <= 625, "no more are served")
        assert status == b"503"
        assert len(lasting & {peer[-4:] for peer in connections_to(worker, url)}) == 7
        for seed in range(2, 5):
            nodes.shuffle("data", "--seed", seed)
        assert worker.alive()
        assert worker.peak_rss_bytes() <= 96_000_000
