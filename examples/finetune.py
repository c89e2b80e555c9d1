"""Fine-tunes a tiny language model with Hugging Face's Trainer, on packed rows of chats.

python examples/finetune.py --make chats.parquet
eshuf dataset add chats chats.parquet
torchrun --nproc-per-node 2 examples/finetune.py chats run

If the folder `run` has a checkpoint, it goes on from there, on any number of ranks.
"""

import argparse
import os
import random
from functools import partial
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from transformers import AutoModelForCausalLM, LlamaConfig, TrainingArguments, set_seed

import eshuf
from eshuf.transformers import EpochTrainer


def make_chats(path: Path) -> None:
    """A token is a byte, and only the answers have a loss."""
    dice, chats = random.Random(0), []
    for _ in range(1000):
        words = dice.choices([b"one", b"two", b"three"], k=dice.randint(1, 8))
        question, answer = b"Repeat: %b\n" % b" ".join(words), b" ".join(words) + b"\n"
        mask = [False] * len(question) + [True] * len(answer)
        chats.append({"input_ids": list(question + answer), "loss_mask": mask})
    pq.write_table(pa.Table.from_pylist(chats), path)


def train(dataset: str, folder: Path, epochs: float) -> None:
    os.environ["ACCELERATE_TORCH_DEVICE"] = "cpu"  # Or several ranks on CPUs cannot load Adam.
    set_seed(0)
    sizes = {"hidden_size": 32, "intermediate_size": 64, "num_attention_heads": 2}
    config = LlamaConfig.from_dict({"vocab_size": 256, "num_hidden_layers": 1, **sizes})
    arguments = TrainingArguments(
        str(folder),
        num_train_epochs=epochs,
        per_device_train_batch_size=8,
        learning_rate=0.01,
        logging_strategy="epoch",
        save_steps=20,
        use_cpu=True,
    )
    trainer = EpochTrainer(
        AutoModelForCausalLM.from_config(config),  # type: ignore[no-untyped-call]
        arguments,
        epochs=partial(eshuf.Client().epochs, dataset, seed=42),
        samples=lambda epoch: epoch.packed(256),
    )
    trainer.train(resume_from_checkpoint=any(folder.glob("checkpoint-*")))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--make", type=Path, help="only write made-up chats to this file")
    parser.add_argument("dataset", nargs="?", default="chats")
    parser.add_argument("folder", nargs="?", type=Path, default=Path("run"))
    parser.add_argument("--epochs", type=float, default=2)
    args = parser.parse_args()
    if args.make:
        make_chats(args.make)
    else:
        train(args.dataset, args.folder, args.epochs)
