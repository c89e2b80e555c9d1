"""`shuffle --after JOB` with inputs whose paths do not show which dataset they were."""

import pytest

from eshuf import open_folder
from harness import write_records


def write_parts(folder, word, first=0):
    return [
        write_records(folder / f"{word}-{part}.txt", [f"{word} {x}\n".encode() for x in numbers])
        for part, numbers in enumerate([range(first, 50), range(50, 100)])
    ]


@pytest.fixture(params=["last", "resting"])
def after(request, cluster, name, tmp_path):
    """Flags that go on after a run which has excluded a record of `web`."""
    for each in "web", "code":
        write_parts(tmp_path / each, each)
        cluster.run("dataset", "add", f"{name}-{each}", tmp_path / each)
    (tmp_path / "list").write_text(f"{name}-web:3\n")
    job = cluster.shuffle(f"{name}-web", f"{name}-code", "--seed=1", "--exclude", tmp_path / "list")
    if request.param == "resting":
        job = cluster.shuffle(f"{name}-code", "--seed=1", "--epoch=1", "--after", job)
    return "--seed=1", "--epoch=2", "--after", job, "-o", tmp_path / "out"


@pytest.mark.parametrize("how", ["divided", "changed"])
def test_a_copy_elsewhere_brings_no_excluded_record_back(cluster, tmp_path, after, how):
    parts = write_parts(tmp_path / "scratch", "web", first=int(how == "changed"))
    inputs = parts if how == "divided" else [tmp_path / "scratch"]
    said = cluster.fail("shuffle", tmp_path / "code", *inputs, *after)
    assert "that no input equals" in said
    assert str(inputs[-1]) in said


@pytest.mark.parametrize("inputs", [["code"], ["scratch", "maths"]], ids=["left out", "beside new"])
def test_a_source_with_exclusions_can_rest_or_move(cluster, tmp_path, after, inputs):
    write_parts(tmp_path / "scratch", "web")
    write_parts(tmp_path / "maths", "maths")
    cluster.run("shuffle", *inputs, *after, cwd=tmp_path)
    records = [*open_folder(tmp_path / "out")]
    assert len(records) == (100 if inputs == ["code"] else 199)
    assert b"web 3\n" not in records


def test_a_source_can_be_called_new(cluster, tmp_path, after):
    write_parts(tmp_path / "maths", "maths")
    assert "--new-sources" in cluster.fail("shuffle", tmp_path / "maths", *after)
    cluster.run("shuffle", tmp_path / "maths", *after, "--new-sources")
    assert len([*open_folder(tmp_path / "out")]) == 100


def test_a_divided_copy_repeats_no_used_record(cluster, name, tmp_path):
    write_parts(tmp_path / "web", "web")
    cluster.run("dataset", "add", name, tmp_path / "web")
    job = cluster.shuffle(name, "--seed=1", "--repeat=0.5")
    parts = write_parts(tmp_path / "scratch", "web")
    flags = "--seed=1", "--epoch=1", "--after", job, "-o", tmp_path / "out"
    assert "that no input equals" in cluster.fail("shuffle", *parts, *flags)


def test_a_divided_copy_gives_no_held_out_record(cluster, name, tmp_path):
    write_parts(tmp_path / "web", "web")
    cluster.run("dataset", "add", name, tmp_path / "web")
    job = cluster.shuffle(name, "--seed=1", "--holdout=0.1", "--holdout-by=position")
    parts = write_parts(tmp_path / "scratch", "web")
    flags = "--seed=1", "--epoch=1", "--after", job, "-o", tmp_path / "out"
    assert "that no input equals" in cluster.fail("shuffle", *parts, *flags)


def test_the_refusal_names_all_that_the_flag_would_cover(cluster, name, tmp_path):
    names = [f"{name}-{each}" for each in ("code", "web", "twin")]
    for dataset, word in zip(names, ["code", "web", "web"], strict=True):
        write_parts(tmp_path / dataset, word)
        cluster.run("dataset", "add", dataset, tmp_path / dataset)
    job = cluster.shuffle(*names, "--seed=1", "--repeat=0.5,0.5,0.5")
    unknown = *write_parts(tmp_path / "scratch", "web"), *write_parts(tmp_path / "maths", "maths")
    flags = "--seed=1", "--epoch=1", "--after", job, "-o", tmp_path / "out"
    said = cluster.fail("shuffle", tmp_path / names[1], *unknown, *flags)
    assert all(str(each) in said for each in [names[0], names[2], *unknown]), said


def test_a_new_source_may_have_the_file_names_of_a_deleted_one(cluster, tmp_path, after):
    (tmp_path / "books").mkdir()
    for number, part in enumerate([*(tmp_path / "web").iterdir()]):
        part.rename(tmp_path / "books" / part.name).write_text(f"book {number}\n")
    cluster.run("shuffle", tmp_path / "books", *after, "--new-sources")
    assert len([*open_folder(tmp_path / "out")]) == 2


def test_the_refusal_after_a_folder_names_all_too(cluster, name, tmp_path):
    for each, count in ("code", 1), ("web", 2), ("books", 3), ("maths", 4), ("news", 5):
        write_records(tmp_path / each, [f"{each} {x}\n".encode() for x in range(100 * count)])
    names = {f"{name}-{each}": each for each in ("code", "web", "books")}
    for dataset, file in names.items():
        cluster.run("dataset", "add", dataset, tmp_path / file)
    job = cluster.shuffle(*names, "--seed=1", "--repeat=1,0.5,0.5")
    shuffle = "shuffle", "--seed=1", "code"
    cluster.run(*shuffle, "--epoch=1", "--after", job, "-ofirst", cwd=tmp_path)
    said = cluster.fail(
        *shuffle, "maths", "news", "--epoch=2", "--after=./first", "-onext", cwd=tmp_path
    )
    assert all(each in said for each in ["200 records", "300 records", "maths, news"]), said
