"""Open bugs in how ranks compare their loops."""

from open_bugs import open_bug, the_bug
from trainers.test_ranks_agree import kinds, run, store  # noqa: F401


@open_bug("a loop that is no longer than workers read ahead may be a look, which one rank may take")
def test_a_rank_whose_plain_workers_read_a_short_epoch_again_is_refused(store, kinds):  # noqa: F811
    own = [kinds["validation"], kinds["first"], kinds["validation"]]
    read = run(store, "after_a_loop", folders=own, consumed=[0, 0], reader="forked workers")
    with the_bug():
        assert "would lose and repeat records" in read[1]
