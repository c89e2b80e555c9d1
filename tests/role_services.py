"""Stand-ins for STS, a container's agent and an instance's metadata, on one port of loopback."""

import contextlib
import datetime
import http.server
import json
import threading
import urllib.parse

ROLES = "/latest/meta-data/iam/security-credentials/"


class RoleServices(http.server.ThreadingHTTPServer):
    """`keys_of(name)` gives the key, secret and token of a role, of "container" or of "instance".
    `failures` has the status and code of the next answers."""

    def __init__(self, keys_of):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.keys_of, self.seconds, self.asked, self.failures = keys_of, 3600, [], []
        self.needs_token = True  # Version 1 of an instance's protocol has none.
        self.url = f"http://127.0.0.1:{self.server_port}"

    def issue(self, name, token_field):
        end = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=self.seconds)
        fields = "AccessKeyId", "SecretAccessKey", token_field
        keys = dict(zip(fields, self.keys_of(name), strict=True))
        return keys | {"Expiration": end.strftime("%Y-%m-%dT%H:%M:%SZ")}


class _Handler(http.server.BaseHTTPRequestHandler):
    def answer(self):
        body = self.rfile.read(int(self.headers["content-length"] or 0)).decode()
        form, authorization = dict(urllib.parse.parse_qsl(body)), self.headers["authorization"]
        if authorization and "Credential=" in authorization:
            key, _, region, service = authorization.split("Credential=")[1].split("/")[:4]
            authorization = key, region, service, self.headers["x-amz-security-token"]
        self.server.asked.append((self.command, self.path, form, authorization))
        status, text = self.failure() if self.server.failures else self.reply(form)
        self.send_response_only(status)
        self.send_header("content-length", str(len(text)))
        self.end_headers()
        self.wfile.write(text.encode())

    def failure(self):
        status, code = self.server.failures.pop(0)
        error = f"<Error><Type>Sender</Type><Code>{code}</Code><Message>why</Message></Error>"
        return status, f"<ErrorResponse>{error}</ErrorResponse>"

    def reply(self, form):
        if action := form.get("Action"):
            keys = self.server.issue(form["RoleArn"].split("/")[-1], "SessionToken")
            fields = "".join(f"<{name}>{value}</{name}>" for name, value in keys.items())
            result = f"<{action}Result><Credentials>{fields}</Credentials></{action}Result>"
            space = "https://sts.amazonaws.com/doc/2011-06-15/"
            return 200, f'<{action}Response xmlns="{space}">{result}</{action}Response>'
        if self.path.startswith("/v1/credentials"):
            return 200, json.dumps(self.server.issue("container", "Token"))
        if (self.command, self.path) == ("PUT", "/latest/api/token"):
            return (
                (200, "session")
                if self.headers["x-aws-ec2-metadata-token-ttl-seconds"]
                else (400, "")
            )
        if self.server.needs_token and self.headers["x-aws-ec2-metadata-token"] != "session":
            return 401, ""
        keys = {"Code": "Success"} | self.server.issue("instance", "Token")
        texts = {ROLES: "my-role", f"{ROLES}my-role": json.dumps(keys)}
        return (200, texts[self.path]) if self.path in texts else (404, "")

    do_GET = do_PUT = do_POST = answer  # noqa: N815


@contextlib.contextmanager
def role_services(keys_of):
    with RoleServices(keys_of) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()
