"""A checkpoint in mid-epoch fits the same epoch with more exclusions."""

import itertools

import pytest

from eshuf import Batches, Bookmark, Client
from eshuf.read import takedowns
from harness import add_team

COUNT = 300


@pytest.fixture
def client(cluster, name, tmp_path):
    team = add_team(cluster, name)
    team.run("dataset", "add", "web", "-", input=b"".join(b"%d\n" % n for n in range(COUNT)))
    return Client(cluster.url, team.token)


def loaded(bookmark):
    (copy := Bookmark()).load_state_dict(bookmark.state_dict())
    return copy


def train(client, bookmark, excluded, how="follow", **options):
    run = {"seed": 42, "exclude": {"web": excluded}, "match": bookmark.match} | options
    for epoch in client.epochs("web", range(bookmark.epoch, 1), **run):
        loop = getattr(bookmark, how)(Batches(epoch.with_sources(), 10, tail="short"))
        for batch, _ in loop if how == "follow" else map(bookmark.take, loop):
            yield from map(int, batch)


@pytest.mark.parametrize("how", ["follow", "steps"])
@pytest.mark.parametrize(
    "options",
    [
        {"run": "main", "keep_last": 2},
        {"repeat": [2.5]},
        {"weights": [1], "records": 200, "holdout": 0.1, "holdout_by": "content"},
        {"mixture": [{"repeat": [0.7]}], "keep_last": 2},
    ],
    ids=["whole", "repeated", "weighted", "phases"],
)
def test_a_run_resumes_in_mid_epoch_after_its_takedown_list_has_grown(client, options, how):
    left, bookmark, excluded = [*train(client, Bookmark(), [], **options)], Bookmark(), []
    for _ in range(3):
        seen = [*itertools.islice(train(client, bookmark, excluded, how, **options), 50)]
        assert seen == left[:50]
        excluded += [seen[3], seen[-1], left[50], left[51], left[-1]]
        left, bookmark = [each for each in left[50:] if each not in excluded], loaded(bookmark)
    assert [*train(client, bookmark, excluded, how, **options)] == left


def test_a_takedown_of_a_record_that_the_epoch_lacks_moves_nothing(client):
    whole, bookmark = [*train(client, Bookmark(), [], repeat=[0.5])], Bookmark()
    list(itertools.islice(train(client, bookmark, [], repeat=[0.5]), 50))
    absent = min({*range(COUNT)} - {*whole})
    assert [*train(client, loaded(bookmark), [absent], repeat=[0.5])] == whole[50:]


@pytest.mark.parametrize("change", [{"excluded": []}, {"repeat": [0.99]}, {"seed": 1}], ids=str)
def test_fewer_exclusions_or_another_epoch_fit_no_checkpoint(client, change):
    next(train(client, bookmark := Bookmark(), [1]))
    with pytest.raises(ValueError, match="not of this epoch's"):
        next(train(client, loaded(bookmark), **{"excluded": [1, 2], "match": None} | change))


def test_a_position_moves_exactly_or_not_at_all(monkeypatch):
    def numbers(kept):
        return takedowns.Numbers(len(kept), lambda runs: iter(kept[runs.begin : runs.end]))

    monkeypatch.setattr(takedowns, "_NUMBERS_HELD", 2)
    subsets = [[n for n in range(6) if bits >> n & 1] for bits in range(64)]
    for earlier, later in itertools.product(subsets, repeat=2):
        for position in range(len(earlier) + 1):
            moved = takedowns.moved_position(position, numbers(earlier), numbers(later))
            assert moved is not None or not {*later} <= {*earlier}
            if moved is not None:
                assert not {*later[moved:]} & {*earlier[:position]}
                assert not {*later[:moved]} & {*earlier[position:]}
