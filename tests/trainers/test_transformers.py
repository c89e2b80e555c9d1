"""`EpochTrainer` trains a real model on each row once and in order, however it is resumed."""

import json
import os
import subprocess
import sys
from functools import partial

import pytest
from chats import chats, shuffled_rows
from plain_epochs import client_of, plain_batches
from training import of_all_ranks, on_ranks, order, torch

from eshuf import Batches, open_folder
from harness import BINARY, PATIENCE_S, ROOT

transformers = pytest.importorskip("transformers")

from eshuf.transformers import EpochTrainer, causal_lm_inputs  # noqa: E402

pytestmark = pytest.mark.filterwarnings("ignore")

LENGTH = 32


@pytest.fixture(scope="module")
def chat_folders(eshuf, tmp_path_factory):
    """Two epochs, which pack into different numbers of rows."""
    folders = [tmp_path_factory.mktemp("chats") for _ in range(2)]
    for number, folder in enumerate(folders):
        shuffled_rows(eshuf, folder, chats(150 + 40 * number, LENGTH), f"--epoch={number}")
    return [folder / "out" for folder in folders]


@pytest.fixture
def chat_epochs(chat_folders):
    return [*map(open_folder, chat_folders)]


def pack(epoch):
    return epoch.packed(LENGTH)


def llama():
    transformers.set_seed(0)
    sizes = {"hidden_size": 16, "intermediate_size": 16, "num_attention_heads": 2}
    config = transformers.LlamaConfig(
        vocab_size=200, num_hidden_layers=1, attention_dropout=0.1, **sizes
    )
    return transformers.LlamaForCausalLM(config)


class Noting(EpochTrainer):
    """`seen` has the first token of each row that it has trained on."""

    def __init__(self, folder, epochs, given=None, stop=None, **arguments):
        arguments = {"num_train_epochs": 2, "per_device_train_batch_size": 4} | arguments
        quiet = {"use_cpu": True, "report_to": [], "disable_tqdm": True}
        given = {"samples": pack} if given is None else given
        arguments = transformers.TrainingArguments(folder, **quiet, **arguments)
        super().__init__(llama(), arguments, epochs=epochs, **given)
        self.seen, self.stop = [], stop

    def training_step(self, model, inputs, *rest):
        if self.state.global_step == self.stop:
            raise InterruptedError
        self.seen += of_all_ranks(inputs["input_ids"][:, 0].tolist())
        return super().training_step(model, inputs, *rest)


def firsts(epoch):
    batches = Batches(pack(epoch), 1, tail="drop", rank=0, ranks=1).read()
    return [int(batch.columns["input_ids"][0, 0]) for batch in batches]


def rows_of(epoch, size, tail="pad", consumed=0):
    return [row for batch in plain_batches(firsts(epoch), size, tail, consumed) for row in batch]


@pytest.mark.parametrize("options", [{}, {"dataloader_num_workers": 2}], ids=["alone", "workers"])
def test_a_resume_from_any_step_ends_with_the_same_weights(chat_epochs, tmp_path, options):
    options = options | {"gradient_accumulation_steps": 3, "learning_rate": 0.01}
    (unbroken := Noting(tmp_path, chat_epochs, save_steps=1, **options)).train()
    assert unbroken.seen == rows_of(chat_epochs[0], 12) + rows_of(chat_epochs[1], 12)
    assert unbroken.state.epoch == 2
    steps = unbroken.state.global_step
    for step in [2] if "dataloader_num_workers" in options else range(1, steps + 1):
        resumed = Noting(tmp_path / "resumed", chat_epochs, save_strategy="no", **options)
        resumed.train(str(tmp_path / f"checkpoint-{step}"))
        assert resumed.seen == unbroken.seen[12 * step :]
        assert all(map(torch.equal, resumed.model.parameters(), unbroken.model.parameters()))


def stage(epochs, to, name, **options):
    trainer = Noting(to, epochs, save_steps=2, dataloader_drop_last=True, **options)
    try:
        trainer.train(any(to.glob("checkpoint-*")))
    except InterruptedError:
        of_all_ranks([])
    if trainer.is_world_process_zero():
        (to / name).write_text(json.dumps(trainer.seen))


def test_a_run_on_two_ranks_goes_on_on_three(chat_folders, chat_epochs, tmp_path, monkeypatch):
    monkeypatch.setenv("ACCELERATE_TORCH_DEVICE", "cpu")  # PyTorch cannot load onto "cpu:0".
    on_ranks(2, stage, chat_folders, tmp_path, name="two", stop=3)
    on_ranks(3, stage, chat_folders, tmp_path, name="three", gradient_accumulation_steps=2)
    two, three = (json.loads((tmp_path / name).read_text()) for name in ("two", "three"))
    assert two == firsts(chat_epochs[0])[:24]
    rows = rows_of(chat_epochs[0], 24, "drop", 16) + rows_of(chat_epochs[1], 24, "drop")
    # Each rank has 8 neighbouring rows of a step, and the first micro-batches have 4 of each.
    assert three == torch.tensor(rows).view(-1, 3, 2, 4).transpose(1, 2).flatten().tolist()


def test_packed_records_have_the_loss_that_they_have_alone(chat_epochs):
    model, packed = llama().eval(), pack(epoch := chat_epochs[0])
    inputs = causal_lm_inputs(next(Batches(packed, 6, tail="drop").read()))
    alone = 0
    for record in (epoch[at] for row in range(6) for at in packed.positions(row)):
        ids = torch.tensor([record["input_ids"]])
        labels = ids.where(torch.tensor([record["loss_mask"]]), -100)
        alone += model(ids, labels=labels, num_items_in_batch=1).loss.item()
    assert model(**inputs, num_items_in_batch=1).loss.item() == pytest.approx(alone, rel=1e-6)


