"""A model of one weight for each record, and trainers of it that note what they do."""

import pytest
from training import torch

transformers = pytest.importorskip("transformers")

from eshuf.transformers import EpochTrainer  # noqa: E402


class Weights(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.weights, self.batches = torch.nn.Parameter(torch.zeros(100)), []

    def forward(self, labels):
        if self.training:
            self.batches.append(labels.tolist())
        return {"loss": (self.weights[labels] - labels).square().mean(), "logits": labels.float()}


def collate(records):
    return {"labels": torch.tensor([*map(int, records)])}


def arguments(folder, **options):
    quiet = {"use_cpu": True, "report_to": [], "disable_tqdm": True, "save_strategy": "no"}
    usual = {"num_train_epochs": 2, "per_device_train_batch_size": 4, "learning_rate": 0.1}
    return transformers.TrainingArguments(folder, **quiet | usual | options)


class Notes(transformers.TrainerCallback):
    """`steps` has the records and the rate of each optimizer step, and `events` all else."""

    def __init__(self):
        self.steps, self.events = [], []

    @property
    def records(self):
        return [record for records, _ in self.steps for record in records]

    @property
    def rates(self):
        return [rate for _, rate in self.steps]

    def on_optimizer_step(self, _args, _state, _control, model, optimizer, **_):
        records = [record for batch in model.batches for record in batch]
        self.steps.append((records, optimizer.param_groups[0]["lr"]))
        model.batches.clear()

    def on_step_end(self, _args, state, *_, **__):
        self.events.append(("step", state.global_step, round(state.epoch, 9)))

    def on_epoch_end(self, _args, state, *_, **__):
        self.events.append(("epoch", state.global_step))

    def on_save(self, _args, state, *_, **__):
        self.events.append(("save", state.global_step))

    def on_log(self, _args, state, _control, logs, **_):
        for name in sorted(logs.keys() & {"loss", "eval_loss", "eval_count", "learning_rate"}):
            self.events.append((name, state.global_step, logs[name]))


def epoch_trainer(folder, epochs, *callbacks, given=None, **options):
    notes = Notes()
    given = {"model": Weights(), "data_collator": collate, "epochs": epochs} | (given or {})
    trainer = EpochTrainer(
        args=arguments(folder, **options), callbacks=[notes, *callbacks], **given
    )
    trainer.notes = notes
    return trainer
