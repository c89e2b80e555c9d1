"""A run's match refuses a changed dataset just if that would bring back records."""

import json

import pytest
from plain_epochs import client_of

from eshuf import RefusedError

RECORDS = b"".join(b"web %d\n" % i for i in range(100))
BY_PLACE = {"holdout": 0.1, "holdout_by": "position"}


@pytest.fixture
def web(cluster, name):
    cluster.run("dataset", "add", f"{name}-web", "-", input=RECORDS)
    return f"{name}-web"


@pytest.fixture
def code(cluster, name):
    cluster.run("dataset", "add", f"{name}-code", "-", input=RECORDS.replace(b"web", b"code"))
    return f"{name}-code"


@pytest.fixture
def epochs(cluster):
    return lambda *given, **options: client_of(cluster).epochs(*given, seed=1, **options)


@pytest.fixture
def reload_web(cluster, web):
    def reload(records=b"one more\n" + RECORDS):
        cluster.run("dataset", "rm", web)
        cluster.run("dataset", "add", web, "-", input=records)

    return reload


def match_of(run):
    return json.loads(json.dumps(next(run).match))


def assert_refused(run):
    with pytest.raises(RefusedError, match="web was replaced"):
        next(run)


@pytest.mark.parametrize("between", [{}, {"repeat": [2]}, {"mixture": [{}] * 3}], ids=str)
@pytest.mark.parametrize("left_out", ["by name", "by team and name", "by a holdout"])
def test_it_outlasts_stages_without_the_dataset(epochs, web, code, reload_web, between, left_out):
    def without_some(name):
        return BY_PLACE if "holdout" in left_out else {"exclude": {name: [3]}}

    match = match_of(epochs(web, [0], **without_some(web)))
    for number in 1, 2:  # The second is a resume.
        match = match_of(epochs(code, [number], match=match, **between))
    last = f"admin/{web}" if "team" in left_out else web
    assert len(next(epochs([last, code], [3], match=match, **without_some(last)))) < 200
    reload_web()
    assert_refused(epochs([last, code], [3], match=match, **without_some(last)))


@pytest.mark.parametrize("named_by", ["the run", "a list", "a dict", "a pattern"])
def test_it_covers_a_holdout_of_a_later_epoch(epochs, web, code, reload_web, named_by):
    phases = [{"datasets": [code]}, {"datasets": f"{web}*" if "pattern" in named_by else web}]
    phases[1]["new_sources"] = True
    mixture = {"the run": phases.__getitem__, "a dict": dict(enumerate(phases))}
    options = BY_PLACE | {"mixture": mixture.get(named_by, phases)}
    datasets = [web, code] if named_by == "the run" else code
    match = match_of(epochs(datasets, [0], **options))
    reload_web()
    assert_refused(epochs(datasets, [1], match=match, **options))


def test_a_later_epochs_dataset_may_be_loaded_again_as_it_was(epochs, web, code, reload_web):
    mixture = [{}, {}, {"datasets": [web], "new_sources": True}]
    run = epochs(code, range(3), mixture=mixture, **BY_PLACE)
    next(run)
    reload_web(RECORDS)
    assert [epoch.number for epoch in run] == [1, 2]


def test_a_later_epochs_dataset_may_be_loaded_without_its_takedown(epochs, web, code, reload_web):
    mixture = [{}, {"datasets": [web]}]
    match = match_of(epochs(code, [0], exclude={web: [0]}, mixture=mixture))
    reload_web(b"good\n")
    assert list(next(epochs(code, [1], match=match, mixture=mixture))) == [b"good\n"]


def test_a_plain_run_may_take_new_data_and_then_exclude_from_it(epochs, web, reload_web):
    stale = match_of(epochs(web, [0], keep_last=2))
    reload_web()
    match = match_of(epochs(web, [1], keep_last=2, match=stale))
    assert len(next(epochs(web, [2], keep_last=2, match=match, exclude={web: [3]}))) == 100
    assert_refused(epochs(web, [2], keep_last=2, match=stale, exclude={web: [3]}))


