"""What `EpochTrainer` does where the plain `Trainer` has no like: epochs of several lengths, steps
that change their size anywhere, passes over one epoch, and padding on several ranks."""

import json
from functools import partial
from types import SimpleNamespace

import pytest
from noting_trainers import Weights, collate, epoch_trainer, transformers
from plain_epochs import client_of, shuffled_folder
from training import COUNT, on_ranks, torch

from eshuf import open_folder

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture
def short(eshuf, tmp_path):
    """It has 4 steps, and the other epochs have 25."""
    return open_folder(shuffled_folder(eshuf, tmp_path, [b"%d\n" % i for i in range(16)]))


def as_function(epochs):
    return lambda numbers, match: map(epochs.__getitem__, numbers)


def linear(steps):
    return pytest.approx([0.1 * (steps - step) / steps for step in range(steps)])


def records_of(*epochs):
    return [int(record) for epoch in epochs for record in epoch]


@pytest.mark.parametrize("order", [1, -1], ids=["longer", "shorter"])
def test_the_schedule_of_a_list_has_its_real_lengths(epochs, short, tmp_path, order):
    (trainer := epoch_trainer(tmp_path, own := [short, epochs[1]][::order])).train()
    assert (trainer.notes.rates, trainer.notes.records) == (linear(29), records_of(*own))
    assert [step for name, step, *_ in trainer.notes.events if name == "epoch"][-1:] == [29]
    assert sum(name == "epoch" for name, *_ in trainer.notes.events) == 2


@pytest.mark.parametrize("order", [1, -1], ids=["longer", "shorter"])
def test_a_schedule_takes_each_length_of_a_function_once_it_is_known(
    epochs, short, tmp_path, order
):
    own = [short, epochs[1]][::order]
    make = partial(epoch_trainer, tmp_path, as_function(own))
    (trainer := make(save_strategy="steps", save_steps=1)).train()
    first = len(own[0]) // 4
    assert trainer.notes.rates[first:] == pytest.approx(linear(29).expected[first:])
    for step in 2, first, first + 2:
        (resumed := make()).train(str(tmp_path / f"checkpoint-{step}"))
        assert resumed.notes.steps == trainer.notes.steps[step:]


def test_a_schedule_foresees_the_lengths_of_mixtures(cluster, name, tmp_path):
    cluster.run("dataset", "add", name, "-", input=b"".join(b"%d\n" % i for i in range(16)))
    mixture = [{"repeat": [1]}, {"repeat": [5]}, {"repeat": [2]}]
    function = partial(client_of(cluster).epochs, name, seed=1, mixture=mixture)
    (trainer := epoch_trainer(tmp_path, function, num_train_epochs=3)).train()
    assert trainer.notes.rates == linear(32)


def test_a_run_that_outgrows_a_fixed_schedule_is_refused(epochs, short, tmp_path):
    def create_scheduler(num_training_steps):
        schedule = torch.optim.lr_scheduler.PolynomialLR(trainer.optimizer, num_training_steps)
        trainer.lr_scheduler = schedule

    trainer = epoch_trainer(tmp_path, as_function([short, epochs[1]]))
    trainer.create_scheduler = create_scheduler
    with pytest.raises(ValueError, match="has 8 steps, and the run turns out to have 29"):
        trainer.train()
    assert trainer.notes.records == records_of(short)


@pytest.mark.parametrize("kind", ["LambdaLR", "StepLR"])
@pytest.mark.parametrize("order", [1, -1], ids=["longer", "shorter"])
def test_a_schedule_that_is_made_with_the_optimizer_stays(epochs, short, tmp_path, kind, order):
    def create_optimizer():
        constant = (lambda _: 1) if kind == "LambdaLR" else 1000
        trainer.lr_scheduler = getattr(torch.optim.lr_scheduler, kind)(create(), constant)

    trainer = epoch_trainer(tmp_path, as_function([short, epochs[1]][::order]))
    create, trainer.create_optimizer = trainer.create_optimizer, create_optimizer
    trainer.train()
    assert trainer.notes.rates == [0.1] * 29


def test_a_checkpoint_with_only_the_length_of_its_schedule_keeps_that(epochs, tmp_path):
    (whole := epoch_trainer(tmp_path, epochs, save_strategy="steps", save_steps=20)).train()
    state = json.loads((path := tmp_path / "checkpoint-20/trainer_state.json").read_text())
    saved = state["stateful_callbacks"]["eshuf"]
    del saved["number"], saved["later"]
    path.write_text(json.dumps(state))
    (resumed := epoch_trainer(tmp_path, epochs)).train(str(path.parent))
    assert resumed.notes.steps == whole.notes.steps[20:]


