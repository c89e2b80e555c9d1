"""The ideal against which bench.epoch.unsteady holds a job, and the fleets that it plans."""

from math import inf

import pytest

from bench.epoch.unsteady.fleets import FLEETS, Setting, plan
from bench.epoch.unsteady.ideal import Life, ideal_seconds

SETTING = Setting(workers=48, speed=1, steady_seconds=1000, horizon_seconds=2000, seed=1)


def test_links_add_up():
    assert ideal_seconds(70, [Life(1), Life(2), Life(4)]) == pytest.approx(10)


def test_a_frozen_machine_carries_nothing_and_later_stalls_do_not_count():
    assert ideal_seconds(
        20, [Life(1), Life(1, stalls=[(0, 1), (4, 7), (13, 50)])]
    ) == pytest.approx(12)


def test_a_link_counts_at_its_speed_of_the_moment():
    assert ideal_seconds(30, [Life(3, new_speeds=[(2, 1), (8, 3)])]) == pytest.approx(14)


def test_a_machine_counts_from_when_it_joins():
    assert ideal_seconds(10, [Life(1), Life(1, joins=2)]) == pytest.approx(6)


def test_what_a_destroyed_machine_had_received_moves_once_more():
    assert ideal_seconds(20, [Life(1), Life(1, destroyed=9)]) == pytest.approx(20)
    assert ideal_seconds(20, [Life(1), Life(1, destroyed=11)]) == pytest.approx(10)


def test_only_the_first_machines_lose_a_share_of_the_cache():
    fleet = [Life(1), Life(1, destroyed=2), Life(1, joins=2, destroyed=4)]
    assert ideal_seconds(20, fleet, cache_bytes_each=10) == pytest.approx(30)


def test_a_fleet_that_never_holds_everything_has_no_ideal():
    assert ideal_seconds(20, [Life(1, destroyed=15), Life(1, joins=15, destroyed=30)]) == inf


@pytest.mark.parametrize(
    ("fleet", "times_steady"),
    [
        ("steady", 1),
        ("mixed", 1),
        ("stalls", 1 / 0.96),
        ("unequal", 1 / 0.9),
        ("both", 1 / 0.96 / 0.9),
        ("borrowed", 1 / 0.94 / (1 - 1 / 4 * 2 / 3)),
        ("lost:0.5", 48 / 47),
        ("doubling", 0.6),
    ],
)
def test_a_named_fleet_has_the_capacity_that_its_description_gives(fleet, times_steady):
    assert ideal_seconds(48_000, plan(fleet, SETTING)) == pytest.approx(
        1000 * times_steady, rel=0.005
    )


@pytest.mark.parametrize("fleet", FLEETS)
def test_a_seed_gives_the_same_plan_again_which_ends_with_enough_machines(fleet):
    lives = plan(fleet, SETTING)
    assert lives == plan(fleet, SETTING)
    assert [life.joins > 0 for life in lives] == [index >= 48 for index in range(len(lives))]
    assert all(life.joins < life.destroyed for life in lives)
    assert sum(life.destroyed == inf for life in lives) == {"lost": 47, "doubling": 96}.get(
        fleet, 48
    )
