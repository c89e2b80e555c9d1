"""An export ends with the right folder or says why not, whatever its writers and readers meet."""

import itertools
import json
import os
import random
import re
import subprocess

import pytest
from small_jobs import add

from harness import Team, add_team, assert_output, flip_a_bit, logged, wait_until, write_records

RECORDS = [b"%d\n" % number for number in range(100)]


def add_job(client, tmp_path, shards=1):
    client.run("dataset", "add", "data", write_records(tmp_path / "a.txt", RECORDS))
    return client.json("submit", "data", "--seed=1", "--shards", shards, "--wait")["job"]


def test_a_huge_file_named_like_the_manifest_is_not_read(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=1)
    job, out = add_job(cluster, tmp_path), tmp_path / "out"
    os.truncate(write_records(out / "_manifest.json", []), 2_000_000_000)
    assert "another manifest" in cluster.fail("export", job, out)
    assert cluster.coordinators[0].peak_rss_bytes() < 1_000_000_000
    (out / "_manifest.json").unlink()
    cluster.run("export", job, out)
    assert_output(out, RECORDS, 1, shard_count=1)


@pytest.mark.parametrize("command", ["export", "shuffle"])
def test_a_folder_with_compressed_shards_is_refused_as_it_is(start_cluster, tmp_path, command):
    def contents():
        return {path: path.read_bytes() for path in out.rglob("*") if path.is_file()}

    cluster = start_cluster(workers=1, coordinators=1)
    job, out = add_job(cluster, tmp_path, shards=3), tmp_path / "out"
    shuffle = tmp_path / "a.txt", "-o", out, "--cluster", "--seed=1", "--shards=3"
    arguments = (job, out) if command == "export" else shuffle
    cluster.run(command, *arguments)
    subprocess.run(["gzip", *out.glob("shard-*")], check=True)
    before = contents()
    assert "shard-00000.txt.gz" in cluster.fail(command, *arguments)
    assert contents() == before
    assert [each["job"] for each in cluster.json("jobs")["jobs"]] == [job]


@pytest.mark.parametrize("withdrawn", ["token", "share", "job"])
def test_an_export_ends_with_the_access_that_began_it(start_cluster, tmp_path, withdrawn):
    cluster = start_cluster(workers=1, coordinators=1)
    owner, other = (
        Team(cluster, name, cluster.json("team", "add", name, "--root", tmp_path)["token"])
        for name in ("owner", "other")
    )
    job, out = add_job(owner, tmp_path), tmp_path / "out"
    owner.run("share", "job", job, "other")
    cluster.workers[0].pause()
    answer = other.request("POST", f"/v1/jobs/{job}/export", {"path": str(out)})
    assert json.loads(answer.body)["state"] == "running"
    [token] = cluster.json("team", "tokens", "other")["tokens"]
    caller, path = {
        "token": (cluster, f"/v1/teams/other/tokens/{token['token_id']}"),
        "share": (owner, f"/v1/jobs/{job}/shares/other"),
        "job": (owner, f"/v1/jobs/{job}"),
    }[withdrawn]
    assert caller.request("DELETE", path).status == 200
    wait_until(lambda: logged(cluster.folder, "export_ended"), "the export has ended")
    cause = {"token": "is revoked", "share": "was unshared", "job": "no job"}[withdrawn]
    log = (cluster.folder / "logs" / "coordinator-0.log").read_text()
    assert any("export_ended" in line and cause in line for line in log.splitlines())
    assert not list(out.glob("[!.]*"))


@pytest.mark.parametrize("compress", [[], ["--compress=zstd"]], ids=["plain", "zstd"])
def test_a_repeat_mends_any_byte_of_the_index_and_a_lost_card(cluster, name, tmp_path, compress):
    cluster.run("dataset", "add", name, write_records(tmp_path / "a.txt", RECORDS))
    out = tmp_path / "out"
    export = ["export", cluster.shuffle(name, "--seed=1", "--shards=2"), out, *compress]
    cluster.run(*export)
    whole = {path.name: path.read_bytes() for path in out.iterdir()}
    for offset in range(0, len(whole["_index"]), 4):
        damaged = bytearray(whole["_index"])
        damaged[offset] ^= 1
        (out / "_index").write_bytes(damaged)
        (out / ".huggingface.yaml").unlink()
        cluster.run(*export)
        assert {path.name: path.read_bytes() for path in out.iterdir()} == whole, offset


