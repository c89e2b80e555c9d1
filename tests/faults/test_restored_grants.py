"""A restore brings back the shares and roots that were never withdrawn, and no others."""

import pytest
from restoring import lose_metadata_while_off

from harness import add_team, write_records


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(workers=1, coordinators=1)


def restore(cluster, backup):
    lose_metadata_while_off(cluster, [])
    cluster.run("restore", backup)


def set_roots(cluster, *roots):
    cluster.run("team", "set", "a", *([f"--root={root}" for root in roots] or ["--no-roots"]))


def roots_of(cluster):
    return cluster.json("team", "list")["teams"][0]["roots"]


@pytest.mark.parametrize("kind", ["dataset", "job"])
def test_an_unshare_ends_a_share_that_only_a_newer_backup_has(cluster, tmp_path, kind):
    owner, other, third = (add_team(cluster, name) for name in "abc")
    owner.run("dataset", "add", "text", "-", input=b"one\n")
    job = owner.shuffle("text")
    name, path = ("text", "datasets/a%2Ftext") if kind == "dataset" else (job, f"jobs/{job}")

    def statuses():
        return [team.request("GET", f"/v1/{path}").status for team in (other, third)]

    cluster.run("backup", tmp_path / "older")
    for team in "bc":
        owner.run("share", kind, name, team)
    for _ in range(2):  # The second share is given after the first was withdrawn.
        cluster.run("backup", tmp_path / "newer")
        restore(cluster, tmp_path / "newer")
        assert statuses() == [200, 200]
        restore(cluster, tmp_path / "older")
        owner.run("unshare", kind, name, "b")
        restore(cluster, tmp_path / "newer")
        assert statuses() == [404, 200]
        owner.run("share", kind, name, "b")


@pytest.mark.parametrize(
    ("given", "left"),
    [([], []), (["kept"], ["kept"]), (["kept", "other"], ["kept", "other/web"])],
    ids=str,
)
def test_setting_roots_ends_those_that_only_a_newer_backup_has(cluster, tmp_path, given, left):
    add_team(cluster, "a")
    cluster.run("backup", tmp_path / "older")
    set_roots(cluster, tmp_path / "kept", tmp_path / "other/web", tmp_path / "kept-not")
    cluster.run("backup", tmp_path / "newer")
    restore(cluster, tmp_path / "older")
    set_roots(cluster, *(tmp_path / name for name in given))
    restore(cluster, tmp_path / "newer")
    assert roots_of(cluster) == [str(tmp_path / name) for name in left]
    set_roots(cluster, tmp_path / "kept-not")
    cluster.run("backup", tmp_path / "newest")
    restore(cluster, tmp_path / "newest")
    assert roots_of(cluster) == [str(tmp_path / "kept-not")]


def test_a_change_of_roots_that_no_worker_heard_of_hides_no_later_one(cluster, tmp_path):
    add_team(cluster, "a")
    cluster.run("backup", tmp_path / "older")
    restore(cluster, tmp_path / "older")
    cluster.workers[0].kill()
    for _ in range(3):
        assert cluster.request("PATCH", "/v1/teams/a", {"roots": [str(tmp_path)]}).status == 503
    cluster.run("backup", tmp_path / "newer")
    restore(cluster, tmp_path / "older")
    set_roots(cluster)
    restore(cluster, tmp_path / "newer")
    assert roots_of(cluster) == []


def test_a_team_keeps_a_root_that_was_widened_after_the_backup(cluster, tmp_path):
    team, file = add_team(cluster, "a"), write_records(tmp_path / "all/web/a.txt", [b"a\n"])
    set_roots(cluster, tmp_path / "all/web")
    cluster.run("backup", tmp_path / "backup")
    set_roots(cluster, tmp_path / "all")
    assert roots_of(cluster) == [str(tmp_path / "all")]
    restore(cluster, tmp_path / "backup")
    team.run("dataset", "add", "web", file, "--in-place")
    assert roots_of(cluster) == [str(tmp_path / "all/web")]


@pytest.mark.parametrize(("last", "stays"), [("all/web", True), ("all/books", False)])
def test_a_widened_root_lasts_while_any_root_holds_it(cluster, tmp_path, last, stays):
    add_team(cluster, "a")
    set_roots(cluster, tmp_path / "all/web")
    cluster.run("backup", tmp_path / "backup")
    for root in "all", "", last:
        set_roots(cluster, tmp_path / root)
    restore(cluster, tmp_path / "backup")
    assert roots_of(cluster) == ([str(tmp_path / "all/web")] if stays else [])
