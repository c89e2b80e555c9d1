"""A resume is right after errors, within an accumulation, and in a process that has trained."""

import contextlib
import itertools
import sys
from functools import partial

import pytest
from test_resume_matrix import (  # noqa: F401
    COUNT,
    EPOCHS,
    SIZE,
    Accelerate,
    _without_accelerate,
    accelerate,
    devices,
    epochs,
    folders,
    lightning,
    loader_of,
    order,
    prepared,
    ranks,
    run,
    step,
    torch,
    train,
)

import eshuf
from harness import reserved_port

pytestmark = pytest.mark.filterwarnings("ignore")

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


def fit(folder, make, faults=(), then=bool, **options):
    """Goes on from the folder's checkpoint, and replaces it however the run ends."""
    model, path = Counter(make, dict(faults)), folder / "last.ckpt"
    trainer = lightning.Trainer(
        **devices(),
        logger=False,
        enable_progress_bar=False,
        callbacks=[lightning.pytorch.callbacks.OnExceptionCheckpoint(folder, "last")],
        max_epochs=EPOCHS,
        reload_dataloaders_every_n_epochs=1,
        **options,
    )
    with contextlib.suppress(InterruptedError):
        trainer.fit(model, ckpt_path=path if path.exists() else None)
        then(trainer)
        trainer.save_checkpoint(path)
    return {*model.counts.round().flatten().tolist()}


@pytest.fixture
def make(epochs):  # noqa: F811
    return lambda number: loader_of(epochs[number], BATCH)


@pytest.mark.parametrize("fault", [stop, fail])
@pytest.mark.parametrize("beside", [None, 50], ids=["alone", "beside a loader that cycles"])
def test_lightning_trains_again_on_what_it_had_only_accumulated(tmp_path, make, fault, beside):
    def both(number):
        return {"other": loader_of(make(0).dataset.batches.epoch, beside), "own": make(number)}

    train_on = partial(fit, tmp_path, both if beside else make, accumulate_grad_batches=3)
    for place in (0, 0), (0, 1), (0, 3), (1, 2), (1, 4), (2, 3):
        train_on({place: fault})
    assert train_on() == {1}


@pytest.mark.parametrize("source", ["cluster", "job", "folder"])
def test_lightning_keeps_its_place_through_an_outage_at_a_resume(tmp_path, make, source):
    fit(tmp_path, make, {(1, 2): stop})
    with reserved_port() as port:
        client = eshuf.Client(f"127.0.0.1:{port}", "token", patience_seconds=0)
        opening = {
            "cluster": lambda number: next(client.epochs("web", [number], seed=7)),
            "job": lambda _: client.job("job").wait(),
            "folder": lambda _: eshuf.open_folder(tmp_path / "unmounted"),
        }
        with pytest.raises(eshuf.EshufError):
            fit(tmp_path, opening[source])
    assert fit(tmp_path, make) == {1}


def test_lightning_keeps_its_place_if_the_saved_datasets_cannot_be_had(tmp_path, make, monkeypatch):
    fit(tmp_path, make, {(1, 2): stop})
    with monkeypatch.context() as broken:
        broken.setattr(eshuf.Epoch, "take_match_of", fail)
        fit(tmp_path, make)
    assert fit(tmp_path, make) == {1}


@pytest.mark.parametrize("faults", [{(1, 2): stop}, {(1, 3): fail}], ids=["stop", "error"])
def test_lightning_does_not_guess_the_place_in_a_checkpoint_without_a_state(tmp_path, make, faults):
    def told(number):
        loader = make(number)
        if number == 1:
            digest = loader.dataset.batches.epoch.digest
            loader.load_state_dict({"manifest": digest, "consumed": 3 * BATCH})
        return loader

    fit(tmp_path, make, faults)
    fit(tmp_path, fail)
    for _ in range(2):
        with pytest.raises(RuntimeError, match="has no state of an EpochLoader"):
            fit(tmp_path, make)
    assert fit(tmp_path, told) == {1}


@pytest.mark.parametrize("finder", ["LearningRateFinder", "BatchSizeFinder"])
def test_lightning_resumes_beside_a_finder(tmp_path, make, monkeypatch, finder):
    options = {"num_training_steps": 7, "update_attr": False} if "Rate" in finder else {}
    make_finder = partial(getattr(lightning.pytorch.callbacks, finder), **options)
    monkeypatch.setattr(Counter, "configure_callbacks", lambda _: make_finder())
    monkeypatch.setattr(Counter, "batch_size", BATCH, raising=False)
    for faults in {(0, 1): stop}, {(0, 4): stop}, {(2, 1): stop}:
        fit(tmp_path, make, faults, default_root_dir=tmp_path)
    assert fit(tmp_path, make, default_root_dir=tmp_path) == {1}


