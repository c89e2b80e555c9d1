"""Under each framework, a loop that is stopped and resumed twice trains on each record once."""

import itertools
import os
import subprocess
import sys

import pytest
from training import (
    COUNT,
    SIZE,
    Accelerate,
    Fabric,
    Plain,
    Stateful,
    devices,
    lightning,
    loader_of,
    numbers,
    on_two_ranks,
    order,
    run,
    torch,
)

from eshuf import Client
from eshuf.torch import EpochDataset, EpochLoader

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture
def series(cluster, name):
    cluster.run("dataset", "add", name, "-", input=b"1\n" * COUNT)
    return Client(cluster.url, cluster.token).epochs(name, [4, 5], seed=1)


@pytest.mark.parametrize(
    ("framework", "fresh"),
    [*itertools.product([Plain, Fabric, Accelerate], [False, True]), (Stateful, True)],
)
def test_a_loop_resumes_twice_from_any_place(epochs, tmp_path, framework, fresh):
    stops = [*itertools.product([0, 1], ["start", SIZE, COUNT, "after"])]
    for chosen in itertools.combinations(stops, 2):
        seen = []
        for first, stop in itertools.pairwise([None, *chosen, None]):
            run(framework(tmp_path), epochs if fresh else epochs[:1], first, stop, seen)
        assert seen == order(fresh), chosen


def resume_as_a_rank(epochs, to, framework):
    test_a_loop_resumes_twice_from_any_place(epochs, to, globals()[framework], True)


@pytest.mark.parametrize("framework", ["Plain", "Stateful", "Fabric", "Accelerate"])
def test_two_ranks_resume_from_any_place(folders, tmp_path, framework):
    on_two_ranks(resume_as_a_rank, folders, tmp_path, framework=framework)


@pytest.mark.parametrize("framework", [Plain, Fabric, Accelerate])
@pytest.mark.parametrize("stop", list(itertools.product([0, 1], [COUNT, "after"])))
def test_numbered_passes_resume_with_the_next_one(epochs, tmp_path, framework, stop):
    seen = []
    run(framework(tmp_path), epochs[:1], None, stop, seen)
    run(framework(tmp_path), epochs[:1], (stop[0] + 1, "start"), None, seen)
    assert seen == order(fresh=False)


@pytest.mark.parametrize("framework", [Plain, Stateful, Fabric, Accelerate])
@pytest.mark.parametrize("passes", [1, 2])
def test_a_resume_between_passes_without_numbers_is_refused(epochs, tmp_path, framework, passes):
    first, second = framework(tmp_path), framework(tmp_path)
    loader = first.make(epochs[0])
    assert [len([*loader]) for _ in range(passes)] == [3] * passes
    first.save()
    loader = second.make(epochs[0])
    second.restore()
    if framework is Accelerate:
        assert second.bookmark.epoch == epochs[0].number  # As for a line of the log.
    with pytest.raises(RuntimeError, match="begin with the next pass and load no state"):
        list(loader)


@pytest.mark.parametrize("framework", [Plain, Stateful, Fabric, Accelerate])
@pytest.mark.parametrize("passes", [1, 2])
def test_an_epoch_of_a_series_is_one_pass(series, tmp_path, framework, passes):
    epoch = next(series)
    first, second = framework(tmp_path), framework(tmp_path)
    loader = first.make(epoch)
    assert [len([*loader]) for _ in range(passes)] == [3] * passes
    first.save()
    loader = second.make(epoch)
    second.restore()
    if passes == 1:
        assert [*loader] == []
    with pytest.raises(RuntimeError, match="begin with the next pass and load no state"):
        list(loader)


@pytest.mark.parametrize("framework", [Plain, Stateful, Fabric, Accelerate])
def test_a_series_numbers_only_the_epoch_that_it_is_at(series, tmp_path, framework):
    for epoch in [*series]:
        test_a_resume_between_passes_without_numbers_is_refused([epoch], tmp_path, framework, 1)


@pytest.mark.parametrize("framework", [Plain, Stateful, Fabric, Accelerate])
def test_a_second_pass_that_a_resume_would_lose_is_refused_at_once(series, tmp_path, framework):
    first = framework(tmp_path)
    loader = first.make(next(series))
    assert len([*loader]) == 3
    first.save()
    for _ in range(2):
        with pytest.raises(RuntimeError, match="would leave this loop out"):
            list(loader)


@pytest.mark.parametrize("framework", [Plain, Fabric, Accelerate])
def test_a_pass_after_a_saved_one_needs_another_number(epochs, tmp_path, framework):
    first = framework(tmp_path)
    loader = first.make(epochs[0])
    for number in range(2):
        first.loader.set_epoch(number)
        assert len([*loader]) == 3
        first.save()
        for _ in range(2):
            with pytest.raises(RuntimeError, match="would leave this loop out"):
                list(loader)
            first.loader.set_epoch(number)


def test_a_run_that_was_given_numbers_after_its_save_gets_no_empty_pass(series, tmp_path):
    plain, epoch = Plain(tmp_path), next(series)
    list(plain.make(epoch))
    plain.save()
    plain.make(epoch).set_epoch(1)
    plain.restore()
    with pytest.raises(RuntimeError, match="begin with the next pass and load no state"):
        list(plain.loader)


