"""Small programs that train under Lightning, and note the batches that they get."""

import importlib
import json
import logging
import os
import sys
import warnings
from pathlib import Path

import torch
from training import OneWeight, lightning, numbers

import eshuf
from eshuf.lightning import EpochCallback
from eshuf.torch import EpochDataset, EpochLoader

SIZE = 10


def dataset_of(folder):
    return EpochDataset(eshuf.open_folder(folder), SIZE, tail="drop")


def note(log, rank, batch):
    with Path(f"{log}.{rank}").open("a") as file:
        print(json.dumps(batch.tolist()), file=file)


def fit(folders, log, checkpoints, save, resume=None, loader=None, **options):
    """With several folders, each of Lightning's epochs reads another."""

    class Model(OneWeight):
        def train_dataloader(self):
            return EpochLoader(dataset_of(folders[self.current_epoch]), numbers)

        def training_step(self, batch):
            note(log, self.global_rank, batch)
            return self.weight * batch.sum()

    saver = lightning.pytorch.callbacks.ModelCheckpoint(
        checkpoints, "{step}", save_top_k=-1, auto_insert_metric_name=False, **save
    )
    trainer = lightning.Trainer(
        accelerator="cpu",
        logger=False,
        enable_progress_bar=False,
        enable_model_summary=False,
        callbacks=[saver, EpochCallback()],
        reload_dataloaders_every_n_epochs=int(len(folders) > 1),
        **options,
    )
    # As most programs do, this makes the loader before Lightning has started the other ranks.
    made = EpochLoader(dataset_of(folders[0]), numbers, **loader or {})
    trainer.fit(Model(), *[made] * (len(folders) == 1), ckpt_path=resume)


def as_a_rank(module, function, folders, to, **arguments):
    """See `training.on_ranks`."""
    check = getattr(importlib.import_module(module), function)
    logging.disable(logging.WARNING)
    warnings.simplefilter("ignore")
    torch.distributed.init_process_group("gloo")
    check([*map(eshuf.open_folder, folders)], Path(to), **arguments)
    torch.distributed.barrier()
    torch.distributed.destroy_process_group()


if __name__ == "__main__":
    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    globals()[sys.argv[1]](**json.loads(sys.argv[2]))
