"""From one config file and environment, the program and botocore send the same request."""

import contextlib
import http.server
import os
import select
import socket
import subprocess
import sys
import threading

import pytest
from role_services import role_services
from s3_server import Proxy, is_setting

from harness import ROOT, Eshuf

pytest.importorskip("botocore")

READ_IN_PYTHON = (
    "from eshuf.read.stores import S3Store; S3Store('data', 'out/', 5).read('_manifest.json')"
)


class Witness(http.server.ThreadingHTTPServer):
    """Notes each request and refuses it, but tunnels a CONNECT to `tunnel_port` on loopback."""

    def __init__(self, name, seen):
        super().__init__(("127.0.0.1", 0), _Noting)
        self.name, self.seen, self.tunnel_port = name, seen, None
        threading.Thread(target=self.serve_forever, args=(0.01,), daemon=True).start()


class _Noting(http.server.BaseHTTPRequestHandler):
    def note(self):
        scope = self.headers.get("authorization", "").partition("Credential=")[2].split("/")
        self.server.seen.append(
            {
                "at": self.server.name,
                "target": self.path,
                "key and region": scope[0:3:2],
                "token": self.headers["x-amz-security-token"],
                "password": self.headers["proxy-authorization"],
            }
        )
        tunnels = self.command == "CONNECT" and self.server.tunnel_port
        self.send_response_only(200 if tunnels else 403)
        self.end_headers()
        if tunnels:
            with socket.create_connection(("127.0.0.1", self.server.tunnel_port)) as far:
                other = {far: self.connection, self.connection: far}
                with contextlib.suppress(OSError):
                    while data := (near := select.select(list(other), [], [])[0][0]).recv(65536):
                        other[near].sendall(data)

    do_GET = do_POST = do_HEAD = do_CONNECT = note  # noqa: N815


@pytest.fixture
def servers(monkeypatch, tmp_path):
    for variable in filter(is_setting, list(os.environ)):
        monkeypatch.delenv(variable)
    monkeypatch.setenv("HOME", str(tmp_path))
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    seen = []
    with contextlib.ExitStack() as stack:
        named = {name: stack.enter_context(Witness(name, seen)) for name in ("a", "b", "proxy")}
        for server in named.values():
            stack.callback(server.shutdown)
        yield named


A = "[default]\nendpoint_url = http://{a}\n"
SERVICES = A + "services = ours\n[services ours]\nsts =\n  endpoint_url = http://{a}\n"
VIRTUAL = "s3 =\n  addressing_style = virtual\n"
BY_NAME = "[default]\nendpoint_url = http://localhost:{a_port}\n"
KEYS = "aws_access_key_id = file\naws_secret_access_key = x\n"
PROCESS = (
    """credential_process = echo '{{"Version":1,"AccessKeyId":"run","SecretAccessKey":"x"}}'\n"""
)
ROLE = "role_arn = arn:aws:iam::1:role/reader\nsource_profile = default\n"
PROXY = {"HTTP_PROXY": "http://{proxy}"}

