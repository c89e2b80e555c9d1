"""The checker sees on real disks that a copy is missing, whatever the cluster has said."""

import os

import pytest
from trial import admin_of

from checker import census, history
from checker.administrator import Administrator
from checker.facts import History
from checker.patience import Patience
from checker.session import Session
from harness import PATIENCE_S


@pytest.mark.parametrize(
    ("pattern", "harm", "lack"),
    [
        ("block-0-*", os.unlink, "records of part 0"),
        ("block-0-*", lambda path: os.truncate(path, 100), "records of part 0"),
        ("s-*", os.unlink, "the segment at"),
    ],
    ids=["block deleted", "block cut short", "segment deleted"],
)
def test_a_harmed_copy_is_not_counted(start_cluster, tmp_path, pattern, harm, lack):
    """Only a flipped bit in that very file excuses its damage, and nothing its absence."""
    cluster = start_cluster(workers=2, coordinators=1)
    recorder, patience = history.Recorder(tmp_path / "history.jsonl"), Patience()
    patience.allow(PATIENCE_S)
    session = Session("admin", admin_of(cluster), recorder)
    administrator = Administrator(session.client, recorder, patience)
    assert session.add("d", 0, 1, ("d", 300_000)).ok
    request = {"datasets": ["d"], "seed": "1", "epoch": 0, "shards": 1}
    job = patience.until_ok(lambda: session.submit(request)).job

    harmed = []

    def lacks():
        return [x.what for x in census.violations(History(history.load([recorder.path])))]

    def lacks_after(strike):
        administrator.begin_census("healing")
        patience.until_all_copies(session, job)
        cluster.coordinators[0].pause()
        harmed[:] = cluster.workers[0].dir.glob(f"blobs/*/{pattern}")
        for path in harmed:
            strike(path)
        administrator.look([cluster.folder])
        cluster.coordinators[0].resume()
        return lacks()

    assert lacks_after(lambda _: None) == []
    recorder.note_flipped_bits(cluster.workers[1].dir.glob("blobs/*/*"))
    (found,) = lacks_after(harm)
    assert lack in found
    recorder.note_flipped_bits(harmed)
    assert lacks() == ([found] if harm is os.unlink else [])
