"""A rebuild from files in place ends with their root."""

from hanging_mount import RECORDS, assert_shuffled
from last_copies import empty

from harness import Team, logged, wait_until, write_records


def test_a_rebuild_under_way_ends_when_its_root_is_withdrawn(start_cluster, tmp_path, flag):
    cluster, root = start_cluster(), tmp_path / "mount"
    file = write_records(root / "a.txt", RECORDS)
    team = Team(cluster, "t", cluster.json("team", "add", "t", "--root", root)["token"])
    team.run("dataset", "add", "data", file, "--in-place")
    job = team.shuffle("data")
    flag.touch()
    empty(cluster, cluster.workers)
    with cluster.start("cat", job) as reader:
        try:
            wait_until(lambda: logged(cluster.folder, "rebuild_begun"), "it is being rebuilt")
            cluster.run("team", "set", "t", "--no-roots")
            wait_until(lambda: logged(cluster.folder, "not under the roots"), "the rebuild ends")
            assert logged(cluster.folder, "waited in vain") == 0
        finally:
            reader.kill()
            flag.unlink()
    cluster.run("team", "set", "t", "--root", root)
    assert_shuffled(cluster, job, tmp_path / "out")


def test_an_epoch_is_read_as_soon_as_its_root_is_given_back(start_cluster, tmp_path):
    cluster, root = start_cluster(workers=1), tmp_path / "root"
    team = Team(cluster, "t", cluster.json("team", "add", "t", "--root", root)["token"])
    team.run("dataset", "add", "data", write_records(root / "a.txt", [b"one\n"]), "--cache")
    job = team.shuffle("data")
    cluster.run("team", "set", "t", "--no-roots")
    empty(cluster, cluster.workers)
    assert "not under the roots" in team.fail("cat", job)
    cluster.run("team", "set", "t", "--root", root)
    assert team.run("cat", job) == b"one\n"
