"""--where on Parquet, and the renames of --columns."""

import json

import pytest
from tables import SEED, files_of, labelled, needs_arrow, pa, read, shards_in, shuffled, write

from harness import new_name

pytestmark = needs_arrow


def table(count=600):
    def column(value, kind=None):
        return pa.array([None if n % 7 == 3 else value(n) for n in range(count)], kind)

    return pa.table(
        {
            "text": [f"text {n}" for n in range(count)],
            "id": range(count),
            "score": column(lambda n: n % 10 / 10 if n % 50 else float("nan"), pa.float32()),
            "big": column(lambda n: 2**64 - 1 - n, pa.uint64()),
            "small": column(lambda n: n % 5 - 2, pa.int8()),
            "ok": column(lambda n: n % 3 == 0),
            "lang": column(lambda n: ["en", "de"][n % 2]).dictionary_encode(),
            "meta": column(lambda n: {"a": ["x"] * (n % 3), "w": n / 4 if n % 4 else None}),
            "none": pa.nulls(count),
            "day": pa.array([1] * count, pa.date32()),
        }
    )


@pytest.mark.parametrize(
    ("where", "keeps"),
    [
        ("score >= 0.7", lambda n: n % 10 >= 7),
        ("not score > 0", lambda n: n % 10 == 0 and n % 50),
        ("big > 18446744073709551610 or small < -1", lambda n: n < 5 or n % 5 == 0),
        ("ok = true and lang in ('en')", lambda n: n % 6 == 0),
        ("meta.w <= 10.25 and none is null", lambda n: n % 4 and n <= 41),
        ("none = 1 or (text = 'text 77' and part = '1' and ok is not null)", lambda n: n == 77),
    ],
)
def test_a_filter_reads_columns_whether_they_are_kept_or_not(eshuf, tmp_path, where, keeps):
    write(tmp_path / "in/part=1/a.parquet", table(), row_group_size=100)
    ids = [n for n in range(600) if n % 7 != 3 and keeps(n)]
    for flags in [], ["--columns=text,id"]:
        out, flags = tmp_path / new_name(), [*flags, "--where", where]
        result = eshuf.json("shuffle", tmp_path / "in", "-o", out, "--seed", SEED, *flags)
        assert result["records_skipped"] == 600 - len(ids)
        expected = shuffled(table().select(["text", "id"]).take(ids))
        assert read(shards_in(out)).select(["text", "id"]) == expected
        assert eshuf.json("audit", out, *flags, "--input", tmp_path / "in")["ok"]


@pytest.mark.parametrize(
    ("where", "cause"),
    [
        ("id >= 0 or scroe > 1", "a.parquet: the rows have no column `scroe`, only `big`"),
        ("id >= 0 or lang = 1", "`lang` is a string, but --where compares it with a number"),
        ("meta.z = 1", "`meta` has no field `z`, only `a` `w`"),
        ("meta.a = 'x'", "column `a` is list"),
        ("day = 1", "column `day` is date"),
    ],
)
def test_an_unknown_column_or_a_wrong_type_is_refused(refusal, tmp_path, where, cause):
    assert cause in refusal(write(tmp_path / "a.parquet", table()), "--where", where)


def test_tables_with_other_names_and_filters_are_mixed_and_read_again(start_cluster, tmp_path):
    cluster = start_cluster(workers=2, memory="1GB")
    web = write(tmp_path / "web.parquet", table(), row_group_size=100)
    rows = {"content": [f"code {n}" for n in range(90)], "stars": range(90), "id": range(90)}
    code = write(tmp_path / "code.parquet", {**rows, "text": [0] * 90})
    add = ("dataset", "add", "--cache")
    added = cluster.json(*add, "web", web, "--columns=text,id", "--where=id < 100")
    assert (added["read_by"], added["records"], added["records_skipped"]) == ("workers", 100, 500)
    cluster.run(*add, "code", code, "--columns=content as text,id", "--where=stars >= 60")
    for worker in cluster.workers:
        worker.wipe()
    cluster.up()
    job = cluster.shuffle("web", "code", "--seed", SEED)
    cluster.run("get", job, "-o", tmp_path / "got")
    texts = [f"text {n}" for n in range(100)] + rows["content"][60:]
    expected = pa.table({"text": texts, "id": [*range(100), *range(60, 90)]})
    assert read(shards_in(tmp_path / "got")) == shuffled(expected)
    cluster.run("shuffle", "--recipe=-", "-o", tmp_path / "again", input=cluster.run("recipe", job))
    assert files_of(tmp_path / "again") == files_of(tmp_path / "got")


def test_a_file_that_has_the_new_name_already_keeps_it(shuffle, refusal, tmp_path):
    first = write(tmp_path / "a.parquet", {"content": ["a", "b"], "z": [1, 2]})
    second = write(tmp_path / "b.parquet", {"z": [3], "text": ["c"]})
    shards = shuffle(first, second, flags=["--columns=content as text,z as a"])
    assert read(shards) == shuffled(pa.table({"text": ["a", "b", "c"], "a": [1, 2, 3]}))
    assert "no column `body`" in refusal(first, "--columns=body as text")
    assert "names `z` twice" in refusal(first, "--columns=content as z,z")


def test_a_misspelt_rename_does_not_pass_for_the_column_of_the_new_name(
    eshuf, cluster, name, refusal, tmp_path
):
    source = write(tmp_path / "a.parquet", {"clean": ["a"], "text": ["raw a"]})
    columns, cause = "--columns=claen as text", "no file has the column `claen`"
    assert cause in refusal(source, columns)
    assert cause in cluster.fail("dataset", "add", name, source, columns)
    eshuf.run("shuffle", source, "-o", tmp_path / "out", columns, "--allow=unused-rename")
    assert read(shards_in(tmp_path / "out")).to_pydict() == {"text": ["raw a"]}


def test_what_writers_noted_of_a_column_follows_its_name(shuffle, tmp_path):
    pandas = pytest.importorskip("pandas")
    frame = pandas.DataFrame(
        {"n": pandas.array([1, None], "Int64"), "c": pandas.Categorical(["b", "a"], ["b", "a"])}
    )
    frame.to_parquet(tmp_path / "a.parquet")
    (shard,) = shuffle(tmp_path / "a.parquet", flags=["--columns=n as c,c as n"])
    found = pandas.read_parquet(shard)
    assert (str(found["c"].dtype), list(found["n"].cat.categories)) == ("Int64", ["b", "a"])

    source = write(tmp_path / "b.parquet", labelled(["safe", "toxic"]))
    shards = shuffle(source, flags=["--columns=label as y"], output="labels")
    features = json.loads(read(shards).schema.metadata[b"huggingface"])["info"]["features"]
    assert (list(features), features["y"]["names"]) == (["y"], ["safe", "toxic"])
