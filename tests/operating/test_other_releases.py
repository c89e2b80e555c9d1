"""`health` and the metrics count a process that is refused for its release."""

import sys

import older_release
import pytest
from networks import THREE_HOSTS, needs_root, run_isolated

from harness import wait_until


@pytest.mark.parametrize("kind", ["coordinator", "worker"])
def test_a_process_of_another_release_is_counted(start_cluster, kind):
    def is_counted():
        return b'eshuf_processes{version="another"} 1' in one.request("GET", "/metrics").body

    one = start_cluster(workers=2, coordinators=3 if kind == "coordinator" else 1)
    process = one.coordinators[-1] if kind == "coordinator" else one.workers[-1]
    host, port = process.address.rsplit(":", 1)
    address = (host, int(port) + (kind == "coordinator"))
    with older_release.older_release_at(address, process.kill):
        wait_until(is_counted, "it is counted")


@needs_root
@pytest.mark.parametrize(("port", "name"), [(7400, "w"), (7500, "w:7500")])
def test_health_names_a_worker_that_the_upgrade_left_out(tmp_path, port, name):
    """No coordinator has heard it since its own start."""
    script = f"""
        start 2; start 3; start 4
        hosts=$(jobs -p)
        echo 127.0.0.5 w >> hosts
        node --coordinators a:7400,b:7400,c:7400 --listen 127.0.0.5 \\
            --advertise w --port {port} --workers 2
        left_out=$!
        until eshuf workers 2>&- | grep -c worker- | grep -qx 5; do sleep 0.1; done
        healthy  # So etcd is up, and can register them.
        kill -STOP $left_out
        pid=$(ss -Hltnp src 127.0.0.5:{port + 6} | grep -oP 'pid=\\K[0-9]+')
        {sys.executable} {older_release.__file__} 127.0.0.5 {port + 6} $pid >older &
        until eshuf health 2>&1 | grep -q 'another release'; do sleep 0.1; done
        kill -INT $hosts; wait $hosts
        start 2; start 3; start 4
        until eshuf health 2>&1 | grep -om1 'workers of another release.*'; do sleep 0.1; done
    """
    said = run_isolated(tmp_path, "", THREE_HOSTS + script).decode()
    assert said == f"workers of another release: {name}-worker-1\n"
