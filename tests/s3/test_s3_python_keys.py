"""The Python package follows keys that are rotated while it reads."""

import os
import uuid

import pytest
from s3_server import ACCESS_KEY, SECRET_KEY, Bucket, Proxy, is_setting

from eshuf import open_folder
from eshuf.read import stores
from harness import Eshuf


@pytest.mark.parametrize("refusal", [None, "know no such key"])
def test_a_reader_outlasts_keys_that_change_one_value_at_a_time(
    minio, tmp_path, monkeypatch, refusal
):
    def rotate(_request):
        if secrets:
            monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", secrets.pop())
            return refusal
        return None

    pytest.importorskip("botocore")
    for variable in list(filter(is_setting, os.environ)):
        monkeypatch.delenv(variable)
    with Proxy(minio.address) as proxy:
        settings = {"AWS_ACCESS_KEY_ID": ACCESS_KEY, "AWS_SECRET_ACCESS_KEY": SECRET_KEY}
        settings |= {"AWS_ENDPOINT_URL": proxy.url, "AWS_EC2_METADATA_DISABLED": "true"}
        for variable, value in (settings | {"HOME": str(tmp_path)}).items():
            monkeypatch.setenv(variable, value)
        url = Bucket(minio, f"test-{uuid.uuid4()}").url("out")
        Eshuf().run("shuffle", "-", "-o", url, input=b"record\n" * 100)
        stores._s3_client.cache_clear()
        epoch = open_folder(url)
        secrets = [SECRET_KEY, *["fits no key"] * 4]  # One for each request.
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", secrets.pop())
        proxy.meddle = rotate
        stores._s3_client.cache_clear()  # As in a new loader worker.
        try:
            assert (len([*epoch]), secrets) == (100, [])
        finally:
            stores._s3_client.cache_clear()
            proxy.shutdown()
