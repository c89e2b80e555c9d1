"""An export that is under way for as long as a test needs."""

import json

from harness import add_team


def hold_an_export(cluster, root):
    """Of team a, to `root`/out. It writes `root`/backup, and pauses the first worker."""
    team = add_team(cluster, "a")
    cluster.run("team", "set", "a", "--root", root)
    team.run("dataset", "add", "text", "-", input=b"a\nb\n")
    job = team.shuffle("text")
    cluster.run("backup", root / "backup")
    cluster.workers[0].pause()
    answer = team.request("POST", f"/v1/jobs/{job}/export", {"path": str(root / "out")})
    assert json.loads(answer.body)["state"] == "running"
    return team, job
