"""Open bugs of the loaders for PyTorch."""

import pytest
from open_bugs import open_bug, the_bug

from eshuf import Client


@open_bug("it makes the calls of the manual's loop, which resumes in an epoch that it has finished")
def test_a_second_pass_over_one_epoch_of_a_series_is_not_empty_after_a_resume(cluster, name):
    pytest.importorskip("torch")
    from eshuf.torch import EpochDataset, EpochLoader

    def loader():
        [epoch] = Client(cluster.url, cluster.token).epochs(name, [0], seed=1)
        return EpochLoader(EpochDataset(epoch, 5, tail="short"))

    cluster.run("dataset", "add", name, "-", input=b"x\n" * 10)
    first, second = loader(), loader()
    assert len([*first]) == 2
    second.load_state_dict(first.state_dict())
    with the_bug():
        assert len([*second]) == 2
