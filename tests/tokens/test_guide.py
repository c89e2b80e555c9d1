"""Runs the commands of docs/pretraining.md."""

import itertools
import re
import subprocess
import sys
import zlib
from pathlib import Path

import numpy as np
import pytest

import eshuf
from harness import PATIENCE_S, ROOT

KEEP_JOBS = """
for job in main validation rest last; do eshuf get "${!job}" -o $job; done
echo $main $rest $last
"""
STEP_BYTES = 24 * 128 * 2


def begun(epochs, stops):
    """The documents of each epoch that a run has begun when it stops at that step."""
    size = 0
    for epoch, stop in zip(epochs, stops, strict=True):
        starts = itertools.accumulate(map(len, epoch), initial=size)
        documents = [
            each for each, start in zip(epoch, starts, strict=False) if start < stop * STEP_BYTES
        ]
        size += sum(map(len, documents))
        yield documents


def checksum_of(documents, stops):
    """What the example prints if its steps are these documents, end to end."""
    stream = np.frombuffer(b"".join(documents)[: stops[-1] * STEP_BYTES], "<u2").astype(np.int64)
    checksum = 0
    for steps in np.split(stream.reshape(-1, 24, 128), stops[:-1]):
        for step, rows in enumerate(steps):
            total = sum(zlib.crc32(row.tobytes(), n) for n, row in enumerate(rows, 24 * step))
            checksum = zlib.crc32(b"%d" % total, checksum)
    return f"{checksum:08x}"


def test_the_guide_does_what_it_says(start_cluster, tmp_path):
    pytest.importorskip("torch")
    cluster = start_cluster(workers=2)
    blocks = re.findall(r"```sh\n(.*?)```", (ROOT / "docs/pretraining.md").read_text(), re.DOTALL)
    script = "".join([*blocks, KEEP_JOBS])
    programs = f"{cluster.binary.parent}:{Path(sys.executable).parent}"
    environment = cluster.environment | {
        "repository": str(ROOT),
        "PATH": f"{programs}:{cluster.environment['PATH']}",
        "PYTHONPATH": str(ROOT / "python"),
        "PET_LOCAL_ADDR": "127.0.0.1",
        "GLOO_SOCKET_IFNAME": "lo",
        "OMP_NUM_THREADS": "1",
    }
    options = {"cwd": tmp_path, "env": environment, "text": True, "timeout": PATIENCE_S}
    output = subprocess.check_output(["bash", "-euc", script], **options)

    starts = re.findall(r"(\d) ranks start after step (\d+)", output)
    resumed, unbroken, changed = re.findall(
        r"step (\d+): tokens (\w+), validation loss (\S+)", output
    )
    assert "It crashed, as asked." in output
    assert starts == [("2", "0"), ("3", "20"), ("1", "0"), ("3", "40")]
    assert resumed[:2] == unbroken[:2]
    assert float(resumed[2]) < 4  # A model that has learnt nothing has 5.5.
    assert "TOKENS" in output
    assert "RECORD_IN_FILE" in output
    assert re.findall(r"  of (\w+): \d", output) == ["prose", "cpp", "python"] * 3
    main, held_out = (set(eshuf.open_folder(tmp_path / job)) for job in ("main", "validation"))
    assert held_out
    assert not held_out & main

    stops = [20, 40, int(changed[0])]
    epochs = [list(eshuf.open_folder(tmp_path / job)) for job in ("main", "rest", "last")]
    used = list(begun(epochs, stops))
    assert checksum_of(itertools.chain(*used), stops) == changed[1]
    first, rest, last = (
        cluster.run("locate", job, f"0:{len(epoch)}", "--exclusions").split()
        for job, epoch in zip(output.split()[-3:], epochs, strict=True)
    )
    taken_down = (tmp_path / "takedown.txt").read_bytes().split()
    assert sorted(rest + taken_down) == sorted(first[len(used[0]) :])
    seen = first[: len(used[0])] + rest[: len(used[1])] + last + taken_down
    assert len(seen) == len(set(seen))
