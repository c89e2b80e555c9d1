"""A metadata host that comes back after it was replaced, and takes the name for its own."""

import sys

import older_release
from networks import REPLACED_HOST, THREE_HOSTS, needs_root, run_isolated

pytestmark = needs_root


def test_a_replaced_host_that_boots_while_its_replacement_is_down_runs_nothing(tmp_path):
    script = """
        kill $!; wait $!
        rm log2; start 2
        await 'node_replaced\\|node_started' log2
        grep -m1 -oE 'node_(replaced|started)' log2
    """
    first_event = run_isolated(tmp_path, "", THREE_HOSTS + REPLACED_HOST + script)
    assert first_event == b"node_replaced\n"


def test_a_replaced_host_that_thaws_never_evicts_its_replacement(tmp_path):
    """Its node stays frozen, so only the member itself can hold back."""
    script = """
        cp hosts hosts2
        start 3; b=$!; start 4; c=$!; start 2; a=$!
        healthy
        kill $a $b $c; wait
        rm log2; start 2; a=$!
        await etcd_waiting log2
        children=$(grep -ls "^PPid:.$a$" /proc/*/status | cut -d/ -f3)
        kill -STOP $a $children
        name 5 3 4
        start 3; start 4; start 5
        until grep -qs 'etcd_promoted.*//a:' log3 log4 log5; do sleep 0.1; done
        kill -CONT $children
        await 'keeps.its.place\\|etcd_rejoining' log2
        grep -c etcd_rejoining log2 || true
    """
    assert run_isolated(tmp_path, "", THREE_HOSTS + script) == b"0\n"


def test_an_empty_disk_joins_beside_coordinators_of_another_release(tmp_path):
    script = f"""
        start 3; b=$!; start 4; c=$!; start 2; a=$!
        healthy
        kill -INT $a; wait $a; rm -r n2 log2
        kill -STOP $b $c
        for n in 3 4; do
            pid=$(ss -Hltnp src 127.0.0.$n:7401 | grep -oP 'pid=\\K[0-9]+')
            {sys.executable} {older_release.__file__} 127.0.0.$n 7401 $pid >older$n &
            await serving older$n
        done
        start 2
        await 'etcd_promoted' log2
    """
    run_isolated(tmp_path, "", THREE_HOSTS + script)
