"""The lists of tokens show those that work, and a token that is kept goes on working."""

from restoring import lose_metadata, lose_metadata_while_off, restore_and_confirm

from harness import Team, add_team, wait_until


def make_token(cluster, maker, *flags):
    return Team(cluster, "a", maker.json("team", "token", "a", *flags)["token"])


def by_label(listing):
    return {token["label"]: token for token in listing["tokens"]}


def test_a_kept_token_outlasts_its_maker_but_not_its_keeper(start_cluster):
    cluster = start_cluster(workers=1, coordinators=1)
    lasting = add_team(cluster, "a")
    brief = make_token(cluster, cluster, "--expire-after=2h", "--label=brief")
    for keeper, label in (lasting, "kept"), (brief, "kept briefly"):
        maker = make_token(cluster, cluster, "--expire-after=1h")
        make_token(cluster, maker, "--read-only", "--label", label)
        keeper.run("team", "revoke", "a", maker.token, "--keep-made")
    tokens = by_label(cluster.json("team", "tokens", "a"))
    assert "expires" not in tokens["kept"]
    assert tokens["kept briefly"]["expires"] == tokens["brief"]["expires"]


def test_a_token_that_has_expired_with_its_maker_is_not_revived_by_keeping_it(start_cluster):
    cluster = start_cluster(workers=1, coordinators=1)
    lasting = add_team(cluster, "a")
    guest = make_token(cluster, cluster, "--expire-after=10s")
    made = make_token(cluster, guest, "--read-only")
    wait_until(lambda: made.request("GET", "/v1/jobs").status == 401, "it has expired")
    lasting.run("team", "revoke", "a", guest.token, "--keep-made")
    assert made.request("GET", "/v1/jobs").status == 401


def test_a_restore_gives_a_kept_token_no_more_time_than_it_had(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=1)
    keepers = {"kept": add_team(cluster, "a")}
    keepers["kept briefly"] = make_token(cluster, cluster, "--expire-after=2h", "--label=brief")
    makers = {label: make_token(cluster, cluster, "--expire-after=1h") for label in keepers}
    for label, maker in makers.items():
        make_token(cluster, maker, "--read-only", "--label", label)
    cluster.run("backup", tmp_path / "backup")
    for label, keeper in keepers.items():
        keeper.run("team", "revoke", "a", makers[label].token, "--keep-made")
    lose_metadata(cluster)
    restore_and_confirm(cluster, tmp_path / "backup")
    tokens = by_label(cluster.json("team", "tokens", "a"))
    assert "expires" not in tokens["kept"]
    assert tokens["kept briefly"]["expires"] <= tokens["brief"]["expires"]


def test_the_review_has_a_kept_token_that_only_late_workers_remember(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=1)
    maker = add_team(cluster, "a")
    kept = make_token(cluster, maker, "--read-only", "--label=kept")
    cluster.run("backup", tmp_path / "backup")
    cluster.run("team", "revoke", "a", maker.token, "--keep-made")
    wait_until(lambda: cluster.workers[0].marks() == 3, "the worker has recorded it")
    lose_metadata_while_off(cluster, cluster.workers)
    cluster.run("restore", tmp_path / "backup")
    cluster.workers[0].resume()
    cluster.up()
    assert set(by_label(cluster.json("team", "confirm", "a", "--dry-run"))) == {"kept"}
    cluster.run("team", "revoke", "a", kept.token)
    cluster.run("team", "confirm", "a", "--keep-access")
    assert kept.request("GET", "/v1/jobs").status == 401


def test_a_token_of_an_earlier_secret_is_not_listed(start_cluster):
    cluster = start_cluster(workers=1, coordinators=1)
    add_team(cluster, "a")
    cluster.down()
    (cluster.folder / "secret").write_text("another secret of enough bytes")
    cluster.up()
    make_token(cluster, cluster, "--label=new")
    assert set(by_label(cluster.json("team", "tokens", "a"))) == {"new"}


def test_a_label_does_not_steer_the_administrators_terminal(start_cluster):
    cluster = start_cluster(workers=1, coordinators=1)
    make_token(cluster, add_team(cluster, "a"), "--read-only", "--label", "\u00a9\u009b2K")
    assert "\u00a9?2K" in cluster.run("team", "tokens", "a").decode()
