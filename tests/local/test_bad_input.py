"""Bad input fails with the file and the cause, and leaves neither output nor a dataset."""

import gzip
import os
import re
import subprocess

import pytest

import made_up
from harness import write_records

pytestmark = pytest.mark.sanitized

TEXT = b"".join(made_up.typical(5000))
ZSTD = subprocess.run(["zstd", "-c"], input=TEXT, capture_output=True, check=True).stdout


def flipped(content):
    middle = len(content) // 2
    return content[:middle] + bytes([content[middle] ^ 1]) + content[middle + 1 :]


# The file's name, its content, and a pattern for the cause.
BAD_FILES = [
    ("cut.txt.gz", gzip.compress(TEXT)[:-1000], "cut short"),
    ("no-trailer.txt.gz", gzip.compress(TEXT)[:-4], "cut short"),
    ("flipped.txt.gz", flipped(gzip.compress(TEXT)), "damaged"),
    ("cut.txt.zst", ZSTD[:-1000], "cut short"),
    ("flipped.txt.zst", flipped(ZSTD), "cannot be decoded"),
    ("long.txt", b"short\n" + b"x" * 8_000_000 + b"\n", "byte 6.*larger"),
    ("windows.txt", "some text\n".encode("utf-16"), "UTF-16"),
    ("table.txt", b"PAR1\x15\x04\x15\x10" + bytes(100) + b"PAR1", "Parquet"),
    ("README.md", b"# About this data\n", "--format"),
]


@pytest.fixture(params=["shuffle", "dataset add"])
def refusal(request, eshuf, tmp_path, name):
    """Gives inputs to a command that must fail and leave nothing, and returns its message."""

    def run(*inputs, **options):
        before = set(tmp_path.iterdir())
        if request.param == "shuffle":
            flags = ["-o", tmp_path / "out", "--memory", "64MB"]
            message = eshuf.fail("shuffle", *inputs, *flags, **options)
        else:
            cluster = request.getfixturevalue("cluster")
            message = cluster.fail("dataset", "add", name, *inputs, **options)
            cluster.fail("submit", name, "--seed", "42")
        assert set(tmp_path.iterdir()) == before
        return message

    return run


@pytest.mark.parametrize(("file", "content", "cause"), BAD_FILES, ids=[f[0] for f in BAD_FILES])
def test_one_bad_file_among_good_ones(refusal, tmp_path, file, content, cause):
    for good in ("a.txt", "z.txt"):
        write_records(tmp_path / "input" / good, [TEXT])
    write_records(tmp_path / "input" / file, [content])
    message = refusal(tmp_path / "input")
    assert file in message
    assert re.search(cause, message), message


def test_a_missing_file(refusal, tmp_path):
    message = refusal(write_records(tmp_path / "a.txt", [TEXT]), tmp_path / "typo.txt")
    assert re.search("typo.txt.*No such file", message), message


def test_an_unreadable_file(refusal, tmp_path):
    write_records(tmp_path / "locked.txt", [TEXT]).chmod(0)
    as_a_user = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"] if os.geteuid() == 0 else []
    message = refusal(tmp_path / "locked.txt", under=as_a_user)
    assert re.search("locked.txt.*Permission denied", message), message


def test_a_folder_without_files(refusal, tmp_path):
    (tmp_path / "nothing").mkdir()
    assert "nothing" in refusal(tmp_path / "nothing")


@pytest.mark.parametrize("glob", ["", "*", "**/*.txt"])
def test_an_earlier_output_among_the_data(refusal, eshuf, tmp_path, glob):
    data = write_records(tmp_path / "input" / "a.txt", [TEXT])
    eshuf.run("shuffle", data, "-o", tmp_path / "input" / "epoch-0")
    assert "epoch-0/ is an earlier output" in refusal(tmp_path / "input" / glob)


def rewrite_unnoticeably(path):
    """Changes one byte, but neither the size nor the time."""
    before = path.stat()
    path.write_bytes(flipped(path.read_bytes()))
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


@pytest.mark.parametrize(
    "change",
    [rewrite_unnoticeably, lambda path: os.truncate(path, 1000), os.unlink],
    ids=["rewritten", "truncated", "deleted"],
)
def test_an_in_place_file_that_changed_fails_the_job(cluster, tmp_path, name, change):
    path = write_records(tmp_path / "changing.txt", [TEXT])
    cluster.run("dataset", "add", name, path, "--in-place")
    change(path)
    job = cluster.json("submit", name, "--seed", "42")["job"]
    message = cluster.fail("wait", job)
    assert re.search("changing.txt.*(changed|No such file)", message), message
    assert cluster.request("GET", f"/v1/jobs/{job}/manifest").status == 409


def test_an_error_shows_the_escapes_of_a_name_as_text(eshuf, tmp_path):
    (tmp_path / "in").mkdir()
    (tmp_path / "in" / "\x1b[2J\x1b]0;title\x07.jsonl").write_text('{"a":\n')
    error = eshuf.fail("shuffle", tmp_path / "in", "--output", tmp_path / "out", "--seed", 1)
    assert "?[2J?]0;title?.jsonl" in error
