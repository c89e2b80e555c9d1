"""Counters of a local cluster's etcd."""

import re
import ssl
import urllib.request
from pathlib import Path


def etcd_requests(address: str, folder: Path, methods: str = "Range|Txn") -> int:
    """The reads and writes that a member has had so far. Its folder has its certificate."""
    context = ssl.create_default_context(cafile=folder / "authority.pem")
    context.check_hostname = False
    context.load_cert_chain(folder / "certificate.pem", folder / "key.pem")
    with urllib.request.urlopen(f"https://{address}/metrics", context=context) as answer:
        counter = rf'^grpc_server_started_total{{grpc_method="(?:{methods})".*}} (\S+)$'
        return int(sum(map(float, re.findall(counter, answer.read().decode(), re.MULTILINE))))
