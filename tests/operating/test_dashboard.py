"""The dashboard's and an autoscaler's queries, against a real Prometheus."""

import contextlib
import json
import shutil
import subprocess
import urllib.parse
import urllib.request

import pytest

from harness import ROOT, reserved_port, wait_until, write_records

pytestmark = pytest.mark.skipif(not shutil.which("prometheus"), reason="needs Prometheus")


@contextlib.contextmanager
def prometheus(cluster, folder):
    """Yields a function from a query to its values."""
    scrape = {
        "job_name": "eshuf",
        "scrape_interval": "1s",
        "authorization": {"credentials": cluster.environment["ESHUF_TOKEN"]},
        "static_configs": [{"targets": [each.address for each in cluster.coordinators]}],
    }
    (folder / "prometheus.yml").write_text(json.dumps({"scrape_configs": [scrape]}))

    def values(query):
        url = f"http://127.0.0.1:{port}/api/v1/query?{urllib.parse.urlencode({'query': query})}"
        try:
            with urllib.request.urlopen(url) as answer:
                return [float(each["value"][1]) for each in json.load(answer)["data"]["result"]]
        except urllib.error.URLError as error:
            assert getattr(error, "code", 503) == 503, query  # noqa: PT017
            return []

    with reserved_port() as port:
        own = ["--config.file=prometheus.yml", "--storage.tsdb.path=data"]
        command = ["prometheus", *own, f"--web.listen-address=127.0.0.1:{port}"]
        with subprocess.Popen(command, cwd=folder) as server:
            try:
                yield values
            finally:
                server.kill()


def test_an_idle_cluster_gives_zeros_and_after_a_job_every_panel_has_data(start_cluster, tmp_path):
    cluster = start_cluster()
    with prometheus(cluster, tmp_path) as values:
        for query in "sum(eshuf_job_bytes)", 'sum(eshuf_jobs{phase="queued"})':
            assert query in (ROOT / "docs/monitoring.md").read_text()
            assert wait_until(lambda query=query: values(query), "it is scraped") == [0]
        assert wait_until(lambda: values("max(eshuf_workers_live)"), "it is scraped") == [3]

        cluster.run("dataset", "add", "data", write_records(tmp_path / "a.txt", [b"a\n"]))
        cluster.shuffle("data", "--seed=1")
        for panel in json.loads((ROOT / "packaging/dashboard.json").read_text())["panels"]:
            for target in panel["targets"]:
                query = target["expr"].replace("$job", "eshuf").replace("$__rate_interval", "1m")
                wait_until(lambda query=query: values(query), f"{query} has data")