@pytest.mark.parametrize("finder", ["LearningRateFinder", "BatchSizeFinder"])
def test_lightning_resumes_from_a_last_validation_beside_a_finder(
    tmp_path, make, monkeypatch, finder
):
    def save(model):
        if model.trainer.is_last_batch and model.trainer.checkpoint_callback:
            model.trainer.save_checkpoint(tmp_path / "validated.ckpt")

    options = {"num_training_steps": 3, "update_attr": False} if "Rate" in finder else {}
    make_finder = partial(getattr(lightning.pytorch.callbacks, finder), **options)
    monkeypatch.setattr(Counter, "configure_callbacks", lambda _: make_finder())
    monkeypatch.setattr(Counter, "batch_size", BATCH, raising=False)
    monkeypatch.setattr(Counter, "val_dataloader", lambda _: make(0))
    monkeypatch.setattr(Counter, "validation_step", lambda *_: None)
    monkeypatch.setattr(Counter, "on_validation_end", save)
    train_on = partial(fit, tmp_path, make, default_root_dir=tmp_path, val_check_interval=1)
    train_on({(1, 0): fail})
    (tmp_path / "validated.ckpt").replace(tmp_path / "last.ckpt")
    assert train_on() == {1}


def test_lightning_needs_no_state_between_epochs(tmp_path, make):
    fit(tmp_path, make, {(0, 4): stop})
    fit(tmp_path, fail)
    assert fit(tmp_path, make) == {1}


def test_lightning_does_not_resume_a_loader_that_it_read_ahead(tmp_path, make):
    def both(number):
        return {"other": itertools.islice(range(5), 5), "own": make(number)}

    fit(tmp_path, both, {(0, 1): stop})
    with pytest.raises(RuntimeError, match="without a length"):
        fit(tmp_path, both)


@pytest.mark.parametrize("hook", ["on_train_start", "on_train_batch_end"])
def test_a_look_at_a_batch_leaves_lightnings_place_alone(tmp_path, make, monkeypatch, hook):
    def look(model, *_):
        next(iter(model.trainer.train_dataloader))

    monkeypatch.setattr(Counter, hook, look)
    fit(tmp_path, make, {(1, 2): stop})
    assert fit(tmp_path, make) == {1}


@pytest.mark.parametrize("place", [(1, 2), (1, 4)])
@pytest.mark.parametrize("use", ["look", "validate"])
def test_lightning_keeps_its_place_after_fit(tmp_path, make, monkeypatch, use, place):
    uses = {
        "look": lambda trainer: next(iter(trainer.train_dataloader)),
        "validate": lambda trainer: trainer.validate(trainer.lightning_module, make(0)),
    }

    def then(trainer):
        with monkeypatch.context() as patch:
            patch.setattr(Counter, "validation_step", lambda *_: None)
            uses[use](trainer)

    fit(tmp_path, make, {place: stop}, then)
    assert fit(tmp_path, make) == {1}


def test_lightning_saves_the_place_of_its_latest_fit(tmp_path, make):
    def go_on(trainer):
        trainer.save_checkpoint(path := tmp_path / "first.ckpt")
        trainer.should_stop = False
        trainer.fit(trainer.lightning_module, ckpt_path=path)

    fit(tmp_path, make, {(0, 1): stop, (1, 2): fail}, go_on)
    assert fit(tmp_path, make) == {1}


def test_lightning_gives_no_batch_past_its_limit_after_an_interrupt(tmp_path, make, monkeypatch):
    def fail_after_the_last(loop):
        if loop.batch_progress.is_last_batch:
            fail()

    with monkeypatch.context() as patch:
        loop = lightning.pytorch.loops._TrainingEpochLoop
        patch.setattr(loop, "_save_loggers_on_train_batch_end", fail_after_the_last)
        fit(tmp_path, make, limit_train_batches=2)
    fit(tmp_path, make, limit_train_batches=2)
    counts = torch.load(tmp_path / "last.ckpt")["state_dict"]["counts"]
    assert counts.sum(dim=1).tolist() == [2 * BATCH] * EPOCHS


def test_a_signal_never_finds_an_epochs_number_with_anothers_position(make):
    def note(*_):
        state = loader.state_dict()
        seen.add((state["loop"], state["consumed"]))
        return note

    loader, seen, tracer = make(0), set(), sys.gettrace()
    loader.set_epoch(0)
    list(loader)
    sys.settrace(note)
    try:
        loader.set_epoch(1)
    finally:
        sys.settrace(tracer)
    assert seen == {(0, COUNT), (1, 0)}


