"""Runs the commands of docs/pretraining.md."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

import eshuf
from harness import PATIENCE_S, ROOT

KEEP_JOBS = 'for job in main validation; do eshuf get "${!job}" -o $job; done\n'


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
    resumed, unbroken = re.findall(r"step (\d+): tokens (\w+), validation loss (\S+)", output)
    assert "It crashed, as asked." in output
    assert starts == [("2", "0"), ("3", "20"), ("1", "0")]
    assert resumed[:2] == unbroken[:2]
    assert float(resumed[2]) < 4  # A model that has learnt nothing has 5.5.
    assert "TOKENS" in output
    assert "RECORD_IN_FILE" in output
    assert re.findall(r"  of (\w+): \d", output) == ["prose", "cpp", "python"] * 2
    main, held_out = (set(eshuf.open_folder(tmp_path / job)) for job in ("main", "validation"))
    assert held_out
    assert not held_out & main
