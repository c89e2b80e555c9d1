"""Records are the same however they are loaded, and other ones never pass for them."""

import gzip
import json

import pytest
from format_files import tar

import reference
from harness import Team, write_records

SAMPLES = tar((f"{number}.txt", b"sample %d" % number) for number in range(20))
REKEY = ["--format=webdataset:rekey"]


@pytest.fixture
def team(cluster, name, tmp_path):
    return Team(cluster, name, cluster.json("team", "add", name, "--root", tmp_path)["token"])


def links_to_blobs(folder, names, content):
    for number, name in enumerate(names):
        (folder / name).symlink_to(write_records(folder / f"blobs/{number}/0123", [content]))
    return [folder / name for name in names]


@pytest.mark.parametrize(
    ("names", "content", "cause"),
    [
        (["a.tsv"], b'1\t"first line\nsecond line"\n' * 9, "a.tsv"),
        (["a.json"], json.dumps({"rows": [1, 2]}).encode(), "one JSON object"),
        (["a.tar", "b.tar"], SAMPLES, "again in"),
    ],
    ids=["tsv", "json", "tar"],
)
def test_a_file_in_place_is_judged_by_the_name_of_its_link(team, tmp_path, names, content, cause):
    paths = links_to_blobs(tmp_path, names, content)
    assert cause in team.fail("dataset", "add", "data", *paths, "--in-place")


def test_new_keys_in_place_follow_the_name_of_the_link(team, tmp_path):
    [path] = links_to_blobs(tmp_path, ["a.tar"], SAMPLES)
    team.run("dataset", "add", "stored", path, *REKEY)
    team.run("dataset", "add", "placed", path, *REKEY, "--in-place")
    stored, placed = (team.shuffle(name, seed=1) for name in ("stored", "placed"))
    assert team.run("cat", placed) == team.run("cat", stored)


def test_rows_of_empty_fields_are_records_in_place_too(team, tmp_path):
    rows = [b"\t\n" if number % 3 else b"%d\tb\n" % number for number in range(30)]
    path = write_records(tmp_path / "a.tsv", [b"x\ty\n", *rows])
    team.run("dataset", "add", "data", path, "--format=tsv", "--in-place")
    job = team.shuffle("data", seed=1)
    assert team.run("cat", job) == b"".join([b"x\ty\n", *reference.shuffle(rows, "1")])
    assert team.json("audit", job)["ok"]


@pytest.mark.parametrize("flags", [[], ["--in-place"]])
def test_labels_in_another_order_are_other_records(cluster, name, tmp_path, flags):
    """Both orders have the same sum of places for each label."""
    right, wrong = [b"a\n", b"b\n", b"b\n", b"a\n"] * 50, [b"b\n", b"a\n", b"a\n", b"b\n"] * 50
    path, other = write_records(tmp_path / "0.txt", right), write_records(tmp_path / "1.txt", wrong)
    cluster.run("dataset", "add", name, path, *flags)
    assert "different records" in cluster.fail("dataset", "add", name, other, *flags)
    for mixture in ([], ["--repeat=2"]):
        job = cluster.shuffle(name, "--seed=1", *mixture)
        assert cluster.json("audit", job, "--input", path)["ok"]
        assert "audit failed" in cluster.fail("audit", job, "--input", other)


def test_records_are_the_same_in_any_blocks(cluster, name, tmp_path):
    records = [b"record %d\n" % number for number in range(400_000)]
    cluster.run("dataset", "add", name, write_records(tmp_path / "a.txt", records))
    packed = write_records(tmp_path / "b.txt.gz", [gzip.compress(b"".join(records[7:]), 1)])
    head = write_records(tmp_path / "head.txt", records[:7])
    assert b"Already have" in cluster.run("dataset", "add", name, head, packed)


@pytest.mark.parametrize("shown", [b"a;b\n1;2\n", b""], ids=["by the header", "by nothing"])
def test_a_separator_may_be_named_for_only_some_tables(cluster, name, tmp_path, shown):
    paths = [tmp_path / "0.csv", tmp_path / "1.csv"]
    write_records(paths[0], [shown])
    write_records(paths[1], [b'a;b\n3;"x\ny"\n'])
    named = "--format=csv:semicolon"
    for part, flags in enumerate([[], [named]]):
        cluster.run("dataset", "add", f"{name}-{part}", paths[part], *flags)
        cluster.run("dataset", "add", name, paths[part], f"--part={part}/2", *flags)
    cluster.run("dataset", "add", f"{name}-0", paths[0], named)
    cluster.run("shuffle", *paths, named, "-o", tmp_path / "out", "--seed=1")
    for datasets in name, f"{name}-?":
        manifest = cluster.run("manifest", cluster.shuffle(datasets, "--seed=1"))
        assert manifest == (tmp_path / "out/_manifest.json").read_bytes()


def test_tables_that_were_cut_at_other_separators_are_not_mixed(cluster, name, tmp_path):
    """0.2.0 took the comma of this header, whatever the rows were."""
    header = b"Name, Vorname;Wert\n"
    for part, row in enumerate([b"Meier,Uta\n", b"Meier;1\n"]):
        path = write_records(tmp_path / f"{part}.csv", [header, row])
        cluster.run("dataset", "add", f"{name}-{part}", path)
    said = cluster.fail("submit", f"{name}-?")
    assert "csv and csv:semicolon. If the files are alike, add both with the same --format" in said
    cluster.run("dataset", "add", f"{name}-2", path, "--format=csv:comma")
    assert cluster.json("status", cluster.shuffle(f"{name}-0", f"{name}-2"))["records"] == 2
