"""What an operator sees of a cluster, and restarting it under load."""

import http.server
import json
import re
import shutil
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from browser import open_browser
from nodes import voters
from small_jobs import LARGE, RECORDS, add, assert_reads

from harness import ROOT, wait_until


def scrape(cluster, coordinator, token=None):
    headers = {"Authorization": f"Bearer {token or cluster.token}"}
    return cluster.request("GET", f"http://{coordinator.address}/metrics", None, headers).body


def total(cluster, series):
    lines = b"".join(scrape(cluster, each) for each in cluster.coordinators).decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith(series))


def test_metrics_count_each_job_once_by_team_and_phase(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    add(cluster, tmp_path, "text")
    cluster.shuffle("text", "--seed", 1)
    token = cluster.json("team", "add", "vision")["token"]
    cluster.run("share", "dataset", "text", "vision")
    cluster.run("drain", cluster.workers[0].name)
    body = {"datasets": ["admin/text"], "seed": 1}
    answer = cluster.request("POST", "/v1/jobs", body, {"Authorization": f"Bearer {token}"})
    queued = '{team="vision",phase="queued"}'
    wait_until(lambda: total(cluster, "eshuf_job_seconds_total" + queued), "its wait is counted")
    assert total(cluster, "eshuf_jobs{") == total(cluster, "eshuf_jobs" + queued) == 1
    cluster.run("undrain", cluster.workers[0].name)
    cluster.run("wait", json.loads(answer.body)["job"])
    committed = '{team="vision",state="committed"}'
    assert (
        wait_until(lambda: total(cluster, "eshuf_jobs_ended_total" + committed), "it counts") == 1
    )
    assert total(cluster, "eshuf_ended_bytes_total" + committed) == sum(map(len, RECORDS))

    own = scrape(cluster, cluster.coordinators[0], token)
    assert b'team="vision"' in own
    assert b"admin" not in own
    assert not [line for line in own.splitlines() if b"worker" in line and line[:1] != b"#"]
    assert cluster.request("GET", "/metrics", headers={}).status == 401


def test_metrics_count_every_one_of_many_jobs_that_end_together(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    add(cluster, tmp_path, "text")

    def run(seed):
        answer = cluster.request("POST", "/v1/jobs", {"datasets": ["text"], "seed": seed})
        cluster.run("wait", json.loads(answer.body)["job"])

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(run, range(200)))
    wait_until(lambda: total(cluster, "eshuf_jobs_ended_total") >= 200, "all are counted")
    assert total(cluster, "eshuf_jobs_ended_total") == 200


@pytest.mark.skipif(not shutil.which("promtool"), reason="needs Prometheus's promtool")
def test_promtool_accepts_the_metrics(cluster, tmp_path, name):
    cluster.shuffle(add(cluster, tmp_path, name), "--seed", 1)
    for coordinator in cluster.coordinators:
        text = scrape(cluster, coordinator)
        assert b"eshuf_worker_live" in text
        subprocess.run(["promtool", "check", "metrics"], input=text, check=True)


def test_openapi_describes_exactly_the_routes(cluster):
    paths = json.loads((ROOT / "docs" / "openapi.json").read_text())["paths"]
    described = {
        (method.upper(), re.sub(r"{\w+}", "{}", path)): operation
        for path, item in paths.items()
        for method, operation in item.items()
        if method != "parameters"
    }
    routes = json.loads(cluster.request("GET", "/v1").body)["routes"]
    assert set(described) == {(route["method"], route["path"]) for route in routes}
    for (method, path), operation in described.items():
        status = cluster.request(method, path.replace("{}", "x"), headers={}).status
        assert (status == 401) == (operation.get("security") != []), path


def test_openapi_describes_the_fields_of_answers(cluster, tmp_path, name):
    schemas = json.loads((ROOT / "docs" / "openapi.json").read_text())["components"]["schemas"]
    job = cluster.shuffle(add(cluster, tmp_path, name), "--seed", 1)
    answers = {
        "Job": cluster.json("status", job),
        "Manifest": json.loads(cluster.run("manifest", job)),
        "Worker": cluster.json("workers")["workers"][0],
        "Dataset": json.loads(cluster.request("GET", f"/v1/datasets/{name}").body),
    }
    for kind, answer in answers.items():
        assert set(schemas[kind]["required"]) <= answer.keys() <= schemas[kind]["properties"].keys()


def test_the_status_page_is_live_and_keeps_text_as_text(start_cluster, tmp_path):
    cluster = start_cluster(workers=2)
    add(cluster, tmp_path, "text")
    seed = "<img src=x onerror=alert(1)>"
    cluster.shuffle("text", "--seed", seed)
    with open_browser(tmp_path / "profile") as browser:

        def await_text(selector, text):
            expression = f"document.querySelector('{selector}').innerText"
            wait_until(lambda: text in browser.evaluate(expression), f"the page shows {text}")

        browser.ask("/url", {"url": cluster.url})
        browser.type("#token", "wrong")
        await_text("#problem", "wrong or revoked")
        browser.type("#token", cluster.token)
        await_text("#jobs", seed)
        assert browser.evaluate("document.images.length") == 0
        later = cluster.shuffle("text", "--seed", 2)
        cluster.workers[0].kill()
        await_text("#jobs", later)
        await_text("#worker-summary", "1 of 2 live")
        await_text("#problems", "silent workers")
        await_text("#health", "3 of 3 voting")
        await_text("#teams", "admin")
        browser.screenshot(tmp_path / "status.png")
        urls = browser.evaluate("[location.href, ...performance.getEntries().map((x) => x.name)]")
        assert any("/v1/jobs" in url for url in urls)
        assert not any(cluster.token in url for url in urls)
        cluster.coordinators[0].kill()
        await_text("#problem", "Not up to date")


def test_a_late_refusal_does_not_make_the_status_page_forget_the_next_token(cluster, tmp_path):
    with open_browser(tmp_path / "profile") as browser:
        browser.ask("/url", {"url": cluster.url})
        stored = browser.evaluate(
            f"""(async () => {{
                const refusal = ask("v1/health", "wrong").catch((error) => error.message);
                sessionStorage.setItem("token", "{cluster.token}");
                return [await refusal, sessionStorage.getItem("token")];
            }})()"""
        )
        assert "wrong or revoked" in stored[0]
        assert stored[1] == cluster.token


def test_workers_shows_lateness_and_names_nobody_before_any_job(start_cluster):
    cluster = start_cluster()
    listing = cluster.json("workers")
    assert listing["slowest"] is None
    assert {worker["lateness"] for worker in listing["workers"]} == {0}
    text = cluster.run("workers")
    assert b"LATENESS" in text
    assert b"Slowest" not in text


def test_workers_prints_the_one_that_the_cluster_names_as_slowest(cluster):
    listing = cluster.json("workers") | {"slowest": "worker-1"}
    listing["workers"][1]["lateness"] = 3.8
    real = cluster.request("GET", "/v1/workers")

    class Coordinator(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            body = json.dumps(listing).encode()
            self.send_response(200)
            for field, value in real.headers.items():
                self.send_header(field, len(body) if field.lower() == "content-length" else value)
            self.end_headers()
            self.wfile.write(body)

    with http.server.HTTPServer(("127.0.0.1", 0), Coordinator) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{server.server_port}"
        lines = cluster.run("workers", env=cluster.environment | {"ESHUF_URL": url}).splitlines()
        server.shutdown()
    assert lines[2].split()[-1] == b"3.8"
    assert lines[-1].startswith(b"Slowest: worker-1,")


def test_nodes_restart_one_by_one_while_jobs_run_and_are_read(make_nodes, tmp_path):
    nodes = make_nodes(named=3)
    for index in range(4):
        nodes.launch(index)
    nodes.await_workers(4)
    add(nodes, tmp_path, "text", LARGE)
    first = nodes.json("submit", "text", "--seed", 0, "--wait")["job"]
    stop, seeds = threading.Event(), []

    def train():
        while not stop.is_set():
            seed = len(seeds) + 1
            job = nodes.json("submit", "text", "--seed", seed, "--wait")["job"]
            assert_reads(nodes, job, seed, records=LARGE)
            assert_reads(nodes, first, 0, records=LARGE)
            nodes.run("rm", job)
            seeds.append(seed)

    def await_another_epoch():
        count = len(seeds)
        wait_until(lambda: len(seeds) > count or trainer.done(), "another epoch is read")

    with ThreadPoolExecutor(1) as pool:
        trainer = pool.submit(train)
        try:
            for index in range(4):
                nodes.running[index].terminate()
                assert nodes.running[index].wait() == 0
                await_another_epoch()
                nodes.launch(index)
                nodes.await_workers(4)
                for member in nodes.processes(index, "etcd"):
                    wait_until(lambda m=member: len(voters(m)) == 3, "its member votes again")
        finally:
            stop.set()
        trainer.result()
    assert len(seeds) >= 4
