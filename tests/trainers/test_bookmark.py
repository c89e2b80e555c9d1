"""Only a bookmark has a place, and a program that could go on from the wrong record is refused."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import pytest
from open_bugs import open_bug, the_bug
from training import (
    COUNT,
    SIZE,
    accelerate,
    devices,
    lightning,
    loader_of,
    torch,
)

from eshuf import Bookmark

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.usefixtures("failed_loaders")]


def copy_of(bookmark):
    (loaded := Bookmark()).load_state_dict(bookmark.state_dict())
    return loaded


def after(batches, epoch):
    """A bookmark that has loaded a place within the epoch."""
    list(itertools.islice((bookmark := Bookmark()).follow(loader_of(epoch)), batches))
    return copy_of(bookmark)


def count(batches):
    return sum(1 for _ in batches)


def test_a_plain_loop_is_always_whole_and_moves_nothing(epochs):
    bookmark, loader = after(1, epochs[0]), loader_of(epochs[0])
    next(loop := iter(followed := bookmark.follow(loader)))
    state = bookmark.state_dict()
    assert (count(loader), count(loader), count(bookmark.steps(loader))) == (3, 3, 1)
    assert (bookmark.state_dict(), count(loop), len(followed)) == (state, 1, 3)


def test_read_on_followed_batches_goes_on_from_the_bookmark_too(epochs):
    assert count(after(1, epochs[0]).follow(loader_of(epochs[0]).batches).read()) == 2


@pytest.mark.parametrize("order", [[1], [0, 0], [0, 2], [0, 1, 3]], ids=str)
def test_a_bookmark_takes_only_the_next_batch(epochs, order):
    bookmark = Bookmark()
    steps = [step for epoch in epochs[:2] for step in bookmark.steps(loader_of(epoch))]
    for index in order[:-1]:
        bookmark.take(steps[index])
    state = bookmark.state_dict()
    with pytest.raises(RuntimeError, match="this batch comes after"):
        bookmark.take(steps[order[-1]])
    assert bookmark.state_dict() == state


def test_a_prefetcher_may_read_into_the_next_epoch(epochs):
    bookmark = after(2, epochs[0])
    steps = [step for epoch in epochs[:2] for step in bookmark.steps(loader_of(epoch))]
    assert (count(map(bookmark.take, steps)), bookmark.epoch) == (4, 2)


def test_a_bookmark_takes_no_batch_of_other_data_and_none_without_a_ticket(epochs):
    _, other, _ = Bookmark().steps(loader_of(epochs[1]), 0)
    with pytest.raises(RuntimeError, match="over other data"):
        after(1, epochs[0]).take(other)
    with pytest.raises(TypeError, match="with its ticket"):
        Bookmark().take(("inputs", "labels"))
    with pytest.raises(ValueError, match="not of this epoch"):
        count(after(1, epochs[0]).follow(loader_of(epochs[1]), 0))


@pytest.mark.parametrize("resumes", [False, True])
@pytest.mark.parametrize("how", ["follow", "steps"])
def test_a_second_pass_needs_a_number_and_is_never_empty(epochs, how, resumes):
    def train(*number):
        batches = getattr(bookmark, how)(loader_of(epochs[0]), *number)
        return count(map(bookmark.take, batches) if how == "steps" else batches)

    bookmark = Bookmark()
    train()
    bookmark = copy_of(bookmark) if resumes else bookmark
    with pytest.raises(RuntimeError, match="pass 0 is over"):
        train()
    assert (bookmark.epoch, train(1)) == (1, 3)


def test_a_save_at_the_last_batch_resumes_with_what_follows_the_loop(epochs):
    bookmark = after(3, epochs[1])
    assert (bookmark.epoch, count(bookmark.follow(loader_of(epochs[1])))) == (1, 0)
    assert bookmark.epoch == 2
    bookmark = after(3, epochs[1])
    steps = [step for epoch in epochs[1:] for step in bookmark.steps(loader_of(epoch))]
    assert count(map(bookmark.take, steps)) == 3


def test_a_run_that_saves_before_its_first_batch_resumes_where_it_began(epochs):
    assert (copy_of(Bookmark()).epoch, count(copy_of(Bookmark()).follow(loader_of(epochs[2])))) == (
        0,
        3,
    )
    (bookmark := Bookmark()).follow(loader_of(epochs[0]), 5)
    assert copy_of(bookmark).epoch == 5


def test_a_run_may_leave_a_pass_but_a_resume_may_not_skip_one(epochs):
    bookmark = Bookmark()
    assert [len(next(iter(bookmark.follow(loader_of(x))))) for x in epochs[:2]] == [SIZE] * 2
    bookmark = copy_of(bookmark)
    with pytest.raises(RuntimeError, match=r"begin at bookmark\.epoch"):
        count(bookmark.follow(loader_of(epochs[2])))
    bookmark.skip_to(2)
    assert count(copy_of(bookmark).follow(loader_of(epochs[2]))) == 3


def test_a_loop_that_an_error_has_ended_is_not_left_for_the_next_pass(epochs, monkeypatch):
    bookmark, loader = Bookmark(), loader_of(epochs[0])
    next(loop := iter(bookmark.follow(loader)))
    with monkeypatch.context() as broken:
        broken.setattr("eshuf.train.loop.Loop._read", lambda *_: 1 / 0)
        with pytest.raises(ZeroDivisionError):
            next(loop)
    with pytest.raises(RuntimeError, match="skip_to"):
        count(bookmark.follow(loader_of(epochs[1])))
    assert count(bookmark.follow(loader)) == 2


@pytest.mark.parametrize("follows", [False, True])
def test_batches_try_a_failed_read_again(epochs, monkeypatch, follows):
    def read_batches(*arguments):
        for batch in whole(*arguments):
            if next(calls) % 2:
                raise TimeoutError
            yield batch

    whole, calls, read = epochs[0].read_batches, itertools.count(), []
    monkeypatch.setattr(epochs[0], "read_batches", read_batches)
    batches = loader_of(epochs[0]).batches
    loop = iter(Bookmark().follow(batches)) if follows else batches.read()
    for _ in range(2):
        read += next(loop)
        with pytest.raises(TimeoutError):
            next(loop)
    assert [*read, *itertools.chain(*loop)] == [*epochs[0]]


def test_a_look_through_follow_is_refused_before_it_costs_a_batch(epochs):
    followed = Bookmark().follow(loader_of(epochs[0]))
    next(iter(followed))
    with pytest.raises(RuntimeError, match="If it was a look"):
        next(iter(followed))


def test_a_loop_does_not_outlast_a_load(epochs):
    bookmark = Bookmark()
    next(loop := iter(followed := bookmark.follow(loader_of(epochs[0]))))
    followed.load_state_dict(followed.state_dict())
    with pytest.raises(RuntimeError, match="begin a new loop"):
        next(loop)
    assert count(followed) == 2


def test_a_thread_that_reads_follow_ahead_makes_the_save_fail(epochs):
    with ThreadPoolExecutor(1) as pool:
        pool.submit(next, iter((bookmark := Bookmark()).follow(loader_of(epochs[0])))).result()
    with pytest.raises(RuntimeError, match=r"bookmark\.take"):
        bookmark.state_dict()


@open_bug("it makes the calls of a loop that trains on two batches in each step")
def test_a_prefetcher_behind_follow_in_the_same_thread_costs_no_batch(epochs):
    next(itertools.pairwise((bookmark := Bookmark()).follow(loader_of(epochs[0]))))
    left = count(copy_of(bookmark).follow(loader_of(epochs[0])))
    with the_bug():
        assert left == 2


def test_a_program_that_ignores_what_follow_returns_is_refused(epochs):
    after(1, epochs[0]).follow(loader := loader_of(epochs[0]))
    with pytest.raises(RuntimeError, match="returns"):
        next(iter(loader))
    followed = after(1, epochs[0]).follow(loader)
    with pytest.raises(RuntimeError, match="returns"):
        count(loader)
    next(iter(loader))
    assert (count(followed), count(loader)) == (2, 3)


@pytest.mark.parametrize("owner", [lambda loader: loader, lambda loader: loader.dataset])
def test_a_loader_or_dataset_neither_gives_nor_takes_a_state(epochs, owner):
    loader = loader_of(epochs[0])
    with pytest.raises(RuntimeError, match="no place of its own"):
        owner(loader).state_dict()
    with pytest.raises(RuntimeError, match="no place of its own"):
        owner(loader).load_state_dict(loader.batches.state(SIZE))


def test_set_epoch_is_harmless_in_a_plain_loop_and_numbers_no_pass_of_a_bookmark(epochs):
    followed = Bookmark().follow(loader := loader_of(epochs[0]))
    for refused in lambda: followed.set_epoch(1), lambda: (loader.set_epoch(1), count(followed)):
        with pytest.raises(RuntimeError, match=r"follow\(loader, number\)"):
            refused()
    assert count(loader) == 3


class Wrapper(torch.utils.data.IterableDataset):
    def __init__(self, batches):
        self.batches = batches

    def __iter__(self):
        return iter(self.batches)


@pytest.mark.parametrize("follows", [False, True])
def test_no_worker_of_another_loader_reads_an_epoch_loader(epochs, follows):
    loader = loader_of(epochs[0])
    wrapper = Wrapper(Bookmark().follow(loader) if follows else loader)
    with pytest.raises(RuntimeError, match=r"another (loader|thread or process)"):
        next(iter(torch.utils.data.DataLoader(wrapper, None, num_workers=1)))


def test_accelerate_may_neither_divide_nor_skip(epochs):
    accelerator, loader = accelerate.Accelerator(cpu=True), loader_of(epochs[0])
    with pytest.raises(RuntimeError, match=r"leave it out of `prepare`.*Bookmark"):
        accelerator.prepare(torch.nn.Linear(1, 1), loader)
    for each in loader, Bookmark().follow(loader):
        with pytest.raises(RuntimeError, match="skip_first_batches"):
            next(iter(accelerator.skip_first_batches(each, 1)))


def test_accelerate_knows_the_last_batch_and_its_padding(epochs):
    accelerator = accelerate.Accelerator(cpu=True, gradient_accumulation_steps=2)
    gathered, steps = [], []
    for batch in Bookmark().follow(loader_of(epochs[0], tail="pad")):
        next(iter(loader_of(epochs[1], COUNT)))
        with accelerator.accumulate():
            steps.append(accelerator.sync_gradients)
        gathered += accelerator.gather_for_metrics(batch).tolist()
    assert (sorted(gathered), steps) == ([*range(COUNT)], [False, True, True])
    assert not accelerator.gradient_state.in_dataloader


def test_a_prefetcher_does_not_decide_when_accelerate_steps(epochs):
    """A thread is further ahead on some ranks than on others, which would then wait for ever."""
    accelerator = accelerate.Accelerator(cpu=True, gradient_accumulation_steps=2)
    ahead = [
        *itertools.islice(loop := iter((bookmark := Bookmark()).steps(loader_of(epochs[0]))), 3)
    ]
    steps = []
    for step in itertools.chain(ahead, loop):
        bookmark.take(step)
        with accelerator.accumulate():
            steps.append(accelerator.sync_gradients)
    assert steps == [False, True, False]


@pytest.mark.parametrize("moves", [False, True])
def test_no_error_is_caught_in_fabrics_wrapper_which_would_end_the_loop_short(epochs, moves):
    (loader := loader_of(epochs[0])).collate_fn = lambda _: 1 / 0
    wrapped = lightning.Fabric(**devices()).setup_dataloaders(loader, move_to_device=moves)
    with pytest.raises(BaseException, match="setup_dataloaders") as raised:
        next(iter(wrapped))
    assert not isinstance(raised.value, Exception)
    assert isinstance(raised.value.__cause__, ZeroDivisionError)
    with pytest.raises(ZeroDivisionError):
        next(iter(loader))


def test_two_loaders_that_train_have_a_bookmark_each(epochs):
    bookmarks = after(1, epochs[0]), after(2, epochs[0])
    loops = [each.follow(loader_of(epochs[0])) for each in bookmarks]
    assert [*map(count, loops)] == [2, 1]


def test_fabric_reads_a_plain_loader_again_and_again(epochs):
    loader = lightning.Fabric(**devices()).setup_dataloaders(loader_of(epochs[0]))
    assert (count(loader), count(loader)) == (3, 3)
    with pytest.raises(TypeError, match="needs an EpochLoader"):
        Bookmark().follow(loader)
