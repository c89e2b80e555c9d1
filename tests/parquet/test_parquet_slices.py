"""A rank with small slices decodes only some pages of a folder's row groups."""

import random
import shutil

import pyarrow as pa
import pytest
from tables import needs_arrow, of_every_type, read, shards_in, write

from eshuf import Batches, CorruptError, open_folder
from eshuf.read import parquet_folder, parquet_pages, stores
from harness import flip_a_bit

pytestmark = needs_arrow

ROWS = 4000


@pytest.fixture(scope="module")
def folders(eshuf, tmp_path_factory):
    draw, folder = random.Random(1), tmp_path_factory.mktemp("slices")
    texts = [draw.randbytes(draw.randrange(2000)).hex() if n % 9 else None for n in range(ROWS)]
    wide = pa.concat_tables([of_every_type(500, 0)] * (ROWS // 500))
    wide = wide.add_column(2, "page.text", [texts]).append_column("all", [[[x] for x in texts]])
    wide = wide.append_column("last", pa.array(texts[::-1], pa.large_string()))
    for name, table in ("narrow", {"text": texts}), ("wide", wide):
        source = write(folder / f"{name}.parquet", table)
        eshuf.run("shuffle", source, "-o", folder / name, "--seed=1")
    return folder


@pytest.mark.parametrize("name", ["narrow", "wide"])
@pytest.mark.parametrize("page_bytes", [0, parquet_folder._PAGE_BYTES])
@pytest.mark.parametrize(("ranks", "batch"), [(999, 1), (40, 16), (3, 400)])
def test_slices_have_the_rows_of_the_shards(folders, monkeypatch, name, page_bytes, ranks, batch):
    def noting(read, chunk, crc, slices):
        shares.append(len((some := excerpt(read, chunk, crc, slices)).pages) / len(chunk))
        return some

    shares, excerpt = [], parquet_folder.excerpt
    monkeypatch.setattr(parquet_folder, "excerpt", noting)
    monkeypatch.setattr(parquet_folder, "_PAGE_BYTES", page_bytes)
    epoch, whole, size = open_folder(folders / name), read(shards_in(folders / name)), ranks * batch
    for rank in 0, ranks // 2, ranks - 1:
        firsts = range(rank * batch, ROWS // size * size, size)
        batches = Batches(epoch, size, tail="drop", rank=rank, ranks=ranks).read()
        same = [*batches] == [whole[first : first + batch] for first in firsts]
        assert same
    assert min(shares) < 0.9


def first_batches(folder):
    return [*Batches(open_folder(folder), 4000, tail="drop", rank=100, ranks=250).read()]


@pytest.fixture
def reads(monkeypatch):
    def noting(file, begin, end):
        ranges.append(range(begin, end))
        return read_at(file, begin, end)

    ranges, read_at = [], stores._read_at
    monkeypatch.setattr(stores, "_read_at", noting)
    return ranges


def test_a_small_slice_reads_little_of_a_shard(folders, reads, monkeypatch):
    whole, read_block = [], parquet_folder.ParquetFolderEpoch._read_block
    monkeypatch.setattr(
        parquet_folder.ParquetFolderEpoch,
        "_read_block",
        lambda *arguments: whole.append(read_block(*arguments)) or whole[-1],
    )
    first_batches(folders / "narrow")
    [shard] = shards_in(folders / "narrow")
    assert sum(map(len, reads)) + sum(len(x) for _, x in whole) < shard.stat().st_size / 10


def test_damage_is_found_in_all_that_a_slice_depends_on(folders, reads, tmp_path):
    folder = shutil.copytree(folders / "narrow", tmp_path / "copy")
    good, [shard] = first_batches(folder), shards_in(folder)
    headers = [each for each in reads if len(each) == parquet_pages._HEADER_BYTES_MAX]
    page = max(reads, key=len)
    places = [*headers[0][:20], *headers[1][:24], *headers[-1][:24], *page[:24], page[-1]]
    for at in places:
        flip_a_bit(shard, at)
        with pytest.raises(CorruptError):
            first_batches(folder)
        flip_a_bit(shard, at)
    flip_a_bit(shard, headers[1].stop)  # In a page that the slice does not need.
    assert first_batches(folder) == good