def test_lightning_trains_on_the_batch_that_0_2_0_had_only_fetched(tmp_path, make):
    for place in (0, 0), (0, 2), (1, 4):
        fit(tmp_path, make, {place: fail})
        saved = torch.load(tmp_path / "last.ckpt")
        [state] = saved["loops"]["fit_loop"]["state_dict"]["combined_loader"]
        del state["before"], state["step"], state["batch"]
        torch.save(saved, tmp_path / "last.ckpt")
    assert fit(tmp_path, make) == {1}


class Stepping(Accelerate):
    def make(self, epoch):
        loader = super().make(epoch)

        def loop():
            for batch in loader:
                step()
                yield batch

        return loop()


@pytest.mark.parametrize("restarts", [False, True])
def test_accelerate_goes_back_to_a_checkpoint_in_one_process(epochs, tmp_path, restarts):  # noqa: F811
    stops = [*itertools.product([0, 1], ["start", SIZE, COUNT, "after"])]
    for chosen in itertools.combinations(stops, 2):
        seen, framework = [], Stepping(tmp_path)
        for first, last in itertools.pairwise([None, *chosen]):
            run(framework, epochs, first, last, seen)
            run(framework, epochs, last, None, [])  # Work that is thrown away.
        run(Stepping(tmp_path) if restarts else framework, epochs, last, None, seen)
        assert seen == order(), chosen


def saved_after_one_batch(epoch, folder):
    accelerator = accelerate.Accelerator(cpu=True)
    loader = accelerator.prepare(loader_of(epoch))
    train(loader, 1)
    accelerator.save_state(folder)
    return accelerator, loader


@pytest.mark.parametrize("fields", [None, ["manifest", "consumed"]], ids=["now", "0.2.0"])
def test_accelerate_gives_one_state_to_one_loader(epochs, tmp_path, fields):  # noqa: F811
    accelerator, old = saved_after_one_batch(epochs[0], tmp_path)
    state = torch.load(path := tmp_path / "dl_state_dict.bin")
    torch.save({name: state[name] for name in fields or state}, path)
    new = accelerator.prepare(loader_of(epochs[0]))
    accelerator.load_state(tmp_path)
    assert (train(old), len([*new])) == (2, 3)
    accelerator.load_state(tmp_path)
    assert train(new) == 2
    with pytest.raises(RuntimeError, match="a newer loader"):
        train(old)


def test_accelerate_ignores_files_that_an_earlier_checkpoint_left(epochs, tmp_path):  # noqa: F811
    run(Accelerate(tmp_path), epochs, None, (1, "start"), [])
    accelerator, _ = saved_after_one_batch(epochs[1], tmp_path)
    new = accelerator.prepare(loader_of(epochs[1]))
    accelerator.load_state(tmp_path)
    assert train(new) == 2


@pytest.mark.parametrize("later", [False, True])
@pytest.mark.parametrize("done", [1, 3])
def test_no_loop_outlasts_load_state(epochs, tmp_path, later, done):  # noqa: F811
    accelerator, loader = saved_after_one_batch(epochs[0], tmp_path)
    loop = iter(accelerator.prepare(loader_of(epochs[1])) if later else loader)
    train(loop, done)
    accelerator.load_state(tmp_path)
    with pytest.raises(RuntimeError, match="begin a new loop"):
        next(loop)


@pytest.mark.parametrize("validates", ["in a new loop", "by count"])
def test_accelerate_validates_in_full_despite_a_kept_iterator(epochs, tmp_path, validates):  # noqa: F811
    accelerator, training, validation = prepared(epochs)
    next(kept := iter(validation))
    for _ in itertools.islice(loop := iter(training), 2):
        step()
        if validates == "in a new loop":
            list(validation)
        if validates == "by count":
            list(itertools.islice(kept := iter(validation), 3))
    accelerator.save_state(tmp_path)
    del kept, loop
    accelerator, training, validation = prepared(epochs)
    accelerator.load_state(tmp_path)
    assert (train(training), len([*validation])) == (1, 3)


@pytest.mark.parametrize("done", [1, 2, 3, None])
def test_accelerate_resumes_two_loaders_that_train_together(epochs, tmp_path, done):  # noqa: F811
    accelerator, *loaders = prepared(epochs)
    trained = train(loop := zip(*loaders, strict=True), done)
    accelerator.save_state(tmp_path)
    del loop
    accelerator, *loaders = prepared(epochs)
    accelerator.load_state(tmp_path)
    assert [*map(train, loaders)] == [3 - trained] * 2


