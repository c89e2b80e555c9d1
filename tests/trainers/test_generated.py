"""However a run reads, saves and changes its ranks, it trains on each record once and in order."""

import itertools
import json

import pytest
from generated import FRAMEWORKS, LOADERS, MOMENTS, cases, run_stage, stages_of
from training import on_ranks, order

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.usefixtures("failed_loaders")]

RANKS = [1] * 12, [1, 2, 3, 1]


@pytest.mark.parametrize("ranks", RANKS, ids=lambda ranks: "".join(map(str, ranks)))
def test_a_run_that_is_stopped_anywhere_resumes_exactly(epochs, folders, tmp_path, ranks):
    for index, count in enumerate(ranks):
        if count == 1:
            run_stage(epochs, tmp_path, len(ranks), index)
        else:
            on_ranks(count, run_stage, folders, tmp_path, count=len(ranks), index=index)
    for number, case in enumerate(cases()):
        seen = [*map(tuple, json.loads((tmp_path / f"{number}.json").read_text()))]
        assert seen == order(fresh=case["passes"] == 1), (case, stages_of(case, len(ranks)))


def test_the_runs_save_at_every_moment_with_every_framework_and_loader():
    drawn = {
        (case["framework"], case["loader"], stage["stop"][1])
        for case in cases()
        for stage in stages_of(case, len(RANKS[0]))[:-1]
    }
    wanted = {*itertools.product(FRAMEWORKS[:-1], LOADERS, MOMENTS)}
    assert drawn >= wanted | {("lightning", "workers", moment) for moment in MOMENTS}
