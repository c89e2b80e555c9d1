"""A rank with small slices decodes only some pages of a folder's row groups."""

import random

import pyarrow as pa
import pytest
from tables import needs_arrow, of_every_type, read, shards_in, write

from eshuf import Batches, open_folder
from eshuf.read import parquet_folder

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
    def noting(chunk, slices):
        shares.append(len((some := excerpt(chunk, slices)).pages) / len(chunk))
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
