import pytest


@pytest.fixture
def shuffle(eshuf, tmp_path):
    """Shuffles, verifies and audits. Returns the shards."""

    from tables import SEED, shards_in  # It skips the test without pyarrow.

    def run(*inputs, flags=(), output="out"):
        inputs, folder = inputs or [tmp_path / "in"], tmp_path / output
        run.result = eshuf.json("shuffle", *inputs, "-o", folder, "--seed", SEED, *flags)
        columns = [flag for flag in flags if str(flag).startswith("--columns=")]
        assert eshuf.json("audit", folder, *columns, "--input", *inputs)["ok"]
        return shards_in(folder)

    return run


@pytest.fixture
def refusal(eshuf, tmp_path):
    def run(*inputs, **options):
        said = eshuf.fail("shuffle", *inputs or [tmp_path / "in"], "-o", tmp_path / "no", **options)
        assert not (tmp_path / "no").exists()
        return said

    return run
