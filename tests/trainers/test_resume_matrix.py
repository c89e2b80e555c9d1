"""Under each framework, a run that is stopped and resumed twice trains on each record once."""

import itertools
import multiprocessing
import os
import random

import pytest
from test_frameworks import COUNT, TWO_RANKS, folders, launch  # noqa: F401

import reference
from eshuf import open_folder

pytest.importorskip("torchdata")

import accelerate
import lightning
import torch
from frameworks import numbers, step
from torchdata.stateful_dataloader import StatefulDataLoader

from eshuf.torch import EpochDataset, EpochLoader

pytestmark = pytest.mark.filterwarnings("ignore")

EPOCHS = 3
SIZE = 34  # Three batches.


@pytest.fixture
def epochs(folders):  # noqa: F811
    return [open_folder(folder) for folder in folders]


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


class Model(lightning.LightningModule):
    """Saves in every hook. `saved` maps each checkpoint to the records trained on before it."""

    def __init__(self, epochs, folder, size, estimates, stop_after):
        super().__init__()
        self.weight = torch.nn.Parameter(torch.zeros(()))
        self.epochs, self.folder, self.size = epochs, folder, size
        self.estimates, self.stop_after = estimates, stop_after
        self.seen, self.saved = [], {}

    def configure_optimizers(self):
        assert not self.estimates or self.trainer.estimated_stepping_batches > 0
        return torch.optim.SGD(self.parameters(), lr=0)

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
        reload_dataloaders_every_n_epochs=int(len(epochs) > 1),
        **{"max_epochs": EPOCHS, "limit_val_batches": 0} | options,
    ).fit(model, ckpt_path=resume)
    return model


@pytest.mark.parametrize("fresh", [False, True])
@pytest.mark.parametrize(
    ("options", "sizes"),
    [
        ({}, (SIZE, SIZE)),
        ({"max_steps": 3 * EPOCHS, "max_epochs": None}, (SIZE, SIZE)),
        ({"estimates": True, "limit_val_batches": 1}, (SIZE, SIZE)),
        ({"limit_train_batches": 2}, (SIZE, SIZE)),
        ({}, (60, 25)),
    ],
    ids=["epochs", "steps", "estimate-and-validate", "limit", "other-sizes"],
)
def test_lightning_resumes_twice_from_any_hook(epochs, tmp_path, fresh, options, sizes):
    epochs, dice = epochs if fresh else epochs[:1], random.Random(1)
    expected = order(fresh, SIZE * options.get("limit_train_batches", COUNT))
    whole = fit(epochs, tmp_path, **options)
    assert whole.seen == expected
    for path, done in whole.saved.items():
        if done > len(expected) * 2 // 3:
            break
        second = fit(epochs, tmp_path / path.stem, path, sizes[0], **options)
        assert second.seen == expected[done:], path
        later, more = dice.choice([*second.saved.items()])
        assert fit(epochs, None, later, sizes[1], **options).seen == expected[done + more :], later


@pytest.mark.parametrize("fresh", [False, True])
@pytest.mark.parametrize("stop_after", [SIZE, COUNT, 2 * COUNT + SIZE])
def test_lightning_finishes_an_epoch_that_was_stopped(epochs, tmp_path, fresh, stop_after):
    epochs = epochs if fresh else epochs[:1]
    stopped = fit(epochs, tmp_path, stop_after=stop_after)
    for path in [*stopped.saved][-2:]:  # From the ends of the epoch and of the run.
        assert stopped.seen + fit(epochs, None, path).seen == order(fresh)


@pytest.mark.parametrize("done", [0, SIZE, 2 * SIZE, COUNT, COUNT + 2 * SIZE])
def test_lightning_resumes_after_an_error_in_the_transfer_of_a_batch(epochs, tmp_path, done):
    def fail(model, batch, _):
        if len(seen + model.seen) == done:
            seen.extend(model.seen)
            model.trainer.save_checkpoint(tmp_path / "last.ckpt")
            raise InterruptedError
        return batch

    seen = []
    for resume in None, tmp_path / "last.ckpt":
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(Model, "on_after_batch_transfer", fail)
            with pytest.raises(InterruptedError):
                fit(epochs, None, resume)
    assert seen + fit(epochs, None, tmp_path / "last.ckpt").seen == order()


