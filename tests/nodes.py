"""Nodes as an operator starts them, and direct requests to their etcd."""

import base64
import contextlib
import hmac
import http.client
import json
import os
import ssl
import subprocess
import tempfile

import pytest

from checker.loopback import reserve_network
from harness import Cluster, Eshuf, Process, assert_output, wait_until, write_records

RECORDS = [b"%d\n" % number for number in range(5000)]


def make_certificate(folder, ip):
    certificate, key = folder / "cert.pem", folder / "key.pem"
    request = ["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/O=test"]
    names = f"subjectAltName=IP:{ip}"
    subprocess.run([*request, "-addext", names, "-out", certificate, "-keyout", key], check=True)
    return certificate, key


def commit_epoch(client, folder):
    client.run("dataset", "add", "numbers", write_records(folder / "in.txt", RECORDS))
    return client.json("submit", "numbers", "--seed=42", "--wait")["job"]


def assert_epoch(client, job, folder):
    client.run("get", job, "-o", folder / "out")
    assert_output(folder / "out", RECORDS, 42)


def load_etcd_identity(context, member_folder):
    """A node keeps no key, so that is derived from the secret beside the nodes' folders."""
    certificate, key = member_folder / "certificate.pem", member_folder / "key.pem"
    if key.exists():
        context.load_cert_chain(certificate, key)
        return
    secret = (member_folder.parents[1] / "secret").read_bytes().strip()
    seed = hmac.digest(secret, b"eshuf-etcd-identity-1", "sha256")
    pkcs8 = base64.b64encode(bytes.fromhex("302e020100300506032b657004220420") + seed)
    with tempfile.NamedTemporaryFile(buffering=0) as file:
        file.write(b"-----BEGIN PRIVATE KEY-----\n%s\n-----END PRIVATE KEY-----\n" % pkcs8)
        context.load_cert_chain(certificate, file.name)


def etcd_request(address, identity, path, body=None, timeout=None):
    """Asks etcd, showing the certificate in the folder `identity`, if any."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    if identity:
        load_etcd_identity(context, identity)
    with contextlib.closing(
        http.client.HTTPSConnection(address, context=context, timeout=timeout)
    ) as connection:
        connection.request("GET" if body is None else "POST", path, json.dumps(body or {}))
        return json.loads(connection.getresponse().read())


def etcd_call(member, method, **fields):
    """Tries until the member gives an answer that is no error."""

    def attempt():
        with contextlib.suppress(OSError, http.client.HTTPException):
            reply = etcd_request(member.address, member.dir, f"/v3/{method}", fields, timeout=2)
            return "error" not in reply and reply

    return wait_until(attempt, f"{member.name} answers")


def etcd_put(member, key):
    etcd_call(member, "kv/put", key=base64.b64encode(key).decode())


def etcd_has(member, key):
    return "kvs" in etcd_call(member, "kv/range", key=base64.b64encode(key).decode())


def etcd_id(member):
    return etcd_call(member, "maintenance/status")["header"]["member_id"]


def voters(member):
    etcd_has(member, b"brings the member up to date")
    listed = etcd_call(member, "cluster/member/list")["members"]
    return {entry["ID"] for entry in listed if not entry.get("isLearner")}


class Nodes(Eshuf):
    """Nodes on loopback addresses of their own; the first `named` run coordinators."""

    memory = "64MB"

    def __init__(self, folder, named):
        super().__init__()
        self.folder = folder
        self.network = reserve_network()
        self.hosts = [self.host(index) for index in range(named)]
        self.secret = folder / "secret"
        self.secret.write_text(os.urandom(16).hex())
        self.running = {}
        self.environment |= {
            "ESHUF_URL": ",".join(f"http://{host}:7400" for host in self.hosts),
            "ESHUF_TOKEN": self.run("token", "--secret-file", self.secret).decode().strip(),
        }

    def host(self, index):
        return f"{self.network}.{index + 1}"

    def command(self, index):
        return [
            *("node", "--coordinators", ",".join(self.hosts), f"--memory={self.memory}"),
            *("--dir", self.folder / f"n{index}", "--secret-file", self.secret),
        ]

    def launch(self, index, *flags, under=()):
        flags = flags or ("--listen", self.host(index))
        with (self.folder / f"n{index}.log").open("ab") as log:
            command = *self.command(index), *flags
            self.running[index] = self.start(*command, under=under, stdout=log, stderr=log)

    def processes(self, index, role):
        status = self.json("cluster", "status", "--dir", self.folder / f"n{index}")
        return [Process(entry) for entry in status[role]]

    shuffle = Cluster.shuffle

    def await_workers(self, count):
        def all_live(url):
            result = self.attempt("workers", "--json", env=self.environment | {"ESHUF_URL": url})
            workers = json.loads(result.stdout)["workers"] if result.returncode == 0 else []
            return sum(worker["live"] for worker in workers) == count

        urls = self.environment["ESHUF_URL"].split(",")
        wait_until(lambda: all(map(all_live, urls)), f"{count} workers are live")

    def stop(self):
        for node in self.running.values():
            node.terminate()
        assert [node.wait() for node in self.running.values()] == [0] * len(self.running)


@pytest.fixture
def make_nodes(tmp_path):
    with contextlib.ExitStack() as stack:

        def make(named):
            nodes = Nodes(tmp_path, named)
            stack.callback(nodes.stop)
            return nodes

        yield make
