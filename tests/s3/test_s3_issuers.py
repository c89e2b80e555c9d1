"""Issuers of keys that are silent, busy or out of reach. Every issuer is a stand-in on loopback."""

import json
import subprocess
import sys
import threading

import pytest
from open_bugs import within
from role_services import role_services
from s3_objects import lines
from s3_server import ACCESS_KEY, KEYS, SECRET_KEY

from eshuf.read.s3_keys import credentials_of
from harness import PATIENCE_S, ROOT, Eshuf, Team, wait_until, write_records


@pytest.fixture
def issuer():
    with role_services(lambda name: (ACCESS_KEY, SECRET_KEY, "")) as mock:
        yield mock


@pytest.fixture
def folder(eshuf, bucket):
    eshuf.run("shuffle", "-", "-o", bucket.url("out"), input=b"record\n" * 100)
    return bucket.url("out")


def as_container(issuer):
    return {"AWS_CONTAINER_CREDENTIALS_FULL_URI": f"{issuer.url}/v1/credentials"}


def as_instance(issuer):
    return {"AWS_EC2_METADATA_DISABLED": "false", "AWS_EC2_METADATA_SERVICE_ENDPOINT": issuer.url}


def test_one_teams_silent_issuer_holds_up_no_other_teams_load(start_cluster, bucket, tmp_path):
    silent, asked = tmp_path / "silent", tmp_path / "asked"
    keys = json.dumps({"Version": 1, "AccessKeyId": ACCESS_KEY, "SecretAccessKey": SECRET_KEY})
    script = f"while [ -e {silent} ]; do touch {asked}; sleep 0.1; done; echo '{keys}'"
    config = f"""
[profile vision]
eshuf_roots = {bucket.url("vision")}
aws_access_key_id = {ACCESS_KEY}
aws_secret_access_key = {SECRET_KEY}
[profile speech]
eshuf_roots = {bucket.url("speech")}
credential_process = /bin/sh {write_records(tmp_path / "issuer", [script.encode()])}
"""
    write_records(tmp_path / "config", [config.encode()])
    cluster = start_cluster(
        workers=1, coordinators=1, environment={"AWS_CONFIG_FILE": str(tmp_path / "config")}
    )

    def start_load(name):
        for number in range(24):
            bucket.put(f"{name}/{number}.txt", b"".join(lines(1000, f"{name}{number}")))
        token = cluster.json("team", "add", name, "--root", bucket.url(name))["token"]
        team = Team(cluster, name, token)
        return team.start(
            "dataset", "add", "a", bucket.url(f"{name}/"), env=team.environment | KEYS
        )

    silent.touch()
    with start_load("speech") as stuck:
        try:
            wait_until(asked.exists, "the worker asks the issuer")
            with start_load("vision") as load:
                has_loaded = within(10, lambda: load.poll() == 0)
                load.kill()
        finally:
            stuck.kill()
            silent.unlink()
    assert has_loaded


@pytest.mark.parametrize("reader", ["program", "package"])
@pytest.mark.parametrize("role", [as_container, as_instance])
def test_a_read_outlasts_a_busy_issuer(issuer, folder, reader, role):
    eshuf = Eshuf(**role(issuer), PYTHONPATH=str(ROOT / "python"))
    command = [eshuf.binary, "verify", folder]
    if reader == "package":
        pytest.importorskip("botocore")
        command = [sys.executable, "-c", f"import eshuf; [*eshuf.open_folder({folder!r})]"]
    subprocess.run(command, env=eshuf.environment, check=True)
    issuer.failures = [(429, "Throttling")] * 8
    assert subprocess.run(command, env=eshuf.environment, timeout=PATIENCE_S).returncode == 0


def test_a_login_profile_never_becomes_the_containers_role(issuer, folder, tmp_path):
    profile = b"[profile me]\nlogin_session = arn:aws:iam::123456789012:user/me\n"
    write_records(tmp_path / ".aws/config", [profile])
    eshuf = Eshuf(**as_container(issuer), AWS_PROFILE="me", PYTHONPATH=str(ROOT / "python"))
    assert "export-credentials --format process --profile me" in eshuf.fail("verify", folder)
    pytest.importorskip("botocore")
    before_login = "import botocore.credentials as c; c.LoginProvider.load = lambda _: None"
    command = [sys.executable, "-c", f"{before_login}; import eshuf; eshuf.open_folder({folder!r})"]
    assert (
        b"aws login" in subprocess.run(command, env=eshuf.environment, capture_output=True).stderr
    )
    assert not issuer.asked


def test_an_instances_overdue_keys_are_tried(issuer, folder):
    """During an outage of the issuer, instances serve such keys and the stores accept them."""
    eshuf = Eshuf(**as_instance(issuer))
    eshuf.run("verify", folder)
    issuer.seconds = -600
    eshuf.run("verify", folder)


def test_a_hop_limit_is_named_as_the_cause_of_missing_keys(issuer, folder, monkeypatch):
    """A hop limit of 1 drops the answer to a container's PUT."""
    eshuf, ended = Eshuf(**as_instance(issuer), AWS_MAX_ATTEMPTS="1"), threading.Event()
    eshuf.run("verify", folder)
    monkeypatch.setattr(issuer.RequestHandlerClass, "do_PUT", lambda request: ended.wait())
    try:
        errors = eshuf.fail("verify", folder)
    finally:
        ended.set()
    assert "hop limit" in errors


def test_an_instance_that_gives_no_token_is_asked_without_one(issuer, folder):
    issuer.needs_token, issuer.failures = False, [(403, "")]
    Eshuf(**as_instance(issuer)).run("verify", folder)
    issuer.asked, issuer.failures = [], [(403, "")]
    strict = Eshuf(**as_instance(issuer), AWS_EC2_METADATA_V1_DISABLED="true")
    assert "no session token" in strict.fail("verify", folder)
    assert [method for method, *_ in issuer.asked] == ["PUT"]


def test_a_proxys_error_in_place_of_an_instance_leaves_requests_unsigned(issuer, monkeypatch):
    session = pytest.importorskip("botocore.session")
    for name, value in as_instance(issuer).items():
        monkeypatch.setenv(name, value)
    issuer.failures = [(503, "")] * 8
    assert credentials_of(session.Session(), is_of_root=False) is None
    assert issuer.asked