# The config file, the variables, and the server that should be asked.
CASES = {
    "services": (SERVICES + "s3 =\n  endpoint_url = http://{b}/base\n", {}, "b"),
    "services without s3": (SERVICES, {}, "a"),
    "a variable before services": (
        SERVICES + "s3 =\n  endpoint_url = http://{a}\n",
        {"AWS_ENDPOINT_URL": "http://{b}"},
        "b",
    ),
    "a nested endpoint": ("[default]\ns3 =\n  endpoint_url = http://{b}\n" + A[10:], {}, "a"),
    "a quoted profile": (
        A + '[profile  "my own"]\n  endpoint_url: http://{b}\n',
        {"AWS_PROFILE": "default", "AWS_DEFAULT_PROFILE": "my own"},
        "b",
    ),
    "regions": (A + KEYS + "region = eu-west-1\n", {"AWS_REGION": "eu-west-2"}, "a"),
    "a process before keys": (A + KEYS + PROCESS, {}, "a"),
    "a process over two lines": (A + PROCESS.replace("echo ", "echo\n\n  "), {}, "a"),
    "a file in the home folder": (A + KEYS, {"AWS_CONFIG_FILE": "~/config"}, "a"),
    "a file named by variables": (
        A + KEYS,
        {"AWS_CONFIG_FILE": "$HOME/${{HALF}}fig", "HALF": "con"},
        "a",
    ),
    "variables before a role": (
        A + ROLE,
        {"AWS_ACCESS_KEY_ID": "set", "AWS_SECRET_ACCESS_KEY": "x"},
        "a",
    ),
    "virtual": (BY_NAME + VIRTUAL, PROXY, "proxy"),
    "virtual with an IP address": (A + VIRTUAL, {}, "a"),
    "a proxy with a password": (BY_NAME + KEYS, {"http_proxy": "me:p%40ss@{proxy}"}, "proxy"),
    "an emptied proxy": (A, PROXY | {"http_proxy": ""}, "a"),
    "a proxy for https only": (A, {"HTTPS_PROXY": "http://{proxy}"}, "a"),
    "no_proxy": (BY_NAME, PROXY | {"NO_PROXY": "other, .LocalHost"}, "a"),
    "no_proxy with a port": (A, PROXY | {"no_proxy": "{a}"}, "a"),
    "no_proxy for others": (BY_NAME, PROXY | {"no_proxy": "host,localhost:1,"}, "proxy"),
    "a tunnel": (
        "[default]\nendpoint_url = https://localhost:{a_port}\n" + VIRTUAL,
        {"HTTPS_PROXY": "http://me:secret@{proxy}"},
        "proxy",
    ),
}


def program_with(servers, folder, config, variables):
    names = {name: f"127.0.0.1:{server.server_port}" for name, server in servers.items()}
    names["a_port"] = servers["a"].server_port
    (folder / "config").write_text(config.format(**names))
    variables = {name: value.format(**names) for name, value in variables.items()}
    return Eshuf(**{"AWS_CONFIG_FILE": folder / "config"} | variables, PYTHONPATH=ROOT / "python")


def first_requests(servers, folder, config, variables):
    """The program's, and the Python package's."""
    eshuf = program_with(servers, folder, config, variables)
    seen = servers["a"].seen
    eshuf.fail("verify", "s3://data/out")
    count = len(seen)
    with subprocess.Popen([sys.executable, "-c", READ_IN_PYTHON], env=eshuf.environment):
        pass
    return seen[0], seen[count]


@pytest.mark.parametrize("case", CASES)
def test_the_program_and_botocore_agree(servers, tmp_path, case):
    config, variables, server = CASES[case]
    ours, theirs = first_requests(servers, tmp_path, config, variables)
    assert ours == theirs
    assert ours["at"] == server


@pytest.fixture
def issuers(servers, tmp_path, monkeypatch):
    """Each identity's key is its name. Every address that could be asked for keys is this mock."""
    (tmp_path / "token").write_text("a+b/c=")
    with role_services(lambda name: (name, "secret", f"token-of-{name}")) as mock:
        monkeypatch.setenv("AWS_ENDPOINT_URL_STS", mock.url)
        monkeypatch.setenv("AWS_EC2_METADATA_SERVICE_ENDPOINT", mock.url)
        monkeypatch.setenv("AWS_DEFAULT_REGION", "eu-west-1")
        monkeypatch.chdir(tmp_path)
        servers["mock"] = mock
        yield mock


def role(name, setting):
    return f"role_arn = arn:aws:iam::123456789012:role/{name}\nrole_session_name = me\n{setting}\n"


def root(name, roots):
    return f"[profile {name}]\nendpoint_url = http://{{a}}\neshuf_roots = {roots}\n"


