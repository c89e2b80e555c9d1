"""Under Lightning, a resume is right after errors, in an accumulation and beside other uses."""

import contextlib
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest
from counted_fits import BATCH, Counter, bare_trainer, fail, fit, stateful_of, stop
from training import (
    COUNT,
    EPOCHS,
    StatefulDataLoader,
    devices,
    lightning,
    loader_of,
    numbers,
    on_ranks,
    torch,
)

import eshuf
from eshuf.lightning import EpochCallback
from eshuf.torch import EpochLoader
from harness import reserved_port

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture
def make(epochs):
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
    monkeypatch.setattr(eshuf.Epoch, "match", {"request": "any"})
    fit(tmp_path, make, {(1, 2): stop})
    with monkeypatch.context() as broken:
        broken.setattr(eshuf.Epoch, "take_match", fail)
        fit(tmp_path, make)
    assert fit(tmp_path, make) == {1}


def forget_the_place(folder):
    saved = torch.load(folder / "last.ckpt")
    del saved["eshuf"]
    saved["loops"]["fit_loop"]["state_dict"] = {}
    torch.save(saved, folder / "last.ckpt")


@pytest.mark.parametrize("where", ["train_dataloader", "configure_optimizers"])
def test_lightning_keeps_its_place_through_the_programs_error_at_a_resume(
    tmp_path, make, monkeypatch, where
):
    fit(tmp_path, make, {(1, 2): stop})
    with monkeypatch.context() as broken:
        broken.setattr(Counter, where, fail)
        fit(tmp_path, make)
    assert fit(tmp_path, make) == {1}


@pytest.mark.parametrize("place", [None, (1, 2)])
def test_a_trainer_without_the_callback_is_refused_and_loses_nothing(tmp_path, make, place):
    if place:
        fit(tmp_path, make, {place: stop})
    with pytest.raises(RuntimeError, match=r"add eshuf\.lightning\.EpochCallback"):
        fit(tmp_path, make, callback=False)
    assert fit(tmp_path, make) == {1}


@pytest.mark.parametrize("wrap", [lambda x: x, lambda x: eshuf.Bookmark().follow(x)])
def test_a_trainer_without_the_callback_is_refused_before_its_first_batch(make, wrap):
    trainer = lightning.Trainer(**devices(), barebones=True, max_epochs=1)
    with pytest.raises(RuntimeError, match="EpochCallback"):
        trainer.fit(Counter(lambda number: wrap(make(number)), {(0, 0): fail}))


def test_a_failed_fit_stands_in_for_no_callback_and_spoils_no_resume(tmp_path, make):
    class Failing(lightning.Callback):
        on_exception = fail  # It keeps Lightning from telling later callbacks of an error.

    fit(tmp_path, make, {(1, 2): stop}, accumulate_grad_batches=2)
    (failed := bare_trainer(max_epochs=1)).callbacks.insert(0, Failing())
    with pytest.raises(InterruptedError):
        failed.fit(Counter(make, {(0, 1): fail}))
    resumed = bare_trainer(
        max_epochs=EPOCHS, reload_dataloaders_every_n_epochs=1, accumulate_grad_batches=2
    )
    resumed.callbacks = failed.callbacks[1:]
    resumed.fit(model := Counter(make, {}), ckpt_path=tmp_path / "last.ckpt")
    assert {*model.counts.flatten().tolist()} == {1}
    with pytest.raises(RuntimeError, match="EpochCallback"):
        fit(tmp_path, make, callback=False)


def test_a_loader_that_only_validates_needs_no_callback(tmp_path, make, monkeypatch):
    monkeypatch.setattr(Counter, "val_dataloader", lambda _: make(0))
    monkeypatch.setattr(Counter, "validation_step", lambda *_: None)
    assert fit(tmp_path, plain, callback=False) == {1}


def plain(_):
    return torch.utils.data.DataLoader(range(COUNT), BATCH)


