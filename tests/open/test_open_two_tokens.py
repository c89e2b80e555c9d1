"""A restore keeps an epoch that committed under its second token."""

from open_bugs import open_bug, the_bug
from restoring import lose_metadata

from harness import Team, add_team

BUG = open_bug("the commit is confirmed up to 5 s before a worker has its mark", strict=False)


@BUG
def test_an_epoch_of_two_tokens_outlasts_a_restore(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=1)
    first = add_team(cluster, "a")
    first.run("dataset", "add", "a", "-", input=b"one\n")
    second = Team(cluster, "a", cluster.json("team", "token", "a")["token"])
    cluster.run("drain", "worker-0")
    job = first.json("submit", "a", "--seed=1")["job"]
    cluster.run("backup", tmp_path / "backup")
    second.run("submit", "a", "--seed=1")
    cluster.run("team", "revoke", "a", first.token)
    cluster.run("undrain", "worker-0")
    second.run("wait", job)
    lose_metadata(cluster)
    cluster.run("restore", tmp_path / "backup")
    with the_bug():
        second.run("wait", job)
