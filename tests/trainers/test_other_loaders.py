"""Any loader may read an `EpochDataset`, unless it could restart or divide it unseen."""

import contextlib
import sys
from functools import partial
from pathlib import Path

import pytest
from plain_epochs import plain_batches
from training import SIZE, StatefulDataLoader, accelerate, loader_of, numbers, on_ranks, torch

from eshuf import Batches
from eshuf.torch import EpochDataset, EpochLoader
from harness import wait_until

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.usefixtures("failed_loaders")]

DataLoader = torch.utils.data.DataLoader
LIGHTNING = "lightning", "lightning_fabric"


class Wrapper(torch.utils.data.IterableDataset):
    def __init__(self, read):
        self.read = read

    def __iter__(self):
        return iter(self.read())


@pytest.fixture
def _without_lightning(monkeypatch):
    for name in LIGHTNING:
        monkeypatch.delitem(sys.modules, name, raising=False)


@pytest.mark.usefixtures("_without_lightning")
@pytest.mark.parametrize("tail", ["drop", "pad", "short"])
@pytest.mark.parametrize("workers", [0, 1, 2, 4])
def test_a_plain_loader_reads_the_whole_epoch_in_order(epochs, workers, tail):
    dataset = EpochDataset(epochs[0], SIZE, tail=tail)
    loader = DataLoader(dataset, None, num_workers=workers, persistent_workers=workers > 1)
    assert [*loader] == [*loader] == plain_batches([*epochs[0]], SIZE, tail)


@pytest.mark.usefixtures("_without_lightning")
def test_only_one_worker_may_read_through_a_wrapper(epochs):
    wrapper = Wrapper(loader_of(epochs[0]).dataset.__iter__)
    assert [*DataLoader(wrapper, None, num_workers=1)] == plain_batches([*epochs[0]], SIZE, "short")
    with pytest.raises(RuntimeError, match="in several workers"):
        next(iter(DataLoader(wrapper, None, num_workers=2)))


@pytest.mark.usefixtures("_without_lightning")
@pytest.mark.parametrize("workers", [0, 2])
def test_a_stateful_loader_gets_no_state(epochs, workers):
    loader = StatefulDataLoader(loader_of(epochs[0]).dataset, None, num_workers=workers)
    with pytest.raises(RuntimeError, match="no place of its own"):
        loader.state_dict()


@pytest.mark.parametrize(("workers", "start"), [(0, None), (2, "fork"), (1, "spawn")])
def test_other_loaders_are_refused_beside_lightning(epochs, workers, start):
    dataset = loader_of(epochs[0]).dataset
    with pytest.raises(RuntimeError, match="beside Lightning"):
        next(iter(DataLoader(dataset, None, num_workers=workers, multiprocessing_context=start)))


@pytest.mark.usefixtures("_without_lightning")
def test_other_loaders_are_refused_under_accelerate(epochs):
    loader = DataLoader(loader_of(epochs[0]).dataset, None, collate_fn=numbers)
    with pytest.raises(RuntimeError, match="or Accelerate"):
        next(iter(accelerate.Accelerator(cpu=True).prepare(loader)))


def test_the_workers_of_a_wrapper_do_not_each_read_all_batches(epochs):
    batches = loader_of(epochs[0]).batches
    with pytest.raises(RuntimeError, match="the same batches"):
        next(iter(DataLoader(Wrapper(batches.read), None, num_workers=2)))
    own = Wrapper(lambda: batches.read(SIZE * torch.utils.data.get_worker_info().id, 2))
    assert [*DataLoader(own, None, num_workers=2)] == [*batches.read()]