def second_fit(trainer, make=None):
    trainer.fit_loop.epoch_loop.max_steps, trainer.should_stop = -1, False
    trainer.callbacks = [each for each in trainer.callbacks if isinstance(each, EpochCallback)]
    model = trainer.lightning_module
    model.make, model.faults = make or model.make, {}
    trainer.fit(model)


@pytest.mark.parametrize(
    "options",
    [{"max_steps": 7}, {"max_steps": 5}, {"faults": {(1, 3): stop}, "accumulate_grad_batches": 3}],
)
def test_a_second_fit_finishes_an_epoch_that_was_cut_short(tmp_path, make, options):
    assert fit(tmp_path, make, then=second_fit, **options) == {1}


@pytest.mark.parametrize("validates", [False, True])
def test_a_modules_own_callback_keeps_the_place_between_calls(
    make, tmp_path, monkeypatch, validates
):
    monkeypatch.setattr(Counter, "configure_callbacks", lambda _: EpochCallback())
    monkeypatch.setattr(Counter, "validation_step", lambda *_: None)
    options = {"reload_dataloaders_every_n_epochs": 1, "max_epochs": EPOCHS}
    trainer = lightning.Trainer(**devices(), barebones=True, max_steps=7, **options)
    monkeypatch.setattr(Counter, "val_dataloader", lambda _: make(0))
    trainer.fit(model := Counter(make, {}))
    if validates:
        trainer.validate(model, verbose=False)
        trainer.save_checkpoint(tmp_path / "last.ckpt")
        assert fit(tmp_path, make) == {1}
    second_fit(trainer)
    assert model.counts.unique().tolist() == [1]


def test_a_second_fit_does_not_leave_an_epoch_for_the_next_of_a_series(tmp_path, make):
    with pytest.raises(ValueError, match="not of this epoch"):
        fit(tmp_path, make, then=partial(second_fit, make=lambda _: make(2)), max_steps=7)


def test_a_second_fit_that_is_given_another_loader_begins_the_next_epoch(make):
    trainer = lightning.Trainer(
        **devices(), barebones=True, callbacks=[EpochCallback()], max_steps=2, max_epochs=EPOCHS
    )
    trainer.fit(model := Counter(lambda _: make(0), {}))
    second_fit(trainer, lambda _: make(1))
    assert model.counts.sum(dim=1).tolist() == [2 * BATCH, COUNT, COUNT]


def test_an_error_in_setup_does_not_replace_the_checkpoint(tmp_path, make, monkeypatch):
    fit(tmp_path, make, {(1, 2): stop})
    with monkeypatch.context() as broken:
        broken.setattr(Counter, "setup", lambda *_, **__: fail())
        fit(tmp_path, make)
    assert torch.load(tmp_path / "last.ckpt")["global_step"] == 8


def test_no_checkpoint_is_saved_within_an_optimizers_step(tmp_path, make, monkeypatch):
    def step_and_fail(*arguments):
        step(*arguments)
        fail()

    fit(tmp_path, make, {(1, 2): stop})
    step = Counter.optimizer_step
    with monkeypatch.context() as broken:
        broken.setattr(Counter, "optimizer_step", step_and_fail)
        fit(tmp_path, make)
    assert fit(tmp_path, make) == {1}


@pytest.mark.parametrize("faults", [{(1, 2): stop}, {(1, 3): fail}], ids=["stop", "error"])
def test_lightning_does_not_guess_the_place_in_a_checkpoint_without_a_state(tmp_path, make, faults):
    fit(tmp_path, make, faults)
    forget_the_place(tmp_path)
    for _ in range(2):
        with pytest.raises(RuntimeError, match="does not have a state for each EpochLoader"):
            fit(tmp_path, make)
    assert fit(tmp_path, make, saved_records=3 * BATCH) == {1}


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
    forget_the_place(tmp_path)
    assert fit(tmp_path, make) == {1}


