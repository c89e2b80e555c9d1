"""Open bugs of text inputs, patterns and quotas."""

import random

import pytest
from open_bugs import open_bug, the_bug

from eshuf import Client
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
