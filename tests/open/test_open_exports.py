"""Open bugs of exports."""

import pytest
from open_bugs import open_bug, the_bug
from parquet.tables import needs_arrow
from test_stored import stored  # noqa: F401

from stored_cluster import FOLDER


@needs_arrow
@open_bug("the schema of a shard from pandas is not recognized as the one that 0.2.0 stored")
@pytest.mark.parametrize("stored", [FOLDER / "pandas/0.2.0.tar.xz"], indirect=True)
@pytest.mark.parametrize(("folder", "flags"), [("finished", []), ("unfinished", ["--part=1/2"])])
def test_an_export_of_0_2_0_from_pandas_is_taken_up(stored, tmp_path, folder, flags):  # noqa: F811
    stored.up()
    stored.run("export", stored.names["job"], tmp_path / "new")
    assert (tmp_path / folder / "shard-00000.parquet").exists()
    result = stored.attempt("export", stored.names["job"], tmp_path / folder, *flags)
    with the_bug():
        assert result.returncode == 0, result.stderr
