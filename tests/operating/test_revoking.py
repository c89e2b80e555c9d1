"""What was obtained with a token ends with it, or with the share that allowed it."""

import concurrent.futures
import contextlib
import http.client
import json
import shutil
import struct
import subprocess
import time
import urllib.parse
from pathlib import Path

import pytest
from held_exports import hold_an_export
from restoring import restore_and_confirm

from harness import PATIENCE_S, Team, add_team, wait_until, write_records

# More than `cat` reads ahead, or than sockets hold.
LARGE = (b"x" * 9_999 + b"\n") * 12_000


def withdraw_unheard(cluster, method, path, body=None):
    """The withdrawal succeeds, although no worker answers."""
    assert cluster.request(method, path, body).status == 200


def token_path(cluster, team):
    [token] = cluster.json("team", "tokens", team)["tokens"]
    return f"/v1/teams/{team}/tokens/{token['token_id']}"


def addresses(team, job):
    """A shard's at a coordinator and at a worker, and that of some records."""
    signed = team.json("urls", job)["urls"][0]
    listing = json.loads(team.request("GET", f"/v1/jobs/{job}/segments").body)
    records = f"{listing['segments'][0]['holders'][0]}{listing['path']}?begin=0&end=1"
    return [signed, team.request("GET", signed).headers["location"], records]


def statuses(cluster, urls):
    return [cluster.request("HEAD", url, headers={}).status for url in urls]


@pytest.mark.sanitized
@pytest.mark.parametrize("end", ["revoke", "unshare", "team rm"])
def test_signed_addresses_end(cluster, name, end):
    owner, reader = add_team(cluster, f"{name}-a"), add_team(cluster, f"{name}-b")
    owner.run("dataset", "add", "text", "-", input=b"a\nb\n")
    job = owner.shuffle("text")
    owner.run("share", "job", job, reader.name)
    ending, lasting = addresses(reader, job), addresses(owner, job)
    assert statuses(cluster, ending) == [200] * 3
    commands = {
        "revoke": ("team", "revoke", reader.name, reader.token),
        "unshare": ("unshare", "job", job, reader.name),
        "team rm": ("team", "rm", reader.name),
    }
    cluster.run(*commands[end])
    wait_until(lambda: statuses(cluster, ending) == [403] * 3, "the addresses are refused")
    assert statuses(cluster, lasting) == [200] * 3
    if end == "unshare":
        owner.run("share", "job", job, reader.name)
        assert statuses(cluster, addresses(reader, job)) == [200] * 3
        assert statuses(cluster, ending) == [403] * 3


def works(cluster, token):
    return Team(cluster, "", token).request("GET", "/v1/datasets").status == 200


def test_read_only_tokens_end_with_their_maker_unless_kept(cluster, name):
    first = add_team(cluster, name)
    second = Team(cluster, name, cluster.json("team", "token", name)["token"])
    ending, kept, unrelated = (
        maker.json("team", "token", name, "--read-only") for maker in (first, second, cluster)
    )
    assert "another of the team's" in second.fail(
        "team", "revoke", name, second.token, "--keep-made"
    )
    answer = first.json("team", "revoke", name, second.token, "--keep-made")
    assert answer["kept"] == [kept["token_id"]]
    answer = cluster.json("team", "revoke", name, first.token)
    assert answer["also_revoked"] == [ending["token_id"]]
    tokens = [first.token, second.token, ending["token"], kept["token"], unrelated["token"]]
    assert [works(cluster, token) for token in tokens] == [False, False, False, True, True]
    listed = {token["token_id"] for token in cluster.json("team", "tokens", name)["tokens"]}
    assert listed == {kept["token_id"], unrelated["token_id"]}


def test_a_token_expires_and_so_do_those_that_it_made(cluster, name):
    add_team(cluster, name)
    hour = cluster.json("team", "token", name, "--expire-after", "1h", "--label", "Ann's laptop")
    made = Team(cluster, name, hour["token"]).json("team", "token", name, "--read-only")
    assert (made["expires"], made["maker"]) == (hour["expires"], hour["token_id"])
    assert b"Ann's laptop" in cluster.run("team", "tokens", name)
    assert "one line" in cluster.fail("team", "token", name, "--label", "a\nb")
    brief = cluster.json("team", "token", name, "--expire-after", "1s")["token"]
    wait_until(lambda: not works(cluster, brief), "the token has expired")
    assert works(cluster, hour["token"])