def setting(hook, step, count):
    def change(_, args, state, *__, **___):
        if state.global_step == step:
            args.gradient_accumulation_steps = count

    return type("Ramp", (transformers.TrainerCallback,), {hook: change})()


@pytest.mark.parametrize("hook", ["on_step_end", "on_step_begin"])
@pytest.mark.parametrize(("before", "step", "after"), [(1, 3, 5), (1, 7, 5), (5, 1, 25), (5, 2, 1)])
def test_steps_may_change_their_size_anywhere(epochs, tmp_path, hook, before, step, after):
    ramp = setting(hook, step, after)
    trainer = epoch_trainer(tmp_path, epochs, ramp, gradient_accumulation_steps=before)
    if hook == "on_step_begin" and after < before:
        with pytest.raises(RuntimeError, match="change it in on_step_end"):
            trainer.train()
        assert trainer.notes.records == records_of(epochs[0])[:40]
    else:
        trainer.train()
        assert trainer.notes.records == records_of(*epochs[:2])
        assert min(trainer.notes.rates) > 0


def test_a_larger_step_may_make_the_rest_of_a_pass_its_tail(epochs, tmp_path):
    make = partial(epoch_trainer, tmp_path, epochs, dataloader_drop_last=True)
    make(max_steps=24, save_strategy="steps").train()
    (resumed := make(setting("on_train_begin", 24, 5))).train(True)
    assert resumed.notes.records == records_of(epochs[1])


def test_each_trial_of_a_search_has_its_own_epochs_and_batches(epochs, tmp_path, monkeypatch):
    trainer = epoch_trainer(
        tmp_path, epochs, given={"model": None, "model_init": lambda: Weights()}
    )
    trainer.hp_search_backend = transformers.trainer_utils.HPSearchBackend.OPTUNA
    trainer.hp_space = lambda trial: trial.params
    monkeypatch.setattr(transformers.integrations, "hp_params", trainer.hp_space)
    for passes, size in (1, 50), (3, 20):
        params = {"num_train_epochs": passes, "per_device_train_batch_size": size}
        trainer.notes.steps.clear()
        trainer.train(trial=SimpleNamespace(number=passes, params=params))
        assert trainer.notes.records == records_of(*epochs[:passes])
        assert trainer.notes.rates == linear(passes * COUNT // size)


def test_each_pass_over_one_epoch_draws_other_numbers(short, tmp_path):
    given = {"data_collator": lambda records: {"labels": torch.randint(100, [len(records)])}}
    trainer = epoch_trainer(tmp_path, [short] * 2, given=given, dataloader_num_workers=1)
    trainer.train()
    assert trainer.notes.records[:16] != trainer.notes.records[16:]


@pytest.mark.parametrize("method", ["get_train_dataloader", "get_batch_samples"])
def test_batches_that_bypass_the_run_are_refused(epochs, tmp_path, method):
    trainer = epoch_trainer(tmp_path, epochs)
    replacements = {
        "get_train_dataloader": lambda: [collate([1])],
        "get_batch_samples": partial(transformers.Trainer.get_batch_samples, trainer),
    }
    setattr(trainer, method, replacements[method])
    with pytest.raises((TypeError, RuntimeError), match="change batches in collate_fn"):
        trainer.train()
    assert not trainer.notes.steps


def evaluate(epochs, to):
    records = records_of(epochs[0])
    for size in 7, 20, 32, 50:  # The last batch has records for one rank, for both, or no padding.
        trainer = epoch_trainer(to, epochs, per_device_eval_batch_size=size)
        predicted = trainer.predict(epochs[0])
        assert predicted.label_ids.tolist() == predicted.predictions.tolist() == records
        assert predicted.metrics["test_loss"] == pytest.approx(sum(x * x for x in records) / COUNT)
        assert trainer.num_examples(trainer.get_eval_dataloader(epochs[0])) == COUNT
    if trainer.args.world_size > 1:
        with pytest.raises(ValueError, match="leave out split_batches"):
            epoch_trainer(to, epochs, accelerator_config={"split_batches": True}).train()


def test_padding_counts_in_no_figure_of_an_evaluation(folders, epochs, tmp_path):
    evaluate(epochs, tmp_path)
    on_ranks(2, evaluate, folders, tmp_path)