def read_as_a_rank(epochs, _to):
    for name in LIGHTNING:
        sys.modules.pop(name, None)
    dataset = loader_of(epochs[0]).dataset
    assert [*DataLoader(dataset, None)] == [*EpochLoader(dataset)]
    with pytest.raises(RuntimeError, match="workers of several ranks"):
        next(iter(DataLoader(dataset, None, num_workers=1)))

    options = accelerate.DataLoaderConfiguration(dispatch_batches=False)
    accelerator = accelerate.Accelerator(cpu=True, dataloader_config=options)
    for read in dataset.batches.read, EpochLoader(dataset).__iter__:
        with pytest.raises(RuntimeError, match="divided already"):
            next(iter(accelerator.prepare(DataLoader(Wrapper(read), collate_fn=len))))
    accelerator.free_memory()  # It lists those loaders until they are freed.
    assert len([*EpochLoader(dataset)]) == 3
    next(iter(validation := accelerator.prepare(DataLoader(Wrapper(lambda: range(9))))))
    assert accelerator.gradient_state.active_dataloader is validation
    assert len([*EpochLoader(dataset)]) == 3


class MadeInWorker(torch.utils.data.IterableDataset):
    def __init__(self, epoch, division):
        self.epoch, self.division = epoch, division

    def __iter__(self):
        return Batches(self.epoch, SIZE, tail="drop", **self.division).read()


def wrap_as_a_rank(epochs, _to):
    """After loops of its own, and in each kind of loader worker."""
    batches, world = loader_of(epochs[0]).batches, torch.distributed.group.WORLD
    options = accelerate.DataLoaderConfiguration(dispatch_batches=False)
    accelerator = accelerate.Accelerator(cpu=True, dataloader_config=options)
    assert len([*batches.read()]) == 3
    for read, start in [
        (batches.read, None),
        (partial(batches.read, 0, 2), None),
        (Batches(epochs[0], SIZE, tail="drop", group=world).read, None),
        (EpochLoader(loader_of(epochs[0]).dataset).__iter__, None),
        (batches.read, "fork"),
        (batches.read, "spawn"),
    ]:
        workers = {"num_workers": int(bool(start)), "multiprocessing_context": start}
        with pytest.raises(RuntimeError, match="divided already"):
            next(iter(accelerator.prepare(DataLoader(Wrapper(read), collate_fn=len, **workers))))
    dataset = MadeInWorker(epochs[0], {"rank": world.rank(), "ranks": 2})
    loader = DataLoader(dataset, collate_fn=len, num_workers=1, multiprocessing_context="spawn")
    with pytest.raises(RuntimeError, match="knows nothing of its process's group"):
        next(iter(accelerator.prepare(loader)))
    assert len([*batches.read()]) == 3


def test_accelerate_never_divides_a_wrapped_read_again(folders, tmp_path):
    on_ranks(2, wrap_as_a_rank, folders, tmp_path)


@pytest.mark.usefixtures("_without_lightning")
@pytest.mark.parametrize("is_wrapped", [False, True])
def test_persistent_workers_from_before_the_process_group_are_refused(
    epochs, monkeypatch, is_wrapped
):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    dataset = loader_of(epochs[0]).dataset
    own = Wrapper(dataset.batches.read) if is_wrapped else dataset
    loader = DataLoader(own, None, num_workers=1, persistent_workers=True)
    assert len([*loader]) == 3
    store = torch.distributed.HashStore()
    torch.distributed.init_process_group("gloo", store=store, rank=0, world_size=1)
    try:
        wait_until(has_threads_of_gloo, "the group's threads have begun")
        with pytest.raises(RuntimeError, match="before the loader's first loop"):
            next(iter(loader))
    finally:
        torch.distributed.destroy_process_group()
    assert len([*DataLoader(own, None, num_workers=1)]) == 3


def has_threads_of_gloo():
    with contextlib.suppress(OSError):  # Another thread has just ended.
        return any("pt_gloo" in each.read_text() for each in Path("/proc/self/task").glob("*/comm"))


def test_several_ranks_are_neither_divided_again_nor_kept_from_comparing(folders, tmp_path):
    on_ranks(2, read_as_a_rank, folders, tmp_path)
