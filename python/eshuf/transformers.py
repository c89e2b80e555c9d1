"""Hugging Face's `Trainer`, fed with epochs. It overrides only the trainer's public methods."""
# ruff: noqa: ANN401

import copy
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from pathlib import Path
from typing import Any

import torch
from transformers import Trainer, TrainerState, TrainingArguments
from transformers.trainer import TRAINER_STATE_NAME
from transformers.trainer_utils import get_last_checkpoint

from eshuf.read.epoch import Epoch
from eshuf.read.samples import Batch, Derived, Samples
from eshuf.torch import EpochDataset, EpochLoader
from eshuf.train.batches import Tail
from eshuf.train.micro_batches import Decoded, MicroBatches, causal_lm_inputs
from eshuf.train.trainer_run import KEY, Run

__all__ = ["EpochTrainer", "causal_lm_inputs"]


class EpochTrainer(Trainer):
    """A `Trainer` that takes `epochs` in place of `train_dataset`, and resumes them exactly.

    `epochs` is a list with an epoch for each pass, or a function such as
    `partial(client.epochs, "web", seed=42)`, which is given the numbers and `match=`.
    `samples` makes an epoch's sequences or packed rows. `collate_fn` turns a micro-batch into the
    model's inputs: by default `causal_lm_inputs` does, or for whole records `data_collator`.
    `group` is the data-parallel process group, if that is not all ranks.
    """

    def __init__(
        self,
        *arguments: Any,
        epochs: Sequence[Epoch] | Callable[..., Iterator[Epoch]],
        samples: Callable[[Epoch], Samples] | None = None,
        collate_fn: Callable[[Batch], Any] | None = None,
        group: Any = None,
        **options: Any,
    ) -> None:
        if isinstance(epochs, Epoch) or not (callable(epochs) or isinstance(epochs, Sequence)):
            raise TypeError(
                "`epochs` must be a list of epochs, or a function that a resume can call again, "
                "such as partial(client.epochs, NAME, seed=SEED)"
            )
        super().__init__(*arguments, **options)
        if self.train_dataset is not None:
            raise TypeError("an EpochTrainer trains on `epochs`, so leave out train_dataset")
        if self.args.auto_find_batch_size:
            raise ValueError("an EpochTrainer needs a fixed batch size, not auto_find_batch_size")
        self._epochs, self._samples, self._collate, self._group = epochs, samples, collate_fn, group
        self._has_collator = any(arguments[2:3]) or options.get("data_collator") is not None
        self._run: Run | None = None
        self._steps_done = 0

    def train(
        self, resume_from_checkpoint: str | bool | None = None, *arguments: Any, **options: Any
    ) -> Any:
        args, folder = self.args, resume_from_checkpoint
        if folder is True:
            folder = get_last_checkpoint(args.output_dir) or True  # type: ignore[no-untyped-call]
        state: Any = TrainerState()
        if not isinstance(folder, bool | None):  # Without any checkpoint, the base class raises.
            state = TrainerState.load_from_json(str(Path(folder, TRAINER_STATE_NAME)))
            if KEY not in state.stateful_callbacks and not args.ignore_data_skip:
                raise ValueError(
                    f"no EpochTrainer saved {folder}, so its place in the data is not known. To "
                    "begin at the first epoch's first record, set ignore_data_skip=True"
                )
        self._run = run = self._new_run(state.stateful_callbacks.get(KEY))
        self._steps_done, ignores_skip = state.global_step, args.ignore_data_skip
        self.add_callback(run)
        args.ignore_data_skip = True  # The run's loader begins at the right batch.
        try:
            return super().train(folder, *arguments, **options)
        finally:
            args.ignore_data_skip, self._run = ignores_skip, None
            self.remove_callback(run)

    def _new_run(self, saved: dict[str, Any] | None) -> Run:
        epochs, args = self._epochs, self.args
        if isinstance(epochs, Sequence):
            if args.max_steps <= 0 and len(epochs) < args.num_train_epochs:
                raise ValueError(
                    f"num_train_epochs is {args.num_train_epochs}, and `epochs` has {len(epochs)}"
                )
            epochs = partial(_listed, epochs)
        return Run(epochs, self._training_loader, args, saved)

    def get_train_dataloader(self) -> Any:
        """Outside `train` it gives the first epoch, for a look."""
        return self._run or self._new_run(None)

    def set_initial_training_values(self, args: TrainingArguments, dataloader: Any) -> Any:
        planned, size = copy.copy(args), self.get_total_train_batch_size(args)
        planned.max_steps = dataloader.plan(args.max_steps, self._steps_done, size)
        return super().set_initial_training_values(planned, dataloader)

    def get_eval_dataloader(self, eval_dataset: Any = None) -> Any:
        """An epoch to evaluate on is read like those that train."""
        own: Any = self.eval_dataset
        data = own if eval_dataset is None else eval_dataset
        data = own[data] if isinstance(data, str) else data
        if not isinstance(data, Epoch | Derived):
            return super().get_eval_dataloader(eval_dataset)
        samples = self._samples(data) if self._samples and isinstance(data, Epoch) else data
        return self._loader(samples, self.args.eval_batch_size, self._collator_of(samples))

    def _training_loader(self, epoch: Epoch) -> EpochLoader:
        samples = self._samples(epoch) if self._samples else epoch
        size, count = self.args.train_batch_size, self.args.gradient_accumulation_steps
        collate = MicroBatches(self._collator_of(samples), size, count)
        return self._loader(samples, size * count, collate)

    def _collator_of(self, samples: Samples) -> Callable[[Batch], Any]:
        if self._collate:
            return self._collate
        if isinstance(samples, Epoch):
            return Decoded(samples, self.data_collator)
        if self._has_collator:
            raise ValueError(
                "data_collator takes whole records, not sequences or packed rows: give a "
                "collate_fn for those, such as eshuf.transformers.causal_lm_inputs"
            )
        return causal_lm_inputs

    def _loader(self, samples: Samples, size: int, collate: Callable[[Batch], Any]) -> EpochLoader:
        """`size` is that of one rank's slice."""
        args = self.args
        each = args.train_batch_size * args.gradient_accumulation_steps
        ranks = self.get_total_train_batch_size(args) // each
        tail: Tail = "drop" if args.dataloader_drop_last else "pad"
        dataset = EpochDataset(samples, size * ranks, tail=tail, group=self._group)
        rank, readers = dataset.batches.rank()
        if readers != ranks:
            raise ValueError(
                f"the trainer has {ranks} data-parallel ranks, and {readers} would divide the "
                "batches: give their process `group`"
            )
        return EpochLoader(
            dataset,
            collate,
            num_workers=args.dataloader_num_workers,
            pin_memory=args.dataloader_pin_memory,
            prefetch_factor=args.dataloader_prefetch_factor,
            # Its own, so that dropout draws the same numbers with and without a resume.
            generator=torch.Generator().manual_seed(args.seed + rank),
        )


def _listed(epochs: Sequence[Epoch], numbers: Iterable[int], **_: object) -> Iterator[Epoch]:
    for number in numbers:
        if number >= len(epochs):
            return
        yield epochs[number]
