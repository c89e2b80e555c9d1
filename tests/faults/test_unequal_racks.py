"""A load does not pass over a rack whose free space is kept for rebuilds."""

import random

import pytest
from networks import needs_root, run_isolated

# Node 1 has the metadata. Epochs are made until one waits for room.
LOAD_BESIDE_EPOCHS = """
    export ESHUF_URL=http://127.0.1.1:7400
    racks=(- - a a b b c)
    for n in {1..6}; do
        mkdir -m 700 n$n; ((n == 1)) || mount -t tmpfs -o size=320m,mode=700 disk n$n
        eshuf node --dir n$n --secret-file secret --memory 32MB --workers $((n > 1)) \\
            --coordinators 127.0.1.1 --listen 127.0.1.$n --machine m$n --rack r${racks[n]} &>log$n &
    done
    until [[ $(eshuf workers 2>&1 | grep -c -- -worker-) == 5 ]]; do sleep 0.1; done
    eshuf dataset add first 0.bin --format fixed:1000 >&2
    for seed in {1..40}; do timeout 5 "$program" submit first --seed $seed --wait >&2 || break; done
    blocks() { find "$@" -name 'block-[0-9]*' | sed 's|.*/blobs/||' | sort -u; }
    for n in 1 2 3; do
        timeout 10 "$program" dataset add more$n $n.bin --format fixed:1000 >&2 || break
        blocks n6 > in-c
        blocks n[2-5] | comm -23 - in-c
    done
"""


@pytest.mark.large
@needs_root
def test_a_confirmed_load_has_a_copy_in_the_smallest_rack(tmp_path):
    for number in range(4):
        (tmp_path / f"{number}.bin").write_bytes(random.randbytes(20_000_000))
    lacking = run_isolated(tmp_path, "", LOAD_BESIDE_EPOCHS)
    assert lacking.split() == []
