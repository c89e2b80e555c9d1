"""A real S3 server on loopback, and a proxy before it that makes things go wrong."""

import contextlib
import hashlib
import hmac
import http.client
import http.server
import os
import shutil
import ssl
import subprocess
import sys
import threading
import time
import urllib.parse
from pathlib import Path
from xml.etree import ElementTree

import pytest

from harness import PATIENCE_S, reserved_port, wait_until

ACCESS_KEY, SECRET_KEY = "test-access", "test/secret+key"
KEYS = {"AWS_ACCESS_KEY_ID": ACCESS_KEY, "AWS_SECRET_ACCESS_KEY": SECRET_KEY}


def is_setting(variable):
    return variable.startswith("AWS_") or variable.lower().endswith("_proxy")


def _exchange(address, method, target, body, headers):
    with contextlib.closing(http.client.HTTPConnection(address, timeout=PATIENCE_S)) as connection:
        connection.request(method, target, body, headers)
        response = connection.getresponse()
        return response.status, response.getheaders(), response.read()


def _send(address, method, path, body=b"", more_headers=(), **query):
    now = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    scope = [now[:8], "us-east-1", "s3", "aws4_request"]
    path = urllib.parse.quote(path)
    query = urllib.parse.urlencode(sorted(query.items()), quote_via=urllib.parse.quote)
    headers = {"host": address, "x-amz-content-sha256": "UNSIGNED-PAYLOAD"}
    headers = dict(sorted({**headers, "x-amz-date": now, **dict(more_headers)}.items()))
    lines = [f"{name}:{value}" for name, value in headers.items()]
    request = "\n".join([method, path, query, *lines, "", ";".join(headers), "UNSIGNED-PAYLOAD"])
    digest = hashlib.sha256(request.encode()).hexdigest()
    key = f"AWS4{SECRET_KEY}".encode()
    for step in [*scope, "\n".join(["AWS4-HMAC-SHA256", now, "/".join(scope), digest])]:
        key = hmac.digest(key, step.encode(), "sha256")
    headers["authorization"] = (
        f"AWS4-HMAC-SHA256 Credential={ACCESS_KEY}/{'/'.join(scope)}, "
        f"SignedHeaders={';'.join(headers)}, Signature={key.hex()}"
    )
    return _exchange(address, method, f"{path}?{query}", body, headers)


class Minio:
    def __init__(self, folder):
        with reserved_port() as port:
            self.address = f"127.0.0.1:{port}"
            self._start(folder)

    def _start(self, folder):
        program = shutil.which("minio", path=f"{Path(sys.executable).parent}:{os.environ['PATH']}")
        if not program:
            pytest.skip("Debian has no MinIO; scripts/test installs it if micromamba is there")
        self.process = subprocess.Popen(
            [program, "server", "--quiet", "--address", self.address, folder / "data"],
            env={
                "HOME": str(folder),
                "MINIO_ROOT_USER": ACCESS_KEY,
                "MINIO_ROOT_PASSWORD": SECRET_KEY,
                "MINIO_BROWSER": "off",
                "MINIO_UPDATE": "off",
                "MINIO_CALLHOME_ENABLE": "off",
                "AWS_EC2_METADATA_DISABLED": "true",
            },
            stdout=subprocess.DEVNULL,
        )
        wait_until(self._ready, "minio answers")

    def _ready(self):
        assert self.process.poll() is None, "minio ended"
        with contextlib.suppress(OSError):
            return _send(self.address, "GET", "/")[0] == 200
        return False

    def stop(self):
        self.process.kill()
        self.process.wait()

    def call(self, method, path, body=b"", **query):
        status, _, answer = _send(self.address, method, path, body, **query)
        assert status < 300, answer
        return answer


class Bucket:
    def __init__(self, server, name, locked=False):
        self.server, self.name = server, name
        lock = {"x-amz-bucket-object-lock-enabled": "true"} if locked else {}
        server.call("PUT", f"/{name}", more_headers=lock)
        if locked:
            rule = "<DefaultRetention><Mode>COMPLIANCE</Mode><Days>1</Days></DefaultRetention>"
            body = f"<ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule>{rule}</Rule>"
            body = f"<ObjectLockConfiguration>{body}</ObjectLockConfiguration>"
            server.call("PUT", f"/{name}", body.encode(), **{"object-lock": ""})

    def url(self, key=""):
        return f"s3://{self.name}/{key}"

    def put(self, key, body):
        self.server.call("PUT", f"/{self.name}/{key}", body)

    def _keys(self, **query):
        page = ElementTree.fromstring(self.server.call("GET", f"/{self.name}", **query))
        return [key.text for key in page.iterfind(".//{*}Key")]

    def list_keys(self):
        return self._keys()

    def unfinished_uploads(self, key):
        return self._keys(uploads="", prefix=key)

    def download(self, prefix, folder):
        folder.mkdir()
        for key in self._keys(prefix=prefix):
            (folder / key.removeprefix(prefix)).write_bytes(
                self.server.call("GET", f"/{self.name}/{key}")
            )
        return folder


