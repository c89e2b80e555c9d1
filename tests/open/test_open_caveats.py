"""Open bugs of quotas."""

from open_bugs import open_bug, the_bug

from harness import Team


@open_bug("a mixture counts as its estimate until it commits")
def test_a_holdout_of_equal_records_stays_within_the_quota(cluster, name):
    team = Team(cluster, name, cluster.json("team", "add", name, "--max-stored=160kB")["token"])
    team.run("dataset", "add", "a", "-", input=b"the same.\n" * 10_000)
    for side in [], ["--only-holdout"]:
        team.attempt("submit", "a", "--holdout=0.5", "--holdout-by=content", *side, "--wait")
    with the_bug():
        assert team.json("team", "list")["teams"][0]["stored_bytes"] <= 160_000
