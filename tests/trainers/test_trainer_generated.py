"""`EpochTrainer` does what the plain `Trainer` does on the same records, whatever its options and
callbacks, and resumes exactly from any moment. `ESHUF_TEST_TRAINER_SEEDS=1000` tries more runs."""

import os
import random
import shutil

import pytest
from noting_trainers import Notes, Weights, arguments, collate, epoch_trainer, transformers
from plain_epochs import plain_batches, shuffled_folder
from training import torch

from eshuf import open_folder

pytestmark = pytest.mark.filterwarnings("ignore")

SEEDS = range(int(os.environ.get("ESHUF_TEST_TRAINER_SEEDS", 40)))
COUNTS = 24, 29  # Each size of step divides the first.
HOOKS = (
    "on_train_begin",
    "on_epoch_begin",
    "on_step_begin",
    "on_substep_end",
    "on_pre_optimizer_step",
    "on_optimizer_step",
    "on_step_end",
    "on_log",
    "on_evaluate",
    "on_save",
    "on_epoch_end",
)
OPTIONS = {
    "per_device_train_batch_size": [2, 4],
    "gradient_accumulation_steps": [1, 1, 2, 3],
    "dataloader_drop_last": [False, True],
    "dataloader_num_workers": [0] * 9 + [1],
    "lr_scheduler_type": ["linear", "cosine", "constant_with_warmup", "inverse_sqrt"],
    "warmup_steps": [0, 2, 0.3],
    "optim": ["adamw_torch", "sgd"],
    "logging_strategy": ["steps", "epoch"],
    "logging_steps": [1, 2, 0.25],
    "eval_strategy": ["no", "steps", "epoch"],
    "eval_steps": [3, 0.5],
    "eval_delay": [0, 2],
    "eval_on_start": [False, True],
    "per_device_eval_batch_size": [5, 8, 64],
    "save_strategy": ["no", "steps", "epoch"],
    "save_steps": [2, 5, 0.4],
    "restore_callback_states_from_checkpoint": [False, True],
    "ignore_data_skip": [False, True],
}
LENGTHS = [{"num_train_epochs": n} for n in (1, 2, 3, 0.4, 1.1, 2.5)] + [
    {"max_steps": n} for n in (1, 4, 6)
]


@pytest.fixture(scope="module")
def data(eshuf, tmp_path_factory):
    def epoch(count, number):
        records, folder = [b"%d\n" % i for i in range(count)], tmp_path_factory.mktemp("epoch")
        return open_folder(shuffled_folder(eshuf, folder, records, "--epoch", number))

    return {count: [epoch(count, number) for number in range(3)] for count in COUNTS}


