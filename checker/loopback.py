"""Loopback addresses for clusters that run side by side on one machine."""

import errno
import random
import socket

_CLAIM_PORT = 7399


def reserve_network() -> str:
    """The first three numbers of addresses that no other caller gets while this process runs."""
    while True:
        network = f"127.{random.randrange(128, 255)}.{random.randrange(256)}"
        with socket.socket() as claim:
            try:
                claim.bind((f"{network}.1", _CLAIM_PORT))
            except OSError as error:
                if error.errno != errno.EADDRINUSE:
                    raise
            else:
                claim.detach()
                return network
