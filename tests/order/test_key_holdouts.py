"""Holdouts by a field of JSON lines. tests/parquet/test_parquet_keys.py has those by a column."""

import json

import mix_reference
import pytest

import eshuf as package
import made_up
from harness import new_name, write_records

BY = "column:id"
HOLDOUT = {"holdout": "0.2", "holdout_by": BY}
FLAGS = ["--seed=7", "--holdout=0.2", f"--holdout-by={BY}"]


def lines(rows, **options):
    return [json.dumps(row, **options).encode() + b"\n" for row in rows]


def documents(count, seed=1, words=None):
    """Their keys come last, so that all of a record must be read."""
    texts = made_up.prose(count, seed=seed, **({"words": words} if words else {}))
    keys = (f"é/{seed}/{n}" if n % 2 else n * 7919 - 5000 for n in range(count))
    return [{"text": text.decode(), "id": key} for text, key in zip(texts, keys, strict=True)]


def output_of(eshuf, folder, *arguments):
    eshuf.run("shuffle", *arguments, "-o", folder)
    return b"".join(path.read_bytes() for path in sorted(folder.glob("shard-*"))).splitlines(True)


@pytest.mark.parametrize(
    ("keys", "held_out"),
    [(range(10), "8 6"), (map(str, range(10)), "8 6"), ("abcdefghié", "c f")],
)
def test_the_vectors_of_the_definition(eshuf, tmp_path, keys, held_out):
    source = lines({"id": key} for key in keys)
    path = write_records(tmp_path / "a.jsonl", source)
    flags = ["--seed=42", "--holdout=0.3", f"--holdout-by={BY}", "--only-holdout"]
    output = output_of(eshuf, tmp_path / "out", path, *flags)
    assert " ".join(str(json.loads(line)["id"]) for line in output) == held_out
    assert output == mix_reference.mix(
        [source], "42", holdout="0.3", holdout_by=BY, only_holdout=True
    )


def test_a_key_keeps_its_side_whatever_else_changes(eshuf, tmp_path):
    rows = documents(1000)
    cleaned = [
        {"score": float("nan"), "cut": "\ud83d", "id": str(row["id"]), "text": row["text"].upper()}
        for row in rows[::-1]
    ]
    sides = []
    for name, source in ("a", lines(rows, ensure_ascii=False)), ("b", lines(cleaned)):
        path = write_records(tmp_path / f"{name}.jsonl", source)
        output = output_of(eshuf, tmp_path / name, path, *FLAGS)
        assert output == mix_reference.mix([source], "7", **HOLDOUT)
        sides.append({str(json.loads(line)["id"]) for line in output})
    assert sides[0] == sides[1]
    assert 700 < len(sides[0]) < 900


@pytest.fixture(scope="module")
def sources():
    """The first two are compressed, each with its own dictionary. Some records are long."""
    first = documents(20_000) + documents(4, seed=3, words=30_000)
    return [lines(first), lines(documents(1000, seed=2, words=500)), lines(documents(20, seed=4))]


@pytest.fixture(scope="module")
def paths(sources, tmp_path_factory):
    folder = tmp_path_factory.mktemp("sources")
    return [write_records(folder / f"{n}.jsonl", source) for n, source in enumerate(sources)]


def add(cluster, paths, *flags):
    names = [new_name() for _ in paths]
    for name, path in zip(names, paths, strict=True):
        cluster.run("dataset", "add", name, path, *flags)
    return names


@pytest.fixture(scope="module")
def names(cluster, paths):
    names = add(cluster, paths)
    for dataset in cluster.json("dataset", "list")["datasets"]:
        if dataset["name"] in names[:2]:
            blocks = cluster.folder.glob(f"worker-*/blobs/{dataset['id']}/b*")
            assert 0 < sum({b.name: b.stat().st_size for b in blocks}.values()) < dataset["bytes"]
    return names


@pytest.mark.parametrize("repeats", ["1,1,1", "0.002,2.5,40"])
def test_a_cluster_gives_and_proves_the_same(cluster, sources, paths, names, tmp_path, repeats):
    flags = [*FLAGS, "--repeat", repeats]
    mixture = HOLDOUT | {"repeats": repeats.split(",")}
    expected = mix_reference.mix(sources, "7", **mixture)
    job = cluster.shuffle(*names, *flags)
    assert cluster.run("cat", job).splitlines(True) == expected
    assert output_of(cluster, tmp_path / "out", *paths, *flags) == expected
    assert cluster.json("status", job)["holdout_by"] == BY
    assert cluster.json("manifest", job)["mix"]["holdout_by"] == BY
    for target in [job], [job, "--input", *paths], [tmp_path / "out", "--input", *paths]:
        assert cluster.json("audit", *target)["ok"]
    _, source, index = mix_reference.appearances(sources, "7", **mixture)[5]
    found = cluster.json("locate", job, 5)
    assert [found["dataset"], found["record_in_file"]] == [names[source], index]


def test_datasets_left_in_place(cluster, sources, paths):
    job = cluster.shuffle(*add(cluster, paths, "--in-place"), *FLAGS)
    assert cluster.run("cat", job).splitlines(True) == mix_reference.mix(sources, "7", **HOLDOUT)


def test_each_column_makes_a_job_of_its_own(cluster, sources, names):
    client = package.Client(cluster.url, cluster.token)
    for by in "column:text", BY, "content":
        (epoch,) = client.epochs(names[1], range(1), seed=7, holdout=0.2, holdout_by=by)
        expected = mix_reference.mix(sources[1:2], "7", holdout="0.2", holdout_by=by)
        assert list(epoch) == expected


