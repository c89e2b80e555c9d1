"""Open bugs of matches that lack a dataset's digest."""

import pytest
from open_bugs import open_bug, the_bug

from eshuf import Client, RefusedError

BUG = open_bug("the match lacks the digest of a dataset that the saved epoch does not read")
RECORDS = b"".join(b"web %d\n" % i for i in range(100))


@pytest.fixture
def names(cluster, name):
    cluster.run("dataset", "add", f"{name}-web", "-", input=RECORDS)
    cluster.run("dataset", "add", f"{name}-code", "-", input=RECORDS.replace(b"web", b"code"))
    return f"{name}-web", f"{name}-code"


def after_a_change(cluster, web, epochs):
    cluster.run("dataset", "rm", web)
    cluster.run("dataset", "add", web, "-", input=b"one more\n" + RECORDS)
    try:
        return set(next(epochs))
    except RefusedError as error:
        if "replaced" not in str(error):
            raise
        return set()


@pytest.mark.parametrize("rests", [pytest.param(True, marks=BUG), False])
def test_a_takedown_outlasts_a_stage_without_its_dataset(cluster, names, rests):
    client, (web, code) = Client(cluster.url, cluster.token), names
    match = next(client.epochs(web, [0], seed=1, exclude={web: [3]})).match
    if rests:
        match = next(client.epochs(code, [1], seed=1, repeat=[2], match=match)).match
    last = client.epochs(names, [2], seed=1, exclude={web: [3]}, match=match)
    found = after_a_change(cluster, web, last)
    with the_bug():
        assert b"web 3\n" not in found


@pytest.mark.parametrize("comes_later", [pytest.param(True, marks=BUG), False])
def test_a_holdout_by_position_in_a_later_phase_outlasts_a_resume(cluster, names, comes_later):
    client, (web, code) = Client(cluster.url, cluster.token), names
    run = {"seed": 1, "holdout": 0.1, "holdout_by": "position"}
    validation = set(client.submit(names, only_holdout=True, **run).wait())
    run["mixture"] = [{"datasets": [code]} if comes_later else {}, {}]
    match = next(client.epochs(names, range(2), **run)).match
    found = after_a_change(cluster, web, client.epochs(names, [1], match=match, **run))
    with the_bug():
        assert not found & validation
