"""No column of a partitioned table vanishes or doubles."""

import pytest
from tables import needs_arrow, pa, pq

pd = pytest.importorskip("pandas")
ds = pytest.importorskip("pyarrow.dataset")
pytestmark = needs_arrow

COLUMNS = {"text": [f"Sentence {n}." for n in range(12)], "label": ["pos", "neg"] * 6}


def by_pandas():
    return pa.Table.from_pandas(pd.DataFrame(COLUMNS))


def by_datasets():
    return pytest.importorskip("datasets").Dataset.from_dict(COLUMNS).data.table


def command(tmp_path, *inputs):
    return "shuffle", *inputs, "-o", tmp_path / "out", "--seed=1"


def shuffled_rows(eshuf, tmp_path, *arguments):
    eshuf.run(*command(tmp_path, *arguments))
    return pq.read_table(tmp_path / "out").sort_by("text")


@pytest.mark.parametrize("table", [by_pandas, by_datasets])
@pytest.mark.parametrize("given", ["table", "table/*", "table/*/*"])
def test_arrows_bare_partitions_are_refused(eshuf, tmp_path, table, given):
    ds.write_dataset(table(), tmp_path / "table", format="parquet", partitioning=["label"])
    inputs = sorted(tmp_path.glob(given))
    error = eshuf.fail(*command(tmp_path, *inputs))
    assert "the column `label`" in error
    assert "--allow lost-partitions" in error
    rows = shuffled_rows(eshuf, tmp_path, *inputs, "--allow=lost-partitions")
    assert (rows.column_names, len(rows)) == (["text"], 12)


BY_FILE_NAME = {
    "partitioning": ds.partitioning(pa.schema({"label": pa.string()}), flavor="filename")
}


@pytest.mark.parametrize(
    ("labels", "options", "given"),
    [
        (["valid", "invalid"], {}, "table"),
        (["dev", "test"], {}, "table"),
        (["pos", "neg"], {"partitioning": ["label", "split"]}, "table"),
        (["pos", "neg"], BY_FILE_NAME, "table"),
        (["pos", "neg"], BY_FILE_NAME | {"basename_template": "a_{i}.parquet"}, "table/*"),
        (["pos", "neg"], BY_FILE_NAME | {"basename_template": "{i}_data.parquet"}, "table"),
        (["pos", "neg"], BY_FILE_NAME | {"basename_template": "part{i}_x.parquet"}, "table/*"),
        (["pos", "neg"], {"basename_template": "chunk-{i}.parquet"}, "table/*"),
    ],
)
def test_bare_partitions_are_refused_under_any_names(eshuf, tmp_path, labels, options, given):
    table = pa.Table.from_pandas(pd.DataFrame(COLUMNS | {"label": labels * 6, "split": "train"}))
    options = {"partitioning": ["label"]} | options
    ds.write_dataset(table, tmp_path / "table", format="parquet", **options)
    inputs = sorted(tmp_path.glob(given))
    assert "the column `label`" in eshuf.fail(*command(tmp_path, *inputs, "--allow=splits"))


@pytest.mark.parametrize(
    "paths",
    [
        ["t/a", "t/b"],
        ["web/a", "books/a"],
        ["t/x=1/a", "t/x=2/a"],
        ["t/x=1/part-0", "t/x=2/part-0"],
        ["t/a_0", "t/a_1"],
        ["t/a_b", "t/c_b"],
    ],
)
def test_a_column_that_was_dropped_is_no_partition(eshuf, tmp_path, paths):
    for path in paths:
        (tmp_path / path).parent.mkdir(parents=True, exist_ok=True)
        pq.write_table(by_pandas().drop_columns("label"), tmp_path / f"{path}.parquet")
    assert len(shuffled_rows(eshuf, tmp_path, *tmp_path.iterdir())) == 24


def test_a_part_may_be_a_hive_partition_but_no_bare_one(cluster, name, tmp_path):
    for flavor in None, "hive":
        options = {"partitioning": ["label"], "partitioning_flavor": flavor}
        ds.write_dataset(by_pandas(), tmp_path / (flavor or "bare"), format="parquet", **options)
    add = "dataset", "add", name, "--part=0/2"
    assert "the column `label`" in cluster.fail(*add, tmp_path / "bare/pos")
    cluster.run(*add, tmp_path / "hive/label=pos")


def test_a_partition_may_begin_with_an_underscore(eshuf, tmp_path):
    table = pa.table(COLUMNS).rename_columns(["text", "_source"])
    pq.write_to_dataset(table, tmp_path / "table", partition_cols=["_source"])
    pq.write_to_dataset(table, tmp_path / "table/_temporary", partition_cols=["_source"])
    rows = shuffled_rows(eshuf, tmp_path, tmp_path / "table")
    assert rows.to_pylist() == table.sort_by("text").to_pylist()


def test_a_partition_that_repeats_a_column_in_another_case_is_refused(eshuf, tmp_path):
    table = pa.table(COLUMNS | {"Label": COLUMNS["label"]})
    pq.write_to_dataset(table, tmp_path / "table", partition_cols=["label"])
    assert "--allow doubled-partitions" in eshuf.fail(*command(tmp_path, tmp_path / "table"))
    rows = shuffled_rows(eshuf, tmp_path, tmp_path / "table", "--columns=text,Label")
    assert rows.to_pylist() == table.drop_columns("label").sort_by("text").to_pylist()
