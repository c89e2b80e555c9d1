"""Open bugs with issuers of keys. Every issuer is a stand-in on loopback."""

import signal
import subprocess
import sys

import pytest
from open_bugs import open_bug, the_bug, within
from role_services import role_services
from s3_server import ACCESS_KEY, SECRET_KEY

from harness import PATIENCE_S, ROOT, Eshuf, wait_until, write_records


@open_bug("the instance's 503 is taken for a proxy's")
def test_the_package_outlasts_an_instance_that_is_unavailable(eshuf, bucket):
    pytest.importorskip("botocore")
    eshuf.run("shuffle", "-", "-o", folder := bucket.url("out"), input=b"record\n" * 100)
    command = [sys.executable, "-c", f"import eshuf; [*eshuf.open_folder({folder!r})]"]
    with role_services(lambda name: (ACCESS_KEY, SECRET_KEY, "")) as issuer:
        environment = Eshuf(
            AWS_EC2_METADATA_DISABLED="false",
            AWS_EC2_METADATA_SERVICE_ENDPOINT=issuer.url,
            AWS_METADATA_SERVICE_TIMEOUT="60",
            PYTHONPATH=str(ROOT / "python"),
        ).environment
        subprocess.run(command, env=environment, check=True)
        issuer.failures = [(503, "")] * 4
        with the_bug():
            assert subprocess.run(command, env=environment, timeout=PATIENCE_S).returncode == 0


@open_bug("the signal's guard waits for the claim", strict=False)
def test_a_signal_ends_a_shuffle_whose_issuer_is_silent(bucket, tmp_path):
    asked, silent = tmp_path / "asked", write_records(tmp_path / "silent", [b""])
    script = f"touch {asked}; while [ -e {silent} ]; do sleep 0.1; done"
    config = f"[default]\ncredential_process = /bin/sh -c '{script}'\n"
    eshuf = Eshuf(AWS_CONFIG_FILE=str(write_records(tmp_path / "config", [config.encode()])))
    text = write_records(tmp_path / "in.txt", [b"a\n", b"b\n"])
    command = [eshuf.binary, "shuffle", text, "-o", bucket.url("out")]
    with subprocess.Popen(command, env=eshuf.environment) as process:
        try:
            wait_until(asked.exists, "the issuer is asked")
            process.send_signal(signal.SIGTERM)
            with the_bug():
                assert within(10, lambda: process.poll() is not None)
        finally:
            silent.unlink()
            process.kill()