@pytest.mark.parametrize("framework", [Plain, Stateful, Fabric, Accelerate])
@pytest.mark.parametrize("done", [1, 3])
def test_a_resume_within_a_pass_needs_no_number(epochs, tmp_path, framework, done):
    first, second = framework(tmp_path), framework(tmp_path)
    loader = first.make(epochs[0])
    list(loader)
    list(itertools.islice(_loop := iter(loader), done))
    first.save()
    loader = second.make(epochs[0])
    second.restore()
    assert [len([*loader]) for _ in range(3)] == [3 - done, 3, 3]


def refuse_first(records):
    if int(records[0]) == order()[0][1]:
        raise OSError("a bad record")
    return numbers(records)


def loop_after_an_error(loader):
    loop = iter(loader)
    with pytest.raises(OSError, match="a bad record"):
        next(loop)
    return [(0, x) for batch in loop for x in batch.tolist()]


@pytest.mark.usefixtures("failed_loaders")
def test_a_loop_goes_on_after_an_error_with_or_without_fabrics_wrapper(epochs):
    loader = EpochLoader(dataset := EpochDataset(epochs[0], SIZE, tail="short"), refuse_first)
    plain = torch.utils.data.DataLoader(dataset, None, collate_fn=refuse_first, num_workers=1)
    wrap = lightning.Fabric(**devices()).setup_dataloaders
    with pytest.raises(OSError, match="a bad record"):  # As a validation, which may be left.
        list(wrap(loader))
    for each in loader, wrap(loader), wrap(loader, move_to_device=False), wrap(plain):
        assert loop_after_an_error(each) == order()[SIZE:COUNT]


def test_a_loop_under_fabric_begins_at_its_first_batch(epochs, tmp_path):
    first, second = (Stateful(tmp_path).make(epochs[0]) for _ in range(2))
    loop = iter(lightning.Fabric(**devices()).setup_dataloaders(second))
    second.load_state_dict([first.state_dict() for _ in first][1])
    assert len([*loop]) == 1


def test_fabrics_wrapper_moves_each_batch_to_its_device(epochs, monkeypatch):
    monkeypatch.setattr(lightning.Fabric, "device", torch.device("meta"))
    loader = lightning.Fabric(**devices()).setup_dataloaders(loader_of(epochs[0]))
    assert [batch.device.type for batch in loader] == ["meta"] * 3


def test_a_fabric_that_was_imported_after_the_loader_was_made_is_refused(folders):
    program = f"""
import eshuf, eshuf.torch as ours
loader = ours.EpochLoader(ours.EpochDataset(eshuf.open_folder({folders[0]!r}), 9, tail="drop"))
import lightning
next(iter(lightning.Fabric(accelerator="cpu").setup_dataloaders(loader)))
"""
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    done = subprocess.run(
        [sys.executable, "-c", program], env=environment, capture_output=True, check=False
    )
    assert b"import Lightning before" in done.stderr


def test_a_second_pass_by_another_loader_is_refused_and_an_evaluation_is_not(series):
    loader = loader_of(epoch := next(series))
    list(loader)
    loader.state_dict()
    next(iter(loader_of(epoch)))
    assert len([*loader_of(epoch)]) == 3
    next(iter(second := loader_of(epoch)))
    with pytest.raises(RuntimeError, match="would leave this loop out"):
        second.state_dict()


@pytest.mark.parametrize("before", [[1], [0, 1]], ids=["in a series", "over a folder"])
def test_a_run_that_counts_its_passes_anew_resumes_in_the_first(epochs, before):
    epochs[0].is_in_series = len(before) == 1
    first, second = loader_of(epochs[0]), loader_of(epochs[0])
    for number in before:
        first.set_epoch(number)
        states = [first.state_dict() for _ in first]
    second.load_state_dict(states[0])
    assert [second.set_epoch(number) or len([*second]) for number in (0, 1)] == [2, 3]


def test_a_resumed_loop_that_takes_just_its_last_batch_has_used_its_state(epochs):
    first, second = loader_of(epochs[0]), loader_of(epochs[0])
    second.load_state_dict([first.state_dict() for _ in first][1])
    next(_kept := iter(second))
    assert len([*second]) == 3


def test_a_dataset_whose_iter_would_be_bypassed_is_refused(epochs):
    class Filtered(EpochDataset):
        def __iter__(self):
            return (batch[:1] for batch in super().__iter__())

    with pytest.raises(TypeError, match=r"Filtered\.__iter__"):
        EpochLoader(Filtered(epochs[0], SIZE, tail="short"))


def check_epoch_of_worker(_):
    assert len(torch.utils.data.get_worker_info().dataset.batches.epoch) == COUNT


def test_a_loader_worker_finds_its_epoch(epochs):
    dataset = EpochDataset(epochs[0], SIZE, tail="short")
    assert len([*EpochLoader(dataset, num_workers=1, worker_init_fn=check_epoch_of_worker)]) == 3
