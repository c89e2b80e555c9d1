"""Of several writers of one folder, one publishes its own output whole, even without locks."""

import errno
import gzip
import random
import signal
import subprocess

import pytest
from failing_calls import call_answers

from harness import assert_output, wait_until, write_records

RECORDS = [b"%d\n" % number for number in range(300_000)]  # More than a pipe holds.


def race(eshuf, outputs, **options):
    """Starts a writer for each path, lets all end at once, and returns the winner's seed."""
    writers = []
    for seed, output in enumerate(outputs):
        command = ["shuffle", "-", "-o", output, "--seed", seed, "--shards=16", "--memory=64MB"]
        writers.append(eshuf.start(*command, stdin=subprocess.PIPE, **options))
        writers[-1].stdin.write(b"".join(RECORDS))
        writers[-1].stdin.flush()
    for writer in writers:
        writer.stdin.close()
        writer.stdin = None
    errors = [writer.communicate()[1] for writer in writers]
    winners = [seed for seed, writer in enumerate(writers) if writer.returncode == 0]
    assert len(winners) == 1, errors
    return winners[0]


@pytest.mark.parametrize("exists", [False, True])
@pytest.mark.parametrize("code", [0, errno.ENOLCK], ids=["locks do nothing", "locks fail"])
def test_one_writer_wins(eshuf, tmp_path, exists, code):
    out = tmp_path / "out"
    if exists:
        out.mkdir()
    seed = race(eshuf, [out] * 3, preexec_fn=call_answers("flock", code))
    assert_output(out, RECORDS, seed, shard_count=16)
    eshuf.run("verify", out)
    assert not list(tmp_path.rglob(".eshuf*"))


@pytest.fixture
def mounts(tmp_path):
    """Two FUSE mounts of `tmp_path / "real"`. They need bindfs, and the right to mount."""
    real, *folders = (tmp_path / name for name in ("real", "a", "b"))
    real.mkdir()
    for folder in folders:
        folder.mkdir()
        subprocess.run(["bindfs", "--no-allow-other", real, folder], check=True)
    yield folders
    for folder in folders:
        subprocess.run(["fusermount", "-u", "-z", folder], check=True)


@pytest.mark.large
@pytest.mark.parametrize("exists", [False, True])
def test_one_writer_wins_through_two_mounts(eshuf, mounts, tmp_path, exists):
    for name in map(str, range(10)):
        if exists:
            (tmp_path / "real" / name).mkdir()
        seed = race(eshuf, [mount / name for mount in mounts])
        assert_output(tmp_path / "real" / name, RECORDS, seed, shard_count=16)


@pytest.mark.large
def test_a_signal_ends_a_run_that_has_spilled_to_a_mount(eshuf, mounts, tmp_path):
    command = ["shuffle", "-", "-o", mounts[0] / "out", "--memory=64MB"]
    with eshuf.start(*command, stdin=subprocess.PIPE) as run:
        run.stdin.write(b"".join(RECORDS) * 50)
        run.stdin.flush()
        wait_until(lambda: any((tmp_path / "real").glob("*/.fuse_hidden*")), "it has spilled")
        run.terminate()
        assert run.wait(60) == -signal.SIGTERM
    assert not any((tmp_path / "real").iterdir())


def test_a_folder_that_cannot_rename_is_refused_before_the_input_is_read(eshuf, tmp_path):
    path = write_records(tmp_path / "a.txt.gz", [gzip.compress(random.randbytes(4 << 20))[:-100]])
    command = ["shuffle", path, "--format=lines", "-o", tmp_path / "new/out"]
    assert "renaming" in eshuf.fail(*command, preexec_fn=call_answers("rename", errno.ENOSYS))
    assert list(tmp_path.iterdir()) == [path]
    assert path.name in eshuf.fail(*command)
