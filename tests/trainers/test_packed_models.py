"""A model gets packed rows only if it keeps their records apart."""

import random

import numpy as np
import pytest
from chats import chats, shuffled_rows
from noting_trainers import arguments, transformers
from training import torch

from eshuf import Batches
from eshuf.transformers import EpochTrainer, causal_lm_inputs

pytestmark = pytest.mark.filterwarnings("ignore")

LENGTH = 32
HEADS = {"num_key_value_heads": 2, "head_dim": 16}
EXPERTS = {"num_local_experts": 4, "num_experts_per_tok": 2}
LINEAR = {
    "layer_types": ["linear_attention", "full_attention"],
    "linear_key_head_dim": 8,
    "linear_value_head_dim": 8,
    "linear_num_key_heads": 2,
    "linear_num_value_heads": 2,
}
SOUND = {"llama": {}, "gpt2": {}, "mixtral": HEADS | EXPERTS}
MIXING = {"falcon": {}, "gpt_oss": HEADS | EXPERTS, "qwen3_5_text": HEADS | LINEAR}


def model_of(kind, **more):
    sizes = {"hidden_size": 32, "intermediate_size": 32, "num_attention_heads": 2}
    ids = {"vocab_size": 100, "pad_token_id": 0, "bos_token_id": 1, "eos_token_id": 2}
    config = transformers.AutoConfig.for_model(kind, num_hidden_layers=2, **sizes, **ids, **more)
    transformers.set_seed(0)
    return transformers.AutoModelForCausalLM.from_config(config)


@pytest.fixture(scope="module")
def epoch(eshuf, tmp_path_factory):
    return shuffled_rows(eshuf, tmp_path_factory.mktemp("chats"), chats(20, LENGTH))


def trainer_of(model, epoch, folder, kind=EpochTrainer, **given):
    args = arguments(folder, max_steps=1)
    return kind(model, args, epochs=[epoch], samples=lambda x: x.packed(LENGTH), **given)


def first_rows(epoch, count, length=LENGTH):
    return next(Batches(epoch.packed(length), count, tail="drop").read())


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16], ids=str)
@pytest.mark.parametrize("kind", [*SOUND, *MIXING])
def test_just_the_models_that_mix_records_are_refused(epoch, tmp_path, kind, dtype):
    trainer = trainer_of(model_of(kind, **(SOUND | MIXING)[kind]).to(dtype), epoch, tmp_path)
    if kind in SOUND:
        assert trainer.train().global_step == 1
        assert trainer.evaluate(epoch)["eval_loss"] > 0
        return
    for call in trainer.train, lambda: trainer.evaluate(epoch):
        with pytest.raises(ValueError, match="would see each other"):
            call()
    assert trainer.state.global_step == 0


def without_positions(batch):
    return {name: causal_lm_inputs(batch)[name] for name in ("input_ids", "labels")}


def with_later_positions(batch):
    """The records stay apart, but each begins where it stands in its row."""
    ids = torch.from_numpy(batch.segment_ids)
    mask = (ids[:, :, None] == ids[:, None, :]).tril()[:, None]
    return without_positions(batch) | {"attention_mask": mask}


@pytest.mark.parametrize(
    ("collate", "cause"),
    [(without_positions, "see each other"), (with_later_positions, "otherwise than one alone")],
)
def test_a_collate_fn_is_tried_too(epoch, tmp_path, collate, cause):
    with pytest.raises(ValueError, match=cause):
        trainer_of(model_of("gpt2"), epoch, tmp_path, collate_fn=collate).train()


class OnlyTokens(EpochTrainer):
    def compute_loss(self, model, inputs, **_):
        logits = model(inputs["input_ids"][:, :-1]).logits.transpose(1, 2)
        return torch.nn.functional.cross_entropy(logits, inputs["labels"][:, 1:])


class InChunks(EpochTrainer):
    def compute_loss(self, model, inputs, **_):
        labels = inputs.pop("labels")[:, 1:]
        logits = model.lm_head(model.base_model(**inputs)[0][:, :-1])
        return torch.nn.functional.cross_entropy(logits.transpose(1, 2), labels)


