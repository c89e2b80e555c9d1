import pytest
from format_files import Shuffler


@pytest.fixture
def shuffler(eshuf, tmp_path):
    return Shuffler(eshuf, tmp_path)
