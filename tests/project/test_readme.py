"""Runs the README's blocks as a newcomer would paste them."""

import os
import re
import subprocess

import pytest

import reference
from harness import BINARY, PATIENCE_S, ROOT, assert_output

LINES = [b"line %d\n" % n for n in range(1, 100_001)]


def blocks(language):
    return re.findall(rf"```{language}\n(.*?)```", (ROOT / "README.md").read_text(), re.DOTALL)


def without_times(text):
    return re.sub(r"in [\d.]+ s", "", text)


@pytest.fixture
def paste(eshuf, tmp_path):
    """Runs commands in a checkout that has been built, so its `scripts/build` has nothing to do."""
    assert os.access(ROOT / "scripts/build", os.X_OK)
    (tmp_path / "scripts").mkdir()
    (tmp_path / "scripts/build").symlink_to("/bin/true")
    (tmp_path / "build").symlink_to(BINARY.parent)

    def run(script):
        options = {"cwd": tmp_path, "env": eshuf.environment, "timeout": PATIENCE_S}
        return subprocess.check_output(["bash", "-euc", script], text=True, **options)

    return run


def test_the_first_commands_print_what_the_readme_shows(paste):
    [shown] = blocks("text")
    assert without_times(paste("exec 2>&1\n" + blocks("sh")[0])) == without_times(shown)


def test_the_training_loop_reads_that_epoch(paste, tmp_path, monkeypatch):
    pytest.importorskip("torch")
    paste(blocks("sh")[0])
    monkeypatch.chdir(tmp_path)
    [loop] = blocks("python")
    seen = []
    exec(loop + "    seen.extend(batch)\n", {"seen": seen})
    assert seen == reference.shuffle(LINES, 42)[: len(LINES) // 256 * 256]


def test_the_cluster_makes_the_next_epoch(paste, eshuf, tmp_path):
    try:
        paste("".join(blocks("sh")))
    finally:
        eshuf.attempt("cluster", "down", "--dir", tmp_path / "cluster")
    assert_output(tmp_path / "epoch-1", LINES, 42, epoch=1)
