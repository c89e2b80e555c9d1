"""`eshuf cluster`, `eshuf node` and the etcd members that they start."""

import contextlib
import http.client
import json
import os
import resource
import shutil
import ssl
import subprocess
import time
import urllib.parse
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from nodes import (
    assert_epoch,
    commit_epoch,
    etcd_has,
    etcd_id,
    etcd_put,
    etcd_request,
    make_certificate,
    voters,
)

from harness import Cluster, Eshuf, Process, wait_until


def processes(cluster):
    return cluster.workers + cluster.coordinators + cluster.etcd


def copy_disk(process, copy):
    process.pause()
    shutil.copytree(process.dir, copy)
    process.resume()


def roll_back(process, copy):
    process.wipe()
    shutil.copytree(copy, process.dir, dirs_exist_ok=True)


def logged(cluster, process, event):
    return (cluster.folder / "logs" / f"{process.name}.log").read_text().count(event)


class TestLocalCluster:
    def test_every_process_has_its_own_pid_folder_and_loopback_port(self, cluster):
        assert list(map(len, (cluster.workers, cluster.coordinators, cluster.etcd))) == [3, 2, 3]
        for field in ("name", "pid", "dir", "address"):
            assert len({getattr(process, field) for process in processes(cluster)}) == 8
        for process in processes(cluster):
            assert process.alive()
            assert process.dir.is_dir()
            assert process.address.startswith("127.0.0.1:")
        assert cluster.url == f"http://{cluster.coordinators[0].address}"

    def test_kernel_limits_a_workers_memory(self, cluster):
        """The kernel enforces the soft limit. The hard one is left for a credential_process."""
        _, inherited = resource.getrlimit(resource.RLIMIT_DATA)
        for worker in cluster.workers:
            assert resource.prlimit(worker.pid, resource.RLIMIT_DATA) == (64_000_000, inherited)

    def test_secrets_are_in_no_command_line_and_no_file_that_others_can_read(self, cluster):
        secrets = [(cluster.folder / "secret").read_bytes().strip(), cluster.token.encode()]
        exposed = [Path(f"/proc/{process.pid}/cmdline") for process in processes(cluster)]
        for entry in cluster.folder.iterdir():
            assert entry.stat().st_mode & 0o077 == 0, entry
        for path in exposed + list(cluster.folder.glob("logs/*")):
            assert not any(secret in path.read_bytes() for secret in secrets), path

    def test_etcd_admits_only_its_own_clusters_certificate(self, cluster, start_cluster):
        stranger = start_cluster(workers=1).etcd[0].dir
        member = cluster.etcd[0]
        host, port = member.address.split(":")
        for address, path in (member.address, "/version"), (f"{host}:{int(port) + 1}", "/members"):
            assert etcd_request(address, member.dir, path)
            for identity in (None, stranger):
                with pytest.raises((ssl.SSLError, ConnectionError)):
                    etcd_request(address, identity, path)

    @pytest.mark.sanitized
    def test_up_restarts_only_what_is_down(self, start_cluster, tmp_path):
        cluster = start_cluster()
        job = commit_epoch(cluster, tmp_path)
        before = {process.name: process.pid for process in processes(cluster)}
        cluster.workers[0].kill()
        cluster.workers[1].wipe()
        cluster.coordinators[0].kill()
        shutil.rmtree(cluster.coordinators[0].dir)
        cluster.coordinators[1].pause()
        status = cluster.json("cluster", "status", "--dir", cluster.folder)
        states = [entry["state"] for entry in status["workers"] + status["coordinators"]]
        assert states == ["down", "down", "running", "down", "paused"]

        cluster.flags = []
        cluster.up()
        restarted = {p.name for p in processes(cluster) if p.pid != before[p.name]}
        assert restarted == {"worker-0", "worker-1", "coordinator-0"}
        assert_epoch(cluster, job, tmp_path)

    def test_up_waits_for_a_worker_that_no_coordinator_can_vouch_for(self, start_cluster):
        """The worker opens its ports, and then waits for its identity, which is a pipe."""
        cluster = start_cluster(workers=1, coordinators=1)
        cluster.coordinators[0].pause()
        cluster.workers[0].wipe()
        os.mkfifo(cluster.workers[0].dir / "identity")
        with cluster.start("cluster", "up", "--dir", cluster.folder) as up:
            with pytest.raises(subprocess.TimeoutExpired):
                up.wait(2)
            with (cluster.workers[0].dir / "identity").open("wb"):
                (cluster.workers[0].dir / "identity").unlink()
            assert up.wait() == 0

    def test_down_ends_paused_processes_and_up_brings_everything_back(
        self, start_cluster, tmp_path
    ):
        cluster = start_cluster()
        job = commit_epoch(cluster, tmp_path)
        url, token = cluster.url, cluster.token
        for process in cluster.workers[0], cluster.coordinators[0], cluster.etcd[0]:
            process.pause()
        cluster.run("cluster", "down", "--dir", cluster.folder)
        assert not any(process.alive() for process in processes(cluster))
        cluster.up()
        assert (cluster.url, cluster.token) == (url, token)
        assert_epoch(cluster, job, tmp_path)

    def test_down_on_a_copy_of_the_folder_ends_nothing(self, cluster, eshuf, tmp_path):
        shutil.copytree(cluster.folder / "locks", tmp_path / "locks")
        shutil.copy(cluster.folder / "settings.json", tmp_path)
        eshuf.run("cluster", "down", "--dir", tmp_path)
        assert all(process.alive() for process in processes(cluster))

    def test_clusters_started_at_once_do_not_collide(self, tmp_path):
        clusters = [Cluster(tmp_path / name, workers=1) for name in ("one", "one", "two words")]
        with contextlib.ExitStack() as stack, ThreadPoolExecutor() as pool:
            for cluster in clusters:
                stack.callback(cluster.down)
            list(pool.map(Cluster.up, clusters))
            first, again, other = ({p.address for p in processes(each)} for each in clusters)
            assert first == again
            assert not first & other

    def test_running_cluster_of_an_earlier_release_is_left_as_it_is(self, start_cluster):
        cluster = start_cluster(workers=1)
        path = cluster.folder / "settings.json"
        path.write_text(earlier := json.dumps(json.loads(path.read_text()) | {"version": 1}))
        assert "earlier release" in cluster.fail("cluster", "up", "--dir", cluster.folder)
        assert path.read_text() == earlier

    def test_running_cluster_can_grow_but_not_otherwise_change(self, start_cluster):
        cluster = start_cluster(workers=2)
        up = ("cluster", "up", "--dir", cluster.folder)
        assert "can only grow" in cluster.fail(*up, "--workers=1")
        assert "cluster down" in cluster.fail(*up, "--memory=128MB")
        cluster.flags = ["--workers=3"]
        cluster.up()
        assert len(cluster.workers) == 3

    @pytest.mark.parametrize(
        ("arguments", "cause"),
        [
            (["up", "--memory=1MB"], "at least 32"),
            (["up", "--memory=lots"], "lots"),
            (["up", "--workers=0"], "--workers"),
            (["status"], "no cluster"),
            (["down"], "no cluster"),
        ],
    )
    def test_mistake_is_named_and_leaves_nothing(self, eshuf, tmp_path, arguments, cause):
        assert cause in eshuf.fail("cluster", *arguments, "--dir", tmp_path / "new")
        assert not list(tmp_path.iterdir())


