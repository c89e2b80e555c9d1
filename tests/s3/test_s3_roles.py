"""Roles, with keys that the store issues and checks."""

import json

import pytest
from role_services import role_services
from s3_objects import fill
from s3_server import ACCESS_KEY, KEYS, SECRET_KEY

from harness import Eshuf, Team, assert_output, new_name, wait_until, write_records

botocore = pytest.importorskip("botocore.session")


@pytest.fixture
def issuers(bucket, tmp_path, monkeypatch):
    """A role may use only the folder of its name."""
    sts = botocore.Session().create_client(
        "sts",
        "us-east-1",
        endpoint_url=f"http://{bucket.server.address}",
        aws_access_key_id=ACCESS_KEY,
        aws_secret_access_key=SECRET_KEY,
    )

    def keys_of(name):
        arn, folder = f"arn:aws:s3:::{bucket.name}", [f"{name}/*"]
        listing = {"Action": "s3:ListBucket", "Condition": {"StringLike": {"s3:prefix": folder}}}
        rights = [{"Action": "s3:*", "Resource": f"{arn}/{name}/*"}, listing | {"Resource": arn}]
        policy = {"Version": "2012-10-17", "Statement": [{"Effect": "Allow"} | r for r in rights]}
        role = {"RoleArn": "arn:xxx:xxx:xxx:xxxx", "RoleSessionName": "test"}
        keys = sts.assume_role(**role, Policy=json.dumps(policy))["Credentials"]
        return keys["AccessKeyId"], keys["SecretAccessKey"], keys["SessionToken"]

    with role_services(keys_of) as mock:
        monkeypatch.setenv("AWS_ENDPOINT_URL_STS", mock.url)
        yield mock


def test_small_workers_use_each_roots_own_role_and_renew_it(
    issuers, start_cluster, bucket, tmp_path
):
    issuers.seconds, token = 4, write_records(tmp_path / "token", [b"first\n"])
    config = "".join(
        f"[profile {name}]\neshuf_roots = {bucket.url(name)}\n"
        f"role_arn = arn:aws:iam::123456789012:role/{name}\nweb_identity_token_file = {token}\n"
        for name in ("vision", "speech")
    )
    write_records(tmp_path / ".aws/config", [config.encode()])
    cluster = start_cluster(memory="32MB")
    for name in "vision", "speech":
        records = [b"%s %d\n" % (name.encode(), number) for number in range(100)]
        bucket.put(f"{name}/in/a.txt", b"".join(records))
        added = cluster.json("team", "add", name, "--root", bucket.url(name))
        team = Team(cluster, name, added["token"])
        assert team.json("dataset", "add", "a", bucket.url(f"{name}/in"))["read_by"] == "workers"
        team.run("export", job := team.shuffle("a"), bucket.url(f"{name}/out"))
        assert_output(bucket.download(f"{name}/out/", tmp_path / name), records, seed=1)
    assert "no AWS credentials" in cluster.fail("export", job, bucket.url("other/out"))

    write_records(tmp_path / "next", [b"second"]).rename(token)
    issuers.asked.clear()

    def has_renewed():
        team.run("export", job, bucket.url(f"speech/{new_name()}"))
        return "second" in {form["WebIdentityToken"] for _, _, form, _ in issuers.asked}

    wait_until(has_renewed, "the new token is used")


def test_the_store_accepts_the_request_for_a_role(proxy, bucket, tmp_path):
    records = fill(bucket)
    role = "role_arn = arn:xxx:xxx:xxx:xxxx\ncredential_source = Environment\n"
    config = f"[profile role]\neshuf_roots = {bucket.url()}\n{role}"
    write_records(tmp_path / ".aws/config", [config.encode()])
    tokens = set()
    proxy.meddle = lambda request: tokens.add(bool(request.headers["x-amz-security-token"]))
    Eshuf(**KEYS).run("shuffle", bucket.url("in"), "-o", bucket.url("out"), "--seed=1")
    assert tokens == {False, True}
    assert_output(bucket.download("out/", tmp_path / "out"), records, seed=1)
