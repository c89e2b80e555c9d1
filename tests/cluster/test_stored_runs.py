"""Woven segments, exclusions, stops and recipes, as each format stored them."""

import shutil

import mix_reference
import pytest

from harness import wait_until, write_records
from stored_cluster import (
    DOCUMENTS,
    EXCLUDED,
    FOLDER,
    FROM_SOURCES,
    KEPT_RUNS,
    KEYED,
    NOISE,
    NOISE_REPEAT,
    NUMBERS,
    SOURCES,
    STOP,
    TOKENS,
)


def assert_named_runs_go_on(cluster, folder):
    def exists(job):
        return cluster.request("GET", f"/v1/jobs/{job}").status != 404

    for run, flags in KEPT_RUNS.items():
        stored_job = cluster.names[run]
        assert exists(stored_job)
        assert cluster.shuffle("documents", *flags) == stored_job
        cluster.shuffle("documents", *flags, "--epoch=1")
        wait_until(lambda job=stored_job: not exists(job), "the stored epoch is removed")

    source = write_records(folder / "documents", DOCUMENTS)
    after = "shuffle", source, "--seed=stored", "--epoch=1", "--after", folder / "half", "-o"
    cluster.run(*after, folder / "rest")
    taken = (folder / "half/shard-00000.txt").read_bytes().splitlines(keepends=True)
    write_records(source, [x if x in taken else x.upper() for x in DOCUMENTS])
    assert "not made of these inputs" in cluster.fail(*after, folder / "changed")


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
    if "named" in names:
        assert_named_runs_go_on(stored, tmp_path)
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


@pytest.mark.parametrize("stored", [FOLDER / "0.5.0.tar.xz"], ids=["0.5.0"], indirect=True)
def test_a_file_of_an_old_dataset_is_shared_unless_its_path_has_other_records_now(stored):
    stored.up()
    file, *flags = FROM_SOURCES["tokens"]
    for name, records in ("same", TOKENS), ("other", TOKENS[::-1]):
        stored.run("dataset", "add", name, write_records(SOURCES / file, records), *flags)
    assert "both loaded from" in stored.fail("submit", "tokens", "same")
    assert stored.json("submit", "tokens", "other", "--wait")["records"] == 2 * len(TOKENS)
