"""Fits under Lightning whose weights say what they have trained on."""

import contextlib

from training import COUNT, EPOCHS, StatefulDataLoader, devices, lightning, ranks, torch

from eshuf.lightning import EpochCallback

BATCH = 20


class Counter(lightning.LightningModule):
    """Its weights count how often the optimizer has stepped on each record of each epoch."""

    def __init__(self, make, faults):
        super().__init__()
        self.counts = torch.nn.Parameter(torch.zeros(EPOCHS, COUNT))
        self.make, self.faults = make, faults

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), lr=ranks() * self.trainer.accumulate_grad_batches)

    def train_dataloader(self):
        return self.make(self.current_epoch)

    def training_step(self, batch, batch_idx):
        self.faults.get((self.current_epoch, batch_idx), bool)(self.trainer)
        batch = batch["own"] if isinstance(batch, dict) else batch
        return -self.counts[self.current_epoch, batch].sum()


def stop(trainer):
    trainer.should_stop = True  # As `max_time` does.


def fail(*_):
    raise InterruptedError


def fit(folder, make, faults=(), then=bool, callback=True, saved_records=None, **options):
    """Goes on from the folder's checkpoint, and replaces it however the run ends."""
    model, path = Counter(make, dict(faults)), folder / "last.ckpt"
    trainer = lightning.Trainer(
        **devices(),
        logger=False,
        enable_progress_bar=False,
        callbacks=[
            lightning.pytorch.callbacks.OnExceptionCheckpoint(folder, "last"),
            *[EpochCallback(saved_records=saved_records)] * callback,
        ],
        max_epochs=EPOCHS,
        reload_dataloaders_every_n_epochs=1,
        **options,
    )
    with contextlib.suppress(InterruptedError):
        trainer.fit(model, ckpt_path=path if path.exists() else None)
        then(trainer)
        trainer.save_checkpoint(path)
    return {*model.counts.round().flatten().tolist()}


def stateful_of(count, size=BATCH, **options):
    """A loader of other data."""
    return StatefulDataLoader(range(count), size, **options)


def bare_trainer(**options):
    return lightning.Trainer(**devices(), barebones=True, callbacks=[EpochCallback()], **options)
