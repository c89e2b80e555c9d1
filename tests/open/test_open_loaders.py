"""Open bugs of the loaders for PyTorch."""

import contextlib
import json
from itertools import islice

import pytest
from open_bugs import open_bug, the_bug

from eshuf import Client, open_folder
from harness import write_records


@open_bug("it makes the calls of the manual's loop, which resumes in an epoch that it has finished")
def test_a_second_pass_over_one_epoch_of_a_series_is_not_empty_after_a_resume(cluster, name):
    """The run ends right after its save. One that went on to its second pass would be refused."""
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
    for epoch in client.epochs(name, [0], seed=1):
        loader = loader_of(epoch)
        loader.load_state_dict(state)
        with the_bug():
            assert len([*loader]) == 2


@pytest.fixture
def dataset(eshuf, tmp_path):
    """Of ten batches."""
    pytest.importorskip("torch")
    from eshuf.torch import EpochDataset

    source = write_records(tmp_path / "in.txt", [b"%d\n" % number for number in range(10)])
    eshuf.run("shuffle", source, "-o", tmp_path / "epoch", "--seed=1")
    return EpochDataset(open_folder(tmp_path / "epoch"), 1, tail="drop")


@open_bug("that release saved the number of the pass in the place of the epoch's")
def test_a_bookmark_of_0_4_0_with_a_numbered_pass_names_its_epoch(dataset):
    from eshuf.torch import Bookmark

    old = {"manifest": dataset.batches.epoch.digest, "consumed": 3, "pass": 1, "epoch": 1}
    (bookmark := Bookmark()).load_state_dict({"bookmark": json.dumps(old)})
    with the_bug():
        assert bookmark.epoch == 0


@open_bug("it makes the calls of a run that takes the empty rest of its pass, and begins the next")
def test_a_look_that_only_the_resume_takes_after_its_last_batch_repeats_nothing(dataset):
    from eshuf.torch import EpochLoader

    (loader := EpochLoader(dataset)).load_state_dict(dataset.batches.state(10))
    next(iter(loader), None)
    with contextlib.suppress(RuntimeError), the_bug():
        assert [*loader] == []


@open_bug("it makes the calls of a run that cuts its passes short")
@pytest.mark.parametrize("moment", ["after a load", "before a save"])
def test_a_preview_of_two_batches_of_the_training_loader_repeats_nothing(dataset, moment):
    from eshuf.torch import EpochLoader

    first, second = EpochLoader(dataset), EpochLoader(dataset)
    list(islice(first, 5))
    with contextlib.suppress(RuntimeError), the_bug():
        list(islice(first, 2 * (moment == "before a save")))
        second.load_state_dict(first.state_dict())
        list(islice(second, 2 * (moment == "after a load")))
        assert len([*second]) == 5


@open_bug("it makes the calls of a run that saves after the first step of its next pass")
def test_a_look_whose_iterator_is_kept_is_not_saved(dataset):
    from eshuf.torch import EpochLoader

    list(islice(loader := EpochLoader(dataset), 7))
    next(_kept := iter(loader))
    with contextlib.suppress(RuntimeError), the_bug():
        assert loader.state_dict()["consumed"] == 7


@open_bug("it makes the calls of a run whose next pass has the same number")
@pytest.mark.parametrize("how", ["its iterator is kept", "set_epoch is repeated"])
def test_a_preview_after_a_longer_loop_of_a_numbered_pass_is_never_saved(dataset, how):
    from eshuf.torch import EpochLoader

    (loader := EpochLoader(dataset)).set_epoch(0)
    list(loader)
    if how == "set_epoch is repeated":
        loader.set_epoch(0)
    list(islice(preview := iter(loader), 2))
    if how != "its iterator is kept":
        del preview
    with contextlib.suppress(RuntimeError), the_bug():
        assert loader.state_dict()["consumed"] == 10


@open_bug("it makes the calls of a run that begins at pass 0")
@pytest.mark.parametrize(("folder", "asks"), [(0, False), (2, True)])
def test_a_run_that_began_by_hand_at_a_later_pass_is_not_sent_back(eshuf, tmp_path, folder, asks):
    pytest.importorskip("torch")
    from eshuf.torch import Bookmark, EpochDataset, EpochLoader

    eshuf.run("shuffle", "-", "-o", tmp_path / "f", "--seed=1", f"--epoch={folder}", input=b"a\n")
    first, resumed = Bookmark(), Bookmark()
    assert not asks or first.epoch == 0
    loader = first.follow(EpochLoader(EpochDataset(open_folder(tmp_path / "f"), 1, tail="drop")))
    resumed.load_state_dict(first.state_dict())
    loader.set_epoch(2)
    with contextlib.suppress(RuntimeError), the_bug():
        assert resumed.epoch == 2


@open_bug("it makes the calls of a run that leaves its loop after one step, and saves")
def test_a_run_that_ends_after_saving_a_look_loses_no_batch(dataset):
    from eshuf.torch import EpochLoader

    first, second = EpochLoader(dataset), EpochLoader(dataset)
    next(iter(first))
    with contextlib.suppress(RuntimeError), the_bug():
        second.load_state_dict(first.state_dict())
        assert len([*second]) == 10
