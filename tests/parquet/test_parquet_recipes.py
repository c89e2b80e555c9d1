"""A recipe of Parquet rows holds what their bytes mean, and finds their partitions again."""

import json

import pyarrow as pa
import pyarrow.parquet as pq
import pytest


def labelled(*names):
    note = {"info": {"features": {"x": {"names": names, "_type": "ClassLabel"}}}}
    return pa.table({"x": [0, 1, 1]}, metadata={"huggingface": json.dumps(note)})


def column(values, kind=None):
    return pa.table({"x": pa.array(values, kind)})


def remake(cluster, name, source, out):
    """Loads the source, checks that its job's recipe gives the manifest, and returns the recipe."""
    cluster.run("dataset", "add", name, source)
    job = cluster.shuffle(name, "--seed=1")
    recipe = cluster.run("recipe", job)
    cluster.run("shuffle", "--recipe=-", "-o", out, input=recipe)
    assert (out / "_manifest.json").read_bytes() == cluster.run("manifest", job)
    return recipe


@pytest.mark.parametrize(
    ("old", "new"),
    [
        (labelled("safe", "toxic"), labelled("toxic", "safe")),
        (column([{"chosen": "A", "rejected": "B"}]), column([{"bad": "A", "good": "B"}])),
        (column([5], pa.duration("s")), column([5], pa.duration("ms"))),
        (column([[-1]], pa.list_(pa.int32())), column([[2**32 - 1]], pa.list_(pa.uint32()))),
    ],
)
def test_the_same_bytes_with_another_meaning_are_refused(cluster, name, tmp_path, old, new):
    pq.write_table(old, path := tmp_path / "a.parquet")
    recipe = remake(cluster, name, path, tmp_path / "same")
    pq.write_table(new, path)
    error = cluster.fail("shuffle", "--recipe=-", "-o", tmp_path / "other", input=recipe)
    assert "differs from the recipe" in error


def test_a_partition_above_a_plain_folder(cluster, name, tmp_path):
    for language in "de", "en":
        (folder := tmp_path / f"web/lang={language}/000").mkdir(parents=True)
        pq.write_table(column([language]), folder / "a.parquet")
    remake(cluster, name, tmp_path / "web", tmp_path / "out")
