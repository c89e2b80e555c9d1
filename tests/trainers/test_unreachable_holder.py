"""A reader that has another holder gives up a machine that vanished, but not one that is busy."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from eshuf.errors import UnavailableError
from eshuf.net.connections import request

FOR_EVER = 3600


def ask(listener):
    return request(f"http://127.0.0.1:{listener.getsockname()[1]}/", FOR_EVER, {}, None, "GET", 0.2)


def test_a_machine_that_answers_no_packet_is_given_up():
    with (
        socket.create_server(("127.0.0.1", 0), backlog=0) as listener,
        socket.create_connection(listener.getsockname()),  # The kernel drops all later ones.
        pytest.raises(UnavailableError, match="timed out"),
    ):
        ask(listener)


def test_a_busy_server_has_its_whole_timeout():
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as pool:
        answer = pool.submit(ask, listener)
        connection = listener.accept()[0]
        with connection:
            connection.recv(1000)
            time.sleep(0.6)
            connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok")
            assert answer.result().body == b"ok"