BY_TOKEN = "web_identity_token_file = token"
WEB = {
    "AWS_ROLE_ARN": "arn:aws:iam::123456789012:role/pod",
    "AWS_WEB_IDENTITY_TOKEN_FILE": "token",
    "AWS_ROLE_SESSION_NAME": "me",
}
AGENT = {"AWS_CONTAINER_CREDENTIALS_FULL_URI": "http://{mock}/v1/credentials?id=1"}
AGENT_TOKEN = AGENT | {"AWS_CONTAINER_AUTHORIZATION_TOKEN": "set"}
INSTANCE = {"AWS_EC2_METADATA_DISABLED": "false"}
VARIABLES = {"AWS_ACCESS_KEY_ID": "set", "AWS_SECRET_ACCESS_KEY": "x"}

# The config file, the variables, and whose key should sign.
IDENTITIES = {
    "a web identity before keys": (A + KEYS, WEB | AGENT, "pod"),
    "a profile's web identity": (A + role("own", BY_TOKEN), {}, "own"),
    "a container": (A, AGENT_TOKEN | INSTANCE, "container"),
    "a container's token file": (
        A,
        AGENT_TOKEN | {"AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE": "token"},
        "container",
    ),
    "keys before a container": (A + KEYS, AGENT, "file"),
    "an instance": (A, INSTANCE, "instance"),
    "a role by keys": (
        A + KEYS + role("r", "source_profile = default\nexternal_id = ab\nduration_seconds = 900"),
        {},
        "r",
    ),
    "a role by a role": (
        A + role("last", "source_profile = b") + "[profile b]\n" + role("first", BY_TOKEN),
        {},
        "last",
    ),
    "a role by a container": (A + role("r", "credential_source = EcsContainer"), AGENT, "r"),
    "a role by an instance": (
        A + role("r", "credential_source = Ec2InstanceMetadata"),
        INSTANCE,
        "r",
    ),
    "the longest root": (
        A
        + root("all", "s3://data")
        + KEYS
        + root("t", "s3://x s3://data/out/")
        + role("t", BY_TOKEN),
        VARIABLES | WEB,
        "t",
    ),
    "a root that only begins alike": (A + root("t", "s3://data/o") + KEYS, VARIABLES, "set"),
    "a root without keys": (A + root("t", "s3://data"), WEB | AGENT | INSTANCE, None),
}


