"""`open_folder` through fsspec."""

import functools
import http.server
import multiprocessing
import pickle
import shutil
import threading
from pathlib import Path

import pytest

import made_up
import reference
from eshuf import RefusedError, open_folder
from harness import write_records

fsspec = pytest.importorskip("fsspec")
RECORDS = made_up.typical(5000)
ORDER = reference.shuffle(RECORDS, 7)


@pytest.fixture(scope="module")
def folder(eshuf, tmp_path_factory):
    parent = tmp_path_factory.mktemp("fsspec")
    source = write_records(parent / "in.txt", RECORDS)
    eshuf.run("shuffle", source, "-o", parent / "out", "--seed=7", "--shards=3")
    return parent / "out"


def test_a_url_or_a_file_system_gives_the_epoch(folder, tmp_path):
    archive = shutil.make_archive(tmp_path / "a", "zip", folder.parent, "out")
    for place, filesystem in [
        (f"file://{folder}", None),
        (f"zip://out::file://{archive}", None),
        ("out/", fsspec.filesystem("dir", path=str(folder.parent), target_protocol="file")),
    ]:
        epoch = open_folder(place, filesystem=filesystem)
        assert [*epoch] == [*pickle.loads(pickle.dumps(epoch))] == ORDER
    for place in f"file://{tmp_path}", f"zip://other::file://{archive}":
        with pytest.raises(RefusedError, match=r"has no _manifest\.json"):
            open_folder(place)


class Ranges(http.server.SimpleHTTPRequestHandler):
    def do_GET(self):
        begin, end = self.headers.get("range", "=0-").split("=")[1].split("-")
        content = Path(self.translate_path(self.path)).read_bytes()
        content = content[int(begin) : int(end) + 1 if end else None]
        self.send_response_only(206)
        self.send_header("content-length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)


def test_a_forked_loader_reads_through_an_asynchronous_file_system(folder):
    def read():
        assert [*epoch] == ORDER

    handler = functools.partial(Ranges, directory=folder)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        epoch = open_folder(f"http://127.0.0.1:{server.server_port}")
        read()
        child = multiprocessing.get_context("fork").Process(target=read)
        child.start()
        child.join()
        server.shutdown()
    assert child.exitcode == 0


@pytest.mark.parametrize("fault", [503, 429, "dropped", "cut"])
def test_a_read_outlasts_a_passing_error(folder, fault):
    class Faulty(Ranges):
        def do_GET(self):
            if "shard-" not in self.path or not faults:
                return super().do_GET()
            if faults.pop() != "dropped":
                self.send_response_only(206 if fault == "cut" else fault)
                self.send_header("content-length", str(int(fault == "cut")))
                self.end_headers()
            return None

    faults, handler = [fault] * 2, functools.partial(Faulty, directory=folder)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        try:
            assert [*open_folder(f"http://127.0.0.1:{server.server_port}")] == ORDER
        finally:
            server.shutdown()
    assert not faults
