"""Stands in for CoreDNS on the given address: it names the pods of headless Services."""

import json
import socket
import struct
import subprocess
import sys
import threading
import time

addresses = {}


def follow_endpoints():
    global addresses
    while True:
        listed = subprocess.check_output(["kubectl", "get", "endpointslices", "-A", "-o", "json"])
        addresses = {
            f"{endpoint['hostname']}.{labels['kubernetes.io/service-name']}."
            f"{each['metadata']['namespace']}.svc.cluster.local": endpoint["addresses"][0]
            for each in json.loads(listed)["items"]
            for labels in [each["metadata"]["labels"]]
            for endpoint in each["endpoints"] or ()
            if "hostname" in endpoint and endpoint["conditions"]["ready"]
        }
        time.sleep(2)


def answer_to(query):
    end, labels = 12, []
    while size := query[end]:
        labels.append(query[end + 1 : end + 1 + size].decode().lower())
        end += size + 1
    address, record = addresses.get(".".join(labels)), b""
    if address and query[end + 1 : end + 3] == b"\0\1":
        record = b"\xc0\x0c" + struct.pack(">HHIH", 1, 1, 0, 4) + socket.inet_aton(address)
    header = struct.pack(">5H", 0x8580 if address else 0x8583, 1, bool(record), 0, 0)
    return query[:2] + header + query[12 : end + 5] + record


if __name__ == "__main__":
    threading.Thread(target=follow_endpoints, daemon=True).start()
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind((sys.argv[1], 53))
        while True:
            query, peer = server.recvfrom(512)
            server.sendto(answer_to(query), peer)
