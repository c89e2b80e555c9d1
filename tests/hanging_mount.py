"""A folder whose calls hang or fail on demand, as those of a network mount do."""

import subprocess
from pathlib import Path

import pytest

from harness import assert_output

RECORDS = [f"{number}\n".encode() for number in range(20_000)]


def assert_shuffled(cluster, job, folder):
    cluster.run("get", job, "--output", folder)
    assert_output(folder, RECORDS, seed=1)


@pytest.fixture
def flag(tmp_path, monkeypatch):
    """While this file exists, reads under the folder `mount` hang in the clusters started next."""
    library, flag = tmp_path / "hanging_mount.so", tmp_path / "hangs"
    source = Path(__file__).with_name("hanging_mount.c")
    subprocess.run(["clang-19", "-shared", "-fPIC", source, "-o", library], check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    monkeypatch.setenv("ASAN_OPTIONS", "verify_asan_link_order=0", prepend=":")
    monkeypatch.setenv("HANGING_FOLDER", str(tmp_path / "mount"))
    monkeypatch.setenv("HANGING_FLAG", str(flag))
    return flag
