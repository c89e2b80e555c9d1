"""The promises hold under load while racks are lost, machines get notice, and a store fails."""

import shutil
import sys
from dataclasses import replace
from pathlib import Path

import pytest
from s3_server import Proxy
from trial import SHAPE, under_load

from checker import racks
from checker.bucket import Bucket
from checker.daemon import Daemon
from harness import BINARY, reserved_port, wait_until


def start(folder, sizes, *flags):
    return racks.running(racks.Racks(BINARY, folder, sizes, ["--memory=64MB", *flags], {}))


@pytest.fixture
def store(tmp_path, monkeypatch):
    """A bucket, and the proxy through which eshuf reaches it."""
    if not (minio := shutil.which("minio", path=Path(sys.executable).parent)):
        pytest.skip("Debian has no MinIO; scripts/test installs it if micromamba is there")
    daemon = Daemon(tmp_path, "minio")
    with reserved_port() as port:
        bucket = Bucket("127.0.0.1", "a password", port, listen="127.0.0.1")
        bucket.serve(daemon, minio, tmp_path / "minio")
    with Proxy(f"127.0.0.1:{port}") as proxy:
        for name, value in (bucket.environment | {"AWS_ENDPOINT_URL_S3": proxy.url}).items():
            monkeypatch.setenv(name, value)
        yield bucket, proxy
        proxy.shutdown()
    daemon.kill()
    shutil.rmtree(tmp_path / "minio")


def test_a_third_get_notice_and_then_a_rack_is_lost(tmp_path):
    with (
        start(tmp_path, [3, 2, 2, 2], "--drain-on-term=500") as cluster,
        under_load(cluster.admin, tmp_path) as trial,
    ):
        trial.strike("notice")
        assert racks.give_notice([rack[0] for rack in cluster.racks[1:]])
        trial.count_copies("notice")
        trial.go_on()
        trial.strike("rack lost")
        racks.destroy(cluster.racks[0])
        cluster.start()
        trial.go_on()


def test_caches_outlast_any_loss_beside_a_failing_store_and_changing_files(tmp_path, store):
    bucket, proxy = store

    def fail_for_a_while(fault):
        proxy.meddle = lambda request: fault
        wait_until(lambda: sum(x[2] == fault for x in proxy.requests) >= 20, "requests meet it")
        proxy.meddle = lambda request: None
        trial.go_on()

    with (
        start(tmp_path, [1] * 10) as cluster,
        under_load(cluster.admin, tmp_path, replace(SHAPE, sources=bucket.storage)) as trial,
    ):
        trial.strike("a tenth lost, and the store throttles")
        racks.destroy(cluster.machines[:1])
        fail_for_a_while("throttle")
        trial.strike("all workers emptied, and the store is away")
        racks.destroy(cluster.machines)
        cluster.start()
        fail_for_a_while("lose the answer")
    assert trial.counts["sources changed"] > 0