class TestEtcdMembers:
    @pytest.fixture
    def small(self, start_cluster):
        return start_cluster(workers=1, coordinators=1)

    def test_member_with_an_empty_or_old_disk_comes_back_under_a_new_id(self, small, tmp_path):
        copy_disk(small.etcd[1], tmp_path / "old")
        etcd_put(small.etcd[0], b"fact")
        harms = [Process.wipe, lambda member: roll_back(member, tmp_path / "old"), Process.kill]
        for index, harm in enumerate(harms):
            old_id = etcd_id(small.etcd[index])
            harm(small.etcd[index])
            small.up()
            member = small.etcd[index]
            assert voters(member) == set(map(etcd_id, small.etcd))
            assert old_id not in voters(member)
            assert etcd_has(member, b"fact")

    def test_empty_member_waits_for_one_that_may_hold_everything(self, small):
        etcd_put(small.etcd[0], b"fact")
        blank, away, behind = small.etcd
        behind.kill()
        etcd_put(blank, b"known to two")
        blank.wipe()
        away.pause()
        with small.start("cluster", "up", "--dir", small.folder) as up:
            wait_until(lambda: logged(small, blank, "etcd_waiting"), "the empty member waits")
            assert not (blank.dir / "data").exists()
            away.resume()
            assert up.wait() == 0
        small.up()
        assert all(etcd_has(member, b"known to two") for member in small.etcd)
        assert logged(small, blank, "etcd_founding") == 1

    def test_two_restart_together_one_of_them_empty(self, small):
        etcd_put(small.etcd[0], b"fact")
        small.etcd[0].wipe()
        small.etcd[1].kill()
        small.up()
        assert all(etcd_has(member, b"fact") for member in small.etcd)

    def test_all_restart_together_one_with_the_disk_of_a_replaced_member(self, small, tmp_path):
        copy_disk(small.etcd[0], tmp_path / "old")
        small.etcd[0].kill()
        small.up()
        etcd_put(small.etcd[0], b"fact")
        assert all(etcd_has(member, b"fact") for member in small.etcd)
        for process in processes(small):
            process.kill()
        roll_back(small.etcd[0], tmp_path / "old")
        small.up()
        assert all(etcd_has(member, b"fact") for member in small.etcd)

    @pytest.mark.parametrize("newest_keeps_running", [False, True])
    def test_old_disk_and_lagging_member_cannot_outvote_the_newest(
        self, small, tmp_path, newest_keeps_running
    ):
        old, lagging, newest = small.etcd
        copy_disk(old, tmp_path / "old")
        lagging.kill()
        etcd_put(newest, b"known to two")
        roll_back(old, tmp_path / "old")
        if not newest_keeps_running:
            newest.kill()
        small.up()
        assert all(etcd_has(member, b"known to two") for member in small.etcd)
        assert sum(logged(small, member, "etcd_rejoining") for member in (old, lagging)) == 1

    def test_old_disk_and_lagging_member_wait_for_the_newest_however_long(self, small, tmp_path):
        old, lagging, newest = small.etcd
        copy_disk(old, tmp_path / "old")
        lagging.kill()
        etcd_put(newest, b"known to two")
        newest.pause()
        roll_back(old, tmp_path / "old")
        with small.start("cluster", "up", "--dir", small.folder):
            wait_until(lambda: logged(small, old, "etcd_waiting"), "the members wait")
            time.sleep(12)  # Longer than any wait that ends by itself.
            newest.resume()
        small.up()
        assert all(etcd_has(member, b"known to two") for member in small.etcd)

    def test_two_go_on_without_the_third_when_an_operator_says_so(self, small):
        etcd_put(small.etcd[0], b"fact")
        small.etcd[2].pause()
        for member in small.etcd[:2]:
            member.kill()
            (member.dir / "resume-anyway").touch()
        small.up()
        assert etcd_has(small.etcd[0], b"fact")
        assert not list(small.folder.glob("*/resume-anyway"))

    def test_sole_survivors_log_is_taken_up_when_an_operator_says_so(self, small):
        survivor = small.etcd[2]
        etcd_put(survivor, b"fact")
        survivor.kill()
        for member in small.etcd[:2]:
            member.wipe()
            (member.dir / "vote-empty").touch()
        small.up()
        assert len(voters(survivor)) == 3
        assert all(etcd_has(member, b"fact") for member in small.etcd)
        assert not list(small.folder.glob("*/vote-empty"))

    def test_all_crash_while_one_is_a_learner(self, small):
        etcd_put(small.etcd[0], b"fact")
        small.coordinators[0].pause()  # So that nobody promotes the learner.
        small.etcd[0].kill()
        with small.start("cluster", "up", "--dir", small.folder) as up:
            wait_until(lambda: logged(small, small.etcd[0], "etcd_rejoining"), "it rejoins")
            up.kill()
        assert len(voters(small.etcd[1])) == 2
        small.run("cluster", "down", "--dir", small.folder)
        small.up()
        assert len(voters(small.etcd[0])) == 3
        assert etcd_has(small.etcd[0], b"fact")


