"""`follow` refuses a wrapper that reads it ahead of training, and takes all others."""

import collections
import itertools
import sys

import pytest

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


PREFETCHERS = {
    "one ahead": lambda batches: queued(batches, 1),
    "four ahead": lambda batches: queued(batches, 4),
    "as it is made": Preloading,
    "at its first item": Lazy,
    "around another": lambda batches: queued(copied(batches), 2),
    "within another": lambda batches: copied(queued(batches, 2)),
    "around steps": lambda batches: queued(in_steps(batches, 2), 1),
}
SOUND = {
    "none": iter,
    "a generator": copied,
    "two": lambda batches: copied(each for each in batches),
    "steps of three": lambda batches: in_steps(batches, 3),
    "one step": lambda batches: in_steps(batches, 100),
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


def test_a_profiler_stays_in_place(epochs):
    sys.setprofile(profiler := lambda *_: None)
    try:
        assert len([*copied(Bookmark().follow(Batches(epochs[0], 1, tail="drop")))]) == 100
        assert sys.getprofile() is profiler
    finally:
        sys.setprofile(None)
