"""Databricks keeps the files of failed and overwritten writes beside those that count."""

import json

import pytest

from harness import write_records

OLD, NEW = (f"part-00000-tid-{write}-5e1f-0-1-c000.txt" for write in (71, 82))


def committed(added, *removed):
    return json.dumps({"added": [added], "removed": removed}).encode()


FILES = {OLD: b"old\n", NEW: b"new\n", "_started_71": b"", "_started_82": b""}


def command(folder, files):
    for name, content in files.items():
        write_records(folder / "in" / name, [content])
    return "shuffle", folder / "in", "-o", folder / "out"


@pytest.mark.parametrize(
    ("markers", "cause"),
    [
        (
            {"_committed_71": committed("a-retry"), "_committed_82": committed(NEW)},
            "is from a write that has not finished",
        ),
        ({"_committed_82": committed(NEW)}, "is from a write that has not finished"),
        (
            {"_committed_71": committed(OLD), "_committed_82": committed(NEW, OLD)},
            "has been overwritten",
        ),
    ],
)
def test_a_file_that_does_not_count_is_refused(eshuf, tmp_path, markers, cause):
    shuffle = command(tmp_path, FILES | markers)
    assert f"{OLD} {cause}" in eshuf.fail(*shuffle)
    assert eshuf.json(*shuffle, "--several-sets")["records"] == 2
    assert eshuf.json("shuffle", tmp_path / "in" / NEW, "-o", tmp_path / "new")["records"] == 1


@pytest.mark.parametrize("has_markers", [True, False])
def test_appended_files_count(eshuf, tmp_path, has_markers):
    markers = {"_committed_71": committed(OLD), "_committed_82": committed(NEW)}
    files = FILES | markers if has_markers else {name: FILES[name] for name in (OLD, NEW)}
    assert eshuf.json(*command(tmp_path, files))["records"] == 2
