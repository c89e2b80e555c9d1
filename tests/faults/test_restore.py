"""What `backup` writes can be restored, however far healing has moved the data since."""

import hashlib
import http.server
import json
import os
import shutil
import threading
import time

from answers import healing
from epochs import commit, make_records
from open_bugs import within
from restoring import (
    drained,
    lose_metadata,
    lose_metadata_while_the_last_worker_is_off,
    restore_and_confirm,
)
from small_jobs import add

import reference
from harness import Eshuf, Team, logged, wait_until, write_records


def test_data_is_found_on_other_workers_than_the_backup_knows(start_cluster, tmp_path):
    cluster = start_cluster(workers=3)
    records = make_records(30_000)
    epoch = commit(cluster, tmp_path / "in", "data", records)
    cluster.run("dataset", "add", "parts", "-", "--part=0/2", input=b"".join(records[:20_000]))
    cluster.run("backup", tmp_path / "backup.json")

    cluster.flags = ["--workers=6"]
    cluster.up()
    old = cluster.workers[:3]
    for worker in old:
        cluster.run("drain", worker.name)
    for worker in old:
        cluster.run("drain", worker.name, "--wait")
    cluster.down()
    for process in old + cluster.etcd:
        shutil.rmtree(process.dir)
    cluster.up()
    cluster.run("restore", tmp_path / "backup.json")

    assert cluster.run("cat", epoch.job) == b"".join(epoch.shards)
    expected = b"".join(reference.shuffle(records, 8))
    assert cluster.run("cat", cluster.shuffle("data", "--seed=8")) == expected
    cluster.run("dataset", "add", "parts", "-", "--part=1/2", input=b"".join(records[20_000:]))
    assert cluster.run("cat", cluster.shuffle("parts", "--seed=8")) == expected
    logs = "".join(path.read_text() for path in cluster.folder.glob("logs/coordinator-*"))
    assert "document_found" in logs
    assert "rebuild_begun" not in logs


def step(cluster, backup, entries, **fields):
    return cluster.request(
        "POST", "/v1/restore", {"sha256": backup["sha256"], "entries": entries} | fields
    )


def test_a_machine_that_is_off_during_a_restore_is_still_counted(start_cluster, tmp_path):
    cluster = start_cluster(workers=3)
    cluster.run("dataset", "add", "first", "-", input=b"a\n")
    cluster.run("backup", tmp_path / "backup.json")
    lose_metadata_while_the_last_worker_is_off(cluster)
    cluster.run("restore", tmp_path / "backup.json")
    for coordinator in cluster.coordinators:
        listed = cluster.request("GET", f"http://{coordinator.address}/v1/workers").body
        assert [worker["live"] for worker in json.loads(listed)["workers"]] == [True, True, False]
    assert cluster.attempt("health").returncode != 0


def test_a_restore_keeps_the_latest_drains(start_cluster, tmp_path):
    cluster = start_cluster(workers=4)
    cluster.run("drain", "worker-1")
    cluster.run("backup", tmp_path / "backup.json")
    changes = {1: "undrain", 0: "drain undrain", 2: "drain undrain drain", 3: "drain drain"}
    for index, commands in changes.items():
        for command in commands.split():
            cluster.run(command, f"worker-{index}")
    wait_until(lambda: all(worker.marks() == 8 for worker in cluster.workers), "the workers know")
    lose_metadata_while_the_last_worker_is_off(cluster)
    cluster.run("restore", tmp_path / "backup.json")
    cluster.workers[-1].resume()

    def draining():
        return [worker["draining"] for worker in cluster.json("workers")["workers"]]

    wait_until(lambda: draining() == [False, False, True, True], "both are shown as drained")


