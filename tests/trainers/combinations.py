"""Crosses what users combine around a loader, and says what each combination must give."""

import gc
import itertools
import json
import random
from pathlib import Path
from typing import NamedTuple
from unittest.mock import patch

import pytest
from training import COUNT, accelerate, devices, lightning, numbers, of_all_ranks, ranks, torch

import reference
from eshuf import open_folder
from eshuf.lightning import EpochCallback
from eshuf.torch import Bookmark, EpochDataset, EpochLoader

from torch.distributed import checkpoint as dcp  # isort: skip
from torchdata.stateful_dataloader import StatefulDataLoader  # isort: skip

SIZE, EPOCHS = 20, 2
BATCHES = COUNT // SIZE


class Combination(NamedTuple):
    framework: str
    loader: str
    workers: str
    accumulation: int
    passes: str  # Over each epoch.
    saver: str
    moment: str  # Of saving.
    look: str  # At one batch.


CHOICES = Combination(
    ["none", "Fabric", "Accelerate", "Lightning"],
    ["EpochLoader", "subclass", "wrapped", "reads ahead", "stateful", "beside stateful", "plain"],
    ["none", "two", "persistent"],
    [1, 2],
    ["one", "two numbered", "two"],
    ["torch.save", "distributed"],
    ["before a loop", "in a loop", "after a loop"],
    ["never", "before a load", "before a loop", "in a loop"],
)


def can_be_written(c):
    if c.framework == "Lightning":
        return c.passes != "two numbered" and c.saver == "torch.save"
    if c.accumulation > 1 or c.loader in ("wrapped", "reads ahead", "beside stateful"):
        return False
    is_ours = c.loader in ("EpochLoader", "subclass")
    return is_ours or (c.framework != "Accelerate" and c.passes != "two numbered")


def every():
    return [*filter(can_be_written, itertools.starmap(Combination, itertools.product(*CHOICES)))]


def sample(seed, count):
    return random.Random(seed).sample(every(), count)


def refusal(c):
    """Words of the error that docs/python.md allows this combination, if any."""
    if c.loader == "reads ahead" or (c.loader == "plain" and c.workers != "none"):
        return "EpochLoader"
    if c.loader == "stateful" and c.look != "never":
        return "loader of their own|after the loop's end|after a loop's end|leave this loop out"
    if c.framework == "Lightning":
        return None
    words = []
    if c.look in ("before a load", "before a loop"):
        words += ["loader of their own", "from after a loop's end"]
    if c.moment == "after a loop" and c.loader == "stateful" and c.workers != "none":
        words += ["after the loop's end"]
    if c.passes == "two" and c.moment != "in a loop":
        words += ["set_epoch", "after the loop's end"]
    return "|".join(words)


class Subclass(EpochLoader):
    def __iter__(self):
        yield from super().__iter__()


class Wrapper:
    def __init__(self, loader, ahead):
        self.loader, self.ahead = loader, ahead

    def __len__(self):
        return len(self.loader)

    def __iter__(self):
        yield from [*self.loader] if self.ahead else self.loader


def make(c, epoch, kind=None):
    dataset, kind = EpochDataset(epoch, SIZE, tail="drop"), kind or c.loader
    options = {"collate_fn": numbers, "num_workers": 0 if c.workers == "none" else 2}
    options["persistent_workers"] = c.workers == "persistent"
    if kind in ("stateful", "plain"):
        other = StatefulDataLoader if kind == "stateful" else torch.utils.data.DataLoader
        return other(dataset, batch_size=None, **options)
    loader = (Subclass if kind == "subclass" else EpochLoader)(dataset, **options)
    return Wrapper(loader, kind != "wrapped") if kind in ("wrapped", "reads ahead") else loader


def passes_of(c):
    return 1 if c.passes == "one" else 2


def expected(c):
    orders = (reference.shuffle([*range(COUNT)], 7, epoch) for epoch in range(EPOCHS))
    return [record for order in orders for record in order * passes_of(c)]


def is_first_rank():
    return ranks() == 1 or torch.distributed.get_rank() == 0


