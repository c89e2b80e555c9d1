"""Keeps in step the copies of a benchmark that run on several machines at once."""

import json
import socket
from typing import Any

from bench.common.wire import connect

PORT = 7398


class Machines:
    def __init__(self, hosts: list[str], index: int) -> None:
        self.addresses = [socket.gethostbyname(host) for host in hosts]
        self.index = index
        self.address = self.addresses[index]
        self.first = index == 0
        if self.first:
            with socket.create_server((self.address, PORT), backlog=len(hosts)) as server:
                sockets = [server.accept()[0] for _ in hosts[1:]]
        else:
            sockets = [connect(self.addresses[0], PORT)]
        self._links = [each.makefile("rw") for each in sockets]

    def gather(self, value: object = None) -> list[Any]:
        """Waits until every machine has called it, and returns all their values in order."""
        values = self.collect(value)
        if not self.first:
            return list(json.loads(self._links[0].readline()))
        self._send(values)
        return values

    def collect(self, value: object) -> list[Any]:
        """Returns all machines' values on the first one, and none on the others."""
        if not self.first:
            self._send([self.index, value])
            return []
        others = sorted(json.loads(link.readline()) for link in self._links)
        return [value, *(theirs for _, theirs in others)]

    def _send(self, message: object) -> None:
        line = json.dumps(message)
        for link in self._links:
            print(line, file=link, flush=True)