def test_a_column_without_a_known_meaning_is_refused(eshuf, tmp_path):
    epoch = shuffled_rows(eshuf, tmp_path, [{"input_ids": [1, 2], "mask": [0, 1]}])
    with pytest.raises(ValueError, match="known meaning"):
        causal_lm_inputs(next(Batches(pack(epoch), 1, tail="drop").read()))


def collate_numbers(lines):
    ids = torch.tensor([[int(line), 1] for line in lines])
    return {"input_ids": ids, "labels": ids}


def test_a_cluster_gives_decoded_records_and_a_resume_opens_no_earlier_epoch(
    cluster, name, tmp_path
):
    def epochs(numbers, match):
        asked.append(numbers)
        return client_of(cluster).epochs(name, numbers, seed=7, match=match)

    cluster.run("dataset", "add", name, "-", input=b"".join(b"%d\n" % i for i in range(100)))
    asked, expected = [], [record for _, record in order()]
    options = {"per_device_train_batch_size": 25, "save_strategy": "epoch"}
    make = partial(Noting, tmp_path, epochs, {"data_collator": collate_numbers}, **options)
    (first := make(num_train_epochs=1.5)).train()
    (second := make(num_train_epochs=3)).train(True)
    assert (first.seen, second.seen) == (expected[:150], expected[150:])
    assert asked == [range(2), range(1, 3)]
    assert {path.name for path in tmp_path.glob("check*")} == {
        f"checkpoint-{step}" for step in (4, 6, 8, 12)
    }


def test_sequences_run_for_max_steps(eshuf, tmp_path):
    (tmp_path / "in.bin").write_bytes(bytes(x for i in range(1, 101) for x in (i, 0, 0, 0)))
    eshuf.run("shuffle", tmp_path / "in.bin", "-o", tmp_path / "out", "--format=tokens:uint16:0")
    epoch, given = open_folder(tmp_path / "out"), {"samples": lambda epoch: epoch.sequences(20)}
    (trainer := Noting(tmp_path, [epoch] * 2, given, max_steps=5)).train()
    rows = epoch.sequences(20).batch(0, 9).inputs[:, 0].tolist()
    assert trainer.seen == rows + rows[:3] + rows[:8]


def test_it_evaluates_on_an_epoch_and_lets_a_callback_end_one(chat_epochs, tmp_path):
    class Brief(transformers.TrainerCallback):
        def on_step_end(self, _args, state, control, **_):
            control.should_epoch_stop = state.global_step % 2 == 0

    given = {"samples": pack, "eval_dataset": chat_epochs[1], "callbacks": [Brief()]}
    (trainer := Noting(tmp_path, chat_epochs, given, eval_strategy="epoch")).train()
    assert trainer.seen == firsts(chat_epochs[0])[:8] + firsts(chat_epochs[1])[:8]
    assert sum(0 < each.get("eval_loss", 0) < 6 for each in trainer.state.log_history) == 2


def test_a_checkpoint_without_a_place_is_refused_unless_the_data_begins_again(
    chat_epochs, tmp_path
):
    Noting(tmp_path, chat_epochs, max_steps=1).train()
    state = json.loads((path := tmp_path / "checkpoint-1/trainer_state.json").read_text())
    del state["stateful_callbacks"]["eshuf"]
    path.write_text(json.dumps(state))
    with pytest.raises(ValueError, match="ignore_data_skip=True"):
        Noting(tmp_path, chat_epochs, max_steps=2).train(True)
    (trainer := Noting(tmp_path, chat_epochs, max_steps=2, ignore_data_skip=True)).train(True)
    assert trainer.seen == firsts(chat_epochs[0])[:4]


@pytest.mark.parametrize(
    ("epochs", "options", "cause"),
    [
        (iter, {}, "a resume can call again"),
        (list, {"num_train_epochs": 3}, "`epochs` has 2"),
        (list, {"per_device_train_batch_size": 999, "dataloader_drop_last": True}, "has no step"),
        (list, {"given": {"samples": pack, "data_collator": collate_numbers}}, "collate_fn"),
        (list, {"given": {"train_dataset": [1]}}, "leave out train_dataset"),
    ],
)
def test_mistakes_are_refused(chat_epochs, tmp_path, epochs, options, cause):
    with pytest.raises((TypeError, ValueError), match=cause):
        Noting(tmp_path, epochs(chat_epochs), **options).train()


def test_the_example_learns(cluster, name, tmp_path):
    def example(*words):
        command = [sys.executable, ROOT / "examples/finetune.py", *words]
        subprocess.run(command, env=environment, check=True, timeout=PATIENCE_S)

    paths = {"PYTHONPATH": os.pathsep.join(sys.path), "ESHUF_PROGRAM": str(BINARY)}
    environment = cluster.environment | paths | {"OMP_NUM_THREADS": "1"}
    example("--make", tmp_path / "chats.parquet")
    cluster.run("dataset", "add", name, tmp_path / "chats.parquet")
    example(name, tmp_path / "run")
    last = transformers.trainer_utils.get_last_checkpoint(tmp_path / "run")
    state = transformers.TrainerState.load_from_json(f"{last}/trainer_state.json")
    assert state.epoch == 2
    assert state.log_history[0]["loss"] < 4