def case_of(seed):
    dice = random.Random(seed)
    options = {name: dice.choice(values) for name, values in OPTIONS.items()}
    change = ["none", "look", "end epochs", "ramp", "stop"][seed % 5]
    is_shortened = change in ("end epochs", "ramp")  # The plain Trainer then counts only epochs.
    options |= dice.choice(LENGTHS[:3] if is_shortened else LENGTHS)
    if change == "ramp":
        options["gradient_accumulation_steps"] = 1
    return {
        "options": options,
        "change": change,
        "is_shortened": is_shortened,
        "count": COUNTS[0] if change == "ramp" else dice.choice(COUNTS),
        "hook": HOOKS[seed // 5 % len(HOOKS)] if seed < 5 * len(HOOKS) else dice.choice(HOOKS),
        "step": dice.choice([2, 4]),
        "is_function": dice.random() < 0.5,
    }


def in_hooks(hooks, action):
    """A callback that calls `action(hook, args, state, control, train_dataloader)`."""

    def method(hook):
        return lambda _, *given, train_dataloader, **__: action(hook, *given, train_dataloader)

    return type("Acting", (transformers.TrainerCallback,), {h: method(h) for h in hooks})()


def change_of(case):
    def look(_hook, _args, _state, _control, loader):
        assert len(next(iter(loader))["labels"]) == case["options"]["per_device_train_batch_size"]
        assert len([*loader]) == len(loader)

    def end_epochs(_hook, _args, state, control, _loader):
        control.should_epoch_stop = state.global_step % case["step"] == 0

    def ramp(_hook, args, state, _control, _loader):
        args.gradient_accumulation_steps = 1 + (state.global_step >= case["step"])

    def stop(_hook, _args, state, control, _loader):
        control.should_training_stop |= state.global_step == case["step"] + 1

    return {
        "none": in_hooks([], None),
        "look": in_hooks({case["hook"], "on_epoch_end"}, look),
        "end epochs": in_hooks(["on_step_end"], end_epochs),
        "ramp": in_hooks(["on_train_begin", "on_step_end"], ramp),
        "stop": in_hooks(["on_step_end"], stop),
    }[case["change"]]


def count_of(predictions):
    return {"count": len(predictions.label_ids)}


def plain_run(case, epochs, folder):
    """Each of its epochs has the records of one, with the tail as `EpochTrainer` has it."""

    def next_epoch(*_):
        records[:] = next(orders)

    args, notes = (
        arguments(folder, train_sampling_strategy="sequential", **case["options"]),
        Notes(),
    )
    size = args.per_device_train_batch_size * args.gradient_accumulation_steps
    tail = "drop" if args.dataloader_drop_last else "pad"
    whole = [[x for batch in plain_batches([*e], size, tail) for x in batch] for e in epochs]
    records, orders = [*whole[0]], iter(whole)
    callbacks = [notes, in_hooks(["on_epoch_begin"], next_epoch), change_of(case)]
    given = {"compute_metrics": count_of, "callbacks": callbacks}
    trainer = transformers.Trainer(Weights(), args, collate, records, [*epochs[0]], **given)
    trainer.train()
    return trainer, notes


def own_trainer(case, epochs, folder, *callbacks):
    def function(numbers, match):
        return map(epochs.__getitem__, numbers)

    given = {"eval_dataset": epochs[0], "compute_metrics": count_of}
    source = function if case["is_function"] else epochs
    return epoch_trainer(
        folder, source, change_of(case), *callbacks, given=given, **case["options"]
    )


def without_last_figures(events):
    """Only `EpochTrainer` knows the last step of a shortened run, and evaluates and saves there."""
    last = max(event[1] for event in events)
    return [each for each in events if each[1] < last or each[0] in ("step", "epoch", "loss")]


@pytest.mark.parametrize("seed", SEEDS)
def test_it_trains_as_the_plain_trainer_and_resumes_from_any_moment(data, tmp_path, seed):
    def save(hook, _args, state, control, _loader):
        """As the trainer's callback for SIGTERM does, but beside its own checkpoints."""
        if hook != "on_save":
            own.args.output_dir = str(tmp_path / "moment")
            own._save_checkpoint(own.model, None)
        name = f"{own.args.output_dir}/checkpoint-{state.global_step}"
        copy = shutil.copytree(name, tmp_path / f"saved-{len(saved)}")
        own.args.output_dir = str(tmp_path / "own")
        saved.append((hook, str(copy), len(own.notes.steps)))

    case, dice, saved = case_of(seed), random.Random(seed), []
    epochs, hooks = data[case["count"]], {"on_save", *dice.sample(HOOKS, 2)}
    if case["change"] not in ("none", "look") or "max_steps" in case["options"]:
        hooks -= {"on_optimizer_step"}  # The trainer has not counted that step, and these count.
    plain, expected = plain_run(case, epochs, tmp_path / "plain")
    (own := own_trainer(case, epochs, tmp_path / "own", in_hooks(hooks, save))).train()

    assert own.notes.steps == expected.steps, case
    assert torch.equal(own.model.weights, plain.model.weights), case
    view = without_last_figures if case["is_shortened"] else list
    assert view(own.notes.events) == view(expected.events), case
    assert own.state.num_train_epochs == plain.state.num_train_epochs, case

    if case["change"] == "stop":  # A resume goes on past it.
        case["change"] = "none"
        plain, expected = plain_run(case, epochs, tmp_path / "plain")
    for hook, folder, done in dice.sample(saved, min(len(saved), 5)):
        (resumed := own_trainer(case, epochs, tmp_path / "resumed")).train(folder)
        rest = expected.steps[done:]
        records = [x for step, _ in rest for x in step]
        if case["change"] == "ramp" and done < case["step"] and done % 2:
            # The trainer counts micro-batches from the resume, so one step is short, and the pass
            # ends with padding.
            size = case["options"]["per_device_train_batch_size"]
            left, padding = case["count"] - done * size, expected.records[:size]
            tail = records[left - size : left] + padding
            tail *= not case["options"]["dataloader_drop_last"]
            assert resumed.notes.records == records[: left - size] + tail + records[left:], case
            continue
        assert resumed.notes.records == records, (case, hook, done)
        if hook != "on_optimizer_step":  # Nor has the scheduler.
            assert resumed.notes.steps == rest, (case, hook, done)
            assert torch.equal(resumed.model.weights, plain.model.weights), (case, hook, done)
