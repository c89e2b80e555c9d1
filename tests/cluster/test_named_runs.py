"""A run's name says which epochs `keep_last` counts together."""

import itertools

import pytest

from eshuf import Client, RefusedError
from harness import add_team, wait_until

RECORDS = b"".join(b"%d\n" % number for number in range(100))


@pytest.fixture
def team(cluster, name):
    (team := add_team(cluster, name)).run("dataset", "add", "web", "-", input=RECORDS)
    return team


@pytest.fixture
def client(cluster, team):
    return Client(cluster.url, team.token)


def commit(team, *request):
    return team.json("submit", *request, "--wait")["job"]


def await_epochs(team, wanted, *filters):
    def listed():
        return sorted(job["epoch"] for job in team.json("jobs", *filters)["jobs"])

    wait_until(lambda: listed() == wanted, f"the epochs {wanted} are left")


def test_a_named_run_keeps_its_last_epochs_whatever_they_hold(team, tmp_path):
    team.run("dataset", "add", "code", "-", input=b"code\n")
    (tmp_path / "list").write_text("web:3\n")
    other = commit(team, "web", "--seed=1")
    changes = [
        ["web", "--seed=1"],
        ["web", "--seed=1", "--exclude", tmp_path / "list"],
        ["web", "--seed=1", "--after", f"{other}:50"],
        ["web", "code", "--seed=2", "--repeat=0.5,2"],
    ]
    for number, flags in enumerate(changes):
        job = commit(team, *flags, "--epoch", number, "--run=big/7 b", "--keep-last=1")
        await_epochs(team, [number], "--run=big/7 b")
    assert team.json("status", job)["run"] == "big/7 b"
    assert team.json("status", other)["state"] == "committed"


def test_runs_that_differ_only_in_name_or_team_leave_each_other_alone(cluster, team, name):
    (stranger := add_team(cluster, f"{name}-2")).run("dataset", "add", "web", "-", input=RECORDS)
    request = "web", "--seed=1", "--keep-last=1"
    others = [commit(team, *request, *run) for run in (["--run=slow"], [])]
    commit(stranger, *request, "--run=fast")
    assert commit(team, *request, "--run=fast") not in others
    for number in 1, 2:
        commit(team, *request, "--run=fast", "--epoch", number)
    await_epochs(team, [0, 0, 2])
    await_epochs(stranger, [0])


def test_a_reader_finds_the_epoch_of_any_run(cluster, team):
    job = commit(team, "web", "--seed=1", "--run=main", "--keep-last=2")
    reader = Client(cluster.url, team.json("team", "token", team.name, "--read-only")["token"])
    assert reader.submit("web", seed=1).name == job


@pytest.mark.parametrize("run", ["", "x" * 201, "two\nlines", 7])
def test_a_name_is_a_line_of_text(client, run):
    with pytest.raises(RefusedError, match="a run's name"):
        client.submit("web", seed=1, run=run)


def test_an_epoch_with_after_goes_once_its_run_goes_on_without(team):
    flags = "web", "--seed=1", "--repeat=0.5", "--keep-last=1"
    commit(team, *flags, "--epoch=1", "--after", commit(team, *flags))
    commit(team, *flags, "--epoch=2")
    await_epochs(team, [2])


def test_a_named_run_stays_one_when_its_pattern_matches_more(team, client):
    options = {"seed": 1, "keep_last": 2, "weights": [1], "records": 50, "run": "main"}
    commit(team, "w*", "--seed=1", "--keep-last=2", "--weights=1", "--records=50", "--run=main")
    for number in 1, 2, 3:
        team.run("dataset", "add", f"web{number}", "-", input=b"more %d\n" % number)
        next(client.epochs("w*", [number], **options))
    await_epochs(team, [2, 3])


@pytest.mark.parametrize("run", [None, "main"])
@pytest.mark.parametrize("mixture", [None, [{"repeat": [x / 10]} for x in (1, 2, 3)]])
def test_a_run_that_resumes_with_takedowns_stays_one_by_its_name_or_match(
    team, client, run, mixture
):
    options = {"seed": 1, "keep_last": 2, "run": run, "mixture": mixture}
    for number in range(3):
        epoch = next(client.epochs("web", [number], exclude={"web": range(number + 1)}, **options))
        options["match"] = None if run else epoch.match
    await_epochs(team, [1, 2])


def test_a_run_stays_one_when_its_phases_change_datasets(team, client):
    for dataset in "code", "books":
        team.run("dataset", "add", dataset, "-", input=dataset.encode())
    mixture = [{"datasets": [each]} for each in ("web", "code", "books", "web")]
    list(client.epochs("web", range(4), seed=1, keep_last=2, mixture=mixture))
    await_epochs(team, [2, 3])


@pytest.mark.parametrize("slow", [[], [0], [1, 2]], ids=["baseline", "fewer", "others"])
@pytest.mark.parametrize("way", ["submit", "epochs", "phases"])
def test_an_ablation_removes_no_epoch_of_another(team, client, slow, way):
    def shuffle(numbers, excluded):
        options = {"seed": 1, "keep_last": 2, "exclude": {"web": excluded}}
        if way == "submit":
            return [client.submit("web", epoch=number, **options).wait() for number in numbers]
        mixture = [{}] * 5 if way == "phases" else None
        return list(client.epochs("web", numbers, mixture=mixture, **options))

    shuffle([0], slow)
    shuffle([1, 2, 3, 4], [0, 1])
    await_epochs(team, [0, 3, 4])