def test_a_restore_keeps_a_drain_that_was_given_after_the_loss(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    cluster.run("backup", tmp_path / "backup.json")
    for command in "drain", "undrain":
        cluster.run(command, "worker-0")
    wait_until(lambda: cluster.workers[0].marks() == 2, "the worker knows")
    lose_metadata(cluster)
    cluster.run("drain", "worker-0")
    cluster.run("restore", tmp_path / "backup.json")
    assert cluster.workers[0].marks() == 3
    wait_until(lambda: cluster.json("workers")["workers"][0]["draining"], "it is shown as drained")


def test_a_worker_that_is_newer_than_the_backup_and_off_stays_drained(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    cluster.run("backup", tmp_path / "backup.json")
    cluster.flags = ["--workers=2"]
    cluster.up()
    cluster.run("drain", "worker-1", "--wait")
    wait_until(lambda: cluster.workers[0].marks() == 1, "the other worker knows")
    lose_metadata_while_the_last_worker_is_off(cluster)
    cluster.run("restore", tmp_path / "backup.json")
    cluster.workers[-1].resume()
    wait_until(lambda: drained(cluster) == ["worker-1"], "it is shown as drained")


def test_a_backup_of_0_2_0_brings_back_no_drain_that_has_ended(start_cluster, tmp_path):
    cluster, path = start_cluster(workers=2), tmp_path / "backup.json"
    cluster.run("backup", path)
    backup = json.loads(path.read_text())
    backup["entries"] += [[f"catalog/board/draining/worker-{index}", ""] for index in range(2)]
    text = json.dumps(backup["entries"], separators=(",", ":"))
    path.write_text(json.dumps(backup | {"sha256": hashlib.sha256(text.encode()).hexdigest()}))
    cluster.run("undrain", "worker-0")
    wait_until(lambda: cluster.workers[0].marks() == 2, "the worker knows a drain and its end")
    lose_metadata(cluster)
    cluster.run("restore", path)
    wait_until(lambda: drained(cluster) == ["worker-1"], "only the other is shown as drained")


def test_a_part_is_found_in_the_dataset_that_it_became(start_cluster, tmp_path):
    cluster = start_cluster(workers=3)
    records = make_records(3000)
    parts = [b"".join(records[begin : begin + 1000]) for begin in range(0, 3000, 1000)]
    cluster.run("dataset", "add", "data", "-", "--part=1/3", input=parts[1])
    [document] = {path.name for path in cluster.folder.glob("worker-*/blobs/*/d-*")}
    cluster.run("backup", tmp_path / "backup.json")
    for index in (0, 2):
        cluster.run("dataset", "add", "data", "-", f"--part={index}/3", input=parts[index])
    cluster.down()
    for path in cluster.folder.glob(f"*/blobs/*/{document}"):  # On the coordinators' shelves too.
        path.unlink()
    lose_metadata(cluster)
    cluster.run("restore", tmp_path / "backup.json")

    wait_until(lambda: logged(cluster.folder, "document_found"), "the part is found")
    for index in (0, 2):
        cluster.run("dataset", "add", "data", "-", f"--part={index}/3", input=parts[index])
    job = cluster.shuffle("data", "--seed=8")
    assert cluster.run("cat", job) == b"".join(reference.shuffle(records, 8))


def test_the_widest_table_is_restored_and_so_is_the_rest(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    header = b",".join(b"gene_%010d" % column for column in range(28_000)) + b"\n"
    table = write_records(tmp_path / "wide.csv", [header, b",".join([b"1"] * 28_000) + b"\n"])
    team = Team(cluster, "genes", cluster.json("team", "add", "genes")["token"])
    team.run("dataset", "add", "wide", table)
    cluster.run("backup", tmp_path / "backup.json")
    backup = json.loads((tmp_path / "backup.json").read_text())
    assert max(len(value) for _, value in backup["entries"]) > 2**20
    lose_metadata(cluster)
    restore_and_confirm(cluster, tmp_path / "backup.json")
    assert team.run("cat", team.shuffle("wide")) == table.read_bytes()


def test_backups_after_a_restore_into_a_cleared_cluster_can_be_restored(start_cluster, tmp_path):
    cluster, path = start_cluster(workers=1, coordinators=1), tmp_path / "backup.json"
    cluster.run("dataset", "add", "data", "-", input=b"old\n")
    cluster.run("backup", path)
    cluster.run("dataset", "rm", "data")
    wait_until(lambda: cluster.attempt("restore", path).returncode == 0, "it counts as empty")
    cluster.run("dataset", "rm", "data")
    cluster.run("dataset", "add", "data", "-", input=b"new\n")
    cluster.run("backup", path)

    # 0.2.0 wrote such an issuer twice.
    entries = json.loads(path.read_text())["entries"]
    assert len(dict(entries)) == len(entries)
    entries.append(entries[-1])
    checksum = hashlib.sha256(json.dumps(entries, separators=(",", ":")).encode()).hexdigest()
    path.write_text(json.dumps({"eshuf_backup": 1, "sha256": checksum, "entries": entries}))
    lose_metadata(cluster)
    cluster.run("restore", path)
    assert cluster.run("cat", cluster.shuffle("data", "--seed=1")) == b"new\n"


def test_nothing_changes_during_a_restore_which_can_be_repeated(start_cluster, tmp_path):
    cluster, path = start_cluster(workers=1), tmp_path / "backup.json"
    cluster.run("dataset", "add", "data", "-", input=b"a\n")
    job = cluster.shuffle("data", "--seed=1")
    cluster.run("backup", path)
    backup = json.loads(path.read_text())
    lose_metadata(cluster)

    assert step(cluster, backup, backup["entries"][-1:], first=False, last=True).status == 409
    assert step(cluster, backup, backup["entries"][:-1]).status == 200
    for method, target, body in [
        ("DELETE", "/v1/datasets/data", None),
        ("DELETE", f"/v1/jobs/{job}", None),
        ("POST", "/v1/jobs", {"datasets": ["data"], "seed": 2}),
        ("POST", "/v1/teams", {"name": "new"}),
    ]:
        response = cluster.request(method, target, body)
        assert (response.status, b"eshuf restore" in response.body) == (503, True)
    assert "unfinished" in cluster.fail("backup", tmp_path / "half.json")
    assert step(cluster, backup | {"sha256": "other"}, []).status == 409

    cluster.run("restore", path)
    cluster.run("rm", job)
    assert "already" in cluster.attempt("restore", path).stderr
    cluster.run("restore", path)
    assert cluster.json("jobs")["jobs"] == []
    assert cluster.run("cat", cluster.shuffle("data", "--seed=2")) == b"a\n"


def test_health_fails_while_there_are_orphans(start_cluster, tmp_path):
    def is_healthy():
        return cluster.attempt("health").returncode == 0

    def restore(backup):
        lose_metadata(cluster)
        cluster.run("restore", tmp_path / backup)

    cluster = start_cluster()
    for name in "older", "newer":
        cluster.run("dataset", "add", name, "-", input=b"a\n")
        cluster.run("backup", tmp_path / name)
    restore("older")
    wait_until(lambda: b"newest backup" in cluster.attempt("health").stdout, "health asks for it")
    assert not within(60, is_healthy)
    assert b"--remove" not in cluster.attempt("health").stdout
    assert b"newest backup" in cluster.run("orphans")

    restore("newer")
    wait_until(is_healthy, "the newer backup has explained all data")
    restore("older")
    wait_until(lambda: b"newest backup" in cluster.attempt("health").stdout, "health asks again")
    assert not is_healthy()
    cluster.run("orphans", "--remove")
    wait_until(is_healthy, "the orphans are given up")


def test_a_read_names_the_cause_when_only_a_backup_and_a_source_are_left(start_cluster, tmp_path):
    def is_told():
        read = cluster.attempt("cat", job, "--patience=1")
        assert (read.returncode, read.stdout) == (1, b"")
        return "remove the dataset, add it again" in read.stderr

    cluster, file = start_cluster(), write_records(tmp_path / "a.txt", make_records(1000))
    cluster.run("dataset", "add", "cached", file, "--cache")
    epoch = cluster.run("cat", job := cluster.shuffle("cached", "--seed=1"))
    cluster.run("backup", tmp_path / "backup")
    cluster.down()
    for process in cluster.etcd + cluster.workers + cluster.coordinators:
        shutil.rmtree(process.dir)
    cluster.up()
    cluster.run("restore", tmp_path / "backup")
    wait_until(is_told, "the reader is told what to do")

    cluster.run("dataset", "rm", "cached")
    cluster.run("dataset", "add", "cached", file, "--cache")
    assert cluster.run("cat", cluster.shuffle("cached", "--seed=1")) == epoch


def test_lost_metadata_fails_health_and_replaces_no_backup(start_cluster, tmp_path):
    cluster, path = start_cluster(workers=1), tmp_path / "backup.json"
    cluster.run("dataset", "add", "data", "-", input=b"a\n")
    cluster.run("backup", path)
    good = path.read_bytes()
    lose_metadata(cluster)
    wait_until(lambda: b"does not know" in cluster.attempt("health").stdout, "health says so")
    assert "restore a backup first" in cluster.fail("backup", tmp_path / "new.json")
    cluster.run("restore", "--afresh")
    cluster.run("dataset", "add", "nightly", "-", input=b"b\n")
    assert "not replaced" in cluster.fail("backup", path)
    assert path.read_bytes() == good

    cluster.run("dataset", "rm", "nightly")
    wait_until(lambda: cluster.attempt("restore", path).returncode == 0, "it counts as empty")
    wait_until(lambda: cluster.attempt("health").returncode == 0, "the cluster is healthy")
    cluster.run("backup", path)


def test_lost_metadata_replaces_no_backup_that_has_only_teams(start_cluster, tmp_path):
    cluster, path = start_cluster(workers=1), tmp_path / "backup.json"
    cluster.run("team", "add", "gone")
    cluster.run("backup", path)
    cluster.run("team", "rm", "gone")
    team = Team(cluster, "team", cluster.json("team", "add", "team")["token"])
    cluster.run("backup", path)
    lose_metadata(cluster)
    assert "not replaced" in cluster.fail("backup", path)
    restore_and_confirm(cluster, path)
    team.run("jobs")
    cluster.run("backup", path)

    cluster.run("team", "add", "newer")
    cluster.run("backup", tmp_path / "newer.json")
    lose_metadata(cluster)
    restore_and_confirm(cluster, path)
    assert "not replaced" in cluster.fail("backup", tmp_path / "newer.json")


def test_a_drain_waits_while_the_metadata_is_lost(start_cluster, tmp_path):
    def waits_for():
        return healing(cluster).get("draining", {}).get("worker-0")

    cluster, path = start_cluster(workers=2), tmp_path / "backup.json"
    cluster.run("dataset", "add", "data", "-", input=b"a\n")
    cluster.run("backup", path)
    lose_metadata(cluster)
    cluster.run("drain", "worker-0")
    wait_until(lambda: "a restore" in (waits_for() or ""), "the drain says what it waits for")
    cluster.run("restore", path)
    cluster.run("drain", "worker-0", "--wait")


def test_a_backup_goes_to_a_local_file_or_fails(cluster, tmp_path):
    os.mkfifo(tmp_path / "pipe")
    for target in ("s3://bucket/nightly.json", "-", ".", "pipe"):
        assert "not a local file" in cluster.fail("backup", target, cwd=tmp_path)
    assert [path.name for path in tmp_path.iterdir()] == ["pipe"]
    (tmp_path / "link").symlink_to("elsewhere/file")
    write_records(tmp_path / "elsewhere/file", [])
    cluster.run("backup", tmp_path / "link")
    assert json.loads((tmp_path / "elsewhere/file").read_text())["eshuf_backup"] == 1


def test_a_backup_is_restored_from_a_pipe(start_cluster, tmp_path):
    cluster, path = start_cluster(workers=1, coordinators=1), tmp_path / "backup.json"
    cluster.run("dataset", "add", "data", "-", input=b"a\n")
    cluster.run("backup", path)
    lose_metadata(cluster)
    assert "damaged" in cluster.fail("restore", "/dev/stdin", input=path.read_bytes()[:-9])
    cluster.run("restore", "/dev/stdin", input=path.read_bytes())
    assert states(cluster) == {"data": "ready"}


def await_garbage_collection(cluster):
    cluster.run("dataset", "add", "other", "-", input=b"x\n")
    [other] = [x["id"] for x in cluster.json("dataset", "list")["datasets"] if x["name"] == "other"]
    cluster.run("dataset", "rm", "other")
    blobs = cluster.workers[0].dir / "blobs"
    wait_until(lambda: not (blobs / other).exists(), "the worker has collected its garbage")


def test_a_job_that_fails_after_an_old_backup_leaves_its_later_epoch(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    records = make_records(1000)
    source = write_records(tmp_path / "data.txt", records)
    cluster.run("dataset", "add", "data", source, "--in-place")
    cluster.run("drain", cluster.workers[0].name)  # So that the job stays queued.
    job = cluster.json("submit", "data", "--seed=1")["job"]
    cluster.run("backup", tmp_path / "monday.json")
    cluster.run("undrain", cluster.workers[0].name)
    cluster.run("wait", job)
    source.unlink()
    cluster.run("backup", tmp_path / "friday.json")

    lose_metadata(cluster)
    cluster.run("restore", tmp_path / "monday.json")
    cluster.run("undrain", cluster.workers[0].name)
    assert "stays until" in cluster.fail("wait", job)
    await_garbage_collection(cluster)
    lose_metadata(cluster)
    cluster.run("restore", tmp_path / "friday.json")
    assert cluster.run("cat", job) == b"".join(reference.shuffle(records, 1))


def test_an_old_backup_leaves_the_dataset_that_a_later_epoch_keeps(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    cluster.run("dataset", "add", "data", "-", input=b"a\nb\n")
    [dataset] = cluster.json("dataset", "list")["datasets"]
    cluster.run("backup", tmp_path / "monday.json")
    cluster.shuffle("data", "--seed=1")
    cluster.run("dataset", "rm", "data")
    lose_metadata(cluster)
    cluster.run("restore", tmp_path / "monday.json")
    await_garbage_collection(cluster)
    assert any((cluster.workers[0].dir / "blobs" / dataset["id"]).glob("block-*"))


def test_a_restore_keeps_a_dataset_whose_removal_was_lost(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    cluster.run("dataset", "add", "data", "-", input=b"a\n")
    job = cluster.shuffle("data", "--seed=1")
    cluster.down()
    for member in cluster.etcd:
        shutil.copytree(member.dir, tmp_path / "before" / member.dir.name)
    cluster.up()
    cluster.run("dataset", "rm", "data")
    cluster.down()
    for member in cluster.etcd:
        shutil.rmtree(member.dir)
        shutil.copytree(tmp_path / "before" / member.dir.name, member.dir)
    cluster.up()
    cluster.run("backup", tmp_path / "backup.json")
    lose_metadata(cluster)
    cluster.run("restore", tmp_path / "backup.json")
    cluster.run("dataset", "keep", "data")
    assert cluster.run("cat", cluster.shuffle("data", "--seed=2")) == cluster.run("cat", job)


def states(cluster):
    return {x["name"]: x["state"] for x in cluster.json("dataset", "list")["datasets"]}


def test_a_restore_gives_no_new_job_a_dataset_that_was_replaced(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    team = Team(cluster, "a", cluster.json("team", "add", "a")["token"])
    for name in "web", "wiki":
        team.run("dataset", "add", name, "-", input=b"old\n")
    job = team.shuffle("web")
    cluster.run("backup", tmp_path / "backup.json")
    team.run("dataset", "rm", "web")
    for coordinator in cluster.coordinators:
        coordinator.kill()
    lose_metadata(cluster)
    restore_and_confirm(cluster, tmp_path / "backup.json")

    assert states(team) == {"web": "withheld", "wiki": "ready"}
    for name, seed in ("web", 1), ("web", 2), ("w*", 2):
        assert "a/web is withheld" in team.fail("submit", name, "--seed", seed)
    assert b"withheld" in cluster.attempt("health").stdout
    assert team.run("cat", job) == b"old\n"
    assert "administrator" in team.fail("dataset", "keep", "web")
    team.run("dataset", "rm", "web")
    team.run("dataset", "add", "web", "-", input=b"new\n")
    assert team.run("cat", team.shuffle("web")) == b"new\n"
    wait_until(lambda: cluster.attempt("health").returncode == 0, "the cluster is healthy")


def test_a_kept_dataset_stays_so_until_it_is_removed_again(start_cluster, tmp_path):
    def state_after_restoring(backup):
        lose_metadata(cluster)
        cluster.run("restore", tmp_path / backup)
        return states(cluster)["data"]

    cluster = start_cluster(workers=1, coordinators=1)
    cluster.run("dataset", "add", "data", "-", input=b"a\n")
    cluster.shuffle("data", "--seed=1")
    cluster.run("backup", tmp_path / "monday.json")
    cluster.run("dataset", "rm", "data")
    assert state_after_restoring("monday.json") == "withheld"
    cluster.run("dataset", "keep", "data")
    cluster.run("backup", tmp_path / "tuesday.json")
    assert state_after_restoring("tuesday.json") == "ready"
    assert cluster.run("cat", cluster.shuffle("data", "--seed=2")) == b"a\n"
    assert state_after_restoring("monday.json") == "withheld"
    cluster.run("dataset", "rm", "data")
    assert state_after_restoring("tuesday.json") == "withheld"


def test_a_backup_may_take_longer_than_other_requests(cluster, tmp_path):
    """The server stands for a coordinator with some 400,000 keys."""
    body = cluster.request("GET", "/v1/backup").body

    class Slow(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            time.sleep(17)
            self.send_response(200)
            self.send_header("Content-Length", len(body))
            self.end_headers()
            self.wfile.write(body)

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Slow) as server:
        threading.Thread(target=server.serve_forever).start()
        command = Eshuf(ESHUF_URL=f"http://127.0.0.1:{server.server_port}", ESHUF_TOKEN="any")
        result = command.attempt("backup", tmp_path / "backup.json")
        server.shutdown()
    assert result.returncode == 0, result.stderr
    assert json.loads((tmp_path / "backup.json").read_text()) == json.loads(body)


def test_a_large_backup_comes_in_pages_that_show_one_moment(start_cluster, tmp_path):
    def page(name):
        return json.loads(cluster.request("GET", f"/v1/backup?page={name}").body)

    cluster, path = start_cluster(workers=1, coordinators=1), tmp_path / "backup.json"
    header = b",".join(b"gene_%010d" % column for column in range(28_000)) + b"\n"
    table = write_records(tmp_path / "wide.csv", [header, b",".join([b"1"] * 28_000) + b"\n"])
    for number in range(20):
        cluster.run("dataset", "add", f"wide-{number}", table)
    cluster.run("backup", path)
    backup = json.loads(path.read_text())
    whole = json.loads(cluster.request("GET", "/v1/backup").body)
    keys = [key for key, _ in backup["entries"]]
    assert [key for key, _ in whole["entries"]] == keys

    pages = [page("first")]
    cluster.run("dataset", "add", "later", "-", input=b"a\n")
    while "next" in pages[-1]:
        pages.append(page(pages[-1]["next"]))
    assert len(pages) > 2
    assert [key for one in pages for key, _ in one["entries"]] == keys
    (tmp_path / "page.json").write_text(json.dumps(pages[-1]))
    assert "no backup" in cluster.fail("restore", tmp_path / "page.json")

    lose_metadata(cluster)
    cluster.run("restore", path)
    assert len(states(cluster)) == 20
    assert cluster.run("cat", cluster.shuffle("wide-19", "--seed=1")) == table.read_bytes()


def test_readyz_fails_from_the_loss_to_the_end_of_the_restore(start_cluster, tmp_path):
    cluster, path = start_cluster(workers=1, coordinators=1), tmp_path / "backup.json"
    cluster.run("team", "add", "a")
    cluster.run("backup", path)
    backup = json.loads(path.read_text())
    lose_metadata(cluster)
    assert cluster.request("GET", "/readyz").status == 503
    assert step(cluster, backup, backup["entries"]).status == 200
    assert cluster.request("GET", "/readyz").status == 503
    cluster.coordinators[0].kill()
    cluster.up()
    cluster.run("restore", path)
    assert cluster.request("GET", "/readyz").status == 200


def test_the_first_load_after_a_restore_into_used_metadata_is_answered(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=1)
    add(cluster, tmp_path, "web")
    cluster.run("backup", tmp_path / "backup")
    cluster.run("dataset", "rm", "web")
    wait_until(
        lambda: cluster.attempt("restore", tmp_path / "backup").returncode == 0, "it restores"
    )
    load = cluster.attempt("dataset", "add", "other", tmp_path / "web.txt")
    assert load.returncode == 0, load.stderr
    assert "no answer" not in load.stderr