def test_lightning_asks_for_no_epoch_after_the_last(epochs, tmp_path):
    seen, path, epochs = [], None, [*epochs, None]
    for steps in 7, 7, 8:  # The second run has nothing to do.
        stopped = fit(epochs, None, path, max_steps=steps)
        seen, path = seen + stopped.seen, tmp_path / "last.ckpt"
        stopped.trainer.save_checkpoint(path)
    assert seen + fit(epochs, None, path).seen == order()


def test_lightning_finishes_an_epoch_that_0_2_0_counted_as_complete(epochs, tmp_path):
    stopped, path = fit(epochs, None, stop_after=SIZE), tmp_path / "last.ckpt"
    stopped.trainer.save_checkpoint(path)
    saved = torch.load(path)
    loop = saved["loops"]["fit_loop"]
    loop["epoch_progress"] = stopped.trainer.fit_loop.epoch_progress.state_dict()
    assert loop["epoch_progress"]["current"]["completed"] == 1
    loop["state_dict"]["combined_loader"] = [
        {"manifest": epochs[0].digest, "consumed": SIZE, "loop": 0}
    ]
    torch.save(saved, path)
    assert stopped.seen + fit(epochs, None, path).seen == order()


class Plain:
    """The manual's loop. Subclasses say how a loader is made, saved and restored."""

    def __init__(self, folder):
        self.folder = folder

    def make(self, epoch):
        self.loader = loader_of(epoch)
        return self.loader

    def save(self):
        if ranks() == 1 or torch.distributed.get_rank() == 1:
            torch.save(self.loader.state_dict(), self.folder / "state")

    def restore(self):
        self.loader.load_state_dict(torch.load(self.folder / "state"))


class Stateful(Plain):
    def make(self, epoch):
        dataset = EpochDataset(epoch, SIZE, tail="short")
        self.loader = StatefulDataLoader(dataset, batch_size=None, collate_fn=numbers)
        return self.loader


class Fabric(Plain):
    def make(self, epoch):
        fabric = lightning.Fabric(**devices())
        fabric.launch()
        return fabric.setup_dataloaders(super().make(epoch))


class Accelerate(Plain):
    def __init__(self, folder):
        self.folder, self.accelerator = folder, accelerate.Accelerator(cpu=True)

    def make(self, epoch):
        return self.accelerator.prepare(loader_of(epoch))

    def save(self):
        self.accelerator.save_state(self.folder)

    def restore(self):
        self.accelerator.load_state(self.folder)


@pytest.fixture(autouse=True)
def _without_accelerate():
    yield
    accelerate.state.AcceleratorState._reset_state(reset_partial_state=True)
    accelerate.state.GradientState._reset_state()


def run(framework, epochs, first, stop, seen):
    """Goes on from the stop `first`, and saves and ends at the stop `stop`."""
    of_all_ranks([])
    for number in range(first[0] if first else 0, EPOCHS):
        if len(epochs) > 1 or number == (first[0] if first else 0):
            loader = framework.make(epochs[number % len(epochs)])
        if first and number == first[0]:
            framework.restore()
            of_all_ranks([])
        if stop == (number, "start"):
            return framework.save()
        for batch in loader:
            seen += [(number, x) for x in of_all_ranks(batch.tolist())]
            if stop == (number, len(seen) - number * COUNT):
                return framework.save()
        if stop == (number, "after"):
            return framework.save()
    return None


@pytest.mark.parametrize("fresh", [False, True])
@pytest.mark.parametrize("framework", [Plain, Stateful, Fabric, Accelerate])
def test_a_loop_resumes_twice_from_any_place(epochs, tmp_path, framework, fresh):
    stops = [*itertools.product([0, 1], ["start", SIZE, COUNT, "after"])]
    if not fresh:  # A loader that is used again has the state of its last loop until the next.
        stops.remove((1, "start"))
    for chosen in itertools.combinations(stops, 2):
        seen = []
        for first, stop in itertools.pairwise([None, *chosen, None]):
            run(framework(tmp_path), epochs if fresh else epochs[:1], first, stop, seen)
        assert seen == order(fresh), chosen


@pytest.mark.parametrize(
    "framework", ["lightning", "faults", "Plain", "Stateful", "Fabric", "Accelerate"]
)
def test_two_ranks_resume_from_any_place(folders, tmp_path, framework):  # noqa: F811
    code, errors = launch("matrix", TWO_RANKS, framework=framework, folders=folders, to=tmp_path)
    assert code == 0, errors


def refuse_first(records):
    if int(records[0]) == order()[0][1]:
        raise OSError("a bad record")
    return numbers(records)


