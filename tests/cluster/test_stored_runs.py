"""Woven segments, exclusions, stops and recipes, as each format stored them."""

import shutil

import mix_reference
import pytest

from stored_cluster import DOCUMENTS, EXCLUDED, FOLDER, KEYED, NOISE, NOISE_REPEAT, NUMBERS, STOP


@pytest.mark.parametrize("lost", ["nothing", "the metadata", "the segments"])
@pytest.mark.parametrize(
    "stored", sorted(FOLDER.glob("runs/*.tar.xz")), ids=lambda path: path.name, indirect=True
)
def test_a_stored_run_is_whole_and_goes_on(stored, lost, tmp_path):
    names = stored.names
    woven = stored.folder.glob(f"worker-*/blobs/{names['woven']}/s-*")
    assert any(path.read_bytes().endswith(b"ESW1") for path in woven)
    if lost == "the segments":
        for path in stored.folder.glob("worker-*/blobs/*/s-*"):
            path.unlink()
    if lost == "the metadata":
        for path in stored.folder.glob("etcd-*"):
            shutil.rmtree(path)
    stored.up()
    if lost == "the metadata":
        stored.run("restore", tmp_path / "backup.json")

    def assert_holds(job, records):
        same = stored.run("cat", job) == b"".join(records)
        assert same, job

    assert_holds(names["woven"], mix_reference.mix([NOISE], "stored", repeats=[NOISE_REPEAT]))
    if "keyed" in names:
        keyed = mix_reference.mix([KEYED], "stored", holdout="0.2", holdout_by="column:id")
        assert_holds(names["keyed"], keyed)
    run = mix_reference.Run("stored")
    excluded = [(0, number) for number in EXCLUDED]
    assert_holds(names["first"], run.epoch([NUMBERS, DOCUMENTS], 0, excluded=excluded))
    run.stop(STOP)
    assert_holds(names["next"], run.epoch([NUMBERS], 1))
    run.stop()
    after = ["--seed=stored", "--epoch=2", "--repeat=1,1", "--after", names["next"]]
    new = stored.shuffle("numbers", "documents", *after)
    assert_holds(new, run.epoch([NUMBERS, DOCUMENTS], 2, repeats=[1, 1]))

    stored.run("rm", names["short"])
    again = stored.shuffle("--recipe", tmp_path / "recipe.json")
    assert_holds(again, mix_reference.Run("stored").epoch([DOCUMENTS], 0, excluded=[(0, 3)]))
