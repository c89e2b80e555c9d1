"""An open bug of a match that keeps a digest for too long."""

import pytest
from open_bugs import open_bug, the_bug

from eshuf import Client, RefusedError

BUG = open_bug("the match binds a dataset that the run has not read, and no longer excludes from")


@pytest.mark.parametrize("had_takedown", [pytest.param(True, marks=BUG), False])
def test_a_later_phases_dataset_may_be_loaded_again_without_its_takedown(
    cluster, name, had_takedown
):
    cluster.run("dataset", "add", name, "-", input=b"web\n")
    cluster.run("dataset", "add", code := f"{name}-code", "-", input=b"bad\ngood\n")
    client = Client(cluster.url, cluster.token)
    run = {"seed": 1, "mixture": [{}, {}, {"datasets": [code]}]}
    match = next(client.epochs(name, [0], exclude={code: [0]} if had_takedown else {}, **run)).match
    cluster.run("dataset", "rm", code)
    cluster.run("dataset", "add", code, "-", input=b"good\n")
    try:
        found = [*map(list, client.epochs(name, [1, 2], match=match, **run))]
    except RefusedError as error:
        found = str(error)
    with the_bug():
        assert found == [[b"web\n"], [b"good\n"]]
