"""Processes of jax.distributed divide and compare their epochs. They run on Python 3.10."""

import json
import os
import subprocess

import pytest

import reference
from eshuf import Batches, Bookmark
from harness import PATIENCE_S, ROOT, reserved_port, write_records

PYTHON = os.environ.get("ESHUF_JAX_PYTHON", ROOT / "build/jax/bin/python")
needs_jax = pytest.mark.skipif(not os.access(PYTHON, os.X_OK), reason="run scripts/tools jax")

READER = """
import json, pickle, subprocess, sys
import eshuf, jax
from jax.experimental import multihost_utils

folders, address, rank = sys.argv[1:4], sys.argv[-3], int(sys.argv[-1])
early = eshuf.Batches(eshuf.open_folder(folders[0]), 10, tail="drop")
jax.distributed.initialize(address, 2, rank, coordinator_bind_address=address)
said = [[int(x) for batch in eshuf.Bookmark().follow(early) for x in batch]]
spawned = "import pickle, sys; print(*pickle.load(sys.stdin.buffer).rank())"
command = [sys.executable, "-c", spawned]
said += [subprocess.check_output(command, input=pickle.dumps(early)).decode()]
own = eshuf.Batches(eshuf.open_folder(folders[1 + rank]), 10, tail="drop")
for turn in range(2):
    try:
        if turn == rank:
            said += [len([*own.read()])]
    except ValueError as error:
        said += [str(error)]
    multihost_utils.sync_global_devices(str(turn))
print(json.dumps(said))
"""


def on_two(*words, environment=os.environ):
    """The lines that each process prints. Gloo prints some too."""
    own = {"PYTHONPATH": str(ROOT / "python"), "JAX_PLATFORMS": "cpu", "OMP_NUM_THREADS": "1"}
    with reserved_port() as port:
        command = [PYTHON, *words, "--coordinator", f"127.0.0.1:{port}", "--process"]
        options = {"env": environment | own, "stdout": subprocess.PIPE, "text": True}
        ranks = [subprocess.Popen([*command, rank], **options) for rank in "01"]
        try:
            printed = [rank.communicate(timeout=PATIENCE_S)[0] for rank in ranks]
        finally:
            for rank in ranks:
                rank.kill()
    assert [rank.returncode for rank in ranks] == [0, 0]
    return [each.splitlines() for each in printed]


@needs_jax
def test_processes_read_their_slices_whatever_the_environment_says_and_compare_them(folders):
    alone = os.environ | {"RANK": "0", "WORLD_SIZE": "1"}
    said = [json.loads(lines[-1]) for lines in on_two("-c", READER, *folders, environment=alone)]
    order = reference.shuffle(list(range(100)), 7)
    for rank, (records, spawned, _) in enumerate(said):
        assert records == [x for position, x in enumerate(order) if position % 10 // 5 == rank]
        assert spawned == f"{rank} 2\n"
    assert said[0][2] == 10
    assert "rank 0 has epoch 1" in said[1][2]


@needs_jax
def test_the_example_stopped_and_resumed_ends_as_an_unbroken_run(cluster, name, tmp_path):
    def train(checkpoint, *words):
        example = ROOT / "examples/train_jax.py", f"{name}*", tmp_path / checkpoint
        return on_two(*example, "--processes=2", *words, environment=cluster.environment)[0]

    lines = [b"line %d of %d\n" % (i, i * i) for i in range(1000)]
    cluster.run("dataset", "add", name, write_records(tmp_path / "in.txt", lines))
    unbroken = train("unbroken.npz")
    assert unbroken[-1].startswith("weights after step 32:")
    train("run.npz", "--stop-at-step=25")
    resumed = train("run.npz")
    assert "process 0 starts after step 20" in resumed
    assert resumed[-1] == unbroken[-1]


@needs_jax
@pytest.mark.parametrize("quotes", ["quoted", "backslash"])
def test_the_oldest_python_reads_csv(eshuf, tmp_path, quotes):
    """Its regular expressions lack what a check of types would not notice."""
    source = write_records(tmp_path / "in.csv", [b"a,b\n", b'"x\ny",1\n'])
    eshuf.run("shuffle", source, "-o", tmp_path / "out", f"--format=csv:{quotes}")
    program = "import eshuf, sys; e = eshuf.open_folder(sys.argv[1]); print(e.decode(e[0]))"
    printed = subprocess.check_output(
        [PYTHON, "-c", program, tmp_path / "out"], cwd=ROOT / "python"
    )
    assert printed == b"{'a': 'x\\ny', 'b': '1'}\n"


def test_a_bookmark_is_an_array_of_one_shape(epochs):
    np = pytest.importorskip("numpy")
    fresh = (bookmark := Bookmark()).to_array()
    next(iter(bookmark.follow(Batches(epochs[1], 10, tail="drop"))))
    array = bookmark.to_array()
    assert (array.shape, array.dtype) == (fresh.shape, np.uint8)
    (copy := Bookmark()).load_array(array.astype(np.float32))  # As a library may cast all leaves.
    assert copy.state_dict() == bookmark.state_dict()
    with pytest.raises(ValueError, match="more room"):
        bookmark.to_array(10)
    with pytest.raises(ValueError, match="not from"):
        copy.load_array(np.zeros_like(array))
