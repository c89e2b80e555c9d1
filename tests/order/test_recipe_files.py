"""A recipe names every file that a load was given, as often as it was given."""

import pytest
from format_files import tar
from run_lab import files_in, save

from harness import write_records

LOADS = {
    "a header alone": [("1.csv", b"id,text\r\n"), ("2.csv", b"id,text\n1,a\n2,b\n")],
    "twice in a row": [("a.txt", b"1\n2\n"), ("b.txt", b"3\n"), ("b.txt", b"3\n")],
    "an empty namesake": [("a/0.tar", tar([])), ("b/0.tar", tar([("1.txt", b"x")]))],
}


def assert_remade(cluster, name, folder):
    first = save(cluster, cluster.shuffle(name, "--seed=1"), folder)
    cluster.run("shuffle", "--recipe", folder / "recipe.json", "-o", folder / "again")
    assert files_in(folder / "again") == first


@pytest.mark.parametrize("load", LOADS)
def test_files_without_records_and_repeated_ones_are_named(cluster, name, tmp_path, load):
    files = [write_records(tmp_path / path, [content]) for path, content in LOADS[load]]
    flags = ["--format=webdataset:rekey"] * (files[0].suffix == ".tar")
    cluster.run("dataset", "add", name, *files, *flags)
    assert_remade(cluster, name, tmp_path)


def test_a_remainder_that_only_a_later_part_drops_is_dropped(cluster, name, tmp_path):
    for part, (content, option) in enumerate([(b"abcd", ""), (b"efghi", ":drop-remainder")]):
        file = write_records(tmp_path / f"{part}.bin", [content])
        cluster.run("dataset", "add", name, file, f"--part={part}/2", f"--format=fixed:2{option}")
    assert_remade(cluster, name, tmp_path)


@pytest.mark.parametrize("parts", [2, 1])
def test_a_recipe_reads_rekeyed_tars_again(cluster, name, tmp_path, parts):
    folders = [tmp_path / "a", tmp_path / "b"]
    for folder in folders:
        members = [(f"{key}.txt", f"{folder.name}{key}".encode()) for key in range(9)]
        write_records(folder / "00000.tar", [tar(members)])
    loads = [folders] if parts == 1 else [[x, "--part", f"{i}/2"] for i, x in enumerate(folders)]
    for load in loads:
        cluster.run("dataset", "add", name, *load, "--format", "webdataset:rekey")
    (tmp_path / "recipe").write_bytes(cluster.run("recipe", cluster.shuffle(name, "--seed", 1)))
    cluster.run("shuffle", "--recipe", tmp_path / "recipe", "-o", tmp_path / "again")
