"""An open bug of a run that resumes with more exclusions."""

import pytest
from open_bugs import open_bug, the_bug

from eshuf import Client, QuotaError
from harness import add_team

BUG = open_bug("without `mixture`, a run's epochs from before a takedown pass for another run's")
RECORDS = b"".join(b"%099d\n" % i for i in range(1000))  # 100 kB


@pytest.mark.parametrize("later", [pytest.param([3, 5], marks=BUG), [3]])
def test_a_run_with_room_for_two_epochs_goes_on_after_a_takedown(cluster, name, later):
    team = add_team(cluster, name)
    team.run("dataset", "add", "web", "-", input=RECORDS)
    cluster.run("team", "set", name, "--max-stored", "350kB")
    client, run = Client(cluster.url, team.token, patience_seconds=5), {"seed": 1, "keep_last": 2}
    *_, last = client.epochs("web", range(2), exclude={"web": [3]}, **run)
    rest = client.epochs("web", range(2, 5), exclude={"web": later}, match=last.match, **run)
    try:
        found = [epoch.number for epoch in rest]
    except QuotaError as error:
        found = str(error)
    with the_bug():
        assert found == [2, 3, 4]
