"""Under Accelerate, a Bookmark keeps the place of the loader that trains, and of no other."""

import itertools

import pytest
from training import (
    COUNT,
    SIZE,
    Accelerate,
    accelerate,
    loader_of,
    numbers,
    on_two_ranks,
    order,
    run,
    torch,
)

from eshuf.torch import Bookmark, EpochDataset

pytestmark = pytest.mark.filterwarnings("ignore")


def take(loader, count=None):
    return len([*itertools.islice(loader, count)])


def train(epochs, folder, stop=None, size=SIZE):
    """The manual's loop, beside a validation. It saves and ends after `stop` records."""
    accelerator, bookmark, seen = accelerate.Accelerator(cpu=True), Bookmark(), []
    accelerator.register_for_checkpointing(bookmark)
    if folder.exists():
        accelerator.load_state(folder)
    validation = loader_of(epochs[0])
    for epoch in epochs[bookmark.epoch :]:
        assert take(validation) == 3
        for batch in bookmark.follow(loader_of(epoch, size)):
            seen += [(epoch.number, x) for x in batch.tolist()]
            next(_kept := iter(validation))
            if stop and len(seen) >= stop:
                accelerator.save_state(folder)
                return seen
    return seen


@pytest.mark.parametrize("stops", list(itertools.product([1, COUNT, COUNT + 1], [1, COUNT])))
def test_the_bookmark_says_where_to_resume(epochs, tmp_path, stops):
    runs = zip([*stops, None], [SIZE, 60, 25], strict=True)
    assert [x for run in runs for x in train(epochs, tmp_path / "saved", *run)] == order()


def test_a_checkpoint_before_any_loader_has_the_place_that_was_loaded(epochs, tmp_path):
    Accelerate(tmp_path).save()
    seen = train(epochs, tmp_path, COUNT + 1)
    idle = Accelerate(tmp_path)
    idle.restore()
    idle.save()
    assert seen + train(epochs, tmp_path) == order()


def test_a_bookmark_refuses_the_loader_of_another_epoch(epochs, tmp_path):
    train(epochs, tmp_path / "saved", COUNT + 1)
    resumed = Accelerate(tmp_path / "saved")
    early = resumed.make(epochs[0])
    resumed.restore()
    with pytest.raises(RuntimeError, match=r"begin at bookmark\.epoch"):
        take(early)
    with pytest.raises(ValueError, match="not of this epoch"):
        resumed.make(epochs[2])
    assert take(resumed.make(epochs[1])) == 2


@pytest.mark.parametrize("before", [0, 1], ids=["all followed at once", "a validation followed"])
def test_a_bookmark_is_not_saved_while_another_loader_trains(epochs, before):
    bookmark = Bookmark()
    take(loop := iter(bookmark.follow(loader_of(epochs[0]))), before)
    bookmark.follow(loader_of(epochs[1]))
    bookmark.state_dict()  # So far, the loop may be one that was given up.
    next(loop)
    with pytest.raises(RuntimeError, match="no longer follows"):
        bookmark.state_dict()


def test_a_bookmark_keeps_its_place_in_a_distributed_checkpoint(epochs, tmp_path):
    from torch.distributed import checkpoint

    saved, loaded = Bookmark(), Bookmark()
    take(saved.follow(loader_of(epochs[1])), 1)
    checkpoint.save({"data": saved}, checkpoint_id=tmp_path)
    checkpoint.load({"data": loaded}, checkpoint_id=tmp_path)
    assert (loaded.epoch, take(loaded.follow(loader_of(epochs[1])))) == (1, 2)


def test_prepare_names_the_bookmark(epochs):
    with pytest.raises(RuntimeError, match=r"leave it out of `prepare`.*Bookmark"):
        accelerate.Accelerator(cpu=True).prepare(torch.nn.Linear(1, 1), loader_of(epochs[0]))


def test_the_state_of_a_prepared_loader_of_0_3_0_loads(epochs):
    own = {"manifest": epochs[1].digest, "consumed": SIZE, "idle": False, "trains": True}
    loader = loader_of(epochs[1])
    loader.load_state_dict(own | {"latest": [own]})
    assert take(Bookmark().follow(loader)) == 2


