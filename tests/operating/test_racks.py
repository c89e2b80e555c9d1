"""Nodes in racks, with three metadata hosts."""

import collections
import json
import os
import signal
import subprocess

import pytest

from checker.loopback import reserve_network
from harness import Eshuf, wait_until

# The first three hold the metadata.
RACKS = ["a", "a", "b", "b", "c", "c"]


@pytest.fixture
def nodes(tmp_path):
    network = reserve_network()
    addresses = [f"{network}.{100 + index}" for index in range(len(RACKS))]
    secret = tmp_path / "secret"
    secret.write_text(os.urandom(16).hex())
    client = Eshuf()
    client.environment |= {
        "ESHUF_URL": f"http://{addresses[0]}:7400",
        "ESHUF_TOKEN": client.run("token", "--secret-file", secret).decode().strip(),
    }
    processes = [
        client.start(
            *("node", "--coordinators", ",".join(addresses[:3]), "--memory=32MB", "--workers=1"),
            *("--rack", rack, "--listen", address, "--dir", tmp_path / f"{rack}{index}"),
            *("--secret-file", secret),
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        for index, (rack, address) in enumerate(zip(RACKS, addresses, strict=True))
    ]
    yield client, addresses
    for process in processes:
        process.send_signal(signal.SIGINT)
    for process in processes:
        process.wait()


def test_blocks_span_the_racks_and_health_names_metadata_hosts_that_do_not(nodes, tmp_path):
    client, addresses = nodes

    def formed():
        health = json.loads(client.attempt("health", "--json").stdout or "{}")
        is_whole = health.get("workers", {}).get("live") == len(RACKS)
        return is_whole and len(health["problems"]) == 1 and health

    health = wait_until(formed, "only one problem is left")
    assert health["metadata"]["shared_racks"] == {"a": [f"{one}:7401" for one in addresses[:2]]}
    assert "metadata hosts share the rack a" in health["problems"][0]

    records = [b"%d\n" % number for number in range(2_000_000)]
    client.run("dataset", "add", "data", "-", input=b"".join(records))
    racks = collections.defaultdict(set)
    for block in tmp_path.glob("*/worker-0/blobs/*/block-0*"):
        racks[block.name].add(block.parents[3].name[0])
    assert len(racks) > 20
    assert all(found == set(RACKS) for found in racks.values())


def test_health_fails_once_an_undrain_calls_for_more_racks(make_nodes, tmp_path):
    nodes = make_nodes(1)
    for index in range(5):
        place = f"--machine=m{index}", f"--rack=r{index // 2}"
        nodes.launch(index, "--listen", nodes.host(index), *place)
    nodes.await_workers(5)
    [last] = [one["name"] for one in nodes.json("workers")["workers"] if one["rack"] == "r2"]
    nodes.run("drain", last, "--wait")
    nodes.run("dataset", "add", "data", "-", input=b"record\n")
    wait_until(lambda: nodes.attempt("health").returncode == 0, "two racks are enough")
    nodes.run("undrain", last)
    passes = nodes.attempt("health").returncode == 0
    assert not passes or any(tmp_path.glob("n4/worker-*/blobs/*/block-0*"))
