"""However a `fit` ends, what it has turned off or set is for its own loaders and its own time."""

import pytest
from counted_fits import BATCH, Counter, bare_trainer, fail, fit, stateful_of, stop
from training import EPOCHS, lightning, loader_of

from eshuf.torch import EpochLoader

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.usefixtures("failed_loaders")]


@pytest.fixture
def make(epochs):
    return lambda number: loader_of(epochs[number], BATCH)


def check_that_a_look_is_noticed(loader):
    loader.load_state_dict([loader.state_dict() for _ in loader][1])
    assert len(loader) == 5
    next(iter(loader))
    with pytest.raises(RuntimeError, match="one batch from the loaded state"):
        list(loader)


class Failing(lightning.Callback):
    """It keeps Lightning from telling later callbacks of an error."""

    on_exception = fail


@pytest.mark.parametrize("workers", [0, 1])
def test_a_refused_fit_turns_no_check_off(make, workers):
    def look(_):
        next(iter(refused))

    refused = stateful_of(make(0), num_workers=1, persistent_workers=True)
    trainer = bare_trainer(max_epochs=1)
    with pytest.raises(RuntimeError, match="of another loop"):
        trainer.fit(Counter(lambda _: refused, {(0, 2): look}))
    check_that_a_look_is_noticed(stateful_of(make(0), num_workers=1) if workers else make(0))
    with pytest.raises(RuntimeError, match="ckpt_path"):
        trainer.fit(Counter(lambda _: stateful_of(make(0)), {}))


def test_a_loader_is_checked_again_after_its_fit(make):
    (trainer := bare_trainer(max_epochs=1)).fit(Counter(make, {}))
    check_that_a_look_is_noticed(trainer.train_dataloader)


def test_a_loader_beside_a_fit_is_checked(make):
    faults = {(0, 1): lambda _: check_that_a_look_is_noticed(make(1))}
    bare_trainer(max_epochs=1).fit(Counter(make, faults))


def test_a_failed_fit_stands_in_for_no_callback_and_spoils_no_resume(tmp_path, make):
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


def test_a_failed_resume_leaves_no_start_in_its_loader(tmp_path, make):
    class Lazy(EpochLoader):
        def __iter__(self):
            yield from super().__iter__()

    fit(tmp_path, make, {(0, 1): stop})
    loader = Lazy(make(0).dataset, make(0).collate_fn)
    fit(tmp_path, lambda _: loader, {(0, 2): fail})
    assert len([*loader]) == 5