@pytest.mark.parametrize("restarts", [False, True])
def test_accelerate_goes_back_to_a_checkpoint_in_one_process(epochs, tmp_path, restarts):
    stops = [*itertools.product([0, 1], ["start", SIZE, COUNT, "after"])]
    for chosen in itertools.combinations(stops, 2):
        seen, framework = [], Accelerate(tmp_path)
        for first, last in itertools.pairwise([None, *chosen]):
            run(framework, epochs, first, last, seen)
            run(framework, epochs, last, None, [])  # Work that is thrown away.
        run(Accelerate(tmp_path) if restarts else framework, epochs, last, None, seen)
        assert seen == order(), chosen


def saved_after_one_batch(epoch, folder):
    framework = Accelerate(folder)
    take(framework.make(epoch), 1)
    framework.save()
    return framework, framework.loader


def test_one_state_goes_to_one_loader(epochs, tmp_path):
    framework, old = saved_after_one_batch(epochs[0], tmp_path)
    framework.restore()
    assert (take(old), take(framework.make(epochs[0]))) == (2, 3)
    framework.bookmark.follow(old)
    framework.restore()
    assert (take(framework.make(epochs[0])), take(old)) == (2, 3)


@pytest.mark.parametrize("later", [False, True])
@pytest.mark.parametrize("done", [1, 3])
def test_no_loop_outlasts_load_state(epochs, tmp_path, later, done):
    (loader := (framework := Accelerate(tmp_path)).make(epochs[0])).set_epoch(0)
    take(loader, 1)
    framework.save()
    loader.set_epoch(1)
    take(loop := iter(framework.make(epochs[1]) if later else loader), done)
    framework.restore()
    with pytest.raises(RuntimeError, match="begin a new loop"):
        next(loop)


@pytest.mark.parametrize("done", [(0, 3), (1, 1), (3, 0), (3, 2), (3, 3)])
@pytest.mark.parametrize("second", [0, 1], ids=["one epoch", "two epochs"])
def test_two_loaders_that_train_have_a_bookmark_each(epochs, tmp_path, done, second):
    def make():
        accelerator, bookmarks = accelerate.Accelerator(cpu=True), [Bookmark(), Bookmark()]
        accelerator.register_for_checkpointing(*bookmarks)
        loaders = loader_of(epochs[0]), loader_of(epochs[second])
        for loader in loaders:
            loader.set_epoch(0)
        return accelerator, [*map(Bookmark.follow, bookmarks, loaders)]

    accelerator, loaders = make()
    assert tuple(map(take, loaders, done)) == done
    accelerator.save_state(tmp_path)
    accelerator, loaders = make()
    accelerator.load_state(tmp_path)
    assert [*map(take, loaders)] == [3 - count for count in done]


def test_accelerate_may_not_skip_what_a_state_skips(epochs, tmp_path):
    framework, loader = saved_after_one_batch(epochs[0], tmp_path)
    framework.restore()
    with pytest.raises(RuntimeError, match="without skip_first_batches"):
        next(iter(framework.accelerator.skip_first_batches(loader, 1)))
    assert [take(loader) for _ in range(2)] == [2, 3]


def test_accelerate_knows_the_last_batch_and_its_padding(epochs):
    accelerator = accelerate.Accelerator(cpu=True, gradient_accumulation_steps=2)
    gathered, steps = [], []
    for batch in loader_of(epochs[0], tail="pad"):
        next(iter(loader_of(epochs[1], COUNT)))
        with accelerator.accumulate():
            steps.append(accelerator.sync_gradients)
        gathered += accelerator.gather_for_metrics(batch).tolist()
    assert (sorted(gathered), steps) == ([*range(COUNT)], [False, True, True])
    assert not accelerator.gradient_state.in_dataloader


def test_a_dataset_that_accelerate_reads_ahead_gives_no_state(epochs):
    dataset = loader_of(epochs[0]).dataset
    loader = torch.utils.data.DataLoader(dataset, batch_size=None, collate_fn=numbers)
    loop = iter(accelerate.Accelerator(cpu=True).prepare(loader))
    next(loop)
    with pytest.raises(RuntimeError, match="read ahead"):
        dataset.state_dict()
    list(loop)
    assert dataset.state_dict()["consumed"] == len(epochs[0])


def test_a_dataset_whose_first_batches_accelerate_skips_gives_its_state(epochs):
    dataset = loader_of(epochs[0], 10).dataset
    accelerate.Accelerator(cpu=True)
    loader = accelerate.skip_first_batches(torch.utils.data.DataLoader(dataset, batch_size=None), 2)
    assert [dataset.state_dict()["consumed"] for _ in loader][:2] == [30, 40]


