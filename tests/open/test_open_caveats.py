"""Open bugs of text inputs, patterns and quotas."""

import contextlib
import os
import random
import subprocess

import pytest
from open_bugs import open_bug, the_bug, within

from eshuf import Client, open_folder
from harness import Team, write_records


@open_bug("a row that equals the header may be a record, or the header of a joined file")
@pytest.mark.parametrize(
    ("text", "records"),
    [(b"text\none\ntext\ntwo\n", 2), (b"0,1\na,b\n0,1\nc,d\n", 2), (b"a,b\nc,d\na,b\n", 2)],
    ids=["joined, of one name", "joined, of numbers", "a record"],
)
def test_a_row_that_equals_the_header_is_taken_for_what_it_is(eshuf, tmp_path, text, records):
    result = eshuf.json("shuffle", "-", "-o", tmp_path / "out", "--format=csv", input=text)
    with the_bug():
        assert result["records"] == records


@open_bug("lines in a file that is named as text may hold any bytes")
def test_binary_data_that_is_named_as_text_is_refused(eshuf, tmp_path):
    path = write_records(tmp_path / "a.txt", [random.Random(1).randbytes(3000)])
    result = eshuf.attempt("shuffle", path, "-o", tmp_path / "out")
    with the_bug():
        assert "binary" in result.stderr


@open_bug("a header without a magic number is made of valid tokens")
def test_a_header_of_an_unknown_kind_becomes_no_row_of_tokens(eshuf, tmp_path):
    header, rows = b"tokens, version 1".ljust(32), [bytes([n, 1] * 16) for n in range(10)]
    path = write_records(tmp_path / "a.bin", [header, *rows])
    result = eshuf.attempt("shuffle", path, "-o", tmp_path / "out", "--format=fixed:32")
    with the_bug():
        assert result.returncode != 0 or header not in list(open_folder(tmp_path / "out"))


@open_bug("a record's number decides its side, so that aligned files stay aligned")
def test_a_holdout_by_position_outlasts_the_removal_of_a_record(eshuf, tmp_path):
    def side(name, records, *flags):
        path = write_records(tmp_path / f"{name}.txt", records)
        holdout = "--holdout=0.5", "--holdout-by=position"
        eshuf.run("shuffle", path, "-o", tmp_path / name, "--seed=1", *holdout, *flags)
        return set(open_folder(tmp_path / name))

    records = [b"%d\n" % number for number in range(100)]
    held_out, trained = side("held", records, "--only-holdout"), side("trained", records[1:])
    with the_bug():
        assert not held_out & trained


@open_bug("a request does not say whether it repeats an earlier one or wants today's datasets")
def test_ranks_without_a_process_group_get_one_job_for_a_pattern(cluster, name):
    digests = set()
    for late in "ab":
        cluster.run("dataset", "add", f"{name}-{late}", "-", input=b"line\n")
        [epoch] = Client(cluster.url, cluster.token).epochs(f"{name}-*", [0], seed=1)
        digests.add(epoch.digest)
    with the_bug():
        assert len(digests) == 1


@open_bug("a mixture counts as its estimate until it commits")
def test_a_holdout_of_equal_records_stays_within_the_quota(cluster, name):
    team = Team(cluster, name, cluster.json("team", "add", name, "--max-stored=160kB")["token"])
    team.run("dataset", "add", "a", "-", input=b"the same.\n" * 10_000)
    for side in [], ["--only-holdout"]:
        team.attempt("submit", "a", "--holdout=0.5", "--holdout-by=content", *side, "--wait")
    with the_bug():
        assert team.json("team", "list")["teams"][0]["stored_bytes"] <= 160_000


@open_bug("blocks do not say which load sent them, so a part is charged with others' leftovers")
def test_a_part_that_fits_is_taken_beside_the_leftovers_of_another(start_cluster):
    def has_ended(load):
        with contextlib.suppress(BrokenPipeError):
            os.write(load.stdin.fileno(), b"two\n" * 1000)
        return load.poll() is not None

    cluster = start_cluster(workers=1, coordinators=1)
    team = Team(cluster, "a", cluster.json("team", "add", "a", "--max-stored=1GB")["token"])
    add = "dataset", "add", "d", "-", "--format=lines"
    team.run(*add, "--part=0/3", input=b"one\n")
    with team.start(*add, "--part=1/3", stdin=subprocess.PIPE) as small:
        try:
            small.stdin.write(b"two\n" * 500_000)
            small.stdin.flush()
            with team.start(*add, "--part=2/3", stdin=subprocess.PIPE) as large:
                for _ in range(1000):
                    large.stdin.write(random.randbytes(50_000).hex().encode() + b"\n")
                large.kill()
            cluster.run("team", "set", "a", "--max-stored=10MB")
            if within(40, lambda: has_ended(small)):
                assert b"that are not recorded" in small.stderr.read()
            with the_bug():
                assert small.poll() is None
        finally:
            small.kill()