class TestNode:
    @pytest.mark.sanitized
    def test_nodes_form_a_cluster_that_outlives_one_of_them(self, make_nodes, tmp_path):
        nodes = make_nodes(named=3)
        for index in range(4):
            nodes.launch(index)
        nodes.await_workers(4)
        assert [len(nodes.processes(index, "etcd")) for index in range(4)] == [1, 1, 1, 0]
        job = commit_epoch(nodes, tmp_path)

        (worker,) = nodes.processes(3, "workers")
        worker.kill()
        wait_until(lambda: nodes.processes(3, "workers")[0].pid, "the worker is restarted")

        children = [nodes.processes(0, role)[0] for role in ("workers", "coordinators", "etcd")]
        witness, old_id = nodes.processes(1, "etcd")[0], etcd_id(children[2])
        nodes.running[0].kill()
        nodes.running[0].wait()
        wait_until(lambda: not any(map(Process.alive, children)), "the children die too")
        shutil.rmtree(tmp_path / "n0")
        nodes.launch(0)
        wait_until(lambda: len(voters(witness) - {old_id}) == 3, "three members vote")
        assert_epoch(nodes, job, tmp_path)

    def test_a_drain_of_an_earlier_release_follows_a_node_to_a_new_name(self, make_nodes):
        def drains():
            workers = nodes.json("workers")["workers"]
            return {worker["name"]: worker["draining"] for worker in workers if worker["live"]}

        nodes = make_nodes(named=1)
        nodes.launch(0)
        nodes.launch(1)
        nodes.await_workers(2)
        for address in (nodes.host(2), nodes.host(3)):
            nodes.running[1].terminate()
            nodes.running[1].wait()
            nodes.launch(1, "--listen", address)
            wait_until(lambda name=f"{address}-worker-0": name in drains(), "it has its new name")
        (member,) = nodes.processes(0, "etcd")
        by_name = f"catalog/board/draining/{nodes.host(1)}-worker-0".encode()
        etcd_put(member, by_name)
        wait_until(lambda: not etcd_has(member, by_name), "the healer has seen to it")
        expected = {f"{nodes.host(0)}-worker-0": False, f"{nodes.host(3)}-worker-0": True}
        wait_until(lambda: drains() == expected, "the worker drains")

    def test_a_reader_is_sent_to_a_worker_on_its_own_machine(self, make_nodes, tmp_path):
        nodes = make_nodes(named=1)
        for index in range(4):
            nodes.launch(index)
        nodes.await_workers(4)
        job = commit_epoch(nodes, tmp_path)
        url = nodes.run("urls", job).decode().strip()

        def server_for(host, headers):
            connection = http.client.HTTPConnection(nodes.host(0), 7400, source_address=(host, 0))
            with contextlib.closing(connection):
                connection.request("GET", urllib.parse.urlsplit(url).path, headers=headers)
                location = connection.getresponse().headers["Location"]
            with urllib.request.urlopen(location) as response:
                assert response.read() == nodes.run("cat", job)
            return urllib.parse.urlsplit(location).hostname

        hosts = [nodes.host(index) for index in range(4)]
        assert [server_for(host, {}) for host in hosts] == hosts
        holders = {server_for(host, {"X-Forwarded-For": "192.0.2.1"}) for host in hosts}
        assert len(holders) <= 2

    def test_five_members_take_back_two_empty_ones(self, make_nodes, tmp_path):
        nodes = make_nodes(named=5)
        nodes.hosts = [f"{nodes.host(0)}:{7400 + 10 * index}" for index in range(5)]
        nodes.environment["ESHUF_URL"] = ",".join(f"http://{host}" for host in nodes.hosts)
        for index in range(5):
            nodes.launch(index, f"--port={7400 + 10 * index}")
        nodes.await_workers(5)
        witness = nodes.processes(4, "etcd")[0]
        etcd_put(witness, b"fact")
        gone = {etcd_id(nodes.processes(index, "etcd")[0]) for index in (0, 1)}
        for index in (0, 1):
            nodes.running[index].terminate()
            nodes.running[index].wait()
            shutil.rmtree(tmp_path / f"n{index}")
        for index in (0, 1):
            nodes.launch(index, f"--port={7400 + 10 * index}")
        wait_until(lambda: len(voters(witness) - gone) == 5, "five members vote")
        assert etcd_has(nodes.processes(0, "etcd")[0], b"fact")

    def test_api_and_shards_are_served_over_tls(self, make_nodes, tmp_path):
        nodes = make_nodes(named=1)
        certificate, key = make_certificate(tmp_path, nodes.host(0))
        nodes.launch(0, "--tls-cert", certificate, "--tls-key", key)
        url = f"https://{nodes.host(0)}:7400"
        nodes.environment |= {"ESHUF_URL": url, "SSL_CERT_FILE": str(certificate)}
        nodes.await_workers(1)
        assert nodes.json("workers")["workers"][0]["url"].startswith("https://")
        assert_epoch(nodes, commit_epoch(nodes, tmp_path), tmp_path)
        assert "in use" in nodes.fail(*nodes.command(0))

    def test_health_names_a_worker_whose_certificate_has_expired(self, make_nodes, tmp_path):
        nodes = make_nodes(named=1)
        certificate, key = make_certificate(tmp_path, nodes.host(0))
        nodes.launch(0, "--tls-cert", certificate, "--tls-key", key)
        url = f"https://{nodes.host(0)}:7400"
        nodes.environment |= {"ESHUF_URL": url, "SSL_CERT_FILE": str(certificate)}
        wait_until(lambda: nodes.attempt("health").returncode == 0, "the cluster is healthy")

        expired = tmp_path / "expired.pem"
        sign = ["openssl", "x509", "-in", certificate, "-signkey", key, "-days", "0"]
        subprocess.run([*sign, "-out", expired], check=True)
        nodes.launch(1, "--listen", nodes.host(1), "--tls-cert", expired, "--tls-key", key)
        wait_until(
            lambda: b"certificate has expired" in nodes.attempt("health").stdout,
            "health names the certificate",
        )
        assert nodes.attempt("health").returncode != 0

    def test_health_names_an_expired_intermediate_and_a_wrong_name(self, make_nodes, tmp_path):
        nodes = make_nodes(named=1)
        certificate, key = make_certificate(tmp_path, nodes.host(0))
        (tmp_path / "other").mkdir()
        other, other_key = make_certificate(tmp_path / "other", nodes.host(1))
        sign = ["openssl", "x509", "-in", other, "-signkey", other_key, "-days", "0"]
        expired = subprocess.check_output([*sign, "-subj", "/O=intermediate"])
        (tmp_path / "chain.pem").write_bytes(certificate.read_bytes() + expired)
        nodes.launch(0, "--workers=0", "--tls-cert", tmp_path / "chain.pem", "--tls-key", key)
        url = f"https://{nodes.host(0)}:7400"
        nodes.environment |= {"ESHUF_URL": url, "SSL_CERT_FILE": str(certificate)}
        place = ["--listen", nodes.host(1), "--advertise", nodes.host(1)]
        nodes.launch(1, *place, "--tls-cert", certificate, "--tls-key", key)
        problems = [
            f"has expired; renew it and restart them: {nodes.host(0)}-coordinator-0\n".encode(),
            f"lacks the name that they advertise: {nodes.host(1)}-worker-0\n".encode(),
        ]
        for problem in problems:
            wait_until(lambda text=problem: text in nodes.attempt("health").stdout, problem)

    def test_an_etcd_that_cannot_join_is_refused_before_its_member_is_touched(
        self, make_nodes, tmp_path
    ):
        nodes = make_nodes(named=3)
        for index in range(3):
            nodes.launch(index)
        nodes.await_workers(3)
        witness = nodes.processes(1, "etcd")[0]
        wait_until(lambda: len(voters(witness)) == 3, "three members vote")
        members = voters(witness)
        nodes.running[0].terminate()
        nodes.running[0].wait()
        member = tmp_path / "n0/etcd-0"
        files = {path: path.stat().st_mtime_ns for path in member.rglob("*")}
        command = [*nodes.command(0), "--listen", nodes.host(0)]
        assert "first upgrade all members to 3.5" in with_etcd(tmp_path, "3.6.4").fail(*command)
        assert voters(witness) == members

        nodes.stop()
        assert files == {path: path.stat().st_mtime_ns for path in member.rglob("*")}
        assert (member / "version").read_text().startswith("3.")
        (member / "version").write_text("3.5.30")
        assert "use 3.5 again" in with_etcd(tmp_path, "3.4.23").fail(*command)

    def test_mistakes_end_a_node_with_their_cause(self, make_nodes):
        nodes = make_nodes(named=2)
        command, here = nodes.command(0), f"--listen={nodes.host(0)}"
        assert "--listen" in nodes.fail(*command)
        assert "twice" in nodes.fail(*command, "--coordinators", nodes.host(0))
        assert "a b" in nodes.fail(*command, "--coordinators", "a b")
        assert "no.pem" in nodes.fail(*command, here, "--tls-cert=no.pem", "--tls-key=no.pem")
        nodes.secret.write_text("short\n")
        assert "at least 16 bytes" in nodes.fail(*command, here)

    def test_token_does_not_depend_on_how_the_secret_was_saved(self, eshuf):
        def token(secret):
            return eshuf.run("token", "--secret-file", "/dev/stdin", input=secret)

        secret = b"0123456789abcdef"
        assert token(secret) == token(secret + b"\n") == token(b"\xef\xbb\xbf" + secret + b"\r\n")
        assert token(secret) != token(secret + b"0")


def with_etcd(folder, version):
    """An eshuf beside a program that only claims to be etcd of that version."""
    eshuf = Eshuf()
    eshuf.binary = shutil.copy(Eshuf.binary, folder)
    (folder / "etcd").write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
    (folder / "etcd").chmod(0o755)
    return eshuf


@pytest.mark.parametrize("version", ["3.4.16", "3.5.2", "3.8.0", "unknown"])
def test_an_etcd_of_an_unknown_version_is_refused(tmp_path, version):
    refusal = with_etcd(tmp_path, version).fail("cluster", "up", "--dir", tmp_path / "cluster")
    assert version in refusal
    assert "needs etcd 3.4 from 3.4.23" in refusal


def test_no_worker_starts_with_too_few_descriptors(make_nodes, tmp_path):
    nodes = make_nodes(named=1)
    few = ["timeout", "20", "prlimit", "--nofile=96"]
    for command in (nodes.command(0), ["cluster", "up", "--dir", tmp_path / "local"]):
        assert "at least 256 open files" in nodes.fail(*command, under=few)
