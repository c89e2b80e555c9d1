"""Objects that only mark folders. MinIO cannot store all kinds, so a small server stands in."""

import http.server
import os
import threading
import urllib.parse

import pytest
from s3_server import is_setting

DATA = {f"web/day={day}/part.jsonl": b'{"day": %d}\n' % day for day in (1, 2)}


class Objects(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def answer(self):
        url, objects = urllib.parse.urlsplit(self.path), self.server.objects
        query = dict(urllib.parse.parse_qsl(url.query))
        if "list-type" not in query:
            return objects.get(urllib.parse.unquote(url.path).removeprefix("/bucket/"))
        listed = "".join(
            f'<Contents><Key>{key}</Key><Size>{len(data)}</Size><ETag>"1"</ETag></Contents>'
            for key, data in sorted(objects.items())
            if key.startswith(query.get("prefix", ""))
        )
        whole = "<IsTruncated>false</IsTruncated>"
        return f"<ListBucketResult>{whole}{listed}</ListBucketResult>".encode()

    def do_GET(self):
        body = self.answer()
        self.send_response(404 if body is None else 200)
        self.send_header("Content-Length", len(body or b""))
        self.send_header("ETag", '"1"')
        self.end_headers()
        if self.command == "GET":
            self.wfile.write(body or b"")

    def do_HEAD(self):
        self.do_GET()


@pytest.fixture
def shuffle(eshuf, tmp_path):
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Objects) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        environment = {name: value for name, value in os.environ.items() if not is_setting(name)}
        environment |= {
            "HOME": str(tmp_path),
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{server.server_port}",
            "AWS_EC2_METADATA_DISABLED": "true",
        }

        def run(path, objects):
            server.objects = objects
            flags = ["-o", tmp_path / "out", "--seed=1"]
            return eshuf.json("shuffle", f"s3://bucket/{path}", *flags, env=environment)

        yield run
        server.shutdown()


@pytest.mark.parametrize("path", ["web", "web/", "web/*"])
@pytest.mark.parametrize("ending", ["/", "_$folder$", ""])
def test_a_marker_is_no_file(shuffle, path, ending):
    markers = {folder + ending: b"" for folder in ("web", "web/day=1", "web/day=2")}
    result = shuffle(path, DATA | markers)
    assert (result["files"], result["records"]) == (2, 2)


def test_an_empty_object_that_marks_nothing_is_a_file(shuffle):
    assert shuffle("web/a.jsonl", DATA | {"web/a.jsonl": b""})["files"] == 1


def test_a_glob_counts_what_a_hidden_folder_holds(shuffle):
    result = shuffle("web/*/part.jsonl", DATA | {"web/_day3/part.jsonl": b"{}\n"})
    assert (result["records"], result["files_left_out"]) == (2, 1)


def test_a_partition_whose_name_looks_hidden_is_not_left_out(shuffle):
    with pytest.raises(AssertionError, match="partitioned by `_day`"):
        shuffle("web/*/part.jsonl", DATA | {"web/_day=3/part.jsonl": b"{}\n"})