@pytest.mark.parametrize(
    "wrapped",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                raises=AssertionError, strict=True, reason="Fabric's wrapper is a generator"
            ),
        ),
    ],
)
def test_a_loop_under_fabric_goes_on_after_an_error(epochs, wrapped):
    fabric = lightning.Fabric(**devices())
    loader = EpochLoader(EpochDataset(epochs[0], SIZE, tail="short"), refuse_first)
    loop = iter(fabric.setup_dataloaders(loader) if wrapped else loader)
    with pytest.raises(OSError, match="a bad record"):
        next(loop)
    assert [(0, x) for each in loop for x in fabric.to_device(each).tolist()] == order()[SIZE:COUNT]


def prepared(epochs):
    accelerator = accelerate.Accelerator(cpu=True)
    return accelerator, *accelerator.prepare(loader_of(epochs[0]), loader_of(epochs[1]))


@pytest.mark.parametrize("validated", [1, None])
def test_accelerate_validates_in_full_after_a_resume(epochs, tmp_path, validated):
    accelerator, training, validation = prepared(epochs)
    loop = iter(training)
    next(loop)
    list(itertools.islice(validation, validated))
    accelerator.save_state(tmp_path)
    for left in 1, 0:
        accelerator, training, validation = prepared(epochs)
        accelerator.load_state(tmp_path)
        loop = iter(training)
        next(loop)
        accelerator.save_state(tmp_path)
        assert (len([*validation]), len([*loop])) == (3, left)


def train(loader, count=None):
    return len([step() for _ in itertools.islice(loader, count)])


@pytest.mark.parametrize("first", [0, 1])
def test_accelerate_does_not_guess_which_of_two_finished_loaders_trains(epochs, tmp_path, first):
    accelerator, *loaders = prepared(epochs)
    assert [len([*loader]) for loader in loaders] == [3, 3]
    accelerator.save_state(tmp_path)
    accelerator, *loaders = prepared(epochs)
    accelerator.load_state(tmp_path)
    with pytest.raises(RuntimeError, match="only the loader that trains"):
        next(iter(loaders[first]))


@pytest.mark.parametrize("validated", [1, None])
@pytest.mark.parametrize("trained", [0, 1, 3])
@pytest.mark.parametrize("validates_first", [False, True])
def test_accelerate_validates_in_full_after_a_resume_between_loops(
    epochs, tmp_path, validated, trained, validates_first
):
    accelerator = accelerate.Accelerator(cpu=True)
    validation, *training = accelerator.prepare(*map(loader_of, epochs))
    train(training[0])
    train(training[1], trained)
    list(itertools.islice(validation, validated))
    accelerator.save_state(tmp_path)
    for _ in range(2):
        accelerator = accelerate.Accelerator(cpu=True)
        validation, training = accelerator.prepare(*map(loader_of, epochs[::2]))
        accelerator.load_state(tmp_path)
        accelerator.save_state(tmp_path)
    assert not validates_first or len([*validation]) == 3
    assert (train(training), len([*validation])) == (3 - trained, 3)


def test_accelerate_validates_in_full_if_no_other_loader_is_prepared(epochs, tmp_path):
    accelerator, training, validation = prepared(epochs)
    assert (train(training), len([*validation])) == (3, 3)
    accelerator.save_state(tmp_path)
    accelerator = accelerate.Accelerator(cpu=True)
    validation = accelerator.prepare(loader_of(epochs[1]))
    accelerator.load_state(tmp_path)
    assert len([*validation]) == 3


@pytest.mark.parametrize("fields", [[], ["idle", "latest"]], ids=["0.2.0", "no optimizers"])
def test_accelerate_loads_earlier_checkpoints(epochs, tmp_path, fields):
    accelerator, training, validation = prepared(epochs)
    loop = iter(training)
    assert (train(loop, 1), len([*validation])) == (1, 3)
    accelerator.save_state(tmp_path)
    for path in tmp_path.glob("dl_state_dict*"):
        state = torch.load(path)
        for each in state["latest"]:
            del each["trains"]
        torch.save({name: state[name] for name in ["manifest", "consumed", *fields]}, path)
    accelerator, *loaders = prepared(epochs)
    accelerator.load_state(tmp_path)
    assert [len([*loader]) for loader in loaders] == [2, 3]


def test_accelerate_may_not_skip_what_a_state_skips(epochs, tmp_path):
    accelerator, training, _ = prepared(epochs)
    next(iter(training))
    accelerator.save_state(tmp_path)
    accelerator.load_state(tmp_path)
    with pytest.raises(RuntimeError, match="without skip_first_batches"):
        next(iter(accelerator.skip_first_batches(training, 1)))
    assert [len([*training]) for _ in range(2)] == [2, 3]


