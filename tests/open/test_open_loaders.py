"""Open bugs of the loaders for PyTorch."""

import pytest
from open_bugs import open_bug, the_bug

from eshuf import Client


@open_bug("it makes the calls of the manual's loop, which resumes in an epoch that it has finished")
@pytest.mark.parametrize("then", ["ends", "makes another loader"])
def test_a_second_pass_over_one_epoch_of_a_series_is_not_empty_after_a_resume(cluster, name, then):
    """A run that went on with the same loader would be refused."""
    pytest.importorskip("torch")
    from eshuf.torch import EpochDataset, EpochLoader

    def loader_of(epoch):
        return EpochLoader(EpochDataset(epoch, 5, tail="short"))

    cluster.run("dataset", "add", name, "-", input=b"x\n" * 10)
    client = Client(cluster.url, cluster.token)
    for epoch in client.epochs(name, [0], seed=1):
        loader = loader_of(epoch)
        assert len([*loader]) == 2
        state = loader.state_dict()
        if then == "makes another loader":
            next(iter(loader_of(epoch)))
    for epoch in client.epochs(name, [0], seed=1):
        loader = loader_of(epoch)
        loader.load_state_dict(state)
        with the_bug():
            assert len([*loader]) == 2
