"""Runs that train under each framework, on one rank or as one of several."""

import itertools
import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

import reference
from harness import PATIENCE_S, reserved_port

accelerate = pytest.importorskip("accelerate")
lightning = pytest.importorskip("lightning")
StatefulDataLoader = pytest.importorskip("torchdata.stateful_dataloader").StatefulDataLoader

import torch  # noqa: E402

from eshuf.lightning import EpochCallback  # noqa: E402
from eshuf.torch import EpochDataset, EpochLoader  # noqa: E402

COUNT = 100
EPOCHS = 3
SIZE = 34  # Three batches.


def environments_of(count):
    sizes = {"WORLD_SIZE": str(count), "LOCAL_WORLD_SIZE": str(count)}
    return [sizes | {"RANK": str(rank), "LOCAL_RANK": str(rank)} for rank in range(count)]


def numbers(records):
    return torch.tensor([int(record) for record in records])


def loader_of(epoch, size=SIZE, tail="short"):
    return EpochLoader(EpochDataset(epoch, size, tail=tail), numbers)


def ranks():
    return torch.distributed.get_world_size() if torch.distributed.is_initialized() else 1


def of_all_ranks(items):
    """It is a barrier too."""
    gathered = [items] * ranks()
    if ranks() > 1:
        torch.distributed.all_gather_object(gathered, items)
    return [*itertools.chain(*gathered)]


def devices():
    return {"accelerator": "cpu", "devices": ranks(), "strategy": "ddp" if ranks() > 1 else "auto"}


def order(fresh=True, count=COUNT):
    shuffled = (reference.shuffle(list(range(COUNT)), 7, e * fresh) for e in range(EPOCHS))
    return [(e, x) for e, each in enumerate(shuffled) for x in each[:count]]


def launch(program, environments=({},), **arguments):
    """Runs a process for each environment, and returns the exit code and errors of the first."""
    shared = {
        "MASTER_ADDR": "127.0.0.1",
        "PYTHONPATH": os.pathsep.join(sys.path),
        "OMP_NUM_THREADS": "1",
    }
    command = [
        sys.executable,
        Path(__file__).with_name("frameworks.py"),
        program,
        json.dumps(arguments, default=str),
    ]
    with reserved_port() as port:
        shared["MASTER_PORT"] = str(port)
        processes = [
            subprocess.Popen(
                command, env=os.environ | shared | own, stderr=subprocess.PIPE, text=True
            )
            for own in environments
        ]
        try:
            errors = processes[0].communicate(timeout=PATIENCE_S)[1]
            if processes[0].returncode == 0:
                for process in processes[1:]:
                    process.communicate(timeout=PATIENCE_S)
        finally:
            for process in processes:
                process.kill()
                process.communicate()
    return processes[0].returncode, errors


def on_ranks(processes, check, folders, to, **arguments):
    """Calls `check(epochs, to, **arguments)` in all processes of a process group."""
    names = {"module": check.__module__, "function": check.__name__}
    each = environments_of(processes)
    code, errors = launch("as_a_rank", each, folders=folders, to=to, **names, **arguments)
    assert code == 0, errors


class OneWeight(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.weight = torch.nn.Parameter(torch.zeros(()))

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), lr=0)


class Model(OneWeight):
    """Saves in every hook. `saved` maps each checkpoint to the records trained on before it."""

    def __init__(self, epochs, folder, size, estimates, stop_after):
        super().__init__()
        self.epochs, self.folder, self.size = epochs, folder, size
        self.estimates, self.stop_after = estimates, stop_after
        self.seen, self.saved = [], {}

    def configure_optimizers(self):
        assert not self.estimates or self.trainer.estimated_stepping_batches > 0
        return super().configure_optimizers()

    def train_dataloader(self):
        return loader_of(self.epochs[min(self.current_epoch, len(self.epochs) - 1)], self.size)

    def val_dataloader(self):
        return loader_of(self.epochs[0], COUNT)

    def training_step(self, batch):
        self.seen += [(self.current_epoch, x) for x in of_all_ranks(batch.tolist())]
        self.trainer.should_stop = len(self.seen) == self.stop_after  # As `max_time` does.
        return self.weight * batch.sum()

    def validation_step(self, batch):
        assert len(of_all_ranks(batch.tolist())) == COUNT

    def save(self, *_):
        if self.folder:
            path = self.folder / f"{len(self.saved)}.ckpt"
            self.trainer.save_checkpoint(path)
            self.saved[path] = len(self.seen)

    on_train_epoch_start = on_train_batch_start = on_train_batch_end = save
    on_validation_end = on_train_epoch_end = on_train_end = save


def fit(epochs, folder, resume=None, size=SIZE, estimates=False, stop_after=None, **options):
    model = Model(epochs, folder, size, estimates, stop_after)
    lightning.Trainer(
        **devices(),
        barebones=True,
        callbacks=[EpochCallback()],
        reload_dataloaders_every_n_epochs=int(len(epochs) > 1),
        **{"max_epochs": EPOCHS, "limit_val_batches": 0} | options,
    ).fit(model, ckpt_path=resume)
    return model
