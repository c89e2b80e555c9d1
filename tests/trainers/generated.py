"""Runs that are drawn at random: each framework with each loader, stopped and resumed anywhere."""

import itertools
import json
import queue
import random
import threading
from functools import partial

from training import (
    COUNT,
    EPOCHS,
    OneWeight,
    accelerate,
    devices,
    lightning,
    numbers,
    of_all_ranks,
    torch,
)

from eshuf import Batches, Bookmark
from eshuf.lightning import EpochCallback
from eshuf.torch import EpochDataset, EpochLoader

FRAMEWORKS = "plain", "distributed checkpoint", "accelerate", "fabric", "lightning"
LOADERS = "Batches", "EpochLoader", "workers", "prefetcher", "thread"
MOMENTS = "before the loop", "first batch", "second batch", "last batch", "after the loop"


def cases():
    """Lightning takes only an EpochLoader. `passes` is the number over each epoch."""
    for framework, loader, passes in itertools.product(FRAMEWORKS, LOADERS, (1, EPOCHS)):
        if framework != "lightning" or loader in ("EpochLoader", "workers"):
            yield {"framework": framework, "loader": loader, "passes": passes}


def stages_of(case, count):
    """Each but the last ends with a save. Together the cases save at every moment of every pass."""
    dice = random.Random(json.dumps([case, count]))
    stops = sorted(dice.sample([*itertools.product(range(EPOCHS), range(len(MOMENTS)))], count - 1))
    looks = [False, case["loader"] != "workers"]  # Each look would fork them.
    return [
        {"stop": stop, "size": dice.choice([17, 25, 34]), "looks": dice.choice(looks)}
        for stop in [*((number, MOMENTS[moment]) for number, moment in stops), None]
    ]


def one_ahead(steps):
    return (step for step, _ in itertools.pairwise(itertools.chain(steps, [None])))


def in_a_thread(steps):
    ready = queue.Queue()
    reader = threading.Thread(target=lambda: [*map(ready.put, [*steps, None])])
    reader.start()
    reader.join()
    return iter(ready.get, None)


def make_loader(kind, epoch, size):
    if kind == "Batches":
        return Batches(epoch, size, tail="short")
    dataset = EpochDataset(epoch, size, tail="short")
    return EpochLoader(dataset, numbers, num_workers=2 * (kind == "workers"))


def look_at(loader, bookmark=None, number=None):
    """A kept look, a preview, and an evaluation with the training loader."""
    plain = loader.read if isinstance(loader, Batches) else loader.__iter__
    next(kept := plain())
    if bookmark:
        next(iter(bookmark.steps(loader, number)), None)
    list(itertools.islice(plain(), 2))
    list(plain())
    return kept


def saver_of(framework, bookmark):
    """Functions that save to a path, and load from one."""
    if framework == "accelerate":
        accelerator = accelerate.Accelerator(cpu=True)
        accelerator.register_for_checkpointing(bookmark)
        return accelerator.save_state, accelerator.load_state
    state = {"data": bookmark}
    if framework == "fabric":
        (fabric := lightning.Fabric(**devices())).launch()
        return partial(fabric.save, state=state), partial(fabric.load, state=state)
    if framework == "distributed checkpoint":
        from torch.distributed import checkpoint

        return (
            lambda path: checkpoint.save(state, checkpoint_id=path),
            lambda path: checkpoint.load(state, checkpoint_id=path),
        )

    def save(path):
        if not torch.distributed.is_initialized() or torch.distributed.get_rank() == 1:
            path.write_text(json.dumps(bookmark.state_dict()))

    return save, lambda path: bookmark.load_state_dict(json.loads(path.read_text()))


class StoppedError(Exception):
    pass


class Stage:
    """One process of a run. `seen` has the number of the pass and each record that it trains on."""

    def __init__(self, epochs, paths, framework, loader, passes, stop, size, looks):
        self.epochs, self.framework, self.kind = epochs, framework, loader
        self.source, self.path = paths  # They differ, since a rank may save before another loads.
        self.passes, self.stop, self.size, self.looks = passes, stop, size, looks
        self.seen, self.save = [], None

    def loader(self, number):
        return make_loader(self.kind, self.epochs[number // self.passes], self.size)

    def reach(self, number, moment):
        """A stop that an earlier stage has passed comes at the next chance."""
        if self.stop and (number, MOMENTS.index(moment)) >= (
            self.stop[0],
            MOMENTS.index(self.stop[1]),
        ):
            self.save(self.path)
            raise StoppedError

    def train(self, number, batch):
        self.seen += [(number, x) for x in of_all_ranks([*map(int, batch)])]

    def after_batch(self, number, before):
        done = before + sum(each == number for each, _ in self.seen)
        given = -(-(done - before) // self.size)
        self.reach(number, "last batch" if done == COUNT else MOMENTS[min(given, 2)])

    def run(self, earlier):
        try:
            loop = self.fit if self.framework == "lightning" else self.loop
            loop([sum(n == number for n, _ in earlier) for number in range(EPOCHS)])
        except StoppedError:
            of_all_ranks([])
        return self.seen

    def loop(self, before):
        self.save, load = saver_of(self.framework, bookmark := Bookmark())
        if self.source:
            load(self.source)
        for number in range(bookmark.epoch, EPOCHS):
            loader = self.loader(number)
            _kept = self.looks and look_at(loader, bookmark, number)
            if ahead := {"prefetcher": one_ahead, "thread": in_a_thread}.get(self.kind):
                batches = map(bookmark.take, ahead(bookmark.steps(loader, number)))
            else:
                batches = bookmark.follow(loader, number)
            self.reach(number, "before the loop")
            for batch in batches:
                self.train(number, batch)
                _kept = self.looks and look_at(loader, bookmark, number + 1)
                self.after_batch(number, before[number])
            self.reach(number, "after the loop")

    def fit(self, before):
        stage = self

        class Model(OneWeight):
            def train_dataloader(self):
                return stage.loader(self.current_epoch)

            def on_train_epoch_start(self):
                self.kept = stage.looks and look_at(self.trainer.train_dataloader)
                stage.reach(self.current_epoch, "before the loop")

            def training_step(self, batch):
                stage.train(self.current_epoch, batch)
                return self.weight * batch.sum()

            def on_train_batch_end(self, *_):
                self.kept = stage.looks and look_at(self.trainer.train_dataloader)
                stage.after_batch(self.current_epoch, before[self.current_epoch])

            def on_train_epoch_end(self):
                stage.reach(self.current_epoch, "after the loop")

        trainer = lightning.Trainer(
            **devices(),
            barebones=True,
            callbacks=[EpochCallback()],
            max_epochs=EPOCHS,
            reload_dataloaders_every_n_epochs=1,
        )
        self.save = trainer.save_checkpoint
        trainer.fit(Model(), ckpt_path=self.source)


def run_stage(epochs, to, count, index):
    """Runs that stage of every case, and adds what it has trained on to the case's log."""
    for number, case in enumerate(cases()):
        log = to / f"{number}.json"
        earlier = json.loads(log.read_text()) if log.exists() else []
        saved = [None, *(to / f"{number}-{each}.saved" for each in range(index + 1))]
        source = next(each for each in saved[-2::-1] if not each or each.exists())
        of_all_ranks([])  # All have read the log.
        stage = Stage(epochs, (source, saved[-1]), **case, **stages_of(case, count)[index])
        seen = stage.run(earlier)
        if not torch.distributed.is_initialized() or torch.distributed.get_rank() == 0:
            log.write_text(json.dumps(earlier + seen))
