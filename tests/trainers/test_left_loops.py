"""A loop that was left does not pass for the one that trains, however late it is freed."""

import gc
import weakref

import pytest
from counted_fits import BATCH, Counter, bare_trainer
from training import EPOCHS, StatefulDataLoader, loader_of, numbers, torch

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.usefixtures("failed_loaders")]


@pytest.fixture(autouse=True)
def _without_collections():
    gc.disable()
    yield
    gc.enable()


class Mapped(torch.utils.data.IterableDataset):
    def __init__(self, dataset):
        self.dataset = dataset
        self.state_dict, self.load_state_dict = dataset.state_dict, dataset.load_state_dict

    def __len__(self):
        return len(self.dataset)

    def __iter__(self):
        return map(list, self.dataset)


class Keeping(StatefulDataLoader):
    """As the traceback of an error that was caught may."""

    kept = ()

    def __iter__(self):
        self.kept += (loop := super().__iter__(),)
        return loop


def test_a_read_that_has_ended_keeps_nothing_of_its_caller(epochs):
    def read():
        next(other := iter(loader_of(epochs[1])))
        list(loader_of(epochs[0]).dataset)
        return weakref.ref(other)

    assert read()() is None


@pytest.mark.parametrize("wrap", [lambda dataset: dataset, Mapped], ids=["bare", "wrapped"])
@pytest.mark.parametrize(("kind", "workers"), [(StatefulDataLoader, 0), (Keeping, 0), (Keeping, 1)])
def test_lightning_resumes_after_the_first_step_of_a_later_epoch(
    epochs, tmp_path, wrap, kind, workers
):
    def both(_):
        sizes = {"own": BATCH, "other": 25}
        datasets = {name: wrap(loader_of(epochs[0], size).dataset) for name, size in sizes.items()}
        options = {"batch_size": None, "collate_fn": numbers, "num_workers": workers}
        return {name: kind(dataset, **options) for name, dataset in datasets.items()}

    (trainer := bare_trainer(max_steps=6)).fit(Counter(both, {}))
    trainer.save_checkpoint(path := tmp_path / "last.ckpt")
    bare_trainer(max_epochs=EPOCHS).fit(model := Counter(both, {}), ckpt_path=path)
    assert {*model.counts.flatten().tolist()} == {1}
