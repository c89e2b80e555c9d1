"""A share of a job gives only what its epoch holds."""

import json

import pytest
from tables import labelled, needs_arrow, pa, write

from harness import add_team

pytestmark = needs_arrow

AUTHORS = ["Jane Doe", *(f"author {number % 5}" for number in range(99))]


@pytest.fixture
def teams(cluster, name):
    return add_team(cluster, name), add_team(cluster, f"{name}-2")


def submit(owner, tmp_path, authors, *flags):
    path = write(tmp_path / "jane-doe.parquet", {"id": range(100), "author": authors})
    owner.run("dataset", "add", "notes", path)
    (tmp_path / "list").write_text("notes:0\n")
    return owner.json("submit", "notes", "--seed=1", *flags, "--wait", cwd=tmp_path)["job"]


@pytest.mark.parametrize(
    "flag", ["--exclude=list", "--holdout=0.5 --holdout-by=column:author", "--repeat=0.5"]
)
def test_categories_of_rows_that_are_left_out_go_only_with_the_dataset(teams, tmp_path, flag):
    owner, other = teams
    job = submit(owner, tmp_path, pa.array(AUTHORS).dictionary_encode(), *flag.split())
    assert "the column `author`" in owner.fail("share", "job", job, other.name)
    assert other.request("GET", f"/v1/jobs/{job}/header").status == 404
    owner.run("share", "dataset", "notes", other.name)
    owner.run("share", "job", job, other.name)
    assert other.request("GET", f"/v1/jobs/{job}/header").status == 200


@pytest.mark.parametrize(
    ("is_categorical", "flag"), [(True, "--repeat=1.5"), (False, "--exclude=list")]
)
def test_a_job_that_tells_no_more_than_its_rows_can_be_shared(
    teams, tmp_path, is_categorical, flag
):
    owner, other = teams
    authors = pa.array(AUTHORS)
    job = submit(owner, tmp_path, authors.dictionary_encode() if is_categorical else authors, flag)
    owner.run("share", "job", job, other.name)
    assert (b"Jane Doe" in other.run("cat", job)) == is_categorical


def test_class_names_go_only_with_the_dataset(teams, tmp_path):
    owner, other = teams
    table = pa.concat_tables([labelled(AUTHORS[:2])] * 10)
    owner.run("dataset", "add", "notes", write(tmp_path / "a.parquet", table))
    job = owner.json("submit", "notes", "--seed=1", "--repeat=0.5", "--wait")["job"]
    assert "the column `label`" in owner.fail("share", "job", job, other.name)


def test_a_recipe_names_the_files_only_of_datasets_that_its_reader_sees(eshuf, teams, tmp_path):
    owner, other = teams
    job = submit(owner, tmp_path, AUTHORS, "--exclude=list")
    owner.run("share", "job", job, other.name)
    path = tmp_path / "jane-doe.parquet"
    assert json.loads(owner.run("recipe", job))["sources"][0]["files"] == [str(path)]
    (recipe := tmp_path / "recipe.json").write_bytes(other.run("recipe", job))
    assert "jane-doe" not in recipe.read_text()
    command = "shuffle", "--recipe", recipe, "-o", tmp_path / "out"
    assert "names no files of the source" in eshuf.fail(*command)
    assert eshuf.json(*command, path)["records"] == 99
    owner.run("share", "dataset", "notes", other.name)
    assert str(path) in other.run("recipe", job).decode()