class Loops:
    """A run of plain loops. `saved` maps each checkpoint to the records and passes before it."""

    def __init__(self, c, folders, to):
        self.c, self.folders, self.to, self.seen, self.saved = c, folders, to, [], {}
        self.owner = self.bookmark = Bookmark() if c.framework == "Accelerate" else None

    def save(self, moment, passes):
        if self.to is None or moment != self.c.moment:
            return
        path = self.to / str(len(self.saved))
        if self.c.saver == "distributed":
            dcp.save({"data": self.owner}, checkpoint_id=path)
        elif (state := self.owner.state_dict()) and is_first_rank():
            torch.save(state, path)
        self.saved[str(path)] = len(self.seen), passes

    def load(self, path):
        if self.c.saver == "distributed":
            dcp.load({"data": self.owner}, checkpoint_id=path)
        else:
            self.owner.load_state_dict(torch.load(path))

    def look(self, moment, loader):
        if moment == self.c.look:
            next(iter(loader), None)

    def loader_of(self, number):
        epoch = open_folder(self.folders[number])
        epoch.is_in_series = True  # Folders stand in for those of `Client.epochs`.
        self.loader = make(self.c, epoch)
        if self.bookmark:
            accelerate.Accelerator(cpu=True)
            return self.bookmark.follow(self.loader)
        self.owner = self.loader.dataset if self.c.loader == "plain" else self.loader
        if self.c.framework != "Fabric":
            return self.loader
        fabric = lightning.Fabric(**devices())
        fabric.launch()
        return fabric.setup_dataloaders(self.loader)

    def run(self, path=None, first=(0, 0)):
        """With numbers it begins at its epoch's first pass. Without, it counts its passes."""
        c = self.c
        if path and self.bookmark:
            self.load(path)
            path, first = None, (self.bookmark.epoch, first[1])
        for number in range(first[0], EPOCHS):
            self.look("before a load", loader := self.loader_of(number))
            resumes = number == first[0]
            if path and resumes:
                self.load(path)
            for turn in range(first[1] if resumes and c.passes == "two" else 0, passes_of(c)):
                self.make_pass(loader, number, turn)

    def make_pass(self, loader, number, turn):
        if self.c.passes == "two numbered":
            self.loader.set_epoch(2 * number + turn)
        self.save("before a loop", (number, turn))
        self.look("before a loop", loader)
        for batch in loader:
            self.seen += of_all_ranks(batch.tolist())
            self.look("in a loop", loader)
            self.save("in a loop", (number, turn))
        self.save("after a loop", (number, turn + 1))


class Module(lightning.LightningModule):
    """The same under Lightning. Records are `seen` once the optimizer has stepped on them."""

    def __init__(self, c, folders, to):
        super().__init__()
        self.weight = torch.nn.Parameter(torch.zeros(()))
        self.c, self.folders, self.folder = c, folders, to
        self.seen, self.pending, self.saved = [], [], {}

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), lr=0)

    def train_dataloader(self):
        epoch = open_folder(self.folders[self.current_epoch // passes_of(self.c)])
        others = [make(self.c, epoch, "stateful")] * (self.c.loader == "beside stateful")
        self.loaders = [make(self.c, epoch), *others]
        self.look("before a load")
        return self.loaders

    def training_step(self, batches):
        assert batches[0].tolist() == batches[-1].tolist()
        self.pending += of_all_ranks(batches[0].tolist())
        self.look("in a loop")
        return self.weight * 1

    def on_before_optimizer_step(self, _):
        self.seen, self.pending = self.seen + self.pending, []

    def look(self, moment):
        if moment == self.c.look:
            next(iter(self.loaders[0]), None)

    def save(self, moment):
        if self.folder and moment == self.c.moment:
            self.trainer.save_checkpoint(path := self.folder / str(len(self.saved)))
            self.saved[str(path)] = len(self.seen), None

    def on_train_start(self):
        self.look("before a loop")

    def on_train_epoch_start(self):
        self.save("before a loop")

    def on_train_batch_end(self, *_):
        self.save("in a loop")

    def on_train_epoch_end(self):
        self.save("after a loop")

    def run(self, path=None, _=None):
        lightning.Trainer(
            **devices(),
            barebones=True,
            callbacks=[EpochCallback()],
            max_epochs=EPOCHS * passes_of(self.c),
            reload_dataloaders_every_n_epochs=passes_of(self.c),
            accumulate_grad_batches=self.c.accumulation,
        ).fit(self, ckpt_path=path)


def checked_run(c, folders, to, done=0, *resume):
    """It gives all that is due, or is refused as allowed. That comes before a resume's first batch,
    and at the latest with a first run's second pass. A refused run has no checkpoints."""
    run, due = (Module if c.framework == "Lightning" else Loops)(c, folders, to), expected(c)[done:]
    try:
        run.run(*resume)
    except (RuntimeError, ValueError) as error:
        if not refusal(c):
            error.add_note(f"{c} {resume}")
            raise
        pytest.ExceptionInfo.from_exception(error).match(refusal(c))
        assert run.seen == due[: min(len(run.seen), 0 if resume else COUNT)], (c, resume)
        return {}
    finally:
        accelerate.state.AcceleratorState._reset_state(reset_partial_state=True)
        accelerate.state.GradientState._reset_state()
    assert run.seen == due, (c, resume)
    return run.saved


# PyTorch waits this long for each worker of a loader that only the garbage collector frees.
quick_ends = patch("torch.utils.data._utils.MP_STATUS_CHECK_INTERVAL", 0.2)


@quick_ends
def train(combinations, folders, to):
    for number, c in enumerate(combinations):
        (own := Path(to) / str(number)).mkdir(parents=True, exist_ok=True)
        saved = checked_run(c, folders, own)
        if is_first_rank():
            (own / "saved.json").write_text(json.dumps(saved))
    gc.collect()
    of_all_ranks([])


@quick_ends
def resume(combinations, folders, to, count=None):
    """From `count` checkpoints of each, or from all."""
    for number, c in enumerate(combinations):
        saved = [*json.loads((Path(to) / str(number) / "saved.json").read_text()).items()]
        random.Random(str(c)).shuffle(saved)
        for path, (done, passes) in saved[:count]:
            checked_run(c, folders, None, done, path, passes)
    gc.collect()
