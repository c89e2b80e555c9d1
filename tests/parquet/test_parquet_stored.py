"""Rows of every version. An archive has a cluster, its `inputs`, and a folder `output` of them."""

import pytest
from tables import SEED, needs_arrow, pa, read, shards_in, shuffled

from eshuf import Client, open_folder
from harness import BINARY
from stored_cluster import FOLDER, ROW_HOLDOUT

pytestmark = needs_arrow


@pytest.mark.parametrize(
    "stored", sorted(FOLDER.glob("parquet/*.tar.xz")), ids=lambda path: path.name, indirect=True
)
def test_stored_rows_open_whole(stored, tmp_path, monkeypatch):
    monkeypatch.setenv("ESHUF_PROGRAM", str(BINARY))
    inputs, output, job = tmp_path / "inputs", tmp_path / "output", stored.names["job"]
    expected = read(shards_in(output))
    assert expected.drop_columns("part") == shuffled(read(sorted(inputs.glob("*/*"))))
    stored.up()
    stored.run("get", job, "-o", tmp_path / "got")
    assert read(shards_in(tmp_path / "got")) == expected
    assert stored.run("manifest", job) == next(output.glob("*manifest.json")).read_bytes()
    for target in job, output, tmp_path / "got":
        assert stored.json("verify", target)["ok"]
        assert stored.json("audit", target, "--input", inputs)["ok"]
    for epoch in Client(stored.url, stored.token).job(job).wait(), open_folder(output):
        assert list(epoch) == expected.to_pylist()
    again = stored.shuffle("first", "second", "--seed", SEED)
    assert read([pa.BufferReader(stored.run("cat", again))]) == expected


@pytest.mark.parametrize("stored", [FOLDER / "parquet/0.2.0.tar.xz"], indirect=True)
def test_rows_of_version_1_join_no_new_rows_and_have_no_holdout(stored, tmp_path):
    stored.up()
    stored.run("dataset", "add", "new", tmp_path / "output")
    assert "again" in stored.fail("submit", "first", "new")
    assert "again" in stored.fail("submit", "first", "--holdout=0.1", "--holdout-by=content")


@pytest.mark.parametrize("stored", [FOLDER / "parquet/0.3.0.tar.xz"], indirect=True)
def test_rows_of_version_2_join_new_rows_and_keep_their_holdout(stored, tmp_path):
    stored.up()
    stored.run("dataset", "add", "new", tmp_path / "inputs/part=1")
    job = stored.shuffle("first", "new", "--seed", SEED, "--shards=2", *ROW_HOLDOUT)
    assert stored.run("manifest", job) == stored.run("manifest", stored.names["holdout_job"])
    assert stored.json("status", job)["records"] < 40


@pytest.mark.parametrize("stored", [FOLDER / "pandas/0.2.0.tar.xz"], indirect=True)
@pytest.mark.parametrize(
    ("folder", "parts"), [("finished", ["0/1"]), ("unfinished", ["1/2", "0/2"])]
)
def test_an_export_of_0_2_0_from_pandas_is_taken_up(stored, tmp_path, folder, parts):
    stored.up()
    stored.run("export", stored.names["job"], tmp_path / "new")
    assert (tmp_path / folder / "shard-00000.parquet").exists()
    for part in parts:
        stored.run("export", stored.names["job"], tmp_path / folder, "--part", part)
    assert stored.json("verify", tmp_path / folder)["ok"]
    assert read(shards_in(tmp_path / folder)) == read(shards_in(tmp_path / "new"))