def test_lightning_does_not_resume_a_loader_that_it_read_ahead(tmp_path, make):
    class Stream(torch.utils.data.IterableDataset):
        def __iter__(self):
            return iter(range(5))

    def both(number):
        return {"other": StatefulDataLoader(Stream()), "own": make(number)}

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


@pytest.mark.parametrize("mode", ["max_size_cycle", "max_size"])
@pytest.mark.parametrize("place", [(0, 0), (0, 1), (0, 2), (1, 3)])
def test_a_shorter_loader_resumes_where_it_was(tmp_path, make, epochs, monkeypatch, mode, place):
    def both(number):
        loaders = {"other": loader_of(epochs[0], 50), "own": make(number)}
        return lightning.pytorch.utilities.CombinedLoader(loaders, mode)

    def note(_model, batch, _):
        seen.append(batch["other"] is not None and batch["other"].tolist())

    seen = []
    monkeypatch.setattr(Counter, "on_train_batch_start", note)
    fit(tmp_path / "unbroken", both)
    unbroken, seen = seen, []
    fit(tmp_path, both, {place: stop})
    assert (fit(tmp_path, both), seen) == ({1}, unbroken)


@pytest.mark.parametrize("mode", ["max_size_cycle", "min_size", "max_size"])
@pytest.mark.parametrize("size", [2, 10])
def test_lightning_resumes_two_loaders_with_another_batch_size(tmp_path, epochs, mode, size):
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


def test_lightning_refuses_another_batch_size_for_a_stateful_loader(tmp_path, epochs):
    def both(size, number):
        return {"other": stateful_of(COUNT, size), "own": loader_of(epochs[number], BATCH)}

    fit(tmp_path, partial(both, BATCH), {(0, 2): stop})
    with pytest.raises(RuntimeError, match="keep their batch sizes"):
        fit(tmp_path, partial(both, 25))
    assert fit(tmp_path, partial(both, BATCH)) == {1}


def test_a_checkpoint_of_0_4_0_with_a_stateful_loader_ahead_is_refused(tmp_path, make):
    def stateful(number):
        return {"other": stateful_of(COUNT), "own": make(number)}

    fit(tmp_path, stateful, {(0, 2): stop}, accumulate_grad_batches=2)
    saved = torch.load(tmp_path / "last.ckpt")
    del saved["eshuf"]["stateful"]
    torch.save(saved, tmp_path / "last.ckpt")
    for _ in range(2):
        with pytest.raises(RuntimeError, match="ahead of the weights"):
            fit(tmp_path, stateful, accumulate_grad_batches=2)


@pytest.mark.parametrize("kind", ["generator", "chain", "thread", "stateful", "subclass", "follow"])
def test_lightning_refuses_a_hidden_loader_before_its_first_batch(tmp_path, make, kind):
    class ByThread:
        def __init__(self, number):
            self.loaders = [make(number)]

        def __iter__(self):
            with ThreadPoolExecutor() as pool:
                return iter(pool.submit(list, self.loaders[0]).result())

    def generator(number):
        yield from make(number)

    def chain(number):
        chained = torch.utils.data.ChainDataset([make(number).dataset])
        return torch.utils.data.DataLoader(chained, None, collate_fn=numbers)

    class Subclass(EpochLoader):
        def __iter__(self):
            yield from super().__iter__()

    hidden = {
        "generator": generator,
        "chain": chain,
        "thread": ByThread,
        "stateful": lambda number: StatefulDataLoader(make(number).dataset, None),
        "subclass": lambda number: Subclass(make(number).dataset),
        "follow": lambda number: eshuf.Bookmark().follow(make(number)),
    }[kind]
    with pytest.raises(RuntimeError, match=r"could not be resumed|only an EpochLoader"):
        fit(tmp_path, hidden, {(0, 0): fail})


def test_lightning_resumes_beside_a_stateful_loader_that_has_finished(tmp_path, make, epochs):
    def both(number):
        other = stateful_of(COUNT, 50, num_workers=1)
        loaders = {"other": other, "own": make(number)}
        return lightning.pytorch.utilities.CombinedLoader(loaders, "max_size")

    fit(tmp_path, both, {(2, 3): stop})
    assert fit(tmp_path, both) == {1}


