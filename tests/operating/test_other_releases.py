"""`health` and the metrics count a process that is refused for its release."""

import contextlib
import socket
import socketserver
import threading
import zlib

import pytest
from open_bugs import open_bug, the_bug, within


@contextlib.contextmanager
def older_release_in_place_of(process, address):
    """A server speaks first, and the last byte of its greeting is the protocol's version."""
    with socket.create_connection(address) as connection:
        greeting = connection.recv(4096)
    payload = greeting[16:-1] + b"\1"
    header = greeting[:8] + zlib.crc32(payload).to_bytes(4, "little")
    process.kill()

    class Server(socketserver.ThreadingTCPServer):
        allow_reuse_address = daemon_threads = True

        def finish_request(self, request, _):
            request.sendall(header + zlib.crc32(header).to_bytes(4, "little") + payload)
            request.recv(4096)

    with Server(address, None) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield
        finally:
            server.shutdown()


UNHEARD = open_bug("such a worker hangs up unnamed, and no address of it is stored to ask at")


@pytest.mark.parametrize("kind", ["coordinator", pytest.param("worker", marks=UNHEARD)])
def test_a_process_of_another_release_is_counted(start_cluster, kind):
    def is_counted():
        return b'eshuf_processes{version="another"} 1' in one.request("GET", "/metrics").body

    one = start_cluster(workers=2, coordinators=3 if kind == "coordinator" else 1)
    process = one.coordinators[-1] if kind == "coordinator" else one.workers[-1]
    host, port = process.address.rsplit(":", 1)
    address = (host, int(port) + (kind == "coordinator"))
    with older_release_in_place_of(process, address), the_bug():
        assert within(10 if kind == "worker" else 60, is_counted)
