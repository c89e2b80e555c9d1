"""A loader is followed if its wrapper has the dataset in a data module."""

import contextlib
from types import SimpleNamespace

import pytest
from torch.utils.data import DataLoader, IterableDataset
from torchdata.stateful_dataloader import StatefulDataLoader

from eshuf import open_folder
from eshuf.torch import EpochDataset

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.usefixtures("failed_loaders")]

HOLDERS = pytest.mark.parametrize("in_module", [(True), False])


class Wrapper(IterableDataset):
    def __init__(self, folder, in_module):
        self.module = SimpleNamespace(train=EpochDataset(open_folder(folder), 2, tail="drop"))
        self.shown = None if in_module else self.module.train

    def __iter__(self):
        return iter(self.module.train)

    def state_dict(self):
        return self.module.train.state_dict()

    def load_state_dict(self, state):
        self.module.train.load_state_dict(state)


@pytest.fixture
def folder(eshuf, tmp_path):
    eshuf.run("shuffle", "-", "-o", tmp_path / "e", input=b"".join(b"%d\n" % i for i in range(24)))
    return tmp_path / "e"


@HOLDERS
def test_a_look_after_a_load_repeats_nothing(folder, in_module):
    first, second = (
        StatefulDataLoader(Wrapper(folder, in_module), None, num_workers=2) for _ in "ab"
    )
    second.load_state_dict([first.state_dict() for _ in first][6])
    next(iter(second))
    with contextlib.suppress(RuntimeError):
        assert len([*second]) == 5


@HOLDERS
def test_a_look_within_a_loop_of_persistent_workers_repeats_nothing(folder, in_module):
    loader = DataLoader(Wrapper(folder, in_module), None, num_workers=2, persistent_workers=True)
    with contextlib.suppress(RuntimeError):
        for step, _ in enumerate(loader, 1):
            if step == 7:
                next(iter(loader))
        assert step == 12