def test_a_compute_loss_is_tried_too(epoch, tmp_path):
    assert trainer_of(model_of("llama"), epoch, tmp_path, InChunks).train().global_step == 1
    with pytest.raises(ValueError, match="see each other"):
        trainer_of(model_of("falcon"), epoch, tmp_path, InChunks).train()
    with pytest.raises(ValueError, match="see each other"):
        trainer_of(model_of("llama"), epoch, tmp_path, OnlyTokens).train()


@pytest.mark.parametrize("zeros", [("lm_head",), ("lm_head", "dense", "o_proj")], ids=len)
def test_weights_of_zero_hide_no_mixing_and_stay_zero(epoch, tmp_path, zeros):
    def zeroed(kind):
        model = model_of(kind, tie_word_embeddings=False)
        for name, weights in model.named_parameters():
            if any(each in name for each in zeros):
                torch.nn.init.zeros_(weights)
        return model

    with pytest.raises(ValueError, match="see each other"):
        trainer_of(zeroed("falcon"), epoch, tmp_path).train()
    trainer_of(model := zeroed("llama"), epoch, tmp_path).evaluate(epoch)
    torch.testing.assert_close(model.state_dict(), zeroed("llama").state_dict(), rtol=0, atol=0)


def with_segments(batch):
    return without_positions(batch) | {"segments": torch.from_numpy(batch.segment_ids)}


def with_mask(inputs):
    """It fits only batches of the real shape."""
    ids = inputs.pop("segments").reshape(4, LENGTH)
    return inputs | {"attention_mask": (ids[:, :, None] == ids[:, None, :]).tril()[:, None]}


class MaskInLoss(EpochTrainer):
    def compute_loss(self, model, inputs, **options):
        return super().compute_loss(model, with_mask(inputs), **options)


class MaskInStep(EpochTrainer):
    def training_step(self, model, inputs, *more):
        return super().training_step(model, with_mask(inputs), *more)


class OneByOne(EpochTrainer):
    def compute_loss(self, model, inputs, **options):
        sizes = inputs["cu_seq_lens_q"].diff().tolist()
        parts = (inputs[name].reshape(1, -1).split(sizes, 1) for name in ("input_ids", "labels"))
        return sum(model(x, labels=y, **options).loss for x, y in zip(*parts, strict=True))


SOUND_SET_UPS = {
    "collate_fn": {"collate_fn": lambda batch: with_mask(with_segments(batch))},
    "compute_loss": {"kind": MaskInLoss, "collate_fn": with_segments},
    "training_step": {"kind": MaskInStep, "collate_fn": with_segments},
    "a call for each record": {"kind": OneByOne},
}


@pytest.mark.parametrize("name", SOUND_SET_UPS)
def test_other_ways_to_keep_records_apart_train_as_the_default_does(epoch, tmp_path, name):
    def loss(**given):
        model = model_of("llama", initializer_range=0.3)
        return trainer_of(model, epoch, tmp_path, **given).train().training_loss

    assert loss(**SOUND_SET_UPS[name]) == pytest.approx(loss(), rel=1e-5)


def test_a_collate_fn_that_takes_only_real_rows_trains_with_a_warning(epoch, tmp_path):
    def collate(batch):
        assert batch.columns["input_ids"].tolist() in real
        return causal_lm_inputs(batch)

    rows = Batches(epoch.packed(LENGTH), 4, tail="drop").read()
    real = [batch.columns["input_ids"].tolist() for batch in rows]
    with pytest.warns(UserWarning, match="check that LlamaForCausalLM keeps packed records apart"):
        trainer_of(model_of("llama"), epoch, tmp_path, collate_fn=collate).train()


def test_a_sound_trainer_sees_no_step_of_the_trial(epoch, tmp_path):
    trainer, steps = trainer_of(model_of("llama"), epoch, tmp_path), []
    step = trainer.training_step
    trainer.training_step = lambda *given: steps.append(given) or step(*given)
    trainer.train()
    assert len(steps) == 1


