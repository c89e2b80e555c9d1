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

    do_GET = do_HEAD = do_CONNECT = note  # noqa: N815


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


def first_requests(servers, folder, config, variables):
    """The program's, and the Python package's."""
    names = {name: f"127.0.0.1:{server.server_port}" for name, server in servers.items()}
    names["a_port"] = servers["a"].server_port
    (folder / "config").write_text(config.format(**names))
    variables = {name: value.format(**names) for name, value in variables.items()}
    eshuf = Eshuf(**{"AWS_CONFIG_FILE": folder / "config"} | variables, PYTHONPATH=ROOT / "python")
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


@pytest.mark.parametrize(
    ("setting", "variables"),
    [
        (ROLE, {}),
        ("sso_role_name = reader\n", {}),
        ("", {"AWS_ROLE_ARN": "role/reader", "AWS_WEB_IDENTITY_TOKEN_FILE": "token"}),
    ],
)
def test_a_role_is_refused_and_not_replaced_by_other_keys(servers, tmp_path, setting, variables):
    config = A.format(a=f"127.0.0.1:{servers['a'].server_port}") + KEYS + setting
    (tmp_path / "config").write_text(config)
    eshuf = Eshuf(AWS_CONFIG_FILE=tmp_path / "config", **variables)
    assert "reader, and eshuf assumes no role" in eshuf.fail("verify", "s3://data/out")
    assert not servers["a"].seen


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
