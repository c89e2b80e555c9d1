"""Under JAX and Hugging Face's Trainer, a run is right or is refused before its first batch."""

import json
import os
import pickle
import subprocess
import sys
from types import SimpleNamespace

import pytest

import reference
from eshuf import Batches
from harness import PATIENCE_S, reserved_port

pytestmark = pytest.mark.filterwarnings("ignore")

UNDER_JAX = """
import json, sys
import eshuf, jax

folder, port, rank = sys.argv[1:]
epoch = eshuf.open_folder(folder)
early = eshuf.Batches(epoch, 10, tail="drop")
address = f"127.0.0.1:{port}"
jax.distributed.initialize(address, 2, int(rank), coordinator_bind_address=address)
try:
    said = len(next(early.read()))
except RuntimeError as error:
    said = str(error)
own = eshuf.Batches(epoch, 10, tail="drop", rank=jax.process_index(), ranks=jax.process_count())
print(json.dumps([said, [int(x) for batch in eshuf.Bookmark().follow(own) for x in batch]]))
"""


@pytest.mark.large  # It needs an environment with JAX.
def test_one_of_two_processes_of_jax_does_not_read_as_the_only_rank(folders):
    pytest.importorskip("jax")
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path), "JAX_PLATFORMS": "cpu"}
    with reserved_port() as port:
        command = [sys.executable, "-c", UNDER_JAX, folders[0], str(port)]
        ranks = [
            subprocess.Popen([*command, rank], env=environment, stdout=subprocess.PIPE)
            for rank in "01"
        ]
        try:
            printed = [rank.communicate(timeout=PATIENCE_S)[0] for rank in ranks]
        finally:
            for rank in ranks:
                rank.kill()
    order = reference.shuffle(list(range(100)), 7)
    for rank, lines in enumerate(printed):
        said, records = json.loads(lines.splitlines()[-1])
        assert "one of 2" in said
        assert records == [x for position, x in enumerate(order) if position % 10 // 5 == rank]


def test_jax_outweighs_the_environment_and_reaches_a_spawned_reader(epochs, monkeypatch):
    """With a stand-in, since conda-forge's JAX cannot be installed beside the tests' PyTorch."""
    distributed = SimpleNamespace(is_initialized=lambda: True)
    jax = SimpleNamespace(distributed=distributed, process_count=lambda: 2)
    monkeypatch.setenv("RANK", "0")
    monkeypatch.setenv("WORLD_SIZE", "1")
    with monkeypatch.context() as parent:
        parent.setitem(sys.modules, "jax", jax)
        with pytest.raises(RuntimeError, match="one of 2"):
            next((batches := Batches(epochs[0], 10, tail="drop")).read())
        sent = pickle.dumps(batches)
    with pytest.raises(RuntimeError, match="one of 2"):
        next(pickle.loads(sent).read())


@pytest.mark.parametrize("ignore_data_skip", [False, True])
@pytest.mark.parametrize("resumes", [False, True])
@pytest.mark.parametrize("given", ["dataset", "the only rank", "loader", "follow"])
def test_hugging_faces_trainer_is_refused(epochs, tmp_path, given, resumes, ignore_data_skip):
    transformers = pytest.importorskip("transformers")
    import torch

    from eshuf.torch import Bookmark, EpochDataset, EpochLoader

    class Model(torch.nn.Linear):
        def forward(self, records):
            seen.append(records)
            return {"loss": self.weight.sum()}

    def trainer_of(dataset, steps):
        options = {"use_cpu": True, "report_to": [], "remove_unused_columns": False}
        arguments = transformers.TrainingArguments(
            tmp_path, max_steps=steps, ignore_data_skip=ignore_data_skip, **options
        )
        return transformers.Trainer(Model(1, 1), arguments, collate, dataset)

    def collate(records):
        return {"records": torch.tensor([len(records)])}

    seen = []
    if resumes:
        trainer_of(range(100), 1).train()
        seen.clear()
    division = {"rank": 0, "ranks": 1} if given == "the only rank" else {}
    trainer = trainer_of(dataset := EpochDataset(epochs[0], 10, tail="drop", **division), 3)
    if given in ("loader", "follow"):
        loader = EpochLoader(dataset, collate)
        trainer.get_train_dataloader = lambda: (
            Bookmark().follow(loader) if given == "follow" else loader
        )
    with pytest.raises(RuntimeError, match="Trainer is not supported"):
        trainer.train(resume_from_checkpoint=resumes)
    assert not seen