def test_files_in_place_are_not_read_once_their_root_is_withdrawn(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    root = tmp_path / "root"
    write_records(root / "a.txt", [b"a\n", b"b\n"])
    owner, other = add_team(cluster, "owner"), add_team(cluster, "other")
    cluster.run("team", "set", "owner", "--root", root)
    owner.run("dataset", "add", "text", root / "a.txt", "--in-place")
    owner.run("share", "dataset", "text", "other")
    other.shuffle("owner/text")

    cluster.workers[0].pause()
    under_way = owner.json("submit", "text", "--seed", 2)["job"]
    withdraw_unheard(cluster, "PATCH", "/v1/teams/owner", {"roots": [f"{tmp_path}/elsewhere"]})
    assert "not under the roots of team owner" in owner.fail("wait", under_way)
    cluster.workers[0].resume()
    for team in (owner, other):
        refusal = team.fail("submit", "owner/text", "--seed", 3, "--wait")
        assert "not under the roots of team owner" in refusal

    cluster.run("team", "set", "owner", "--root", tmp_path)
    assert sorted(owner.run("cat", owner.shuffle("text", 3)).split()) == [b"a", b"b"]


def test_an_export_under_way_ends_with_its_root(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=1)
    hold_an_export(cluster, tmp_path)
    withdraw_unheard(cluster, "PATCH", "/v1/teams/a", {"roots": []})
    log = cluster.folder / "logs" / "coordinator-0.log"
    wait_until(lambda: "export_ended" in log.read_text(), "the export has ended")
    assert "not under the roots" in log.read_text()
    assert not (tmp_path / "out" / "_manifest.json").exists()


def test_a_command_of_an_older_version_gets_no_pass(cluster, name):
    cluster.run("dataset", "add", name, "-", input=b"a\nb\n")
    answer = cluster.request("GET", f"/v1/jobs/{cluster.shuffle(name, '--seed', 1)}/plan")
    assert answer.status == 400
    assert b"versions differ" in answer.body


def test_reads_that_are_under_way_end_and_others_go_on(cluster, name):
    team = add_team(cluster, name)
    trainer = Team(cluster, name, team.json("team", "token", name, "--read-only")["token"])
    team.run("dataset", "add", "large", "-", input=LARGE)
    job = team.shuffle("large")
    urls = addresses(trainer, job)
    shard = urllib.parse.urlsplit(urls[1])
    connection = http.client.HTTPConnection(shard.netloc)
    connection.request("GET", shard.path)
    download = connection.getresponse()
    with trainer.start("cat", job) as ending, team.start("cat", job) as lasting:
        assert ending.stdout.read(1) == lasting.stdout.read(1) == download.read(1) == b"x"
        team.run("team", "revoke", name, trainer.token)
        wait_until(lambda: statuses(cluster, urls) == [403] * 3, "the addresses are refused")
        # Slowly, so that every worker's lease runs out first.
        for stream in (download, ending.stdout):
            size = 1
            while piece := stream.read(100_000):
                size += len(piece)
                time.sleep(0.02 if stream is download else 0.004)
            assert size < len(LARGE)
        assert "revoked" in ending.stderr.read().decode()
        same = lasting.stdout.read() == LARGE[1:]
        assert same
    assert (ending.returncode, lasting.returncode) == (1, 0)
    team.run("rm", job)
    team.run("dataset", "rm", "large")


@pytest.mark.parametrize("end", ["rm", "rm, for the administrator", "no coordinator"])
def test_a_download_lasts_only_while_a_coordinator_confirms_it(start_cluster, end):
    cluster = start_cluster(workers=1)
    team = add_team(cluster, "a")
    team.run("dataset", "add", "large", "-", input=LARGE[:30_000_000])
    job = team.shuffle("large")
    shard = urllib.parse.urlsplit(addresses(cluster if "admin" in end else team, job)[1])
    connection = http.client.HTTPConnection(shard.netloc)
    connection.request("GET", shard.path)
    ports = f":{shard.port:04X} 0100007F:{connection.sock.getsockname()[1]:04X} "
    download = connection.getresponse()
    assert download.read(1) == b"x"

    if end == "no coordinator":
        for coordinator in cluster.coordinators:
            coordinator.pause()
    else:
        team.run("rm", job)
    # The reader stalls, so only the worker's end of the socket can tell. A line's absence could
    # not, since the table skips lines while other sockets come and go.
    closing = ports + "04"  # FIN_WAIT1
    wait_until(lambda: closing in Path("/proc/net/tcp").read_text(), "the worker hangs up")
    with pytest.raises(http.client.IncompleteRead):
        download.read()


def test_a_worker_that_cannot_ask_serves_no_address(start_cluster):
    cluster = start_cluster(workers=1)
    team = add_team(cluster, "a")
    team.run("dataset", "add", "text", "-", input=b"a\nb\n")
    urls = addresses(team, team.shuffle("text"))[1:]
    assert statuses(cluster, urls) == [200] * 2
    cluster.workers[0].pause()
    withdraw_unheard(cluster, "DELETE", token_path(cluster, "a"))
    time.sleep(2)
    for coordinator in cluster.coordinators:
        coordinator.kill()
    cluster.workers[0].resume()
    assert statuses(cluster, urls) == [503] * 2
    cluster.up()
    assert statuses(cluster, urls) == [403] * 2


def test_a_restore_brings_no_revoked_token_back(start_cluster, tmp_path):
    """The one worker that is left at the restore joined after the revocations."""
    cluster = start_cluster(workers=1)
    kept, revoked, removed = (add_team(cluster, name) for name in ("kept", "revoked", "removed"))
    made = Team(
        cluster, "revoked", revoked.json("team", "token", "revoked", "--read-only")["token"]
    )
    cluster.run("backup", tmp_path / "backup.json")
    cluster.run("team", "revoke", "revoked", revoked.token)
    cluster.run("team", "rm", "removed")
    assert cluster.workers[0].marks() == 4
    cluster.flags = ["--workers=2"]
    cluster.up()
    wait_until(lambda: cluster.workers[1].marks() == 4, "the new worker is told")
    cluster.down()
    for process in [cluster.workers[0], *cluster.etcd]:
        shutil.rmtree(process.dir)
    cluster.up()

    restore_and_confirm(cluster, tmp_path / "backup.json")
    teams = (kept, revoked, made, removed)
    assert [team.request("GET", "/v1/jobs").status for team in teams] == [200, 401, 401, 401]
    assert len(cluster.json("team", "tokens", "revoked")["tokens"]) == 1  # The confirmation's.


def share_and_back_up(cluster, backup):
    """A dataset and its job are shared with four teams, and each of those has two roots."""
    cluster.run("dataset", "add", "text", "-", input=b"one\n")
    job = cluster.shuffle("text", "--seed", 1)
    for team in ("kept", "ended", "again", "removed"):
        cluster.run("team", "add", team, "--root", "/kept", "--root", "/other")
        for method in ("PUT",) if team != "again" else ("PUT", "DELETE", "PUT"):
            set_shares(cluster, method, job, team)
    for roots in (["/kept"], ["/kept", "/other"]):
        cluster.run("team", "set", "again", *(f"--root={root}" for root in roots))
    cluster.run("backup", backup)
    return job


def set_shares(cluster, method, job, team):
    for path in ("datasets/text", f"jobs/{job}"):
        assert cluster.request(method, f"/v1/{path}/shares/{team}").status == 200


def withdraw(cluster, job):
    cluster.run("team", "rm", "removed")
    cluster.run("team", "set", "ended", "--root=/kept")
    set_shares(cluster, "DELETE", job, "ended")


def grants(cluster, job):
    dataset = json.loads(cluster.request("GET", "/v1/datasets/text").body)
    roots = {team["name"]: team["roots"] for team in cluster.json("team", "list")["teams"]}
    return dataset["shared_with"], cluster.json("status", job)["shared_with"], roots


BOTH = ["/kept", "/other"]
LEFT = ["again", "kept"]
AFTER_WITHDRAWING = (LEFT, LEFT, {"kept": BOTH, "again": BOTH, "ended": ["/kept"], "removed": []})


def lose_metadata(cluster):
    cluster.down()
    for member in cluster.etcd:
        shutil.rmtree(member.dir)


def test_a_restore_brings_no_withdrawn_share_or_root_back(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    job = share_and_back_up(cluster, tmp_path / "backup.json")
    withdraw(cluster, job)
    lose_metadata(cluster)
    cluster.up()
    restore_and_confirm(cluster, tmp_path / "backup.json")
    assert grants(cluster, job) == AFTER_WITHDRAWING


def test_a_restore_brings_back_no_share_of_what_was_removed(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    job = share_and_back_up(cluster, tmp_path / "backup.json")
    cluster.run("rm", job)
    cluster.run("dataset", "rm", "text")
    cluster.run("team", "rm", "removed")
    lose_metadata(cluster)
    cluster.up()
    restore_and_confirm(cluster, tmp_path / "backup.json")
    assert json.loads(cluster.request("GET", "/v1/datasets/text").body)["shared_with"] == []
    assert listed_jobs(cluster) == set()


@pytest.mark.parametrize("kind", ["dataset", "job"])
def test_a_removal_tells_the_workers_before_it_answers(start_cluster, tmp_path, kind):
    cluster = start_cluster(workers=1)
    job = share_and_back_up(cluster, tmp_path / "backup.json")
    cluster.run(*(("rm", job) if kind == "job" else ("dataset", "rm", "text")))
    for coordinator in cluster.coordinators:
        coordinator.kill()
    lose_metadata(cluster)
    cluster.up()
    restore_and_confirm(cluster, tmp_path / "backup.json")
    assert (listed_jobs(cluster) == set()) if kind == "job" else (grants(cluster, job)[0] == [])


def test_a_backup_counts_the_machines_at_a_coordinator_that_is_starting(start_cluster):
    cluster = start_cluster(workers=1, coordinators=1)
    cluster.run("dataset", "add", "text", "-", input=b"one\n")
    url = f"http://{cluster.coordinators[0].address}/v1/backup"

    def count_machines():
        deadline = time.monotonic() + PATIENCE_S
        while time.monotonic() < deadline:  # No pause, so as to be its first request.
            with contextlib.suppress(OSError, http.client.HTTPException):
                if (response := cluster.request("GET", url)).status == 200:
                    return json.loads(response.body)["machines"]
        return None

    for _ in range(5):
        cluster.coordinators[0].kill()
        with concurrent.futures.ThreadPoolExecutor(4) as pool:
            counts = [pool.submit(count_machines) for _ in range(4)]
            cluster.up()
        assert all(count.result() in (0, 1) for count in counts)


def remove_a_job_after_a_backup(cluster, backup):
    """Returns the jobs that stay, and the signed addresses of the one between them."""
    cluster.run("dataset", "add", "text", "-", input=b"one\n")
    first, removed, last = [cluster.shuffle("text", "--seed", seed) for seed in range(3)]
    signed = cluster.json("urls", removed)["urls"]
    cluster.run("backup", backup)
    cluster.run("rm", removed)
    return {first, last}, signed


def listed_jobs(cluster):
    return {job["job"] for job in cluster.json("jobs")["jobs"]}


def finished_ids(worker):
    path = worker.dir / "finished"
    ranges = struct.iter_unpack("<QQ", path.read_bytes()[:-4]) if path.exists() else []
    return {f"{number:016x}" for begin, end in ranges for number in range(begin, end)}


def test_a_restore_brings_back_no_removed_job(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    kept, signed = remove_a_job_after_a_backup(cluster, tmp_path / "backup.json")
    wait_until(lambda: finished_ids(cluster.workers[0]), "the worker knows")
    lose_metadata(cluster)
    cluster.up()
    restore_and_confirm(cluster, tmp_path / "backup.json")
    assert statuses(cluster, signed)[0] in (403, 404)
    assert listed_jobs(cluster) == kept
    assert cluster.run("cat", cluster.shuffle("text", "--seed", 1)) == b"one\n"


def test_a_restore_removes_many_jobs_in_several_steps(start_cluster, tmp_path):
    cluster, path = start_cluster(workers=1), tmp_path / "backup.json"
    cluster.run("dataset", "add", "text", "-", input=b"one\n")

    def submit(seed):
        body = {"datasets": ["text"], "seed": seed}
        return json.loads(cluster.request("POST", "/v1/jobs?wait=60", body).body)["job"]

    def remove(job):
        return cluster.request("DELETE", f"/v1/jobs/{job}").status

    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        kept, *removed = pool.map(submit, range(1200))
        cluster.run("backup", path)
        assert set(pool.map(remove, removed)) == {200}
    wait_until(lambda: finished_ids(cluster.workers[0]) >= set(removed), "the worker knows")
    lose_metadata(cluster)
    cluster.up()

    backup = json.loads(path.read_text())
    entries = backup["entries"]
    for at in range(0, len(entries), 100):
        body = {"sha256": backup["sha256"], "entries": entries[at : at + 100], "machines": 1}
        body |= {"first": at == 0, "last": at + 100 >= len(entries)}
        answer = json.loads(cluster.request("POST", "/v1/restore", body).body)
    assert answer.get("again")
    assert cluster.request("POST", "/v1/teams", {"name": "early"}).status == 503
    for at in range(0, len(entries), 100):  # Late steps bring back none of those just removed.
        late = {"sha256": backup["sha256"], "entries": entries[at : at + 100], "first": False}
        assert cluster.request("POST", "/v1/restore", late).status == 200
    assert cluster.json("jobs")["total"] < 1200
    restore_and_confirm(cluster, path)
    assert listed_jobs(cluster) == {kept}
    cluster.run("team", "add", "late")


def test_repeated_steps_of_a_restore_bring_back_no_removed_job(start_cluster, tmp_path):
    cluster, path = start_cluster(workers=1), tmp_path / "backup.json"
    kept, _ = remove_a_job_after_a_backup(cluster, path)
    wait_until(lambda: finished_ids(cluster.workers[0]), "the worker knows")
    backup = json.loads(path.read_text())
    entries = backup["entries"]
    records = [key for key, _ in entries].index(f"catalog/job/admin/{min(kept)}")
    lose_metadata(cluster)
    cluster.up()

    def send(entries, **fields):
        body = {"sha256": backup["sha256"], "entries": entries, "first": False} | fields
        return cluster.request("POST", "/v1/restore", body).status

    wait_until(lambda: send(entries[:records], first=True) == 200, "the restore has begun")
    wait_until(lambda: send(entries[records:], last=True) == 200, "the restore ends")
    assert listed_jobs(cluster) == kept
    assert send(entries[records:]) == send(entries[records:], last=True) == 200
    assert listed_jobs(cluster) == kept


def test_a_restore_brings_back_no_epoch_beyond_keep_last(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    cluster.run("dataset", "add", "text", "-", input=b"one\n")
    other = cluster.shuffle("text", "--seed", 2)
    old = cluster.shuffle("text", "--seed", 1, "--keep-last", 1)
    cluster.run("backup", tmp_path / "backup.json")
    cluster.shuffle("text", "--seed", 1, "--keep-last", 1, "--epoch", 1)
    wait_until(lambda: finished_ids(cluster.workers[0]) == {old}, "the worker knows")
    lose_metadata(cluster)
    cluster.up()
    restore_and_confirm(cluster, tmp_path / "backup.json")
    assert listed_jobs(cluster) == {other}


def test_a_removal_counts_once_an_undamaged_list_has_it(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    kept, _ = remove_a_job_after_a_backup(cluster, tmp_path / "backup.json")
    [removed] = wait_until(lambda: finished_ids(cluster.workers[0]), "the worker knows")
    lose_metadata(cluster)
    path = cluster.workers[0].dir / "finished"
    sound = path.read_bytes()
    path.write_bytes(struct.pack("<QQ", 0, 2**64 - 1) + sound[16:])
    cluster.up()
    restore_and_confirm(cluster, tmp_path / "backup.json")
    assert listed_jobs(cluster) == kept | {removed}
    cluster.workers[0].kill()
    path.write_bytes(sound)
    cluster.up()
    wait_until(lambda: listed_jobs(cluster) == kept, "the job is removed again")


@pytest.mark.parametrize("later_folders", [1, 2])
def test_without_a_restore_a_removal_counts_only_if_most_machines_know_it(
    start_cluster, tmp_path, later_folders
):
    """The folders go back to their copies, as after an upgrade that is given up, but for some."""
    cluster = start_cluster(coordinators=1)
    cluster.run("dataset", "add", "text", "-", input=b"one\n")
    job = cluster.shuffle("text", "--seed", 1)
    cluster.down()
    going_back = [*cluster.etcd, *cluster.workers[later_folders:]]
    for process in going_back:
        subprocess.run(["cp", "-a", "--sparse=always", process.dir, tmp_path], check=True)
    cluster.up()
    cluster.run("rm", job)
    wait_until(lambda: all(map(finished_ids, cluster.workers)), "the workers know")
    cluster.down()
    for process in going_back:
        shutil.rmtree(process.dir)
        (tmp_path / process.dir.name).rename(process.dir)
    cluster.up()
    if later_folders == 2:
        wait_until(lambda: not listed_jobs(cluster), "the job is removed again")
        return
    # The chore that would remove the job is the one that tells the workers of an expiry.
    for seed in 2, 3:
        other = cluster.shuffle("text", "--seed", seed, "--expire-after=1s")
        wait_until(lambda: other in finished_ids(cluster.workers[0]), "the worker has been asked")  # noqa: B023
    assert cluster.run("cat", job) == b"one\n"


def test_tokens_that_were_kept_past_their_maker_work_after_a_restore(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    maker = add_team(cluster, "team")
    made = Team(cluster, "team", maker.json("team", "token", "team", "--read-only")["token"])
    cluster.run("backup", tmp_path / "backup.json")
    cluster.run("team", "revoke", "team", maker.token, "--keep-made")
    lose_metadata(cluster)
    cluster.up()
    restore_and_confirm(cluster, tmp_path / "backup.json")
    assert [team.request("GET", "/v1/jobs").status for team in (maker, made)] == [401, 200]


def test_a_list_of_revocations_may_outgrow_a_workers_memory(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, memory="32MB", coordinators=1)
    team = add_team(cluster, "team")

    for turn in range(8):
        change = {"roots": [f"/{turn}/{number}" for number in range(4000)]}
        assert cluster.request("PATCH", "/v1/teams/team", change).status == 200
    cluster.run("team", "set", "team", "--no-roots")
    cluster.run("backup", tmp_path / "backup.json")
    cluster.run("team", "revoke", "team", team.token)
    revoked = cluster.workers[0].dir / "revoked"
    wait_until(lambda: revoked.stat().st_size == 32_001 * 64, "the worker has them all")
    lose_metadata(cluster)
    cluster.up()
    restore_and_confirm(cluster, tmp_path / "backup.json")
    assert team.request("GET", "/v1/jobs").status == 401


def test_a_withdrawal_that_only_a_late_worker_knows_takes_effect(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    job = share_and_back_up(cluster, tmp_path / "backup.json")
    withdraw(cluster, job)
    lose_metadata(cluster)
    revoked = cluster.workers[0].dir / "revoked"
    aside = revoked.rename(tmp_path / "aside")
    cluster.up()
    restore_and_confirm(cluster, tmp_path / "backup.json")
    assert "ended" in grants(cluster, job)[0]
    cluster.down()
    aside.rename(revoked)
    cluster.up()
    wait_until(lambda: grants(cluster, job) == AFTER_WITHDRAWING, "the worker's list is heard")


def test_a_team_sees_nothing_of_an_unfinished_restore(start_cluster, tmp_path):
    cluster, path = start_cluster(workers=1), tmp_path / "backup.json"
    team = add_team(cluster, "a")
    team.run("dataset", "add", "text", "-", input=b"one\n")
    job = team.shuffle("text")
    cluster.run("backup", path)
    team.run("rm", job)
    lose_metadata(cluster)
    cluster.up()
    backup = json.loads(path.read_text())
    body = {"sha256": backup["sha256"], "entries": backup["entries"]}
    wait_until(lambda: cluster.request("POST", "/v1/restore", body).status == 200, "it has begun")
    assert team.request("GET", f"/v1/jobs/{job}").status == 503
    restore_and_confirm(cluster, path)
    assert team.request("GET", f"/v1/jobs/{job}").status == 404


def test_a_job_that_was_cancelled_does_not_run_after_a_restore(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    cluster.run("dataset", "add", "text", "-", input=b"one\n")
    cluster.run("drain", cluster.workers[0].name)  # So that the job stays queued.
    job = cluster.json("submit", "text", "--seed=1")["job"]
    cluster.run("backup", tmp_path / "backup.json")
    cluster.run("cancel", job)
    for coordinator in cluster.coordinators:
        coordinator.kill()
    lose_metadata(cluster)
    cluster.up()
    restore_and_confirm(cluster, tmp_path / "backup.json")
    assert listed_jobs(cluster) == set()
