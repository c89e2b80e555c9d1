"""A metadata host that comes back after it was replaced, and takes the name for its own."""

from networks import THREE_HOSTS, needs_root, run_isolated

pytestmark = needs_root


def test_a_replaced_host_that_boots_while_its_replacement_is_down_runs_nothing(tmp_path):
    script = """
        cp hosts hosts2
        start 3; start 4; start 2
        healthy
        kill $!; wait $!
        name 5 3 4
        start 5
        await etcd_rejoining log5
        healthy
        kill $!; wait $!
        rm log2; start 2
        await 'node_replaced\\|node_started' log2
        grep -m1 -oE 'node_(replaced|started)' log2
    """
    first_event = run_isolated(tmp_path, "", THREE_HOSTS + script)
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