def test_accelerate_knows_the_last_batch_and_its_padding(epochs):
    accelerator = accelerate.Accelerator(cpu=True, gradient_accumulation_steps=2)
    gathered, steps = [], []
    for batch in accelerator.prepare(loader_of(epochs[0], tail="pad")):
        next(iter(loader_of(epochs[1], COUNT)))
        with accelerator.accumulate():
            steps.append(accelerator.sync_gradients)
        gathered += accelerator.gather_for_metrics(batch).tolist()
    assert (sorted(gathered), steps) == ([*range(COUNT)], [False, True, True])
    assert not accelerator.gradient_state.in_dataloader


@pytest.mark.parametrize("optimizes", [False, True])
@pytest.mark.parametrize("prepares_both", [False, True])
@pytest.mark.parametrize(("trained", "measured"), [(3, 1), (0, 3)])
def test_accelerate_gives_a_loader_its_own_position(
    epochs, tmp_path, trained, measured, prepares_both, optimizes
):
    def make():
        accelerator, loaders = accelerate.Accelerator(cpu=True), [*map(loader_of, epochs[:1] * 2)]
        accelerator.prepare(*loaders[: 1 + prepares_both])
        return accelerator, *loaders

    accelerator, training, probe = make()
    for _ in itertools.islice(training, trained):
        if optimizes:
            step()
    list(itertools.islice(probe, measured))
    accelerator.save_state(tmp_path)
    accelerator, training, _ = make()
    accelerator.load_state(tmp_path)
    if prepares_both and trained == 3 and not optimizes:
        with pytest.raises(RuntimeError, match="unclear whether its epoch is done"):
            next(iter(training))
    else:
        assert len([*training]) == 3 - trained


def test_accelerate_does_not_guess_between_two_loaders_of_one_epoch(epochs, tmp_path):
    accelerator = accelerate.Accelerator(cpu=True)
    _, training, _ = accelerator.prepare(*map(loader_of, [epochs[0], epochs[1], epochs[1]]))
    list(training)
    accelerator.save_state(tmp_path)
    accelerator = accelerate.Accelerator(cpu=True)
    accelerator.prepare(loader_of(epochs[1]), loader_of(epochs[1]))
    with pytest.raises(RuntimeError, match="which saved state is whose"):
        accelerator.load_state(tmp_path)


def test_another_epochs_state_is_refused_under_accelerate(epochs):
    _, first, second = prepared(epochs)
    with pytest.raises(ValueError, match="epoch"):
        first.load_state_dict(second.state_dict())


def test_accelerate_validates_in_full_after_a_resume_at_an_epochs_start(epochs, tmp_path):
    accelerator, _, validation = prepared(epochs)
    list(validation)
    accelerator.save_state(tmp_path)
    accelerator, training, validation = prepared(epochs)
    accelerator.load_state(tmp_path)
    assert (train(training), len([*validation])) == (3, 3)


def test_persistent_workers_do_not_pile_up_under_accelerate(epochs):
    def persistent(epoch):
        dataset = EpochDataset(epoch, SIZE, tail="short")
        loader = EpochLoader(dataset, lambda _: os.getpid(), num_workers=1, persistent_workers=True)
        return accelerator.prepare(loader)

    accelerator = accelerate.Accelerator(cpu=True)
    validation = persistent(epochs[0])
    workers = {*validation}
    for epoch in epochs:
        training = persistent(epoch)
        used = {worker for own in training for worker in (own, *validation)}
        assert used == {*training, *validation}
        workers |= used
        assert workers & {child.pid for child in multiprocessing.active_children()} == used
    accelerator.free_memory()


def test_a_dataset_whose_iter_would_be_bypassed_is_refused(epochs):
    class Filtered(EpochDataset):
        def __iter__(self):
            return (batch[:1] for batch in super().__iter__())

    with pytest.raises(TypeError, match=r"Filtered\.__iter__"):
        EpochLoader(Filtered(epochs[0], SIZE, tail="short"))


def check_epoch_of_worker(_):
    assert len(torch.utils.data.get_worker_info().dataset.batches.epoch) == COUNT


def test_a_loader_worker_finds_its_epoch(epochs):
    dataset = EpochDataset(epochs[0], SIZE, tail="short")
    assert len([*EpochLoader(dataset, num_workers=1, worker_init_fn=check_epoch_of_worker)]) == 3
