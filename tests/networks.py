"""Shell scripts that run hosts in network namespaces of their own."""

import os
import shlex
import subprocess

import pytest

from harness import BINARY, PATIENCE_S


def run_isolated(tmp_path, hosts, script):
    """Runs bash in a network of its own, where `hosts` is /etc/hosts. Returns its output."""
    (tmp_path / "hosts").write_text(hosts)
    (tmp_path / "secret").write_text(os.urandom(16).hex())
    set_up = f"""
        set -eu
        ip link set lo up
        mount --bind hosts /etc/hosts
        program={shlex.quote(str(BINARY))}
        eshuf() {{ "$program" "$@"; }}
        node() {{ eshuf node --dir n --secret-file secret --memory 64MB "$@" 2>log & }}
        export ESHUF_TOKEN=$(eshuf token --secret-file secret)
    """
    command = ["unshare", "--net", "--mount", "--pid", "--kill-child", "--mount-proc"]
    return subprocess.check_output(
        [*command, "bash", "-c", set_up + script], cwd=tmp_path, timeout=PATIENCE_S
    )


needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="namespaces need root")

# `start N FLAGS` runs a node at 127.0.0.N, with the file hostsN as its /etc/hosts if there is one.
THREE_HOSTS = """
    start() {
        unshare --mount bash -c '[[ ! -e $0 ]] || mount --bind $0 /etc/hosts; exec "$@"' hosts$1 \\
            "$program" node --dir n$1 --secret-file secret --memory 64MB --coordinators a,b,c \\
            --listen 127.0.0.$1 "${@:2}" 2>log$1 &
    }
    await() { until grep -qs $1 $2; do sleep 0.1; done; }
    name() { printf '127.0.0.%s a\\n127.0.0.%s b\\n127.0.0.%s c\\n' "$@" 1<> hosts; }
    export ESHUF_URL=http://b:7400
    healthy() { until eshuf health &>/dev/null; do sleep 0.1; done; }
    running() { eshuf cluster status --dir n$1 --json | grep -c '"running"' || true; }
    name 2 3 4
"""

FULL_METADATA_DISK = """
    mkdir -pm 700 n2 n2/etcd-0; mount -t tmpfs -o size=200m disk n2/etcd-0
    start 4; start 3; b=$!; start 2; a=$!
    healthy
    eshuf team add kept >/dev/null
    DECIDED='etcd_rejoining\\|etcd_resuming'
    restart_full() {
        cat /dev/zero > n2/etcd-0/filler || true
        kill -9 $a; wait $a || true
        rm log2; start 2
    }
"""

# Node 2 is stopped, and takes the name `a` for its own address. Node 5, the last job, replaces it.
REPLACED_HOST = """
    cp hosts hosts2
    start 3; start 4; start 2
    healthy
    kill $!; wait $!
    name 5 3 4
    start 5; replacement=$!
    await etcd_rejoining log5
    healthy
"""
