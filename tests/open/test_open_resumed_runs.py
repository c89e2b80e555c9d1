"""Open bugs of runs that resume with a longer takedown list, or through a filter."""

import contextlib

import pytest
from open_bugs import open_bug, the_bug, within

from eshuf import Batches, Bookmark, Client
from harness import add_team, wait_until

RECORDS = b"".join(b"%d\n" % number for number in range(300))


@pytest.fixture
def team(cluster, name):
    (team := add_team(cluster, name)).run("dataset", "add", "web", "-", input=RECORDS)
    return team


@pytest.fixture
def client(cluster, team):
    return Client(cluster.url, team.token)


def loaded(state):
    (bookmark := Bookmark()).load_state_dict(state)
    return bookmark


def epochs_of(team, state=None):
    return sorted(x["epoch"] for x in team.json("jobs")["jobs"] if state in (None, x["state"]))


def train(client, bookmark, stop=None, **options):
    """Returns the state after each batch. It crashes after `stop` of them."""
    states, run = [], {"seed": 1, "keep_last": 2, "match": bookmark.match} | options
    for epoch in client.epochs("web", range(bookmark.epoch, 7), **run):
        for _ in bookmark.follow(Batches(epoch, 100, tail="short")):
            states.append(bookmark.state_dict())
            if len(states) == stop:
                return states
    return states


@open_bug("the checkpoint lacks the input of an epoch that was begun after it", strict=False)
def test_a_mixture_that_resumes_after_a_takedown_leaves_no_epoch_behind(team, client):
    run = {"mixture": [{"repeat": [1]}] * 7}
    bookmark = loaded(train(client, Bookmark(), stop=7, **run)[5])  # It crashes in epoch 2.
    bookmark.skip_to(2)  # As the end of the loop over epoch 1 does.
    train(client, bookmark, exclude={"web": [3]}, **run)
    with the_bug():
        assert within(10, lambda: epochs_of(team) == [5, 6]), epochs_of(team)


@open_bug("the checkpoint's job is removed for room, before it is compared", strict=False)
def test_a_takedown_in_mid_epoch_needs_no_room_for_a_third_epoch(cluster, team, client):
    cluster.run("team", "set", team.name, "--max-stored", int(3.5 * len(RECORDS)))
    [state], later = train(client, Bookmark(), stop=1), []
    wait_until(lambda: epochs_of(team, "committed") == [0, 1], "the next epoch is shuffled ahead")
    with contextlib.suppress(ValueError):
        later = train(client, loaded(state), exclude={"web": [3]})
    with the_bug():
        assert len(later) >= 20


@open_bug("the data after the checkpoint decides whether a filter is taken for a prefetcher")
def test_a_filter_that_passed_at_the_start_passes_at_a_resume(client):
    [epoch] = client.epochs("web", [0], seed=1)
    batches, useless = Batches(epoch, 1, tail="short"), [*epoch][7]

    def useful(loop):
        for batch in loop:
            if batch[0] != useless:
                yield batch

    bookmark, rest = Bookmark(), []
    states = [bookmark.state_dict() for _ in useful(bookmark.follow(batches))]
    with contextlib.suppress(RuntimeError):
        rest += useful(loaded(states[6]).follow(batches))
    with the_bug():
        assert len(rest) == 292
