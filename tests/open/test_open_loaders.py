"""Open bugs of the loaders for PyTorch."""

import pytest
from open_bugs import open_bug, the_bug

from eshuf import open_folder
from harness import write_records


@open_bug("a state from after an unnumbered pass looks like one from the end of a run")
def test_the_last_of_two_unnumbered_passes_is_not_empty_after_a_resume(eshuf, tmp_path):
    pytest.importorskip("torch")
    from eshuf.torch import EpochDataset, EpochLoader

    def loader():
        return EpochLoader(EpochDataset(open_folder(tmp_path / "out"), 5, tail="short"))

    source = write_records(tmp_path / "in.txt", [b"%d\n" % number for number in range(10)])
    eshuf.run("shuffle", source, "-o", tmp_path / "out", "--seed=1")
    first, second = loader(), loader()
    assert len([*first]) == 2
    second.load_state_dict(first.state_dict())
    with the_bug():
        assert len([*second]) == 2
