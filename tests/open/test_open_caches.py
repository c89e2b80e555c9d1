"""Open bugs of caches."""

from open_bugs import open_bug, the_bug

from harness import Team, write_records


@open_bug("only files that were left in place make a job keep its spares")
def test_an_epoch_keeps_its_spares_if_its_caches_root_is_withdrawn(start_cluster, tmp_path):
    cluster, root = start_cluster(workers=3), tmp_path / "root"
    file = write_records(root / "a.txt", [b"a\n"])
    team = Team(cluster, "t", cluster.json("team", "add", "t", "--root", root)["token"])
    team.run("dataset", "add", "data", file, "--cache")
    cluster.run("team", "set", "t", "--no-roots")
    status = team.json("submit", "data", "--seed=1", "--no-spare", "--wait")
    with the_bug():
        assert status["copies"] == 2
