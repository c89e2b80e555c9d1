"""Open bugs of quotas."""

import contextlib
import os
import random
import subprocess

from open_bugs import open_bug, the_bug, within

from harness import Team


@open_bug("a mixture counts as its estimate until it commits")
def test_a_holdout_of_equal_records_stays_within_the_quota(cluster, name):
    team = Team(cluster, name, cluster.json("team", "add", name, "--max-stored=160kB")["token"])
    team.run("dataset", "add", "a", "-", input=b"the same.\n" * 10_000)
    for side in [], ["--only-holdout"]:
        team.attempt("submit", "a", "--holdout=0.5", "--holdout-by=content", *side, "--wait")
    with the_bug():
        assert team.json("team", "list")["teams"][0]["stored_bytes"] <= 160_000


@open_bug("blocks do not say which load sent them, so a part is charged with what others send")
def test_a_part_that_fits_is_taken_beside_the_leftovers_of_another(start_cluster):
    def has_ended(load):
        with contextlib.suppress(BrokenPipeError):
            os.write(load.stdin.fileno(), b"two\n" * 1000)
        return load.poll() is not None

    cluster = start_cluster(workers=1, coordinators=1)
    team = Team(cluster, "a", cluster.json("team", "add", "a", "--max-stored=1GB")["token"])
    add = "dataset", "add", "d", "-", "--format=lines"
    team.run(*add, "--part=0/3", input=b"one\n")
    with team.start(*add, "--part=1/3", stdin=subprocess.PIPE) as small:
        try:
            small.stdin.write(b"two\n" * 500_000)
            small.stdin.flush()
            with team.start(*add, "--part=2/3", stdin=subprocess.PIPE) as large:
                for _ in range(1000):
                    large.stdin.write(random.randbytes(50_000).hex().encode() + b"\n")
                large.kill()
            cluster.run("team", "set", "a", "--max-stored=10MB")
            if within(40, lambda: has_ended(small)):
                assert b"that are not recorded" in small.stderr.read()
            with the_bug():
                assert small.poll() is None
        finally:
            small.kill()
