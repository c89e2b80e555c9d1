"""Open bugs of looks at a loader that Accelerate has prepared."""

import contextlib
import copy

import accelerate
import pytest
from open_bugs import open_bug, the_bug
from torch.utils.data import DataLoader
from torchdata.stateful_dataloader import StatefulDataLoader

from eshuf import open_folder
from eshuf.torch import EpochDataset

BUG = open_bug("a prepared loader reads one ahead, so its look takes two batches")
PREPARED = pytest.mark.parametrize("prepared", [pytest.param(True, marks=BUG), False])


@pytest.fixture
def make(eshuf, tmp_path, prepared):
    def loader(workers):
        dataset = EpochDataset(open_folder(tmp_path / "e"), 2, tail="drop")
        if not prepared:
            return StatefulDataLoader(dataset, None, num_workers=workers)
        config = accelerate.DataLoaderConfiguration(
            use_stateful_dataloader=True, dispatch_batches=False
        )
        accelerator = accelerate.Accelerator(cpu=True, dataloader_config=config)
        return accelerator.prepare(DataLoader(dataset, None, num_workers=workers))

    eshuf.run("shuffle", "-", "-o", tmp_path / "e", input=b"".join(b"%d\n" % i for i in range(24)))
    yield loader
    accelerate.state.AcceleratorState._reset_state(True)


@PREPARED
@pytest.mark.parametrize("workers", [0, 2])
def test_a_look_between_a_load_and_its_loop_repeats_nothing(make, workers):
    first, second = make(workers), make(workers)
    second.load_state_dict([copy.deepcopy(first.state_dict()) for _ in first][4])
    next(iter(second))
    with contextlib.suppress(RuntimeError), the_bug():
        assert len([*second]) == 7


@PREPARED
def test_a_look_within_a_loop_leaves_its_state(make):
    first, second = make(0), make(0)
    with contextlib.suppress(RuntimeError), the_bug():
        for step, _ in enumerate(first, 1):
            if step == 5:
                next(iter(first))
                state = copy.deepcopy(first.state_dict())
        second.load_state_dict(state)
        assert len([*second]) == 7