class Proxy(http.server.ThreadingHTTPServer):
    """Passes requests on. `meddle(request)` may act first, and may return the name of a fault.
    `amend(request, status, headers, body)` returns the last three as they are to be sent."""

    request_queue_size = 256

    def __init__(self, upstream):
        super().__init__(("127.0.0.1", 0), _Relay)
        self.upstream = upstream
        self.tls = None
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.meddle = lambda request: None
        self.amend = lambda request, *answer: answer
        self.requests = []  # (method, path, fault), in order of arrival.
        self.lock = threading.Lock()
        threading.Thread(target=self.serve_forever, args=(0.01,), daemon=True).start()

    def use_tls(self, folder):
        """Returns the file of the new certificate, which is its own authority."""
        certificate, key = folder / "certificate.pem", folder / "key.pem"
        command = (
            "openssl req -x509 -nodes -newkey ec -pkeyopt ec_paramgen_curve:P-256 -subj /CN=s3"
        )
        files = ["-addext", "subjectAltName=IP:127.0.0.1", "-out", certificate, "-keyout", key]
        subprocess.run([*command.split(), *files], check=True, capture_output=True)
        self.tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self.tls.load_cert_chain(certificate, key)
        self.url = self.url.replace("http:", "https:")
        return certificate

    def finish_request(self, request, client_address):
        with self.tls.wrap_socket(request, server_side=True) if self.tls else request as stream:
            super().finish_request(stream, client_address)

    def handle_error(self, request, client_address):
        if not isinstance(sys.exception(), OSError):
            super().handle_error(request, client_address)


class _Relay(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    REFUSALS = {  # noqa: RUF012
        "throttle": (503, "SlowDown"),
        "throttle keys": (400, "KMS.ThrottlingException"),
        "conflict": (409, "ConditionalRequestConflict"),
        "move to eu-west-1": (301, "PermanentRedirect"),
        "not implemented": (501, "NotImplemented"),
        "expire": (400, "ExpiredToken"),
        "want a refresh": (400, "TokenRefreshRequired"),
        "know no such key": (401, "Unauthorized"),
        "lose the client": (400, "ClientDisconnect"),
        "throttle in a success": (200, "SlowDown"),
        "conflict in a success": (200, "ConditionalRequestConflict"),
        "want a checksum": (400, "InvalidRequest"),
        "deny": (403, "AccessDenied"),
        "miss": (404, "NoSuchKey"),
        "error in a success": (200, "InternalError"),
        "unknown error in a success": (200, "ServiceUnavailable"),
        "nothing in a success": (200, ""),
    }

    def relay(self):
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        with self.server.lock:
            fault = self.server.meddle(self)
            self.server.requests.append((self.command, self.path, fault))
        if fault in self.REFUSALS:
            status, code = self.REFUSALS[fault]
            headers = [("x-amz-bucket-region", "eu-west-1")] if status == 301 else []
            answer = f" \n<Error><Code>{code}</Code></Error>".encode() if code else b" \n"
        elif fault == "sign anew":
            url = urllib.parse.urlsplit(self.path)
            query = dict(urllib.parse.parse_qsl(url.query, keep_blank_values=True))
            kept = {name: self.headers[name] for name in ["range"] if name in self.headers}
            status, headers, answer = _send(
                self.server.upstream, self.command, url.path, body, kept, **query
            )
        else:
            if fault == "flip a bit":
                body = bytes([body[0] ^ 1]) + body[1:]
            status, headers, answer = _exchange(
                self.server.upstream, self.command, self.path, body, dict(self.headers)
            )
        self.close_connection = fault in ("lose the answer", "cut the answer", "damage TLS")
        if fault == "lose the answer":
            return
        headers = {name.lower(): value for name, value in headers}
        if self.command != "HEAD":
            headers.pop("content-length", None)
        status, headers, answer = self.server.amend(self, status, headers, answer)
        self.send_response_only(status)
        for name, value in ({"content-length": len(answer)} | headers).items():
            if name not in ("transfer-encoding", "connection") and value is not None:
                self.send_header(name, value)
        self.end_headers()
        if fault == "damage TLS":
            os.write(self.connection.fileno(), b"\x17\x03\x03\x01\x00" + bytes(256))
        elif self.command != "HEAD":
            self.wfile.write(answer[: len(answer) // 2] if fault == "cut the answer" else answer)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = relay  # noqa: N815


def hold(proxy, until):
    """For `meddle`: keeps this request back, and lets others pass."""
    proxy.lock.release()
    try:
        wait_until(until, "the request may go on")
    finally:
        proxy.lock.acquire()


@pytest.fixture(scope="session")
def minio(tmp_path_factory):
    server = Minio(tmp_path_factory.mktemp("minio"))
    yield server
    server.stop()
