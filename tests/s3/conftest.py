"""Fixtures of the tests of S3: a real server behind a proxy that adds faults."""

import os
import uuid

import pytest
from s3_server import KEYS, Bucket, Proxy, is_setting

from harness import Eshuf


@pytest.fixture
def bucket(minio):
    return Bucket(minio, f"test-{uuid.uuid4()}")


@pytest.fixture(autouse=True)
def proxy(minio, monkeypatch, tmp_path):
    """Every process that a test starts has the proxy as its endpoint, and no credentials."""
    with Proxy(minio.address) as proxy:
        for variable in [name for name in os.environ if is_setting(name)]:
            monkeypatch.delenv(variable)
        monkeypatch.setenv("HOME", str(tmp_path))
        monkeypatch.setenv("AWS_ENDPOINT_URL", proxy.url)
        monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
        yield proxy
        proxy.shutdown()


@pytest.fixture
def eshuf(proxy):
    return Eshuf(**KEYS)


@pytest.fixture
def s3_cluster(proxy, start_cluster, monkeypatch):
    """A cluster whose workers have credentials."""
    for variable, value in KEYS.items():
        monkeypatch.setenv(variable, value)
    return start_cluster()