@pytest.mark.parametrize("case", IDENTITIES)
def test_the_program_and_botocore_ask_alike_for_the_same_identity(servers, issuers, tmp_path, case):
    config, variables, key = IDENTITIES[case]
    ours, theirs = first_requests(servers, tmp_path, config, variables)
    assert ours == theirs
    assert ours["key and region"] == ([key, "eu-west-1"] if key else [""])
    assert ours["token"] == (None if key in (None, "file", "set") else f"token-of-{key}")
    # The Python package tries twice.
    once = issuers.asked[: len(issuers.asked) // 3]
    assert issuers.asked == 3 * once


@pytest.mark.parametrize(
    ("setting", "variables", "cause"),
    [
        (ROLE + "mfa_serial = 1\n", {}, "reader, and eshuf assumes no role by SSO or MFA"),
        ("sso_role_name = reader\n", {}, "reader, and eshuf assumes no role by SSO or MFA"),
        ("", WEB | {"AWS_WEB_IDENTITY_TOKEN_FILE": "gone"}, "cannot read a token from gone"),
        ("", {"AWS_WEB_IDENTITY_TOKEN_FILE": "token"}, "needs AWS_ROLE_ARN"),
        (role("r", ""), {}, "needs keys from a source_profile"),
        (
            role("r", "source_profile = b\n[profile b]") + role("s", "source_profile = b"),
            {},
            "itself",
        ),
        (role("r", "credential_source = Ec2InstanceMetadata"), {}, "DISABLED forbids"),
        (root("t", "s3://data") + root("u", "s3://data/"), {}, "t and u both have s3://data/"),
        (root("t", "s3://other, s3://data"), {}, "with spaces between them"),
    ],
)
def test_an_identity_that_cannot_be_had_is_not_replaced_by_other_keys(
    servers, issuers, tmp_path, setting, variables, cause
):
    eshuf = program_with(servers, tmp_path, A + KEYS + setting, variables)
    assert cause in eshuf.fail("verify", "s3://data/out")
    assert servers["a"].seen == issuers.asked == []


def test_an_instance_is_asked_only_if_a_setting_says_so(servers, issuers, tmp_path, monkeypatch):
    monkeypatch.delenv("AWS_EC2_METADATA_DISABLED")
    assert "no AWS credentials" in program_with(servers, tmp_path, A, {}).fail(
        "verify", "s3://data/o"
    )
    assert issuers.asked == []
    config = A + "credential_source = Ec2InstanceMetadata\n"
    program_with(servers, tmp_path, config, {}).fail("verify", "s3://data/o")
    assert servers["a"].seen[-1]["key and region"][0] == "instance"


def test_only_sts_is_asked_through_a_proxy(servers, issuers, tmp_path):
    config = A + role("r", "credential_source = EcsContainer")
    error = program_with(servers, tmp_path, config, AGENT | PROXY).fail("verify", "s3://data/out")
    assert f"no keys from STS at {issuers.url} for the role arn:" in error
    assert {method for method, *_ in issuers.asked} == {"GET"}
    assert {request["target"] for request in servers["proxy"].seen} == {f"{issuers.url}/"}


def test_sts_is_asked_again_only_if_that_may_help(servers, issuers, tmp_path):
    eshuf = program_with(servers, tmp_path, A, WEB)
    issuers.failures = [(400, "IDPCommunicationError"), (400, "Throttling"), (500, "")]
    eshuf.fail("verify", "s3://data/out")
    assert servers["a"].seen[0]["key and region"][0] == "pod"
    issuers.failures = [(400, "InvalidIdentityToken")] * 9
    error = eshuf.fail("verify", "s3://data/out")
    assert "role/pod: InvalidIdentityToken: why" in error
    assert "a+b/c=" not in error


def test_a_credential_process_has_the_users_environment_also_for_parquet(servers, tmp_path):
    pq, pa = pytest.importorskip("pyarrow.parquet"), pytest.importorskip("pyarrow")
    pq.write_table(pa.table({"a": [1]}), tmp_path / "a.parquet")
    (tmp_path / "a.txt").write_text("a\n")
    process = f"credential_process = sh -c 'env | sort > {tmp_path}/seen'\n"
    (tmp_path / "config").write_text(A.format(a=f"127.0.0.1:{servers['a'].server_port}") + process)
    eshuf = Eshuf(AWS_CONFIG_FILE=tmp_path / "config", LD_LIBRARY_PATH=tmp_path)
    seen = []
    for name in ("a.txt", "a.parquet"):
        assert "printed no JSON" in eshuf.fail("shuffle", tmp_path / name, "-o", "s3://data/out")
        seen.append((tmp_path / "seen").read_text().splitlines())
    assert seen[0] == seen[1]
    assert f"LD_LIBRARY_PATH={tmp_path}" in seen[1]


def test_tls_goes_through_a_tunnel_and_is_checked(servers, tmp_path):
    proxy = servers["proxy"]
    with Proxy(f"127.0.0.1:{servers['a'].server_port}") as store:
        certificate, proxy.tunnel_port = store.use_tls(tmp_path), store.server_port
        route = {"AWS_ENDPOINT_URL": store.url, "https_proxy": f"127.0.0.1:{proxy.server_port}"}
        assert "certificate" in Eshuf(**route).fail("verify", "s3://data/out")
        assert {request["at"] for request in proxy.seen} == {"proxy"}
        proxy.seen.clear()
        assert "403" in Eshuf(**route, AWS_CA_BUNDLE=certificate).fail("verify", "s3://data/out")
        store.shutdown()
    assert [request["at"] for request in proxy.seen] == ["proxy", "a", "a", "a", "a"]
    assert proxy.seen[1]["target"] == "/data/out/_manifest.json"
    assert proxy.seen[3]["target"] == "/data/out/manifest.json"
    assert (
        "list-type" in proxy.seen[2]["target"]
    )  # Some stores refuse to say that a key is missing.