@pytest.mark.parametrize("second", [0, 1], ids=["the same data", "other data"])
def test_a_second_fit_beside_a_stateful_loader_skips_nothing_of_its_data(make, second):
    def both(number, _):
        return {"other": stateful_of(COUNT), "own": make(number)}

    trainer = bare_trainer(max_steps=2, max_epochs=EPOCHS)
    trainer.fit(model := Counter(partial(both, 0), {}))
    with contextlib.nullcontext() if second else pytest.raises(RuntimeError, match="ckpt_path"):
        second_fit(trainer, partial(both, second))
    assert model.counts.sum(dim=1).tolist() == [2 * BATCH, second * COUNT, second * COUNT]


def test_reloads_keep_their_turn_in_the_resume_of_a_second_fit(tmp_path, make):
    trainer = bare_trainer(max_epochs=1, reload_dataloaders_every_n_epochs=2)
    trainer.fit(model := Counter(make, {(2, 1): stop}))
    trainer.fit_loop.max_epochs = EPOCHS
    trainer.fit(model)
    trainer.save_checkpoint(path := tmp_path / "last.ckpt")
    resumed = bare_trainer(max_epochs=EPOCHS, reload_dataloaders_every_n_epochs=2)
    resumed.fit(model := Counter(make, {}), ckpt_path=path)
    assert {*model.counts.flatten().tolist()} == {1}


def test_lightning_predicts_on_each_record_once(epochs, monkeypatch):
    monkeypatch.setattr(Counter, "predict_step", lambda _, batch: batch)
    trainer = lightning.Trainer(**devices(), barebones=True)
    predicted = trainer.predict(Counter(None, {}), loader_of(epochs[0]))
    assert [*map(list, predicted)] == [*map(list, loader_of(epochs[0]))]


def test_a_callback_brings_no_place_from_an_earlier_trainer(tmp_path, make):
    callback, options = EpochCallback(), {"logger": False, "default_root_dir": tmp_path}
    finder = lightning.pytorch.callbacks.LearningRateFinder(num_training_steps=3, update_attr=False)
    for others in [], [finder]:
        trainer = lightning.Trainer(
            **devices(), callbacks=[callback, *others], max_steps=2, **options
        )
        trainer.fit(model := Counter(make, {}))
        assert model.counts[0, next(iter(make(0)))].tolist() == [1] * BATCH


def test_a_manual_step_that_fails_after_one_of_its_optimizers_is_repeated(
    tmp_path, make, monkeypatch
):
    def by_hand(model, batch, batch_idx):
        optimizer = model.optimizers()
        optimizer.zero_grad()
        optimizer.step()
        model.manual_backward(automatic(model, batch, batch_idx))
        optimizer.step()

    automatic = Counter.training_step
    monkeypatch.setattr(Counter, "training_step", by_hand)
    monkeypatch.setattr(Counter, "automatic_optimization", False)
    fit(tmp_path, make, {(1, 2): fail})
    assert fit(tmp_path, make) == {1}


def test_an_interrupt_before_lightning_has_measured_a_loader_is_saved(tmp_path, make, monkeypatch):
    def interrupted(number):
        if number == 1:
            broken.setattr(lightning.pytorch.loops.fit_loop, "has_len_all_ranks", fail)
        return make(number)

    with monkeypatch.context() as broken:
        assert fit(tmp_path, interrupted) == {0, 1}
    assert fit(tmp_path, make) == {1}


def accumulate_as_a_rank(epochs, to):
    test_lightning_trains_again_on_what_it_had_only_accumulated(
        to, lambda number: loader_of(epochs[number], BATCH), stop, 0
    )


def test_two_ranks_train_again_on_what_they_had_only_accumulated(folders, tmp_path):
    on_ranks(2, accumulate_as_a_rank, folders, tmp_path)
