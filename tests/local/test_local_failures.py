"""The folder of `eshuf shuffle` appears whole or not at all."""

import os
import signal
import subprocess
from pathlib import Path

import pytest

import made_up
from harness import assert_output, write_records

IN_OWN_NAMESPACE = ["unshare", "--map-root-user", "--mount"]


@pytest.fixture(scope="module")
def records():
    return made_up.typical(300_000)


@pytest.fixture(scope="module")
def path(records, tmp_path_factory):
    return write_records(tmp_path_factory.mktemp("input") / "records.txt", records)


@pytest.fixture(scope="module")
def stops_at_a_shard(tmp_path_factory):
    """What a command runs `under`, so that it stops itself once it has written a shard."""
    library = tmp_path_factory.mktemp("library") / "stop_at_a_shard.so"
    source = Path(__file__).with_name("stop_at_a_shard.c")
    subprocess.run(["clang-19", "-shared", "-fPIC", source, "-o", library], check=True)
    return ["env", f"LD_PRELOAD={library}"]


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_an_interrupted_shuffle_leaves_no_output(
    eshuf, records, path, stops_at_a_shard, tmp_path, number
):
    command = ["shuffle", path, "-o", tmp_path / "out", "--seed", "42", "--shards", 500]
    with eshuf.start(
        *command, "--memory", "32MB", "--threads", 1, under=stops_at_a_shard
    ) as process:
        try:
            assert os.WIFSTOPPED(os.waitpid(process.pid, os.WUNTRACED)[1])
            assert any(tmp_path.rglob("*shard-*"))
            assert not (tmp_path / "out").exists()
            process.send_signal(number)
        finally:
            process.send_signal(signal.SIGCONT)
        process.communicate()
    assert process.returncode == -number
    assert not (tmp_path / "out").exists()
    if number != signal.SIGKILL:
        assert not list(tmp_path.iterdir())

    eshuf.run(*command)
    assert_output(tmp_path / "out", records, "42", shard_count=500)
    assert list(tmp_path.iterdir()) == [tmp_path / "out"]


@pytest.mark.parametrize("full", ["output", "scratch"])
def test_a_full_disk_leaves_no_output(eshuf, path, tmp_path, full):
    if subprocess.run([*IN_OWN_NAMESPACE, "true"]).returncode != 0:
        pytest.skip("a small disk needs a mount namespace")
    for folder in ("output", "scratch"):
        (tmp_path / folder).mkdir()
    # The small disk goes with its namespace, so the shell lists what was left on it.
    script = f'mount -t tmpfs -o size=20m none {full} && "$@"; find output scratch -mindepth 1'
    flags = ["-o", "output/out", "--scratch", "scratch", "--memory", "32MB"]
    under = [*IN_OWN_NAMESPACE, "sh", "-c", script, "sh"]
    result = eshuf.attempt("shuffle", path, *flags, under=under, cwd=tmp_path)
    assert "No space left" in result.stderr
    assert full in result.stderr
    assert result.stdout == b""


def test_a_folder_that_is_not_empty_is_never_overwritten(eshuf, path, tmp_path):
    kept = write_records(tmp_path / "out" / "shard-00000.txt", [b"precious\n"])
    assert "not empty" in eshuf.fail("shuffle", path, "-o", tmp_path / "out")
    assert list(tmp_path.rglob("*")) == [kept.parent, kept]
    assert kept.read_bytes() == b"precious\n"


@pytest.mark.parametrize("url", ["gs://bucket/out", "S3://bucket/out", "s3a://bucket/out"])
def test_another_kind_of_url_is_never_taken_for_a_local_folder(eshuf, tmp_path, url):
    assert url in eshuf.fail("shuffle", "-", "-o", url, input=b"a\n", cwd=tmp_path)
    assert not list(tmp_path.iterdir())


def test_an_earlier_epoch_in_the_inputs_folder_is_not_shuffled_in(eshuf, tmp_path):
    (tmp_path / "a.txt").write_bytes(b"a\nb\n")
    eshuf.run("shuffle", ".", "-o", "epoch-0", cwd=tmp_path)
    assert "epoch-0" in eshuf.fail("shuffle", ".", "-o", "epoch-1", cwd=tmp_path)
    assert eshuf.json("shuffle", "epoch-0", "-o", "epoch-1", cwd=tmp_path)["records"] == 2