def test_many_exports_to_one_folder_all_end_well(cluster, name, tmp_path):
    """Each that finishes removes the markers of the others."""
    cluster.run("dataset", "add", name, write_records(tmp_path / "a.txt", RECORDS))
    job, out = cluster.shuffle(name, "--seed=1", "--shards=20"), tmp_path / "out"
    exports = [cluster.start("export", job, out) for _ in range(16)]
    assert [export.wait() for export in exports] == [0] * 16
    assert_output(out, RECORDS, 1, shard_count=20)
    hidden = [".give-duckdb-the-shards-not-the-folder.json", ".huggingface.yaml"]
    assert sorted(path.name for path in out.glob(".*")) == hidden


def test_a_lost_index_costs_no_sound_shard(cluster, name, tmp_path):
    cluster.run("dataset", "add", name, write_records(tmp_path / "a.txt", RECORDS))
    out = tmp_path / "out"
    export = ["export", cluster.shuffle(name, "--seed=1", "--shards=3"), out]
    cluster.run(*export)
    sound, short, changed = sorted(out.glob("shard-*"))
    (tmp_path / "same").hardlink_to(sound)
    os.truncate(short, 5)
    flip_a_bit(changed)
    (out / "_index").unlink()
    cluster.run(*export)
    cluster.run("verify", out)
    assert sound.samefile(tmp_path / "same")


def test_a_repeat_gives_back_the_card_that_was_lost_or_cut(cluster, name, tmp_path):
    path = write_records(tmp_path / "a.csv", [b'a,b\n1,"x\\"y"\n2,z\n'])
    cluster.run("dataset", "add", name, path, "--format=csv:backslash")
    export = ["export", cluster.shuffle(name, "--seed=1", "--shards=2"), tmp_path / "out"]
    cluster.run(*export)
    card = tmp_path / "out/.huggingface.yaml"
    right = card.read_text()
    old = re.sub("data_files: .*", 'data_files: "shard-*"', right)  # As 0.3.0 wrote it.
    for harm in card.unlink, lambda: os.truncate(card, 9), lambda: card.write_text(old):
        harm()
        cluster.run(*export)
        assert card.read_text() == right


def test_an_epoch_for_export_keeps_neighbouring_segments_together(start_cluster, tmp_path):
    cluster = start_cluster(workers=3, memory="64MB")
    dice = random.Random(1)
    records = [dice.randbytes(1000) for _ in range(90_000)]
    cluster.run("dataset", "add", "data", "-", "--format=fixed:1000", input=b"".join(records))

    def changes_of_holder(job):
        paths = cluster.folder.glob(f"worker-*/blobs/{job}/s-*")
        holders = [x.parents[2] for x in sorted(paths, key=lambda x: int(x.name.split("-")[2]))]
        return sum(a != b for a, b in itertools.pairwise(holders))

    usual = cluster.shuffle("data", "--seed=1", "--no-spare")
    job = cluster.shuffle("data", "--seed=2", "--no-spare", "--for-export", "--shards=5")
    assert 2 * changes_of_holder(job) < changes_of_holder(usual)
    cluster.workers[0].wipe()
    cluster.up()
    cluster.run("export", job, tmp_path / "out")
    assert_output(tmp_path / "out", records, 2, shard_count=5, extension="bin")


def test_a_refused_export_names_the_folder_as_it_is(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=1)
    folder = write_records(tmp_path / "root/epoch/notes.txt", [b"mine\n"]).parent
    team = add_team(cluster, "a")
    cluster.run("team", "set", "a", "--root", folder.parent)
    errors = team.fail("export", team.shuffle(add(team, tmp_path, "web")), folder)
    assert f" {folder}: the output folder is not empty" in errors
    assert "resolved:" not in errors