def test_a_wrapped_dataset_that_accelerate_reads_ahead_gives_no_state_until_a_load(epochs):
    dataset = loader_of(epochs[0], 10).dataset
    chain = torch.utils.data.ChainDataset([dataset])
    loader = torch.utils.data.DataLoader(chain, batch_size=None, collate_fn=numbers)
    next(iter(accelerate.Accelerator(cpu=True).prepare(loader)))
    with pytest.raises(RuntimeError, match="read ahead"):
        dataset.state_dict()
    dataset.load_state_dict(dataset.batches.state(30))
    assert dataset.state_dict()["consumed"] == 30


def test_a_dataset_gives_its_state_after_a_prepared_loop_over_a_part_of_it(epochs):
    class Capped(torch.utils.data.IterableDataset):
        def __iter__(self):
            return itertools.islice(dataset, 3)

    dataset = loader_of(epochs[0], 10).dataset
    loader = torch.utils.data.DataLoader(Capped(), batch_size=None, collate_fn=numbers)
    prepared = accelerate.Accelerator(cpu=True).prepare(loader)
    assert sum(1 for _ in prepared) == 3
    assert dataset.state_dict()["consumed"] == 30


def prepare_as_a_rank(epochs, _):
    def first_batch(workers, place, **options):
        settings = accelerate.DataLoaderConfiguration(**options)
        accelerator = accelerate.Accelerator(cpu=True, dataloader_config=settings)
        dataset = EpochDataset(epochs[0], SIZE, tail="drop", **place)
        loader = torch.utils.data.DataLoader(dataset, None, collate_fn=numbers, num_workers=workers)
        return next(iter(accelerator.prepare(loader)))

    for workers in 0, 1:
        with pytest.raises(RuntimeError, match="use_stateful_dataloader would lose batches"):
            first_batch(workers, {"rank": 0, "ranks": 1}, use_stateful_dataloader=True)
    assert len(first_batch(0, {"rank": 0, "ranks": 1})) == SIZE
    with pytest.raises(RuntimeError, match="would shard these batches a second time"):
        first_batch(0, {"rank": torch.distributed.get_rank(), "ranks": 2})


def test_two_ranks_refuse_prepared_loaders_that_would_lose_batches(folders, tmp_path):
    on_two_ranks(prepare_as_a_rank, folders, tmp_path)


def test_a_bookmark_keeps_the_epoch_and_the_pass_apart(epochs):
    saved, loaded, loader = Bookmark(), Bookmark(), loader_of(epochs[1])
    saved.follow(loader_of(epochs[0]))
    saved.follow(loader_of(epochs[1])).set_epoch(2)
    loader.set_epoch(3)
    take(saved.follow(loader), 2)
    loaded.load_state_dict(saved.state_dict())
    assert (loaded.epoch, loaded.pass_number) == (1, 3)
    loader = loaded.follow(loader_of(epochs[1]))
    assert [loader.set_epoch(number) or take(loader) for number in (2, 3, 4)] == [0, 1, 3]


@pytest.mark.parametrize("folder", [0, 2])
def test_a_bookmark_counts_the_passes_over_one_folder(epochs, folder):
    saved, loaded, loader = Bookmark(), Bookmark(), loader_of(epochs[folder])
    for number in 0, 1:
        loader.set_epoch(number)
        take(saved.follow(loader), 2)
    loaded.load_state_dict(saved.state_dict())
    passes, loader = range(loaded.epoch, 3), loader_of(epochs[folder])
    assert sum(loader.set_epoch(number) or take(loaded.follow(loader)) for number in passes) == 4


def test_a_bookmark_counts_the_epochs_of_folders_that_are_numbered_from_one(epochs):
    bookmark = Bookmark()
    for number in range(2, 6):
        (loader := bookmark.follow(loader_of(epochs[number // 2]))).set_epoch(number)
        take(loader)
    assert bookmark.epoch == 2


def go_back_as_a_rank(epochs, to):
    test_accelerate_goes_back_to_a_checkpoint_in_one_process(epochs, to, False)


def test_two_ranks_of_accelerate_go_back_to_a_checkpoint(folders, tmp_path):
    on_two_ranks(go_back_as_a_rank, folders, tmp_path)
