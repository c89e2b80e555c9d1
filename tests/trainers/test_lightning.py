"""Under Lightning, a run that is stopped and resumed twice trains on each record once."""

import random

import pytest
from training import COUNT, EPOCHS, SIZE, Model, fit, on_ranks, order, torch

from eshuf.lightning import EpochCallback

pytestmark = pytest.mark.filterwarnings("ignore")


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


def test_a_finished_run_resumes_from_any_later_hook_without_another_epoch(epochs, tmp_path):
    whole = fit([*epochs, None], tmp_path, limit_val_batches=1)
    late = [path for path, done in whole.saved.items() if done == EPOCHS * COUNT]
    assert [fit([*epochs, None], None, path, limit_val_batches=1).seen for path in late] == [[]] * 4


def test_the_callback_serves_the_package_pytorch_lightning_too():
    callback = EpochCallback()
    trainer = pytest.importorskip("pytorch_lightning").Trainer(callbacks=callback, barebones=True)
    assert callback in trainer.callbacks


def test_lightning_finishes_an_epoch_that_0_2_0_counted_as_complete(epochs, tmp_path):
    stopped, path = fit(epochs, None, stop_after=SIZE), tmp_path / "last.ckpt"
    stopped.trainer.save_checkpoint(path)
    saved = torch.load(path)
    del saved["eshuf"]
    loop = saved["loops"]["fit_loop"]
    loop["epoch_progress"] = stopped.trainer.fit_loop.epoch_progress.state_dict()
    assert loop["epoch_progress"]["current"]["completed"] == 1
    loop["state_dict"]["combined_loader"] = [
        {"manifest": epochs[0].digest, "consumed": SIZE, "loop": 0}
    ]
    torch.save(saved, path)
    assert stopped.seen + fit(epochs, None, path).seen == order()


def resume_as_a_rank(epochs, to):
    options = {"estimates": True, "limit_val_batches": 1}
    test_lightning_resumes_twice_from_any_hook(epochs, to, True, options, (60, 25))
    test_lightning_resumes_after_an_error_in_the_transfer_of_a_batch(epochs, to, 100)
    test_lightning_asks_for_no_epoch_after_the_last(epochs, to)


def test_two_ranks_of_lightning_resume_from_any_place(folders, tmp_path):
    on_ranks(2, resume_as_a_rank, folders, tmp_path)
