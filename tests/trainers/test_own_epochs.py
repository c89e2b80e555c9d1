"""A run of `Client.epochs` keeps to its own jobs and datasets."""

import itertools

import pytest
from plain_epochs import client_of

from eshuf import Client, QuotaError, RefusedError
from harness import add_team, wait_until

RECORDS = b"".join(b"%099d\n" % number for number in range(1000))  # 100 kB


@pytest.fixture
def team(cluster, name):
    (team := add_team(cluster, name)).run("dataset", "add", "web", "-", input=RECORDS)
    return team


@pytest.fixture
def client(cluster, team):
    return Client(cluster.url, team.token, patience_seconds=60)


@pytest.mark.parametrize("other", ["exclusions", "fork"])
def test_a_run_at_its_quota_removes_no_epoch_of_another(cluster, team, client, other):
    (first := client.submit("web", seed=1)).wait()
    fork = {"epoch": 1, "after": f"{first.name}:500", "repeat": [1]}
    options = fork if other == "fork" else {"exclude": {"web": [3]}}
    (kept := client.submit("web", seed=1, keep_last=5, **options)).wait()
    first.remove()
    cluster.run("team", "set", team.name, "--max-stored", "450kB")
    assert [*map(len, client.epochs("web", range(5), seed=1, keep_last=2))] == [1000] * 5
    assert kept.status()["state"] == "committed"


@pytest.mark.parametrize("options", [{}, {"repeat": [0.9]}], ids=["whole", "a sample"])
def test_a_run_with_exclusions_removes_its_own_epochs_at_its_quota(cluster, team, client, options):
    run = options | {"seed": 1, "keep_last": 2}
    (kept := client.submit("web", exclude={"web": [4]}, **run)).wait()
    cluster.run("team", "set", team.name, "--max-stored", "450kB")
    assert len([*client.epochs("web", range(4), exclude={"web": [3]}, **run)]) == 4
    assert kept.status()["state"] == "committed"


@pytest.mark.parametrize("before", [{}, {"web": [3]}], ids=["the first", "one more"])
@pytest.mark.parametrize("quota", ["350kB", "1GB"])
def test_a_run_removes_its_epochs_from_before_a_takedown(cluster, team, client, before, quota):
    """It stops in epoch 1, and has shuffled epoch 2 ahead if there was room."""
    cluster.run("team", "set", team.name, "--max-stored", quota)
    run = {"seed": 1, "keep_last": 2}
    _, last = itertools.islice(client.epochs("web", range(5), exclude=before, **run), 2)
    rest = client.epochs("web", range(2, 5), exclude={"web": [3, 5]}, match=last.match, **run)
    assert [*map(len, rest)] == [998] * 3
    wait_until(lambda: len(team.json("jobs")["jobs"]) <= 2, "two epochs are left")
    assert {job["epoch"] for job in team.json("jobs")["jobs"]} == {3, 4}


@pytest.mark.parametrize("options", [{}, {"mixture": [{}] * 2}], ids=["plain", "phases"])
def test_an_epoch_takes_the_room_of_its_twin_from_before_a_takedown(cluster, team, client, options):
    cluster.run("team", "set", team.name, "--max-stored", "350kB")
    run = options | {"seed": 1, "keep_last": 2}
    match = next(client.epochs("web", range(2), **run)).match
    assert len(team.json("jobs")["jobs"]) == 2
    assert len(next(client.epochs("web", [1], exclude={"web": [3]}, match=match, **run))) == 999


def test_a_takedown_without_a_match_is_told_how_to_make_room(cluster, team, client):
    cluster.run("team", "set", team.name, "--max-stored", "350kB")
    run = {"seed": 1, "keep_last": 2}
    *_, last = client.epochs("web", range(2), **run)
    hasty, run = (
        Client(cluster.url, team.token, patience_seconds=1),
        run | {"exclude": {"web": [3]}},
    )
    with pytest.raises(QuotaError, match=r"saved `match`.*`run`.*eshuf rm"):
        next(hasty.epochs("web", [2], **run))
    assert len(next(client.epochs("web", [2], match=last.match, **run))) == 999


def test_an_administrators_run_leaves_other_teams_epochs_alone(cluster, team, client, name):
    cluster.run("dataset", "add", name, "-", input=RECORDS)
    cluster.run("share", "dataset", name, team.name)
    run = {"seed": 42, "mixture": [{"repeat": [0.5]}] * 4, "keep_last": 2}
    next(client.epochs(f"admin/{name}", [0], **run))
    list(client_of(cluster).epochs(name, range(2, 4), **run))
    assert len(team.json("jobs")["jobs"]) == 1


@pytest.mark.parametrize(
    "options",
    [
        {"mixture": [{"datasets": ["code"]}, {}], "exclude": {"web": [3]}},
        {"holdout": 0.1, "holdout_by": "position"},
    ],
    ids=["a later epoch's takedown", "a holdout"],
)
def test_a_match_refuses_a_changed_dataset_whose_records_are_left_out_by_place(
    team, client, options
):
    team.run("dataset", "add", "code", "-", input=b"code\n")
    match = next(client.epochs("web", [0], seed=1, **options)).match
    assert len(next(client.epochs("web", [1], seed=1, match=match, **options))) < 1000
    team.run("dataset", "rm", "web")
    team.run("dataset", "add", "web", "-", input=b"one more\n" + RECORDS)
    with pytest.raises(RefusedError, match="web was replaced"):
        next(client.epochs("web", [1], seed=1, match=match, **options))


@pytest.mark.parametrize("amounts", [{}, {"repeat": [0.5]}, {"weights": [1], "records": 300}])
def test_a_pattern_finds_its_job_once_the_earlier_is_gone(team, client, amounts):
    team.run("dataset", "add", "web2", "-", input=RECORDS[:5000])
    (first := client.submit("web*", seed=1)).wait()
    request = amounts | {"seed": 1, "after": f"{first.name}:50"}
    (second := client.submit("web*", epoch=1, **request)).wait()
    first.remove()
    assert client.submit("web*", epoch=1, **request).name == second.name
    with pytest.raises(RefusedError, match="no job"):
        client.submit("web*", epoch=2, **request)


def test_a_pattern_may_name_the_sources_of_a_recipe(client):
    job = client.submit("w*", seed=1)
    assert client.submit("w*", recipe=job.recipe()).name == job.name


def test_a_table_is_not_taken_for_its_labels(client):
    table = pytest.importorskip("pandas").DataFrame([3, 17])
    with pytest.raises(ValueError, match="list of numbers"):
        client.submit("web", seed=1, exclude={"web": table})
    epoch = client.submit("web", seed=1, exclude={"web": table[0]}).wait()
    assert {*range(1000)} - {*map(int, epoch)} == {3, 17}
    with pytest.raises(ValueError, match="list of numbers"):
        epoch.__getitems__(table)
