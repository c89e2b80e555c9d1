"""What `health` tells a team of datasets that have been removed."""

import json

from harness import Team, wait_until, write_records


def test_only_the_team_that_had_a_cache_is_told_that_its_source_is_gone(start_cluster, tmp_path):
    def add(name, *flags):
        return Team(cluster, name, cluster.json("team", "add", name, *flags)["token"])

    def is_told(client):
        problems = json.loads(client.attempt("health", "--json").stdout)["problems"]
        return any("partner.txt" in one or "unannounced" in one for one in problems)

    cluster = start_cluster(workers=2, coordinators=1)
    path = write_records(tmp_path / "root" / "partner.txt", [b"a\n", b"b\n"])
    first, other = add("first", "--root", path.parent), add("other")
    first.run("dataset", "add", "unannounced", path, "--cache")
    first.run("share", "dataset", "unannounced", "other")
    own = first.shuffle("unannounced")
    other.shuffle("first/unannounced")
    first.run("dataset", "rm", "unannounced")
    path.unlink()
    wait_until(lambda: is_told(first), "the team is told, since its epoch needs the file")

    first.run("rm", own)
    cluster.run("team", "set", "first", "--no-roots")  # Or the other team's epoch would keep it.
    cluster.run("team", "rm", "first")
    assert is_told(cluster)
    assert not is_told(add("first"))