def test_a_stage_may_take_new_data_unless_it_goes_on_in_a_pass(epochs, web, code, reload_web):
    match = match_of(epochs(web, [0], repeat=[0.5]))
    reload_web()
    assert len(next(epochs([web, code], [1], repeat=[2, 1], match=match))) == 302
    assert_refused(epochs([web, code], [1], repeat=[0.5, 1], match=match))


QUARTER, GOES_ON = {"repeat": [0.25]}, {"repeat": [0.25, 1]}
STAGES = {
    "mixture": ({"mixture": [QUARTER]}, GOES_ON),
    "weights": ({"weights": [1], "records": 25}, {"weights": [1, 4], "records": 125}),
    "another repeat": ({"repeat": [0.2]}, GOES_ON),
}


@pytest.mark.parametrize("between", [None, {}, {"repeat": [2]}, {"mixture": [{}] * 3}], ids=str)
@pytest.mark.parametrize("team", ["", "admin/"])
@pytest.mark.parametrize("how", STAGES)
def test_a_stage_does_not_go_on_in_changed_data(epochs, web, code, reload_web, how, team, between):
    before, then = STAGES[how]
    used, match = {*next(epochs(web, [0], **before))}, match_of(epochs(web, [0], **before))
    numbers = [1] if between is None else [1, 2, 3]  # The second is a resume.
    for number in numbers[:-1]:
        match = match_of(epochs(code, [number], match=match, **between))
    later = [team + web, code], numbers[-1:]
    assert not used & {*next(epochs(*later, match=match, **then))}
    reload_web()
    assert_refused(epochs(*later, match=match, **then))


def test_a_stage_knows_what_any_earlier_mixture_took_part_of(epochs, web, code, reload_web):
    match = match_of(epochs(web, [1], mixture=[QUARTER, {"datasets": [code]}]))
    reload_web()
    assert_refused(epochs([web, code], [2], match=match, **GOES_ON))


@pytest.mark.parametrize("was_partly_used", [False, True])
def test_a_stage_may_take_part_of_new_data_after_whole_passes(
    epochs, web, code, reload_web, was_partly_used
):
    match = match_of(epochs([web, code], [0], repeat=[0.5 if was_partly_used else 2, 0.5]))
    reload_web()
    if was_partly_used:
        match = match_of(epochs(web, [1], match=match))
    assert 0 < len(next(epochs([web, code], [2], match=match, repeat=[0.5, 0.5]))) < 200


@pytest.mark.parametrize("before", [{"repeat": [0.5]}, {"mixture": [{"repeat": [0.5]}]}], ids=str)
def test_a_mixture_does_not_go_on_in_a_changed_dataset(epochs, web, code, reload_web, before):
    match = match_of(epochs(web, [0], **before))
    mixture = [{"datasets": [web], "repeat": [0.5]}, {"repeat": [0.5, 1]}]
    assert len(next(epochs([web, code], [1], mixture=mixture, match=match))) < 200
    reload_web()
    assert_refused(epochs([web, code], [1], mixture=mixture, match=match))


@pytest.mark.parametrize("team", ["", "admin/"])
@pytest.mark.parametrize("moment", ["at once", "later", "after a resume"])
def test_a_mixture_whose_past_lacks_a_changed_dataset_takes_no_part_of_it(
    epochs, web, code, reload_web, team, moment
):
    used, match = {*next(epochs(web, [1], **QUARTER))}, match_of(epochs(web, [1], **QUARTER))
    last = 2 if moment == "at once" else 4
    names, mixture = [team + web, code], [{"datasets": code}] * last + [GOES_ON]
    if moment == "after a resume":
        match = match_of(epochs(names, [2], mixture=mixture, match=match))

    def run():
        numbers = range(2 + (moment == "after a resume"), last + 1)
        return {x for each in epochs(names, numbers, mixture=mixture, match=match) for x in each}

    assert not used & run()
    reload_web()
    with pytest.raises(RefusedError, match="web was replaced"):
        run()


def test_a_mixture_may_take_part_of_new_data_after_a_whole_pass(epochs, web, code, reload_web):
    match = match_of(epochs(web, [0], **QUARTER))
    reload_web()
    mixture = [{"datasets": code}, {}, GOES_ON]
    whole, part = map(len, epochs([web, code], [1, 2], mixture=mixture, match=match))
    assert 100 < part < whole == 201
