"""What an epoch leaves out outlives the job before it, all workers, and the metadata."""

import json
import shutil

import mix_reference
import numpy as np
import pytest

from eshuf import Client, RefusedError
from harness import Team, add_team, write_records


def test_an_epoch_is_rebuilt_from_a_backup_and_its_source_alone(start_cluster, tmp_path):
    cluster = start_cluster()
    records = [b"%d\n" % n for n in range(200_000)]
    cluster.run("dataset", "add", "a", write_records(tmp_path / "a.txt", records), "--cache")
    gone = range(0, len(records), 3)
    listed = write_records(tmp_path / "list", [b"a:%d\n" % n for n in gone])
    first = cluster.shuffle("a", "--seed=1", "--repeat=1.5", "--exclude", listed)
    job = cluster.shuffle("a", "--seed=1", "--repeat=1.2", "--epoch=1", f"--after={first}:90000")
    run = mix_reference.Run("1")
    run.epoch([records], 0, ["1.5"], [(0, n) for n in gone])
    run.stop(90_000)
    expected = b"".join(run.epoch([records], 1, ["1.2"]))
    cluster.run("rm", first)
    listed.unlink()
    cluster.run("wait", job, "--all-copies")
    cluster.run("backup", tmp_path / "backup.json")

    def empty(processes):
        cluster.down()
        for process in processes:
            shutil.rmtree(process.dir)
        cluster.up()

    empty(cluster.etcd)
    cluster.run("restore", tmp_path / "backup.json")
    empty(cluster.workers)
    same = cluster.run("cat", job) == expected
    assert same


def test_a_long_list_that_a_job_has_is_not_sent_again(cluster, name, tmp_path):
    """A read-only token cannot send one."""
    owner, other = add_team(cluster, name), add_team(cluster, f"{name}-2")
    reader = Team(cluster, name, owner.json("team", "token", name, "--read-only")["token"])
    for team in owner, other:
        team.run("dataset", "add", "a", "-", input=b"x\n" * 200_000)
    gone = range(0, 200_000, 2)
    listed = write_records(tmp_path / "list", [b"a:%d\n" % n for n in gone])
    submit = "submit", "a", "--seed=1", "--exclude", listed, "--wait"
    first = owner.json(*submit)["job"]
    assert reader.json(*submit)["job"] == first
    second = owner.json(*submit, "--epoch=1", f"--after={first}:5")
    assert second["records"] == 99_995
    owner.run("rm", first)
    client, after = Client(cluster.url, reader.token), {"epoch": 1, "after": f"{first}:5"}
    assert client.submit("a", seed=1, exclude={"a": [2, *gone]}, **after).name == second["job"]
    with pytest.raises(RefusedError):
        client.submit("a", seed=1, exclude={"a": [1, *gone]}, **after)

    [source] = json.loads(owner.run("manifest", second["job"]))["mix"]["sources"]
    body = {"datasets": ["a"], "seed": 2, "exclude_hashes": {"a": source["excluded"]["sha256"]}}
    assert other.request("POST", "/v1/jobs", body).status == 404
    both = json.loads(owner.request("POST", "/v1/jobs", body | {"exclude": ["a:1"]}).body)
    assert owner.json("wait", both["job"])["records"] == 99_999


def test_ten_million_exclusions_on_small_workers_and_no_more_than_the_limit(
    start_cluster, tmp_path
):
    cluster = start_cluster(workers=2, memory="64MB")
    count = 10_500_000
    np.arange(count, dtype="<u4").tofile(tmp_path / "a")
    listed = tmp_path / "list"
    with listed.open("w") as file:
        for phase in range(1, 21):
            file.writelines(map("a:{}\n".format, range(phase, count, 21)))
    cluster.run("dataset", "add", "a", tmp_path / "a", "--format=fixed:4")
    output = cluster.run("cat", cluster.shuffle("a", "--seed=1", "--exclude", listed))
    assert np.array_equal(np.sort(np.frombuffer(output, "<u4")), np.arange(0, count, 21))
    assert all(worker.peak_rss_bytes() <= 64e6 for worker in cluster.workers)
    flags = ["--format=fixed:4", "--seed=1", "--memory=64MB", "--exclude", listed]
    assert cluster.json("shuffle", "a", "-o", "out", *flags, cwd=tmp_path)["peak_rss_bytes"] <= 64e6
    assert (tmp_path / "out/shard-00000.bin").read_bytes() == output

    error = cluster.fail("submit", "a", "--exclude", listed, "--exclude", listed)
    assert "line 6000001: at most 16000000 records may be excluded" in error
    listed.unlink()
