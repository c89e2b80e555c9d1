"""Pages without a CRC are searched for what a stopped download leaves."""

import random

import numpy as np
import pytest
from tables import needs_arrow, pa, read, shuffled, write

pytestmark = needs_arrow


@pytest.mark.parametrize("codec", ["snappy", "zstd"])
@pytest.mark.parametrize("kind", ["embeddings", "pictures"])
def test_an_unwritten_piece_of_a_page_is_refused(cluster, name, tmp_path, kind, codec):
    """The pictures' row group is too large to be read at once."""
    draw = np.random.default_rng(0)
    if kind == "embeddings":
        values = list(draw.standard_normal((3000, 256), "f4"))
    else:
        values = [draw.bytes(1 << 20) for _ in range(20)]
    table = pa.table({"id": range(len(values)), "value": values})
    path = write(tmp_path / "a.parquet", table, compression=codec, write_batch_size=1)
    with path.open("r+b") as file:
        file.seek((5 << 19) + (16 << 10))
        file.write(bytes(8192))
    for command in ["shuffle", path, "-o", tmp_path / "out"], ["dataset", "add", name, path]:
        assert "stretch of zeros" in cluster.fail(*command)


@pytest.mark.parametrize("version", ["1.0", "2.0"])
@pytest.mark.parametrize("codec", ["none", "snappy", "zstd", "lz4", "gzip", "brotli"])
def test_zeros_within_sound_values_are_no_hole(shuffle, tmp_path, codec, version):
    """Codecs take ever longer steps through what they cannot compress."""
    draw = random.Random(0)
    values = [
        draw.randbytes(draw.randrange(200_000)) + bytes(draw.randrange(4000, 12_000))
        for _ in range(300)
    ]
    table = pa.table({"picture": values, "zero": [0.0] * len(values)})
    options = {"compression": codec, "data_page_version": version, "write_batch_size": 1}
    assert read(shuffle(write(tmp_path / "a.parquet", table, **options))) == shuffled(table)


@pytest.mark.parametrize("codec", ["snappy", "zstd", "lz4", "gzip"])
def test_a_page_that_hardly_shrinks_is_no_hole(shuffle, tmp_path, codec):
    draw = random.Random(0)
    table = pa.table(
        {"clip": [draw.randbytes(100_000) + bytes(9000 * (n == 50)) for n in range(100)]}
    )
    options = {"compression": codec, "data_page_version": "2.0", "use_dictionary": False}
    if codec == "gzip":
        options["compression_level"] = 0
    assert read(shuffle(write(tmp_path / "a.parquet", table, **options))) == shuffled(table)
