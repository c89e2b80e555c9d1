"""What TLS costs: one node on this machine serves the API and shards, without it and with it."""

import argparse
import http.client
import json
import os
import ssl
import subprocess
import tempfile
import time
import urllib.request
import zlib
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

from bench.common import report, workload
from bench.common.workload import Workload
from bench.epoch.cluster import Cluster

HOST = "127.0.0.1"
REQUESTS = 500


def make_credentials(folder: Path) -> None:
    """This process and its children then trust the certificate."""
    (folder / "secret").write_text(os.urandom(16).hex())
    request = "openssl req -x509 -newkey rsa:2048 -nodes -subj /O=bench -out cert -keyout key"
    names = ["-addext", f"subjectAltName=IP:{HOST}"]
    subprocess.run([*request.split(), *names], cwd=folder, check=True, capture_output=True)
    os.environ["SSL_CERT_FILE"] = str(folder / "cert")


@contextmanager
def node(eshuf: Path, port: int, folder: Path, scheme: str, *shape: str) -> Iterator[Cluster]:
    secret = ["--secret-file", str(folder / "secret")]
    token = subprocess.check_output([eshuf, "token", *secret], text=True).strip()
    address = {"ESHUF_URL": f"{scheme}://{HOST}:{port}", "ESHUF_TOKEN": token}
    flags = [f"--coordinators={HOST}", f"--port={port}", f"--dir={folder}/node"]
    flags += [f"--tls-cert={folder}/cert", f"--tls-key={folder}/key"] * (scheme == "https")
    command = [str(eshuf), "node", *shape, *flags, *secret]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
        try:
            time.sleep(5)  # Until it listens, and has heard its worker.
            yield Cluster(eshuf, os.environ | address)
        finally:
            process.terminate()


def measure(cluster: Cluster, job: str) -> report.Figures:
    url = cluster.environment["ESHUF_URL"]
    headers = {"Authorization": f"Bearer {cluster.environment['ESHUF_TOKEN']}"}
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.load_verify_locations(os.environ["SSL_CERT_FILE"])

    def request_ms(reuse: bool) -> float:
        scheme, address = url.split("://")
        secure = http.client.HTTPSConnection(address, context=context)
        with closing(secure if scheme == "https" else http.client.HTTPConnection(address)) as link:
            start = time.monotonic()
            for _ in range(REQUESTS):
                link.request("GET", f"/v1/jobs/{job}", headers=headers)
                if json.load(link.getresponse())["state"] != "committed":
                    raise RuntimeError("a wrong answer")
                if not reuse:
                    link.close()
            return 1000 * (time.monotonic() - start) / REQUESTS

    shards = json.loads(cluster.call("manifest", job))["shards"]
    cpu_before, start = cluster.workers()[0]["cpu_seconds"], time.monotonic()
    for shard in shards:
        request = urllib.request.Request(
            f"{url}/v1/jobs/{job}/shards/{shard['name']}", None, headers
        )
        with urllib.request.urlopen(request, context=context) as response:
            crc = 0
            while piece := response.read(1 << 20):
                crc = zlib.crc32(piece, crc)
        if f"{crc:08x}" != shard["crc32"]:
            raise RuntimeError(f"{shard['name']} was read wrong")
    seconds, gigabytes = time.monotonic() - start, sum(shard["bytes"] for shard in shards) / 1e9
    return {
        "read_gb_s": gigabytes / seconds,
        "worker_cpu_s_per_gb": (cluster.workers()[0]["cpu_seconds"] - cpu_before) / gigabytes,
        "request_ms": request_ms(reuse=True),
        "new_connection_ms": request_ms(reuse=False),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    workload.add_arguments(parser)
    parser.add_argument("--port", type=int, default=7400)
    parser.set_defaults(records=3_000_000, content="random")
    args = parser.parse_args()
    runs = {}
    with tempfile.TemporaryDirectory("", "eshuf-bench-", args.dir) as name:
        make_credentials(folder := Path(name))
        data_bytes = Workload(args).generate(folder / "in")
        for scheme in ("http", "https"):
            with node(args.eshuf, args.port, folder, scheme, "--memory=64MB") as cluster:
                if scheme == "http":
                    cluster.call("dataset", "add", "data", folder / "in")
                job = json.loads(cluster.call("submit", "data", "--seed=1", "--wait", "--json"))
                runs[scheme] = [measure(cluster, job["job"]) for _ in range(args.runs)]
    report.summarise(runs, data_bytes, args.json)


if __name__ == "__main__":
    main()
