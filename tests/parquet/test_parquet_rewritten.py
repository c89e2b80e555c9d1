"""Parquet that several tools have written."""

import json

import pytest
from open_bugs import open_bug, the_bug
from tables import needs_arrow, pa, pq, read, shards_in, write

pytestmark = needs_arrow

HOLDOUT = ["--holdout=0.1", "--holdout-by=content", "--only-holdout"]


@pytest.mark.parametrize("column", ["__null_dask_index__", "__index_level_1__"])
def test_row_numbers_allow_no_holdout_by_content(refusal, tmp_path, column):
    source = write(tmp_path / "a.parquet", {"text": ["a", "b"], column: [0, 1]})
    assert "would go by position" in refusal(source, *HOLDOUT)


def test_row_numbers_allow_no_inherited_holdout_either(cluster, name, tmp_path):
    cluster.run("dataset", "add", name, write(tmp_path / "a.parquet", {"text": ["a", "b"]}))
    best = write(tmp_path / "best.parquet", {"text": ["b"], "__index_level_0__": [1]})
    cluster.run("dataset", "add", f"{name}-best", best)
    after = "--seed=1", "--epoch=1", "--after", cluster.shuffle(name, "--seed=1", *HOLDOUT[:2])
    assert "would go by position" in cluster.fail("submit", f"{name}-best", *after)
    assert "would go by position" in cluster.fail("shuffle", best, "-o", tmp_path / "o", *after)


def test_a_run_that_has_held_out_beside_row_numbers_may_go_on(cluster, name, tmp_path):
    """0.4.0 began such runs, and a recipe still can."""
    source = write(tmp_path / "a.parquet", {"text": ["a", "b"], "__null_dask_index__": [0, 1]})
    cluster.run("dataset", "add", name, source)
    by_place = cluster.shuffle(name, "--seed=1", "--holdout=0.1", "--holdout-by=position")
    recipe = json.loads(cluster.run("recipe", by_place))
    recipe["mix"]["holdout_by"] = "content"
    (tmp_path / "recipe").write_text(json.dumps(recipe))
    after = "--seed=1", "--epoch=1", "--after", cluster.shuffle("--recipe", tmp_path / "recipe")
    local = cluster.json("shuffle", source, "-o", tmp_path / "out", *after)
    assert local["records"] == cluster.json("status", cluster.shuffle(name, *after))["records"]


def times(zone, nested=False):
    kind = pa.timestamp("ms", zone)
    return {"at": pa.array([[0]], pa.list_(kind)) if nested else pa.array([0], kind)}


@pytest.mark.parametrize("nested", [False, True])
@pytest.mark.parametrize("other", ["America/New_York", "UTC"])
def test_times_of_different_zones_are_joined_only_on_request(
    refusal, shuffle, tmp_path, other, nested
):
    first = write(tmp_path / "in/0.parquet", times("Asia/Tokyo", nested))
    write(tmp_path / "in/1.parquet", times(other, nested))
    assert f"has the time zone {other}, not Asia/Tokyo" in refusal(first.parent)
    (shard,) = shuffle(first.parent, "--format=parquet:unchecked")
    assert pq.read_schema(shard).types == pq.read_schema(first).types


def test_utc_has_many_names(shuffle, tmp_path):
    for number, zone in enumerate(["+00:00", "UTC", "Etc/UTC"]):
        write(tmp_path / f"in/{number}.parquet", times(zone))
    write(tmp_path / "in/3.parquet", times("UTC"), store_schema=False)
    assert len(read(shuffle(tmp_path / "in"))) == 4


@pytest.mark.parametrize("flags", [[], ["--format=parquet:unchecked"]])
def test_a_job_joins_no_datasets_of_different_zones(cluster, name, tmp_path, flags):
    for number, zone in enumerate(["Asia/Tokyo", "UTC"]):
        source = write(tmp_path / f"{number}.parquet", times(zone))
        cluster.run("dataset", "add", f"{name}-{number}", source, *flags)
    assert "column `at` has the time zone" in cluster.fail("submit", f"{name}-*", "--seed=1")


def test_a_recipe_joins_the_zones_that_its_epoch_joined(cluster, name, tmp_path):
    for number, zone in enumerate(["Asia/Tokyo", "UTC"]):
        write(tmp_path / f"in/{number}.parquet", times(zone))
    cluster.run("dataset", "add", name, tmp_path / "in", "--format=parquet:unchecked")
    recipe = tmp_path / "recipe.json"
    recipe.write_bytes(cluster.attempt("recipe", cluster.shuffle(name, "--seed=1")).stdout)
    cluster.run("shuffle", "--recipe", recipe, tmp_path / "in", "-o", tmp_path / "out")
    assert len(read(shards_in(tmp_path / "out"))) == 2
    write(tmp_path / "in/0.parquet", times("UTC"))
    assert "time zone" in cluster.fail("shuffle", "--recipe", recipe, "-o", tmp_path / "other")


@pytest.mark.parametrize("view", ["list_view", "large_list_view"])
def test_a_list_view_becomes_a_list_as_in_earlier_releases(shuffle, tmp_path, view):
    source = write(tmp_path / "a.parquet", {"x": pa.array([[1]], getattr(pa, view)(pa.int32()))})
    (shard,) = shuffle(source)
    assert pq.read_table(shard) == pa.table({"x": pa.array([[1]], pa.list_(pa.int32()))})


@open_bug("keeping it would change the header that an unchanged file gives")
def test_a_list_view_keeps_its_type(shuffle, tmp_path):
    source = write(tmp_path / "a.parquet", {"x": pa.array([[1]], pa.list_view(pa.int32()))})
    (shard,) = shuffle(source)
    with the_bug():
        assert pq.read_schema(shard).types == pq.read_schema(source).types


def test_a_recipe_refuses_categories_in_another_order(cluster, name, tmp_path):
    def save(codes, texts):
        labels = pa.DictionaryArray.from_arrays(codes, texts, ordered=True)
        return write(tmp_path / "a.parquet", {"label": labels})

    cluster.run("dataset", "add", name, save([0, 1, 1], ["neg", "pos"]))
    recipe = tmp_path / "recipe.json"
    recipe.write_bytes(cluster.run("recipe", cluster.shuffle(name, "--seed=1")))
    cluster.run("shuffle", "--recipe", recipe, "-o", tmp_path / "same")
    save([1, 0, 0], ["pos", "neg"])
    assert "other codes" in cluster.fail("shuffle", "--recipe", recipe, "-o", tmp_path / "other")