@pytest.mark.parametrize("mode", ["max_size_cycle", "min_size"])
@pytest.mark.parametrize("size", [2, 10])
def test_lightning_resumes_two_loaders_with_another_batch_size(tmp_path, epochs, mode, size):  # noqa: F811
    def both(size, number):
        loaders = {name: loader_of(epochs[number], size) for name in ("other", "own")}
        return lightning.pytorch.utilities.CombinedLoader(loaders, mode)

    fit(tmp_path, partial(both, 5), {(0, 7): stop})
    assert fit(tmp_path, partial(both, size)) == {1}


def test_lightning_refuses_another_batch_size_for_one_of_two_loaders(tmp_path, make):
    def both(size, number):
        return {"other": make(number), "own": loader_of(make(number).dataset.batches.epoch, size)}

    fit(tmp_path, partial(both, BATCH // 2), {(0, 5): stop})
    with pytest.raises(RuntimeError, match="by the same factor"):
        fit(tmp_path, partial(both, 2 * BATCH))
    assert fit(tmp_path, partial(both, BATCH // 2)) == {1}


def test_accelerate_validates_in_full_if_it_validates_before_each_step(epochs, tmp_path):  # noqa: F811
    accelerator, training, validation = prepared(epochs)
    for _ in itertools.islice(loop := iter(training), 2):
        list(itertools.islice(kept := iter(validation), len(validation)))
        step()
    accelerator.save_state(tmp_path)
    del kept, loop
    accelerator, training, validation = prepared(epochs)
    accelerator.load_state(tmp_path)
    assert (train(training), len([*validation])) == (1, 3)


@pytest.mark.parametrize("steps", [1, 2])
def test_accelerate_reports_a_validation_that_a_kept_iterator_shortened(epochs, tmp_path, steps):  # noqa: F811
    accelerator, training, validation = prepared(epochs)
    next(kept := iter(validation))
    train(loop := iter(training), steps)
    accelerator.save_state(tmp_path)
    del kept, loop
    accelerator, training, validation = prepared(epochs)
    accelerator.load_state(tmp_path)
    assert train(training) == 3 - steps
    with pytest.raises(RuntimeError, match="lacked its first 34 records"):
        list(validation)
    assert len([*validation]) == 3


@pytest.mark.parametrize("stop_in", [0, 1])
def test_accelerate_resumes_two_loaders_that_train_in_turn(epochs, tmp_path, stop_in):  # noqa: F811
    accelerator, *loaders = prepared(epochs)
    assert [*map(train, loaders + loaders[:stop_in])] == [3] * (2 + stop_in)
    train(loop := iter(loaders[stop_in]), 1)
    accelerator.save_state(tmp_path)
    del loop
    accelerator, *loaders = prepared(epochs)
    accelerator.load_state(tmp_path)
    assert [*map(train, loaders * 2)] == [[2, 3, 3, 3], [0, 2, 3, 3]][stop_in]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the next pass looks like the saved")
@pytest.mark.parametrize("count", [1, 2])
def test_accelerate_resumes_reused_loaders_between_two_passes(epochs, tmp_path, count):  # noqa: F811
    accelerator, *loaders = prepared(epochs)
    for loader in loaders[:count]:
        train(loader)
    accelerator.save_state(tmp_path)
    accelerator, *loaders = prepared(epochs)
    accelerator.load_state(tmp_path)
    assert [*map(train, loaders[:count])] == [3] * count


def test_accelerate_gives_a_later_loader_no_finished_state(epochs, tmp_path):  # noqa: F811
    accelerator = accelerate.Accelerator(cpu=True)
    train(accelerator.prepare(loader_of(epochs[0])))
    accelerator.save_state(tmp_path)
    loaders = accelerator.prepare(loader_of(epochs[1]), loader_of(epochs[0]))
    accelerator.load_state(tmp_path)
    assert [*map(train, loaders)] == [3, 3]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="Lightning begins the next epoch")
def test_a_second_fit_finishes_the_epoch_that_max_steps_cut_short(tmp_path, make):
    def go_on(trainer):
        trainer.fit_loop.epoch_loop.max_steps = -1
        trainer.fit(trainer.lightning_module)

    assert fit(tmp_path, make, then=go_on, max_steps=7) == {1}


def test_accelerate_does_not_guess_between_a_finished_and_a_later_loader(epochs, tmp_path):  # noqa: F811
    def make():
        return accelerator.prepare(*map(loader_of, [*epochs[:2], epochs[0]]))

    accelerator = accelerate.Accelerator(cpu=True)
    make()
    accelerator.save_state(tmp_path)
    loaders = make()
    accelerator.load_state(tmp_path)
    assert [*map(train, loaders[:2])] == [3, 3]
    accelerator.save_state(tmp_path)
    make()
    with pytest.raises(RuntimeError, match="which saved state is whose"):
        accelerator.load_state(tmp_path)
