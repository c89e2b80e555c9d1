"""`eshuf health`, the same facts as metrics, and the alert rules that watch them."""

import base64
import itertools
import json
import random
import re
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from nodes import etcd_request
from restoring import lose_metadata

from harness import ROOT, Team, wait_until

ALERTS = ROOT / "packaging" / "alerts.yml"


def health(client):
    result = client.attempt("health", "--json")
    report = json.loads(result.stdout)
    assert result.returncode == (0 if report["healthy"] else 1)
    return report


def await_problem(cluster, text):
    def found():
        report = health(cluster)
        return any(text in problem for problem in report["problems"]) and report

    return wait_until(found, f"health says '{text}'")


def await_healthy(cluster):
    wait_until(lambda: health(cluster)["healthy"], "the cluster is healthy")


def metrics(cluster):
    lines = cluster.request("GET", "/metrics").body.decode().splitlines()
    return {line.split()[0]: float(line.split()[1]) for line in lines if line[0] != "#"}


def readiness(cluster):
    return [value for name, value in metrics(cluster).items() if "coordinator_ready" in name]


def test_no_coordinator_is_ready_while_the_metadata_is_lost(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    cluster.run("dataset", "add", "text", "-", input=b"a\nb\n")
    cluster.run("backup", tmp_path / "backup.json")
    assert readiness(cluster) == [1, 1]
    lose_metadata(cluster)
    assert readiness(cluster) == [0, 0]
    assert b"0 of 2 ready" in cluster.attempt("health").stdout
    cluster.run("restore", tmp_path / "backup.json")
    wait_until(lambda: readiness(cluster) == [1, 1], "both are ready")


def test_health_names_each_kind_of_lost_process(start_cluster):
    cluster = start_cluster()
    cluster.run("dataset", "add", "text", "-", input=b"a\nb\n")
    await_healthy(cluster)
    version = cluster.run("--version").split()[1].decode()
    assert health(cluster)["versions"] == {version: 5}
    assert b"3 of 3 voting" in cluster.run("health")

    cluster.workers[0].kill()
    await_problem(cluster, f"silent workers: {cluster.workers[0].name}")
    cluster.coordinators[1].kill()
    assert await_problem(cluster, "coordinator 127")["coordinators"][1]["state"] == "down"
    cluster.etcd[0].kill()
    await_problem(cluster, f"{cluster.etcd[0].address} is down")
    wait_until(lambda: health(cluster)["metadata"]["quorum"], "the others have a leader")

    cluster.etcd[1].pause()
    await_problem(cluster, "no quorum")
    scraped = metrics(cluster)
    assert scraped["eshuf_metadata_quorum{}"] == scraped["eshuf_healthy{}"] == 0
    assert readiness(cluster) == [0, 0]
    with cluster.start("jobs") as waiting:
        assert b"quorum" in waiting.stderr.readline()
        cluster.etcd[1].resume()
        assert waiting.wait() == 0
    cluster.up()
    await_healthy(cluster)


def test_the_administrator_gets_no_report_from_before_a_restart(start_cluster):
    cluster = start_cluster()
    await_healthy(cluster)
    cluster.etcd[2].kill()
    assert f"{cluster.etcd[2].address} is down" in str(health(cluster)["problems"])


def test_lost_data_is_a_problem(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.run("dataset", "add", "text", "-", input=b"a\nb\n")
    cluster.workers[0].wipe()
    cluster.up()
    await_problem(cluster, "cannot be healed")
    cluster.run("dataset", "rm", "text")
    await_healthy(cluster)


def test_no_all_clear_before_emptied_disks_are_filled_again(start_cluster):
    def copies():
        return len(list(cluster.folder.glob("worker-*/blobs/*/block-[0-9]*")))

    def all_clear():
        answer = cluster.request("GET", "/v1/healing")
        report = json.loads(answer.body)
        counts = ("to_check", "copies_missing", "copies_away", "blobs_lost")
        said = [
            answer.status == 200 and not any(report[count] for count in counts),
            health(cluster)["healthy"],
        ]
        assert not any(said) or copies() >= whole
        return all(said)

    cluster = start_cluster(workers=4)
    cluster.run("dataset", "add", "text", "-", input=b"a\nb\n")
    wait_until(lambda: copies() == 3, "the block has all its copies")
    whole = copies()
    wait_until(all_clear, "the cluster is healthy")
    holder = next(cluster.folder.glob("worker-*/blobs/*/block-[0-9]*")).parents[2].name
    for process in cluster.coordinators + cluster.workers + cluster.etcd:
        process.kill()
    shutil.rmtree(cluster.folder / holder)
    cluster.up()
    wait_until(all_clear, "the copy is made again")


def test_a_team_sees_only_its_own_use(cluster, name):
    team = Team(cluster, name, cluster.json("team", "add", name, "--max-stored", 100)["token"])
    team.run("dataset", "add", "text", "-", input=b"a\nb\n")
    own = {"name": name, "stored_bytes": 4, "stored_bytes_max": 100}
    wait_until(lambda: health(team)["teams"] == [own], "its dataset counts")
    wait_until(
        lambda: metrics(cluster).get(f'eshuf_team_stored_bytes{{team="{name}"}}') == 4, "too"
    )
    assert metrics(cluster)[f'eshuf_team_quota_bytes{{team="{name}"}}'] == 100


def test_a_worker_answers_probes(start_cluster):
    cluster = start_cluster(workers=1)
    url = cluster.json("workers")["workers"][0]["url"]
    assert cluster.request("GET", f"{url}/healthz", headers={}).status == 200


def test_cluster_status_shows_the_token_only_if_asked(cluster):
    status = ("cluster", "status", "--dir", cluster.folder)
    assert cluster.token.encode() not in cluster.run(*status)
    assert f"export ESHUF_TOKEN={cluster.token}\n".encode() in cluster.run(*status, "--show-token")


def set_etcd_quota(cluster, size):
    cluster.down()
    for member in cluster.etcd:
        (member.dir / "quota").write_text(f"{size}\n")
    cluster.up()


def fill_etcd(cluster, keys):
    """Writes to the keys in turn, until etcd refuses."""
    member = cluster.etcd[0]
    for key in keys:
        put = {"key": base64.b64encode(key).decode(), "value": "A" * 1_000_000}
        if "space exceeded" in etcd_request(member.address, member.dir, "/v3/kv/put", put).get(
            "error", ""
        ):
            return
    pytest.fail("etcd never ran out of space")


def logs(cluster):
    return "".join(log.read_text() for log in (cluster.folder / "logs").glob("coordinator*"))


def test_etcd_stays_full_while_its_largest_write_is_refused(start_cluster):
    cluster = start_cluster(workers=1, coordinators=1)
    set_etcd_quota(cluster, "3MB")
    member, numbers = cluster.etcd[0], itertools.count()

    def is_reported():
        time.sleep(0.3)  # etcd's file grows a little after a write, and must not overshoot.
        put = {"key": base64.b64encode(b"%d" % next(numbers)).decode(), "value": "A" * 600_000}
        etcd_request(member.address, member.dir, "/v3/kv/put", put)
        return "the file `quota`" in logs(cluster)

    wait_until(is_reported, "it says what to do")
    await_problem(cluster, "out of space")


def test_etcd_gets_out_of_a_space_alarm(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.run("dataset", "add", "text", "-", input=b"a\nb\n")
    set_etcd_quota(cluster, "8MB")
    fill_etcd(cluster, [b"history"] * 200)
    cluster.shuffle("text", "--seed", 1)
    wait_until(lambda: "etcd_space_freed" in logs(cluster), "it has freed the space")

    def fill_for_good():
        fill_etcd(cluster, [b"live-%d" % next(numbers) for _ in range(200)])
        time.sleep(0.2)
        return "the file `quota`" in logs(cluster)

    numbers = itertools.count()
    wait_until(fill_for_good, "it says what to do")
    await_problem(cluster, "out of space")
    set_etcd_quota(cluster, "100MB")
    assert sorted(cluster.run("cat", cluster.shuffle("text", "--seed", 2)).split()) == [b"a", b"b"]


def test_an_emptied_etcd_member_gets_the_quota_of_the_others(start_cluster):
    cluster = start_cluster(workers=1, coordinators=1)
    set_etcd_quota(cluster, "5000000001")
    cluster.etcd[0].wipe()
    cluster.up()
    arguments = Path(f"/proc/{cluster.etcd[0].pid}/cmdline").read_text().split("\0")
    assert "--quota-backend-bytes=5000000001" in arguments


HEALTHY = {
    'up{job="eshuf",instance="a"}': 1,
    "eshuf_healthy": 1,
    "eshuf_metadata_quorum": 1,
    "eshuf_metadata_full": 0,
    'eshuf_metadata_member_voting{member="a"}': 1,
    'eshuf_coordinator_ready{coordinator="a"}': 1,
    'eshuf_coordinator_ready{coordinator="b"}': 1,
    "eshuf_workers_silent": 0,
    'eshuf_processes{version="1"}': 5,
    "eshuf_blobs_lost": 0,
    "eshuf_copies_missing": 0,
    "eshuf_dataset_copies_missing": 0,
    "eshuf_healed_bytes_total": 0,
    'eshuf_worker_disk_free_bytes{worker="a"}': 50,
    'eshuf_worker_disk_size_bytes{worker="a"}': 100,
    'eshuf_team_stored_bytes{team="a"}': 50,
    'eshuf_team_quota_bytes{team="a"}': 100,
}
TROUBLES = {
    "EshufCoordinatorUnscraped": {'up{job="eshuf",instance="a"}': 0},
    "EshufNoMetrics": {"eshuf_healthy": "_"},
    "EshufUnhealthy": {"eshuf_healthy": 0},
    "EshufNoQuorum": {"eshuf_metadata_quorum": 0},
    "EshufMetadataMemberDown": {'eshuf_metadata_member_voting{member="a"}': 0},
    "EshufMetadataFull": {"eshuf_metadata_full": 1},
    "EshufCoordinatorDown": {'eshuf_coordinator_ready{coordinator="a"}': 0},
    "EshufNoCoordinatorReady": {f'eshuf_coordinator_ready{{coordinator="{c}"}}': 0 for c in "ab"},
    "EshufWorkersSilent": {"eshuf_workers_silent": 2},
    "EshufVersionsDiffer": {'eshuf_processes{version="2"}': 1},
    "EshufBlobsLost": {"eshuf_blobs_lost": 1},
    "EshufDatasetCopiesMissing": {"eshuf_dataset_copies_missing": 1},
    "EshufHealingStuck": {"eshuf_copies_missing": 1},
    "EshufDiskNearlyFull": {'eshuf_worker_disk_free_bytes{worker="a"}': 5},
    "EshufTeamNearQuota": {'eshuf_team_stored_bytes{team="a"}': 95},
}


@pytest.mark.skipif(not shutil.which("promtool"), reason="needs Prometheus's promtool")
def test_each_alert_fires_for_its_trouble_alone(tmp_path):
    assert set(re.findall(r"alert: (\w+)", ALERTS.read_text())) == set(TROUBLES)

    def case(changes, alerts):
        firing = 'count by (alertname) (ALERTS{alertstate="firing"})'
        samples = [{"labels": f'{{alertname="{alert}"}}', "value": 1} for alert in alerts]
        series = (HEALTHY | changes).items()
        return {
            "interval": "1m",
            "input_series": [{"series": name, "values": f"{value}x60"} for name, value in series],
            "promql_expr_test": [{"expr": firing, "eval_time": "45m", "exp_samples": samples}],
        }

    cases = [case({}, []), *(case(changes, [alert]) for alert, changes in TROUBLES.items())]
    (tmp_path / "test.json").write_text(json.dumps({"rule_files": [str(ALERTS)], "tests": cases}))
    subprocess.run(["promtool", "test", "rules", tmp_path / "test.json"], check=True)


def test_the_alerts_use_only_metrics_that_exist(cluster, name):
    cluster.run("team", "add", name, "--max-stored", "1GB")
    used = set(re.findall(r"eshuf_\w+", ALERTS.read_text()))
    wait_until(lambda: used <= {key.split("{")[0] for key in metrics(cluster)}, "all are there")


def test_a_finished_job_says_where_its_time_and_bytes_went(cluster, name, tmp_path):
    data = base64.encodebytes(random.Random(1).randbytes(3_000_000))
    (tmp_path / "in.txt").write_bytes(data)
    cluster.run("dataset", "add", name, tmp_path / "in.txt", "--in-place")
    job = cluster.json("status", cluster.shuffle(name, "--seed", 1))
    phases = {each["phase"]: each["seconds"] for each in job["phases"]}
    assert {"planning", "exchanging", "committing"} <= phases.keys()
    assert sum(phases.values()) == pytest.approx(job["seconds"], abs=0.005)
    moved = job["bytes_moved"]
    assert moved["read"] == len(data) < moved["exchanged"] < 1.2 * len(data)
    assert moved["copied"] == moved["exchanged"]
    assert b"MB exchanged" in cluster.run("status", job["job"])


def test_a_coordinator_is_not_ready_while_etcd_is_full(start_cluster):
    def fill():
        key = base64.b64encode(b"%d" % next(numbers)).decode()
        etcd_request(member.address, member.dir, "/v3/kv/put", {"key": key, "value": "A" * 600_000})
        return b"out of space" in cluster.attempt("health").stdout

    cluster = start_cluster(workers=1, coordinators=1)
    set_etcd_quota(cluster, "3MB")
    member, numbers = cluster.etcd[0], itertools.count()
    wait_until(fill, "etcd is full for good")
    wait_until(lambda: cluster.request("GET", "/readyz").status != 200, "it is not ready")
    assert cluster.request("GET", "/readyz?for_restore=1").status == 200
