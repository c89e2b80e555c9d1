"""Open bugs of wrong clocks."""

import pytest
from open_bugs import open_bug, the_bug, within
from test_faults import FAKETIME

from harness import wait_until


@pytest.mark.skipif(not FAKETIME, reason="needs libfaketime")
@open_bug("a coordinator that first hears only its own machine keeps that machine's time")
def test_one_wrong_clock_of_two_ends_no_token(start_cluster):
    def is_refused():
        headers = {"Authorization": f"Bearer {token}"}
        return cluster.request("GET", "/v1/jobs", headers=headers).status == 401

    def live():
        return [worker["live"] for worker in cluster.json("workers")["workers"]]

    cluster = start_cluster(coordinators=1)
    cluster.run("team", "add", "t")
    token = cluster.json("team", "token", "t", "--expire-after=1h")["token"]
    assert not is_refused()
    for worker in cluster.workers[1:]:
        worker.pause()
    for process in cluster.coordinators[0], cluster.workers[0]:
        process.kill()
    usual = cluster.environment
    cluster.environment = usual | {
        "LD_PRELOAD": str(FAKETIME),
        "FAKETIME": "+48h",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    cluster.up()
    cluster.environment = usual
    wait_until(lambda: live() == [True, False, False], "it hears only its own machine")
    within(30, is_refused)  # Time for it to settle on that clock.
    cluster.workers[1].resume()
    wait_until(lambda: live() == [True, True, False], "it hears a right clock too")
    with the_bug():
        assert within(15, lambda: not is_refused())
