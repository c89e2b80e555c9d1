"""The frameworks can use an `EpochLoader` wherever they use any loader."""

import itertools
from pathlib import Path

import pytest
from test_resume_after_faults import Counter
from test_resume_matrix import (  # noqa: F401
    _without_accelerate,
    accelerate,
    devices,
    epochs,
    folders,
    lightning,
    loader_of,
    step,
    torch,
)

pytestmark = pytest.mark.filterwarnings("ignore")


def test_a_new_loader_for_each_epoch_keeps_few_descriptors(epochs):  # noqa: F811
    accelerator = accelerate.Accelerator(cpu=True)
    before = len([*Path("/proc/self/fd").iterdir()])
    for _ in range(300):
        accelerator.prepare(loader_of(epochs[0]))
    assert len([*Path("/proc/self/fd").iterdir()]) - before < 60


def test_lightning_predicts_on_each_record_once(epochs, monkeypatch):  # noqa: F811
    monkeypatch.setattr(Counter, "predict_step", lambda _, batch: batch)
    trainer = lightning.Trainer(**devices(), barebones=True)
    predicted = trainer.predict(Counter(None, {}), loader_of(epochs[0]))
    assert [*map(list, predicted)] == [*map(list, loader_of(epochs[0]))]


def test_a_loader_that_was_made_during_a_validation_works_after_it(epochs):  # noqa: F811
    with torch.inference_mode():
        loader = loader_of(epochs[0])
    assert [*map(list, loader)] == [*map(list, loader_of(epochs[0]))]


def test_a_dataset_that_accelerate_reads_ahead_gives_no_state(epochs):  # noqa: F811
    dataset = loader_of(epochs[0]).dataset
    loader = torch.utils.data.DataLoader(dataset, batch_size=None, collate_fn=numbers_as_tensor)
    loop = iter(accelerate.Accelerator(cpu=True).prepare(loader))
    next(loop)
    with pytest.raises(RuntimeError, match="read ahead"):
        dataset.state_dict()
    list(loop)
    assert dataset.state_dict()["consumed"] == len(epochs[0])


def numbers_as_tensor(records):
    return torch.tensor([*map(int, records)])


def test_a_loader_that_measures_an_epoch_does_not_get_it_repeated(epochs, tmp_path):  # noqa: F811
    def prepare(*numbers):
        accelerator = accelerate.Accelerator(cpu=True)
        return accelerator, [accelerator.prepare(loader_of(epochs[x])) for x in numbers]

    accelerator, loaders = prepare(0, 0, 1, 1)
    for training, measuring in loaders[:2], loaders[2:]:
        for _ in training:
            step()
        list(measuring)
    accelerator.save_state(tmp_path)

    accelerator, loaders = prepare(1, 1)
    with pytest.raises(RuntimeError, match="whose"):
        accelerator.load_state(tmp_path)
    accelerator, [training] = prepare(1)
    accelerator.load_state(tmp_path)
    assert list(training) == []


def test_lightning_predicts_from_a_loaded_state(epochs, monkeypatch):  # noqa: F811
    def resumed(_):
        loader = loader_of(epochs[0], 10)
        loader.load_state_dict(loader.dataset.batches.state(30))
        return loader

    monkeypatch.setattr(Counter, "predict_step", lambda _, batch: batch)
    monkeypatch.setattr(Counter, "predict_dataloader", resumed)
    predicted = lightning.Trainer(**devices(), barebones=True).predict(Counter(None, {}))
    assert [*map(list, predicted)] == [*map(list, loader_of(epochs[0], 10))][3:]


def test_a_dataset_whose_first_batches_accelerate_skips_gives_its_state(epochs):  # noqa: F811
    dataset = loader_of(epochs[0], 10).dataset
    accelerate.Accelerator(cpu=True)
    loader = accelerate.skip_first_batches(torch.utils.data.DataLoader(dataset, batch_size=None), 2)
    assert [dataset.state_dict()["consumed"] for _ in loader][:2] == [30, 40]


@pytest.fixture
def sharing_by_files():
    usual = torch.multiprocessing.get_sharing_strategy()
    yield lambda: torch.multiprocessing.set_sharing_strategy("file_system")
    torch.multiprocessing.set_sharing_strategy(usual)


def test_spawned_workers_use_a_state_up_under_another_sharing_strategy(epochs, sharing_by_files):  # noqa: F811
    other = loader_of(epochs[0], 10).dataset
    kept = torch.utils.data.DataLoader(
        other, batch_size=None, num_workers=1, persistent_workers=True
    )
    whole = len(list(kept))
    sharing_by_files()
    dataset = loader_of(epochs[0], 10).dataset
    loader = torch.utils.data.DataLoader(
        dataset, batch_size=None, num_workers=1, multiprocessing_context="spawn"
    )
    for each in dataset, other:
        each.load_state_dict(each.batches.state(30))
    assert [len(list(each)) for each in (loader, loader, kept)] == [whole - 3, whole, whole - 3]


def test_a_wrapped_dataset_that_accelerate_reads_ahead_gives_no_state_until_a_load(epochs):  # noqa: F811
    dataset = loader_of(epochs[0], 10).dataset
    chain = torch.utils.data.ChainDataset([dataset])
    loader = torch.utils.data.DataLoader(chain, batch_size=None, collate_fn=numbers_as_tensor)
    next(iter(accelerate.Accelerator(cpu=True).prepare(loader)))
    with pytest.raises(RuntimeError, match="read ahead"):
        dataset.state_dict()
    dataset.load_state_dict(dataset.batches.state(30))
    assert dataset.state_dict()["consumed"] == 30


def test_lightning_predicts_from_no_other_loaders_state(epochs, monkeypatch):  # noqa: F811
    resumed = loader_of(epochs[0], 10)
    other = type(resumed)(resumed.dataset, resumed.collate_fn)
    resumed.load_state_dict(resumed.dataset.batches.state(30))
    monkeypatch.setattr(Counter, "predict_step", lambda _, batch: batch)
    predicted = lightning.Trainer(**devices(), barebones=True).predict(Counter(None, {}), other)
    assert (len(predicted), len(list(resumed))) == (len(other), len(other) - 3)


def test_a_dataset_gives_its_state_after_a_prepared_loop_over_a_part_of_it(epochs):  # noqa: F811
    class Capped(torch.utils.data.IterableDataset):
        def __iter__(self):
            return itertools.islice(dataset, 3)

    dataset = loader_of(epochs[0], 10).dataset
    loader = torch.utils.data.DataLoader(Capped(), batch_size=None, collate_fn=numbers_as_tensor)
    prepared = accelerate.Accelerator(cpu=True).prepare(loader)
    assert sum(1 for _ in prepared) == 3
    assert dataset.state_dict()["consumed"] == 30
