"""`team confirm --keep-access` puts back the roots of which no worker remembers the end."""

import pytest
from restoring import lose_metadata, lose_metadata_while_off, restore_and_confirm

from harness import add_team, wait_until, write_records


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(workers=1, coordinators=1)


def restore(cluster, backup):
    lose_metadata_while_off(cluster, [])
    restore_and_confirm(cluster, backup)


def set_roots(cluster, *roots):
    cluster.run("team", "set", "a", *([f"--root={root}" for root in roots] or ["--no-roots"]))


def roots_of(cluster):
    return cluster.json("team", "list")["teams"][0]["roots"]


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
    restore_and_confirm(cluster, tmp_path / "backup")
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


def test_a_root_outlasts_the_end_of_a_wider_one(cluster, tmp_path):
    add_team(cluster, "a")
    set_roots(cluster, "/all/books", "/all/web/en")
    set_roots(cluster, "/all/books", "/all/web")
    set_roots(cluster, "/all")
    cluster.run("backup", tmp_path / "backup")
    set_roots(cluster, "/all/web", "/other")
    restore(cluster, tmp_path / "backup")
    assert roots_of(cluster) == ["/all/web"]


def test_a_worker_that_missed_a_fresh_start_ends_no_new_root(cluster, tmp_path):
    add_team(cluster, "a")
    cluster.run("backup", tmp_path / "backup")
    restore(cluster, tmp_path / "backup")
    set_roots(cluster)
    lose_metadata_while_off(cluster, cluster.workers)
    cluster.run("restore", "--afresh")
    cluster.run("team", "add", "a", "--root=/data")
    cluster.workers[0].resume()
    cluster.run("team", "revoke", "b", add_team(cluster, "b").token)
    wait_until(lambda: cluster.workers[0].marks(), "the worker has been heard")
    assert roots_of(cluster) == ["/data"]