def test_a_run_with_other_later_mixtures_removes_no_epoch_of_another(team, client):
    for count, later in (3, 0.2), (6, 0.1):
        mixture = [{"repeat": [0.3]}] + [{"repeat": [later]}] * 9
        list(client.epochs("web", range(count), seed=1, keep_last=2, mixture=mixture))
    await_epochs(team, [1, 2, 4, 5])


@pytest.mark.parametrize("before", ["this release", "an earlier one"])
def test_a_run_stays_one_when_it_resumes_with_more_mixtures(team, client, before):
    run, mixture = {"seed": 1, "keep_last": 2}, [{"repeat": [0.1]}] * 2
    *_, last = client.epochs("web", range(2), mixture=mixture, **run)
    match = {key: each for key, each in last.match.items() if key != "name" or "this" in before}
    mixture += [{"repeat": [0.2]}] * 2
    list(client.epochs("web", range(2, 4), mixture=mixture, match=match, **run))
    await_epochs(team, [2, 3])


def test_a_resumed_run_removes_what_it_had_shuffled_on_a_wrong_guess(team, client):
    for dataset in "code", "books":
        team.run("dataset", "add", dataset, "-", input=dataset.encode())
    mixture = [{}, {"datasets": ["code"]}, {}, {}]
    run = {"seed": 1, "keep_last": 2, "mixture": mixture}
    match = next(client.epochs("web", range(4), **run)).match
    for job in team.json("jobs")["jobs"]:
        client.job(job["job"]).wait()
    mixture[1] = {"datasets": ["books"]}
    list(client.epochs("web", range(1, 4), match=match, **run))
    await_epochs(team, [2, 3])


@pytest.mark.parametrize("is_same", [False, True])
def test_a_run_on_a_replaced_dataset_removes_only_epochs_of_the_same_records(team, is_same):
    flags = "web", "--seed=1", "--keep-last=1"
    commit(team, *flags)
    team.run("dataset", "rm", "web")
    team.run("dataset", "add", "web", "-", input=RECORDS if is_same else RECORDS + b"more\n")
    for number in 1, 2:
        commit(team, *flags, "--epoch", number)
    await_epochs(team, [2] if is_same else [0, 2])


def test_a_takedown_with_after_carries_a_run_on(team, tmp_path):
    (tmp_path / "list").write_text("web:3\n")
    flags = "web", "--seed=1", "--repeat=0.5", "--keep-last=2"
    takedown = "--exclude", tmp_path / "list"
    commit(team, *flags, "--epoch=1", *takedown, "--after", commit(team, *flags))
    commit(team, *flags, "--epoch=2", *takedown)
    await_epochs(team, [1, 2])


def test_a_run_that_goes_back_removes_its_epochs_from_after_the_checkpoint(team, client):
    run = {"seed": 1, "keep_last": 2}
    first, *_ = itertools.islice(client.epochs("web", range(6), **run), 3)
    assert 3 in [job["epoch"] for job in team.json("jobs")["jobs"]]
    list(client.epochs("web", range(6), exclude={"web": [0]}, match=first.match, **run))
    await_epochs(team, [4, 5])


def test_a_dry_run_names_the_epochs_that_it_would_replace(client):
    run = {"seed": 1, "keep_last": 2, "run": "main"}
    jobs = [client.submit("web", epoch=number, **run) for number in range(2)]
    for job in jobs:
        job.wait()
    previews = [client.dry_run("web", epoch=number, exclude=["web:3"], **run) for number in (1, 2)]
    assert [(each["replaces"], each["twins"]) for each in previews] == [
        ([], [jobs[1].name]),
        ([jobs[0].name], []),
    ]


def test_a_default_name_is_the_same_in_every_release(team, client):
    """Stored jobs have it, and their runs must find them after an upgrade."""
    for spelling in "web", f"{team.name}/web":
        assert client.dry_run(spelling, seed=1)["run"] == "auto:bede83750bf76079"


@pytest.mark.parametrize("slow", [0.2, 0.3], ids=["changes", "stays"])
@pytest.mark.parametrize("kind", ["function", "growing list"])
def test_runs_whose_mixtures_begin_alike_remove_only_epochs_that_they_asked_for(
    team, client, kind, slow
):
    for count, later in (3, slow), (6, 0.1):
        known = [{"repeat": [0.3]}]
        mixture = known.__getitem__ if kind == "function" else known
        for _ in client.epochs("web", range(count), seed=1, keep_last=2, mixture=mixture):
            known.append({"repeat": [later]})
    await_epochs(team, [1, 2, 4, 5])


@pytest.mark.parametrize("excluded", [[], [3]])
def test_a_run_with_a_mixture_function_stays_one_without_its_match(team, client, excluded):
    run = {"seed": 1, "keep_last": 3, "exclude": {"web": excluded}}
    for numbers in range(4), range(4, 7):
        list(client.epochs("web", numbers, mixture=lambda n: {"repeat": [(n + 1) / 100]}, **run))
    await_epochs(team, [4, 5, 6])
