"""Runs the commands of docs/pretraining.md."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

import eshuf
from harness import PATIENCE_S, ROOT

# Before the guide removes them.
KEEP_JOBS = 'for job in main validation validation_2 last; do eshuf get "${!job}" -o $job; done\n'


def test_the_guide_does_what_it_says(start_cluster, tmp_path):
    pytest.importorskip("torch")
    cluster = start_cluster(workers=2)
    blocks = re.findall(r"```sh\n(.*?)```", (ROOT / "docs/pretraining.md").read_text(), re.DOTALL)
    script = "".join([*blocks[:-1], KEEP_JOBS, blocks[-1]])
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
    resumed, unbroken, last = re.findall(r"step (\d+): tokens (\w+), validation loss (\S+)", output)
    assert "It crashed, as asked." in output
    assert starts == [("2", "0"), ("3", "20"), ("1", "0"), ("2", resumed[0])]
    assert resumed[:2] == unbroken[:2]
    assert int(last[0]) > int(resumed[0])
    assert float(last[2]) < 4  # A model that has learnt nothing has 5.5.
    assert "TOKENS" in output
    assert "RECORD_IN_FILE" in output

    main, held_out, held_out_2, ending = (
        set(eshuf.open_folder(tmp_path / job))
        for job in ("main", "validation", "validation_2", "last")
    )
    word = "Kubernetes".encode("utf-16-le")
    assert word in (tmp_path / "prose.bin").read_bytes()
    assert not any(word in document for document in ending)
    assert held_out_2 == {document for document in held_out if word not in document}
    assert not held_out & (main | ending)
    assert [each["name"] for each in cluster.json("dataset", "list")["datasets"]] == [
        "cpp",
        "prose-2",
        "python",
    ]