def test_recipes_and_later_epochs_keep_the_column(cluster, sources, paths, names, tmp_path):
    run = mix_reference.Run("7", **HOLDOUT)
    first = run.epoch(sources[1:2], 0)
    job = cluster.shuffle(names[1], *FLAGS)
    recipe = tmp_path / "recipe.json"
    recipe.write_bytes(cluster.run("recipe", job))
    assert json.loads(recipe.read_bytes())["eshuf_recipe"] == 2
    assert cluster.run("cat", cluster.shuffle("--recipe", recipe)).splitlines(True) == first
    assert output_of(cluster, tmp_path / "first", "--recipe", recipe) == first

    run.stop(300)
    second, later = run.epoch(sources[1:], 1), ["--seed=7", "--epoch=1", "--after"]
    after_job = cluster.shuffle(*names[1:], *later, f"{job}:300")
    assert cluster.run("cat", after_job).splitlines(True) == second
    folder = f"{tmp_path}/first:300"
    assert output_of(cluster, tmp_path / "second", *paths[1:], *later, folder) == second
    for other in "column:text", "content":
        said = cluster.fail("submit", names[1], *later, job, FLAGS[1], f"--holdout-by={other}")
        assert "keeps that one's holdout" in said


@pytest.mark.parametrize(
    ("line", "cause"),
    [
        (b'{"meta": {"id": 1}}\n', "has no field `id`"),
        (b'{"id": null}\n', "has null in `id`"),
        (b'{"id": 1.0}\n', "has neither a string nor an integer"),
        (b'{"text": None, "id": 1}\n', "is malformed"),
    ],
)
def test_a_record_without_a_key_is_named(cluster, sources, tmp_path, line, cause):
    source = [*sources[1][:700], line, *sources[1][700:]]
    path = write_records(tmp_path / "a.jsonl", source)
    said = cluster.fail("shuffle", path, "-o", tmp_path / "out", *FLAGS)
    assert f"record 700 of {path}, counted from 0, {cause}" in said
    assert not (tmp_path / "out").exists()
    for name in *add(cluster, [path]), *add(cluster, [path], "--in-place"):
        said = cluster.fail("submit", name, *FLAGS, "--wait")
        assert f"record 700 of {name}, counted from 0 and loaded from {path}, {cause}" in said


def test_other_formats_have_no_columns(cluster, name, tmp_path):
    path = write_records(tmp_path / "a.txt", lines([{"id": 1}]))
    cluster.run("dataset", "add", name, path, "--format=lines")
    assert "have the format lines" in cluster.fail("submit", name, *FLAGS)
    assert "needs --holdout-by" in cluster.fail("submit", name, *FLAGS[:2], "--holdout-by=column:")


@pytest.mark.parametrize("repeat", ["1", "20"])
def test_a_lost_epoch_is_rebuilt_beside_an_excluded_record_without_a_key(
    start_cluster, sources, tmp_path, repeat
):
    source = sources[1][:400] + sources[0][:3000]
    run = mix_reference.Run("7", **HOLDOUT)
    expected = b"".join(run.epoch([source], 0, [repeat], excluded=[(0, 9)]))
    source[9] = b'{"id": null}\n'
    cluster = start_cluster()
    (name,) = add(cluster, [write_records(tmp_path / "a.jsonl", source)])
    excluded = write_records(tmp_path / "list", [f"{name}:9\n".encode()])
    job = cluster.shuffle(name, *FLAGS, "--repeat", repeat, "--exclude", excluded, "--no-spare")
    for worker in cluster.workers:
        worker.kill()
    segments = list(cluster.folder.glob(f"worker-*/blobs/{job}/s-*"))
    assert segments
    for segment in segments:
        segment.unlink()
    cluster.up()
    same = cluster.run("cat", job) == expected
    assert same


def test_the_largest_records_fit_the_smallest_workers(start_cluster, tmp_path):
    text = b"".join(made_up.prose(1, words=30_000)).decode().strip()
    text *= 3_800_000 // len(text)
    source = lines({"n": float("inf"), "text": f"{n}{text}"} for n in range(8))
    cluster = start_cluster(memory="32MB")
    (name,) = add(cluster, [write_records(tmp_path / "a.jsonl", source)])
    job = cluster.shuffle(name, "--seed=7", "--holdout=0.5", "--holdout-by=column:text")
    expected = mix_reference.mix([source], "7", holdout="0.5", holdout_by="column:text")
    same = cluster.run("cat", job) == b"".join(expected)
    assert same


@pytest.mark.parametrize("flags", [[], ["--only-holdout"], ["--repeat=0.5"]], ids=str)
@pytest.mark.parametrize("empty", [0, 1000])
def test_a_holdout_does_not_take_all_empty_keys_in_silence(cluster, name, tmp_path, empty, flags):
    rows = ({"url": "" if n < empty else f"https://example.org/{n}", "n": n} for n in range(2000))
    path = write_records(tmp_path / "a.jsonl", [f"{json.dumps(row)}\n".encode() for row in rows])
    cluster.run("dataset", "add", name, path)
    flags = ["--seed=1", "--holdout=0.1", "--holdout-by=column:url", *flags]
    for command in (
        ["shuffle", path, "-o", tmp_path / "out", "--json"],
        ["shuffle", path, "-o", tmp_path / "plain"],
        ["submit", name, "--wait"],
    ):
        result = cluster.attempt(*command, *flags)
        assert (result.returncode, "such as an empty one" in result.stderr) == (0, empty > 0)
