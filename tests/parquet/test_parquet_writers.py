"""Parquet as writers, and those who append to files, really leave it."""

import io
import lzma
import re
from pathlib import Path

import pytest
from tables import needs_arrow, pa, pq, read, write

from harness import write_records

pytestmark = needs_arrow


def stored(ids, **options):
    file = io.BytesIO()
    pq.write_table(pa.table({"id": pa.array(ids, pa.int64())}), file, **options)
    return file.getvalue()


@pytest.mark.parametrize("last", [range(2000, 3000), range(5), []])
@pytest.mark.parametrize(
    "options",
    [{}, {"compression": None, "write_page_index": True}, {"use_dictionary": False}],
)
def test_joined_files_are_refused_with_the_place_of_the_joint(refusal, tmp_path, last, options):
    files = [stored(ids, **options) for ids in (range(1000), range(1000, 2000), last)]
    write_records(tmp_path / "in/a.parquet", files)
    for flags in [], ["--format=parquet:unchecked"]:
        assert f"begins at byte {len(files[0] + files[1])}." in refusal(tmp_path / "in", *flags)


def test_a_file_that_was_appended_after_a_crash_is_refused(refusal, tmp_path):
    write_records(tmp_path / "in/a.parquet", [stored(range(1000))[:-20], stored(range(1000, 2000))])
    assert "--allow joined-parquet" in refusal()


def test_a_joined_file_that_was_once_loaded_can_be_loaded_again(cluster, name, tmp_path):
    path = write_records(tmp_path / "a.parquet", [stored(range(100))] * 2)
    assert "joined" in cluster.fail("dataset", "add", name, path)
    cluster.run("dataset", "add", name, path, "--allow=joined-parquet")
    assert b"Already have" in cluster.run("dataset", "add", name, path)


def test_bytes_that_no_offset_leads_to_are_no_joint(shuffle, tmp_path):
    file = stored(range(1000))
    footer = len(file) - 8 - int.from_bytes(file[-8:-4], "little")
    write_records(
        tmp_path / "in/a.parquet", [file[:footer], b"An index. " * 300_000, file[footer:]]
    )
    assert len(read(shuffle())) == 1000


def test_a_table_that_is_partitioned_in_two_ways_is_refused(refusal, shuffle, tmp_path):
    rows = pa.table({"id": range(6), "label": ["a", "b"] * 3, "lang": ["en", "de", "fr"] * 2})
    for column in "label", "lang":
        pq.write_to_dataset(rows, tmp_path / "in", partition_cols=[column])
    for inputs in [], sorted((tmp_path / "in").iterdir()), [tmp_path / "in/**/*.parquet"]:
        assert "Two ways of partitioning" in refusal(*inputs)
    assert len(read(shuffle(tmp_path / "in/lang*"))) == 6
    write(tmp_path / "in/whole.parquet", rows)
    assert "Two ways" in refusal(tmp_path / "in/lang*", tmp_path / "in/whole.parquet")


def of_polars(name):
    """What Polars 1.38.1 wrote, by its defaults, for the rows in the tests below."""
    return lzma.decompress((Path(__file__).parent / f"polars/{name}.parquet.xz").read_bytes())


def test_zeros_in_the_statistics_of_polars_are_no_hole(cluster, name, shuffle, tmp_path):
    path = write_records(tmp_path / "in/a.parquet", [of_polars("zeros")])
    rows = [{"id": n, "mask": bytes(9000) + bytes([n])} for n in range(3)]
    assert read(shuffle()).sort_by("id").to_pylist() == rows
    assert cluster.json("dataset", "add", name, path)["records"] == 3


def test_a_hole_after_such_statistics_is_still_refused(refusal, tmp_path):
    file = of_polars("zeros")
    column = pq.read_metadata(io.BytesIO(file)).row_group(0).column(1)
    end = column.data_page_offset + column.total_compressed_size
    for begin in column.data_page_offset, end - 9000:
        write_records(tmp_path / "in/a.parquet", [file[:begin], bytes(end - begin), file[end:]])
        assert re.search("stretch of zeros|`mask`", refusal())


def test_a_page_header_may_grow_with_the_memory(refusal, shuffle, tmp_path):
    write_records(tmp_path / "in/a.parquet", [of_polars("long")])
    assert "grows with --memory" in refusal(tmp_path / "in", "--memory=400MB")
    texts = read(shuffle(flags=["--memory=1GB"]))["text"].to_pylist()
    assert sorted(texts) == [letter * 9_000_000 for letter in "ab"]
