"""Proxies, names that change or have several addresses, IPv6, and conditional requests."""

import email.utils
import http.server
import json
import threading
import time

import pytest
from networks import REPLACED_HOST, THREE_HOSTS, needs_root, run_isolated

from harness import PATIENCE_S, Eshuf, write_records


def test_a_path_in_the_url_is_kept(cluster):
    seen = []

    class Proxy(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            seen.append(self.path)
            answer = cluster.request("GET", self.path.removeprefix("/behind/proxy"))
            self.send_response(answer.status)
            self.send_header("Content-Length", len(answer.body))
            self.end_headers()
            self.wfile.write(answer.body)

    with http.server.HTTPServer(("127.0.0.1", 0), Proxy) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{proxy.server_port}/behind/proxy/"
        listed = Eshuf(ESHUF_URL=url, ESHUF_TOKEN=cluster.token).json("workers")
        proxy.shutdown()
    assert len(listed["workers"]) == len(cluster.workers)
    assert seen == ["/behind/proxy/v1/workers"]


@pytest.mark.parametrize("file", ["manifest", "shards/shard-00000.txt"])
def test_conditions_and_dates_follow_rfc_9110(cluster, tmp_path, name, file):
    cluster.run("dataset", "add", name, write_records(tmp_path / "data.txt", [b"a line\n"] * 99))
    path = f"/v1/jobs/{cluster.shuffle(name, '--seed', 1)}/{file}"
    token = {"Authorization": f"Bearer {cluster.token}"}
    first = cluster.request("GET", path)
    for target in {path, first.headers.get("Location", path)}:
        head = cluster.request("HEAD", target, headers=token | {"Range": "bytes=0-3"})
        assert (head.status, "Content-Range" in head.headers) == (200, False)
        sent = email.utils.parsedate_to_datetime(head.headers["Date"])
        assert abs(sent.timestamp() - time.time()) < PATIENCE_S
        etag = head.headers["ETag"]
        same = cluster.request("GET", target, headers=token | {"If-None-Match": etag})
        assert (same.status, same.body, same.headers["ETag"]) == (304, b"", etag)
        other = cluster.request("GET", target, headers=token | {"If-Match": '"other"'})
        assert (other.status, other.body) == (412, b"")


@needs_root
def test_a_node_takes_its_role_once_its_name_leads_to_it(tmp_path):
    script = """
        node --coordinators meta --listen 127.0.0.3
        until grep -qs 'no coordinator' log; do sleep 0.1; done
        echo '127.0.0.3 meta' > hosts
        export ESHUF_URL=http://meta:7400
        until eshuf workers --json 2>/dev/null | grep -q '"live": true'; do
            sleep 0.1
        done
        eshuf cluster status --dir n --json
    """
    status = json.loads(run_isolated(tmp_path, "127.0.0.2 meta\n", script))
    assert [member["state"] for member in status["etcd"]] == ["running"]


@needs_root
def test_a_node_beyond_loopback_needs_a_certificate_or_leave_to_do_without(tmp_path):
    script = """
        ip address add 10.0.0.2/32 dev lo
        for flags in meta 'meta --listen 10.0.0.2' 'localhost --listen '{0.0.0.0,::}; do
            eshuf node --dir n --secret-file secret --coordinators $flags 2>&1 && exit 1
        done
        test ! -e n
        openssl req -x509 -newkey ed25519 -nodes -subj /O=test -addext subjectAltName=DNS:meta \\
            -out cert -keyout key 2>/dev/null
        node --coordinators meta --tls-cert cert --tls-key key
        export SSL_CERT_FILE=cert ESHUF_URL=https://meta:7400
        until eshuf workers &>/dev/null; do sleep 0.1; done
    """
    refusals = run_isolated(tmp_path, "10.0.0.2 meta\n127.0.0.1 localhost\n", script)
    assert refusals.count(b"give --tls-cert and --tls-key, or --plain-http") == 4


@needs_root
def test_nodes_with_a_certificate_that_differ_by_listen_have_their_own_names(tmp_path):
    script = """
        ip address add 10.0.0.2/32 dev lo; ip address add 10.0.0.3/32 dev lo
        openssl req -x509 -newkey ed25519 -nodes -subj /O=test -out cert -keyout key \\
            -addext subjectAltName=DNS:meta,DNS:host,IP:10.0.0.3 2>/dev/null
        start() {
            unshare --uts sh -c 'hostname host; exec "$@"' - "$program" node --dir n$1 \\
                --secret-file secret --memory 64MB --coordinators meta:7400 --machine m$1 \\
                --tls-cert cert --tls-key key --listen "$@" 2>log$1 &
        }
        start 127.0.0.9 --workers 0; start 10.0.0.2; start 10.0.0.3
        for log in log10.0.0.{2,3}; do
            until grep -qs worker_started $log; do sleep 0.1; done
            grep -o '[^"]*-worker-0' $log | sed -n 1p
        done
    """
    names = run_isolated(tmp_path, "127.0.0.9 meta\n10.0.0.2 host\n", script)
    assert names.split() == [b"host-worker-0", b"10.0.0.3-worker-0"]


@needs_root
def test_ipv6_needs_no_port_and_a_silent_address_hides_no_other(tmp_path):
    script = """
        ip address add fd00::1/128 dev lo
        ip address add fd00::2/128 dev lo
        node --coordinators '[fd00::2]' --plain-http
        until ESHUF_URL='http://[fd00::2]:7400' eshuf workers &>/dev/null; do sleep 0.1; done
        nft 'add table ip6 t; add chain ip6 t c { type filter hook input priority 0; }
             add rule ip6 t c ip6 daddr fd00::1 drop'
        ESHUF_URL=http://both:7400 eshuf jobs --json
    """
    listed = json.loads(run_isolated(tmp_path, "fd00::1 both\nfd00::2 both\n", script))
    assert listed["jobs"] == []


@needs_root
def test_a_replaced_host_runs_nothing_while_its_name_leads_elsewhere(tmp_path):
    script = """
        node --coordinators meta --listen 127.0.0.3
        export ESHUF_URL=http://meta:7400
        until eshuf team add kept &>/dev/null || eshuf team list 2>/dev/null | grep -q kept; do
            sleep 0.1
        done
        echo '127.0.0.2 meta' > hosts
        until grep -q node_replaced log; do sleep 0.1; done
        eshuf cluster status --dir n --json > status
        echo '127.0.0.3 meta' > hosts
        until eshuf team list 2>/dev/null | grep -q kept; do sleep 0.1; done
        cat status
    """
    status = json.loads(run_isolated(tmp_path, "127.0.0.3 meta\n", script))
    assert [each["state"] for each in status["etcd"] + status["workers"]] == ["down", "down"]


@needs_root
def test_a_replaced_host_also_ends_a_process_that_has_no_lock_yet(tmp_path):
    script = """
        node --coordinators meta --listen 127.0.0.3
        until ls n/locks/etcd-0* &>/dev/null && grep -qsx etcd /proc/*/comm; do sleep 0.1; done
        rm n/locks/etcd-0*
        echo '127.0.0.2 meta' > hosts
        until grep -q node_replaced log; do sleep 0.1; done
        grep -lsx etcd /proc/*/comm || true
    """
    assert run_isolated(tmp_path, "127.0.0.3 meta\n", script) == b""


@needs_root
def test_a_replaced_host_that_boots_again_waits_for_its_name(tmp_path):
    script = """
        export ESHUF_URL=http://meta:7400
        start() {
            "$program" node --dir n --secret-file secret --memory 64MB --coordinators meta \\
                --listen 127.0.0.3 2>log &
        }
        start
        until eshuf team add kept &>/dev/null || eshuf team list 2>/dev/null | grep -q kept; do
            sleep 0.1
        done
        kill $!; wait
        echo '127.0.0.2 meta' > hosts
        start
        until grep -qs node_replaced log; do sleep 0.1; done
        echo '127.0.0.3 meta' > hosts
        until eshuf team list 2>/dev/null | grep -q kept; do sleep 0.1; done
    """
    run_isolated(tmp_path, "127.0.0.3 meta\n", script)


@needs_root
def test_a_host_that_advertises_a_name_asks_the_others_where_it_leads(tmp_path):
    script = """
        start 2 --advertise a; start 3 --advertise b; start 4 --advertise c
        healthy
        start 5 --advertise a
        await node_replaced log5
        grep -c node_started log5 || true
        name 5 3 4
        await node_replaced log2
        await etcd_rejoining log5
        running 2
    """
    assert run_isolated(tmp_path, "", THREE_HOSTS + script).split() == [b"0", b"0"]


@needs_root
def test_a_host_with_its_own_address_in_its_hosts_file_gives_way_to_its_replacement(tmp_path):
    script = """
        start 2
        await node_replaced log2
        kill $replacement; wait $replacement
        sleep 7  # It looks twice, while the name leads to no process.
        grep -oE 'node_(replaced|started)' log2 | tail -1
    """
    assert run_isolated(tmp_path, "", THREE_HOSTS + REPLACED_HOST + script) == b"node_replaced\n"


@needs_root
def test_all_hosts_come_back_once_their_names_do(tmp_path):
    script = """
        start 2; start 3; start 4
        healthy
        name 5 6 7
        for n in 2 3 4; do await node_replaced log$n; done
        name 2 3 4
        healthy
    """
    run_isolated(tmp_path, "", THREE_HOSTS + script)


# `start N DISK FLAGS` runs a node for one disk of the host 10.0.0.N, which has its own --machine.
NODES_FOR_DISKS = """
    for host in 2 3 4; do ip address add 10.0.0.$host/32 dev lo; done
    start() {
        "$program" node --dir n$1-$2 --secret-file secret --memory 64MB --plain-http \\
            --coordinators meta:7400 --listen 10.0.0.$1 --port 7${2}00 --machine host$1-disk$2 \\
            "${@:3}" 2>log$1-$2 &
    }
    export ESHUF_URL=http://meta:7400
    live() { until [[ $(eshuf workers 2>/dev/null | grep -c live) == $1 ]]; do sleep 0.1; done; }
    healthy() { until eshuf health &>/dev/null; do sleep 0.1; done; }
"""


@needs_root
def test_another_node_of_its_own_host_is_no_witness_of_an_export(tmp_path):
    script = """
        mkdir shared bare
        start 3 4
        hide='mount --bind bare shared && exec "$@"'
        for disk in 3 4; do
            unshare --mount sh -c "$hide" sh "$program" node --dir n2-$disk --secret-file secret \\
                --memory 64MB --plain-http --coordinators meta:7400 --listen 10.0.0.2 \\
                --port 7${disk}00 --machine host2-disk$disk 2>log2-$disk &
        done
        live 3
        seq 9 | eshuf dataset add data - >&2
        eshuf export "$(eshuf submit data --seed 1 --wait)" "$PWD/shared/out" >&2 &
        until grep -q export_unseen log2-4 || [[ -e bare/out/_manifest.json ]]; do sleep 0.1; done
    """
    run_isolated(tmp_path, "10.0.0.2 meta\n", NODES_FOR_DISKS + script)
    assert not list(tmp_path.glob("bare/out/[!.]*"))


@needs_root
def test_nodes_at_one_address_are_one_machine_whatever_they_are_called(tmp_path):
    script = """
        for disk in 4 5 6; do start 2 $disk --rack r1; done
        live 3
        seq 2000000 > data.txt
        eshuf dataset add first data.txt >&2
        eshuf health > alone || true
        for disk in 4 5; do start 3 $disk; start 4 $disk; done
        live 7
        eshuf dataset add second data.txt >&2
        healthy
        eshuf workers --json
    """
    listing = json.loads(run_isolated(tmp_path, "10.0.0.2 meta\n", NODES_FOR_DISKS + script))
    assert "machine names that share a host" in (tmp_path / "alone").read_text()
    places = {(worker["machine"], worker["rack"]) for worker in listing["workers"]}
    assert places == {("host2-disk4", "r1"), ("host3-disk4", None), ("host4-disk4", None)}
    hosts = {}
    for block in tmp_path.glob("n*/worker-0/blobs/*/block-0*"):
        hosts.setdefault(block.parts[-2:], set()).add(block.parts[-5].split("-")[0])
    assert {len(holders) for holders in hosts.values()} == {3}


@needs_root
def test_nodes_of_one_host_are_one_machine_whatever_their_addresses(tmp_path):
    script = """
        start() {
            ip address add 10.0.0.$1/32 dev lo
            "$program" node --dir n$1 --secret-file secret --memory 64MB --plain-http \\
                --coordinators 10.0.0.2 --listen 10.0.0.$1 "${@:2}" 2>log$1 &
        }
        start 2; start 3; start 4 --machine named
        export ESHUF_URL=http://10.0.0.2:7400
        until [[ $(eshuf workers 2>/dev/null | grep -c live) == 3 ]]; do sleep 0.1; done
        until eshuf health > health || grep -q 'share a host' health; do sleep 0.1; done
        eshuf workers --json
    """
    workers = json.loads(run_isolated(tmp_path, "", script))["workers"]
    assert {one["machine"] for one in workers} == {"10.0.0.2"}
    assert "machine names that share a host" in (tmp_path / "health").read_text()


@needs_root
def test_a_host_whose_name_leads_to_loopback_is_one_machine_that_others_can_reach(tmp_path):
    script = """
        ip address add 10.0.0.2/32 dev lo
        start() {
            "$program" node --dir n$1 --secret-file secret --memory 64MB --plain-http \\
                --coordinators meta:7400 --port "$@" 2>log$1 &
        }
        start 7400; start 7500; start 7600 --advertise 10.0.0.2
        export ESHUF_URL=http://meta:7400
        until [[ $(eshuf workers 2>/dev/null | grep -c live) == 3 ]]; do sleep 0.1; done
        eshuf workers --json
    """
    workers = json.loads(run_isolated(tmp_path, "127.0.1.1 meta\n", script))["workers"]
    assert {one["address"] for one in workers} == {"meta:7404", "meta:7504", "10.0.0.2:7604"}
    assert len({one["machine"] for one in workers}) == 1
