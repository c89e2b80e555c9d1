"""Room for the promised losses on small, full clusters."""

import random

import pytest
from networks import needs_root, run_isolated
from open_bugs import open_bug, the_bug

# Node 1 has the metadata. Epochs are made until one waits for room, and then a load waits too.
RESTART_BESIDE_A_LOAD = """
    export ESHUF_URL=http://127.0.1.1:7400
    racks=(- - a a b b c)
    node() {
        "$program" node --dir n$1 --secret-file secret --memory 32MB --workers $(($1 > 1)) \\
            --coordinators 127.0.1.1 --listen 127.0.1.$1 --machine m$1 \\
            --rack r${racks[$1]} &>log$1 &
    }
    for n in {1..6}; do
        mkdir -m 700 n$n; ((n == 1)) || mount -t tmpfs -o size=320m,mode=700 disk n$n
        node $n
    done
    small=$!
    until [[ $(eshuf workers 2>&1 | grep -c -- -worker-) == 5 ]]; do sleep 0.1; done
    eshuf dataset add first first.bin --format fixed:1000 >&2
    for seed in {1..40}; do timeout 5 "$program" submit first --seed $seed --wait >&2 || break; done
    eshuf health >&2
    timeout 30 "$program" dataset add more more.bin --format fixed:1000 >&2 &
    load=$!
    sleep 5; kill $small; sleep 6; node 6
    wait $load || true
    sleep 20
    eshuf health 2>&1 || true
"""


@pytest.mark.large
@needs_root
@open_bug("a load passes over a silent rack, whose kept room the healer then takes", strict=False)
def test_a_restart_of_a_rack_lets_no_waiting_load_take_its_room(tmp_path):
    (tmp_path / "first.bin").write_bytes(random.randbytes(20_000_000))
    (tmp_path / "more.bin").write_bytes(random.randbytes(140_000_000))
    health = run_isolated(tmp_path, "", RESTART_BESIDE_A_LOAD)
    with the_bug():
        assert b"too little disk space" not in health