@pytest.mark.parametrize("draw", [random.random, np.random.random, lambda: float(torch.rand(()))])
def test_a_resume_draws_the_random_numbers_of_an_unbroken_run(epoch, tmp_path, draw):
    def collate(batch):
        return causal_lm_inputs(batch) | {"drawn": torch.tensor(draw())}

    class Noting(EpochTrainer):
        def training_step(self, model, inputs, *more):
            drawn.append(float(inputs.pop("drawn")))
            return super().training_step(model, inputs, *more)

    drawn = []
    for checkpoint in None, tmp_path / "checkpoint-1":
        args = arguments(tmp_path, max_steps=3, save_strategy="steps", save_steps=1)
        given = {"samples": lambda x: x.packed(LENGTH), "collate_fn": collate}
        Noting(model_of("llama"), args, epochs=[epoch], **given).train(checkpoint)
    assert drawn[3:] == drawn[1:3]


class OnlyLoss(torch.nn.Module):
    """It knows no bounds of records, and gives no logits."""

    def __init__(self, kind):
        super().__init__()
        self.inner = model_of(kind, initializer_range=0.3)

    def forward(self, input_ids, position_ids, labels, use_cache):
        given = {"position_ids": position_ids, "labels": labels, "use_cache": use_cache}
        return {"loss": self.inner(input_ids, **given).loss}


def test_a_model_without_logits_is_tried_by_its_loss(epoch, tmp_path):
    assert trainer_of(OnlyLoss("llama"), epoch, tmp_path).train().global_step == 1
    with pytest.raises(ValueError, match="see each other"):
        trainer_of(OnlyLoss("falcon"), epoch, tmp_path).train()


def test_flash_attention_gets_the_records_of_several_rows(epoch, monkeypatch):
    """Its two kernels need a GPU, so these stand in. The choice between them is the library's."""

    def whole(q, k, v, softmax_scale=None, causal=True, **_):
        heads = (each.transpose(1, 2) for each in (q, k, v))
        attend = torch.nn.functional.scaled_dot_product_attention
        return attend(*heads, is_causal=causal, scale=softmax_scale).transpose(1, 2)

    def by_record(
        q,
        k,
        v,
        cu_seqlens_q,
        cu_seqlens_k,
        max_seqlen_q,
        max_seqlen_k,
        softmax_scale=None,
        causal=True,
    ):
        sizes = cu_seqlens_q.diff().tolist()
        assert max(sizes) <= max_seqlen_q
        parts = zip(*(each[None].split(sizes, 1) for each in (q, k, v)), strict=True)
        return torch.cat([whole(*part, softmax_scale, causal)[0] for part in parts])

    model, inputs = model_of("llama").eval(), causal_lm_inputs(first_rows(epoch, 4))
    expected = model(**inputs).logits
    flash = transformers.modeling_flash_attention_utils
    kernels = whole, by_record, None, flash._pad_input, flash._unpad_input
    monkeypatch.setattr(flash, "_lazy_imports", lambda *_, **__: kernels)
    monkeypatch.setattr(flash, "_loaded_implementation", None)
    model.config._attn_implementation = "flash_attention_2"
    torch.testing.assert_close(model(**inputs).logits, expected)


@pytest.mark.parametrize("mask", ["00111111", "11111100", "01101110", "00000000"])
def test_no_token_sees_a_masked_one(eshuf, tmp_path, mask):
    rows = [{"input_ids": [*range(n, n + 8)], "attention_mask": [*map(int, mask)]} for n in (3, 20)]
    batch = first_rows(shuffled_rows(eshuf, tmp_path, rows), 1, 20)
    model, alone = model_of("llama", initializer_range=0.3), 0
    for row in rows * ("1" in mask):
        ids = torch.tensor([row["input_ids"]])[:, torch.tensor(row["attention_mask"]) == 1]
        alone += model(ids, labels=ids, num_items_in_batch=1).loss.item()
    packed = model(**causal_lm_inputs(batch), num_items_in_batch=1).loss.item()
    assert packed == pytest.approx(alone, rel=1e-5)
