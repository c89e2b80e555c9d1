"""Fixtures of the tests of trainers."""

import gc
import sys

import pytest
from plain_epochs import shuffled_folder

from eshuf import open_folder


@pytest.fixture(scope="session")
def folders(eshuf, tmp_path_factory):
    """Three epochs of the numbers below 100."""
    records = [b"%d\n" % i for i in range(100)]
    return [
        str(shuffled_folder(eshuf, tmp_path_factory.mktemp("epoch"), records, "--epoch", epoch))
        for epoch in range(3)
    ]


@pytest.fixture
def epochs(folders):
    return [open_folder(folder) for folder in folders]


@pytest.fixture
def failed_loaders(monkeypatch):
    """Ends their workers. A cycle keeps them alive, and their later end could fail another test."""
    yield
    # Their queues are collected first, so PyTorch would wait 5 s for each before it ends it.
    monkeypatch.setattr("torch.utils.data._utils.MP_STATUS_CHECK_INTERVAL", 0.1)
    gc.collect()


@pytest.fixture(autouse=True)
def _without_accelerate():
    yield
    if state := sys.modules.get("accelerate.state"):
        state.AcceleratorState._reset_state(reset_partial_state=True)
        state.GradientState._reset_state()


@pytest.fixture(autouse=True)
def _without_lightnings_patches():
    """After an error in `train_dataloader` they stay, and keep old iterators alive."""
    data = sys.modules.get("torch.utils.data")
    kinds = [data.DataLoader, *data.DataLoader.__subclasses__()] if data else []
    before = {kind: dict(vars(kind)) for kind in kinds}
    yield
    for kind, members in before.items():
        for method in "__init__", "__setattr__", "__delattr__":
            for added in {method, f"__old{method}"} & (vars(kind).keys() - members.keys()):
                delattr(kind, added)
            if method in members:
                setattr(kind, method, members[method])
