"""The workers of a machine share a link that drops packets, between jobs and last copies."""

import base64
import collections
import os
import random

import pytest
from networks import needs_root, run_isolated
from open_bugs import open_bug, the_bug

# Machine 1 has the metadata. Each of the six others has four workers, one core and 12 Mbit/s.
TWO_LOSSES_BESIDE_JOBS = """
    ip link add hub type bridge; ip address add 10.9.0.100/24 dev hub; ip link set hub up
    export ESHUF_URL=http://10.9.0.1:7400
    for n in {1..7}; do
        touch net$n; unshare --net=net$n true
        ip link add port$n type veth peer name eth0 netns ./net$n; ip link set port$n master hub up
        nsenter --net=net$n sh -ec \\
            "ip link set lo up; ip address add 10.9.0.$n/24 dev eth0; ip link set eth0 up"
        setsid nsenter --net=net$n taskset -c ${cores[n % ${#cores[@]}]} "$program" node \\
            --dir n$n --secret-file secret --memory 32MB --workers $((n > 1 ? 4 : 0)) \\
            --coordinators 10.9.0.1 --listen 10.9.0.$n --machine m$n --plain-http &>log$n &
        groups[n]=$!
    done
    until [[ $(eshuf workers 2>&1 | grep -c -- -worker-) == 24 ]]; do sleep 1; done
    for name in cold a b; do eshuf dataset add $name $name.txt >&2; done
    until eshuf health >&2; do sleep 1; done
    blocks() { find n? -name 'block-[0-9]*' | sed 's|.*/blobs/||'; }
    blocks > before
    cap="root tbf rate 12mbit burst 128k latency 200ms"
    for n in {2..7}; do
        tc qdisc add dev port$n $cap; nsenter --net=net$n tc qdisc add dev eth0 $cap
    done
    for name in a b; do
        for seed in {1..100}; do eshuf submit $name --seed $seed --wait; done &>$name.log &
    done
    sleep 8
    for n in 2 3; do kill -9 -- -${groups[n]}; mv n$n lost$n; done
    sleep 30
    blocks > after
"""


@pytest.mark.large
@needs_root
@open_bug("after lost packets, the connection of one last copy may crawl", strict=False)
def test_jobs_make_way_for_last_copies_on_machines_with_several_workers(tmp_path):
    """The links need about 11 s for those copies."""
    for name, size in ("cold", 37_000_000), ("a", 75_000_000), ("b", 75_000_000):
        (tmp_path / f"{name}.txt").write_bytes(base64.encodebytes(random.randbytes(size)))
    cores = " ".join(map(str, sorted(os.sched_getaffinity(0))))
    run_isolated(tmp_path, "", f"cores=({cores})" + TWO_LOSSES_BESIDE_JOBS)
    blocks = set((tmp_path / "before").read_text().split())
    copies = collections.Counter((tmp_path / "after").read_text().split())
    assert blocks
    last_copies = {block for block in blocks if copies[block] < 2}
    assert len(last_copies) <= 5  # Of about 65.
    with the_bug():
        assert last_copies == set()
