"""A shuffle that does not succeed says so, and what it leaves is cleared up."""

import errno
import resource
import signal
import subprocess
from pathlib import Path

import pytest
from failing_calls import call_answers

from harness import wait_until, write_records


def start_with_draft(eshuf, out, **options):
    writer = eshuf.start("shuffle", "-", "-o", out, stdin=subprocess.PIPE, **options)
    writer.stdin.write(b"a line\n" * 1_000_000)
    writer.stdin.flush()
    wait_until(lambda: any(out.parent.glob(".eshuf-draft*")), "there is a draft")
    return writer


@pytest.mark.parametrize(
    "name", ["SIGUSR1", "SIGUSR2", "SIGXCPU", "SIGQUIT", "SIGALRM", "SIGRTMIN"]
)
def test_any_signal_that_is_sent_to_end_it_removes_the_draft(eshuf, tmp_path, name):
    number = signal.Signals[name]

    def prepare():
        signal.signal(number, signal.SIG_DFL)
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))

    with start_with_draft(eshuf, tmp_path / "out", preexec_fn=prepare) as writer:
        writer.send_signal(number)
        assert writer.wait() == -number
    assert not list(tmp_path.iterdir())


def test_a_killed_draft_is_removed_also_if_the_folder_was_made_since(eshuf, tmp_path):
    with start_with_draft(eshuf, tmp_path / "out") as writer:
        writer.kill()
    (tmp_path / "out").mkdir()
    eshuf.run("shuffle", "-", "-o", tmp_path / "out", input=b"a\n")
    assert not list(tmp_path.rglob(".eshuf*"))


def test_a_failure_that_only_closing_a_file_tells_is_a_failure(eshuf, tmp_path):
    loader_spared = call_answers("close", errno.EDQUOT, first_argument_above=3)
    said = eshuf.fail(
        "shuffle", "-", "-o", tmp_path / "out", input=b"a\n", preexec_fn=loader_spared
    )
    assert "shard-00000.txt: Disk quota exceeded" in said
    assert not (tmp_path / "out").exists()


def test_a_full_standard_error_changes_no_outcome(eshuf, tmp_path):
    write_records(tmp_path / "in" / "a.txt", [b"a\n"])
    write_records(tmp_path / "in" / "_left-out", [b"a\n"])
    with Path("/dev/full").open("wb") as full:
        for source, status in ("missing", 1), ("in", 0):
            command = ["shuffle", tmp_path / source, "-o", tmp_path / "out"]
            with eshuf.start(*command, stderr=full) as process:
                assert process.wait() == status
