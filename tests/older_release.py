"""Stands in for a process of another release. As a program, it takes HOST PORT PID."""

import contextlib
import os
import signal
import socket
import socketserver
import sys
import threading
import time
import zlib


@contextlib.contextmanager
def older_release_at(address, kill):
    """A server speaks first, and the last byte of its greeting is the protocol's version."""
    with socket.create_connection(address) as connection:
        greeting = connection.recv(4096)
    payload = greeting[16:-1] + b"\1"
    header = greeting[:8] + zlib.crc32(payload).to_bytes(4, "little")
    kill()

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


if __name__ == "__main__":
    ADDRESS = (sys.argv[1], int(sys.argv[2]))

    def kill():
        os.kill(int(sys.argv[3]), signal.SIGKILL)
        with contextlib.suppress(ConnectionError):
            while True:
                socket.create_connection(ADDRESS).close()
                time.sleep(0.05)

    with older_release_at(ADDRESS, kill):
        print("serving", flush=True)
        signal.pause()
