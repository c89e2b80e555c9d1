"""`follow` refuses a wrapper that may read it ahead of training, until its user says otherwise."""

import collections
import contextlib
import itertools
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
from open_bugs import open_bug, the_bug

from eshuf import Batches, Bookmark


def queued(batches, depth):
    queue = collections.deque()
    for batch in batches:
        queue.append(batch)
        if len(queue) > depth:
            yield queue.popleft()
    yield from queue


class Preloading:
    def __init__(self, batches):
        self.batches = iter(batches)
        self.preload()

    def preload(self):
        self.ahead = next(self.batches, None)

    def __iter__(self):
        return self

    def __next__(self):
        batch = self.ahead
        self.preload()
        return batch

    def next(self):
        batch, self.ahead = self.ahead, next(self.batches, None)
        return batch


class Lazy(Preloading):
    def __init__(self, batches):
        self.batches, self.ahead = iter(batches), None

    def __next__(self):
        if self.ahead is None:
            self.preload()
        return super().__next__()


def copied(batches):
    for batch in batches:
        yield [*batch]


def in_steps(batches, count):
    batches = iter(batches)
    while step := [*itertools.islice(batches, count)]:
        yield [*itertools.chain(*step)]


def merging_in_place(batches):
    for batch in (batches := iter(batches)):
        batch += next(batches)
        yield batch


PREFETCHERS = {
    "one ahead": lambda batches: queued(batches, 1),
    "four ahead": lambda batches: queued(batches, 4),
    "as it is made": Preloading,
    "at its first item": Lazy,
    "around another": lambda batches: queued(copied(batches), 2),
    "within another": lambda batches: copied(queued(batches, 2)),
    "around steps": lambda batches: queued(in_steps(batches, 2), 1),
    "converting": lambda batches: queued(map(tuple, batches), 2),
    "converting as it is made": lambda batches: Preloading(map(tuple, batches)),
    "by a method of its own": lambda batches: iter(Preloading(map(tuple, batches)).next, None),
}
SOUND = {
    "none": iter,
    "a generator": copied,
    "two": lambda batches: copied(each for each in batches),
    "steps of three": lambda batches: in_steps(batches, 3),
    "one step": lambda batches: in_steps(batches, 100),
    "merging in place": merging_in_place,
    "a progress bar": lambda batches: pytest.importorskip("tqdm").tqdm(batches),
}


@pytest.mark.parametrize("name", PREFETCHERS)
def test_a_prefetcher_is_refused_by_its_third_batch(epochs, name):
    loop = Bookmark().follow(Batches(epochs[0], 1, tail="drop"))
    with pytest.raises(RuntimeError, match=r"reads `follow` ahead of training.*bookmark\.take"):
        list(itertools.islice(PREFETCHERS[name](loop), 3))
    assert sys.getprofile() is None


@pytest.mark.parametrize("name", SOUND)
def test_other_wrappers_give_the_pass_and_resume_exactly(epochs, name):
    bookmark, batches, trained = Bookmark(), Batches(epochs[0], 1, tail="drop"), []
    for batch in SOUND[name](bookmark.follow(batches)):
        assert sys.getprofile() is None
        trained += batch
        (resumed := Bookmark()).load_state_dict(bookmark.state_dict())
        assert (len(epochs[0]) if resumed.epoch else resumed.steps(batches).start()) == len(trained)
    assert trained == [*epochs[0]]


def without_the_first(batches):
    yield from itertools.islice(batches, 1, None)


def reporting(batches):
    for step, _ in enumerate(batches, 1):
        if step % 10 == 0 or step % 15 == 0:
            yield step


class Peeking:
    def __init__(self, batches):
        self.batches = itertools.chain([next(batches := iter(batches))], batches)

    def __iter__(self):
        return self

    def __next__(self):
        return next(self.batches)


@pytest.mark.parametrize(
    ("wrap", "count"), [(without_the_first, 99), (reporting, 13), (Peeking, 100)]
)
def test_a_wrapper_that_holds_nothing_back_may_have_any_pace_once_that_is_said(epochs, wrap, count):
    batches = Batches(epochs[0], 1, tail="drop")
    with pytest.raises(RuntimeError, match="in_step=True"):
        list(wrap(Bookmark().follow(batches)))
    assert len([*wrap(Bookmark().follow(batches, in_step=True))]) == count


def without(batches, useless):
    for batch in batches:
        if batch[0] != useless:
            yield batch


def test_a_wrapper_that_has_passed_is_not_refused_in_a_later_epoch(epochs):
    bookmark, useless = Bookmark(), next(iter(epochs[1]))
    for epoch in epochs[:2]:
        assert len([*without(bookmark.follow(Batches(epoch, 1, tail="drop")), useless)]) == 99


@pytest.mark.parametrize("name", PREFETCHERS)
@pytest.mark.parametrize("within_the_pass", [False, True])
def test_a_prefetcher_that_begins_late_is_refused_too(epochs, name, within_the_pass):
    first, second = (Batches(epoch, 1, tail="drop") for epoch in epochs[:2])
    loop = iter((bookmark := Bookmark()).follow(first))
    list(itertools.islice(copied(loop), 70 if within_the_pass else None))
    loop = loop if within_the_pass else bookmark.follow(second)
    with pytest.raises(RuntimeError, match="reads `follow` ahead of training"):
        list(itertools.islice(PREFETCHERS[name](loop), 3))
    assert sys.getprofile() is None


@open_bug("it cannot be told from a loop that has trained on what it has read")
@pytest.mark.parametrize(
    "wrap",
    [
        lambda batches: queued(batches, 64),
        lambda batches: ThreadPoolExecutor(1).map(len, batches),
        lambda batches: itertools.chain(
            queued(itertools.islice(batches, 70), 0), queued(batches, 4)
        ),
    ],
    ids=["deep", "an executor", "turned on later"],
)
def test_every_prefetcher_is_refused(epochs, wrap):
    items, loop = [], iter(Bookmark().follow(Batches(epochs[0], 1, tail="drop")))
    with contextlib.suppress(RuntimeError):
        items += wrap(loop)
    with the_bug():
        assert len(items) < 100


def test_a_profiler_stays_in_place(epochs):
    sys.setprofile(profiler := lambda *_: None)
    try:
        assert len([*copied(Bookmark().follow(Batches(epochs[0], 1, tail="drop")))]) == 100
        assert sys.getprofile() is profiler
    finally:
        sys.setprofile(None)
