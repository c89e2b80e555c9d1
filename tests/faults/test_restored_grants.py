"""A restore brings back the shares and roots that were never withdrawn, and no others."""

import pytest
from restoring import lose_metadata, lose_metadata_while_off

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


@pytest.mark.parametrize("heard", [16, 48])
def test_a_change_of_roots_that_is_cut_short_ends_none_that_it_kept(cluster, tmp_path, heard):
    roots, worker = [f"/data/{number}" for number in range(31)], cluster.workers[0]
    add_team(cluster, "a")
    set_roots(cluster, *roots)
    cluster.run("backup", tmp_path / "backup")
    restore(cluster, tmp_path / "backup")
    for _ in range(3):
        enough = worker.marks() + heard
        flags = [f"--root={root}" for root in [*roots, "/new"]]
        with cluster.start("team", "set", "a", *flags) as change:
            while worker.marks() < enough and change.poll() is None:
                pass  # A pause would miss the moment.
            cluster.coordinators[0].kill()
            change.kill()
        restore(cluster, tmp_path / "backup")
        assert roots_of(cluster) == roots


def test_a_withdrawal_from_a_namesake_ends_what_a_newer_backup_has(cluster, tmp_path):
    def add_both():
        cluster.run("team", "add", "a", "--root=/data")
        owner.run("dataset", "add", "text", "-", input=b"one\n")

    def access():
        return roots_of(cluster), reader.request("GET", "/v1/datasets/b%2Ftext").status

    owner, reader = (add_team(cluster, name) for name in "bc")
    cluster.run("backup", tmp_path / "older")
    for newer in "new", "newer":  # The second grants are given after the first were withdrawn.
        restore(cluster, tmp_path / "older")
        add_both()
        owner.run("share", "dataset", "text", "c")
        cluster.run("backup", tmp_path / newer)
        restore(cluster, tmp_path / newer)
        assert access() == (["/data"], 200)
        restore(cluster, tmp_path / "older")
        add_both()
        set_roots(cluster)
        owner.run("unshare", "dataset", "text", "c")
        restore(cluster, tmp_path / newer)
        assert access() == ([], 404)


def test_a_team_that_is_added_afresh_keeps_what_its_namesake_lost(cluster, tmp_path):
    add_team(cluster, "a")
    cluster.run("backup", tmp_path / "backup")
    restore(cluster, tmp_path / "backup")
    set_roots(cluster)
    lose_metadata_while_off(cluster, [])
    cluster.run("restore", "--afresh")
    cluster.run("team", "add", "a", "--root=/data")
    cluster.run("team", "revoke", "b", add_team(cluster, "b").token)  # It hears the worker.
    assert roots_of(cluster) == ["/data"]


def test_a_team_keeps_a_root_that_was_widened_after_the_backup(start_cluster, tmp_path):
    cluster = start_cluster()
    team, file = add_team(cluster, "a"), write_records(tmp_path / "all/web/a.txt", [b"a\n"])
    set_roots(cluster, tmp_path / "all/web")
    cluster.run("backup", tmp_path / "backup")
    set_roots(cluster, tmp_path / "all")
    assert roots_of(cluster) == [str(tmp_path / "all")]
    lose_metadata(cluster)
    cluster.run("restore", tmp_path / "backup")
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


def test_a_root_outlasts_the_end_of_a_wider_one_that_only_a_newer_backup_has(cluster, tmp_path):
    add_team(cluster, "a")
    set_roots(cluster, "/all/books", "/all/web/en")
    set_roots(cluster, "/all/books", "/all/web")
    cluster.run("backup", tmp_path / "older")
    set_roots(cluster, "/all")
    cluster.run("backup", tmp_path / "newer")
    restore(cluster, tmp_path / "older")
    set_roots(cluster, "/all/web", "/other")
    restore(cluster, tmp_path / "newer")
    assert roots_of(cluster) == ["/all/web"]
