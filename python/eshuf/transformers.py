"""Hugging Face's `Trainer`, fed with epochs. See docs/internals/trainers.md."""
# ruff: noqa: ANN401

import sys
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

from transformers import Trainer, TrainerState, TrainingArguments
from transformers.trainer import TRAINER_STATE_NAME
from transformers.trainer_utils import get_last_checkpoint

from eshuf.read.epoch import Epoch
from eshuf.read.samples import Batch, Samples
from eshuf.train.micro_batches import causal_lm_inputs
from eshuf.train.trainer_evaluation import Evaluation
from eshuf.train.trainer_feed import Epochs, Feed
from eshuf.train.trainer_run import KEY, Look, Run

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
        epochs: Epochs,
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
        has_collator = any(arguments[2:3]) or options.get("data_collator") is not None
        self._feed = Feed(self, epochs, samples, collate_fn, group, has_collator)
        self._run: Run | None = None
        self._evaluation: Evaluation | None = None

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
        self._run = run = Run(self._feed, state.stateful_callbacks.get(KEY), state.global_step)
        self.callback_handler.callbacks.insert(0, run)  # Any other may save, or read the state.
        ignores_skip, args.ignore_data_skip = args.ignore_data_skip, True  # The run knows better.
        try:
            return super().train(folder, *arguments, **options)
        finally:
            args.ignore_data_skip, self._run = ignores_skip, None
            self.remove_callback(run)
            run.end_loop()

    def get_train_dataloader(self) -> Any:
        """A loop over it shows the present epoch from its start, and moves nothing."""
        return Run(self._feed, None, 0) if self._run is None else self._run

    def set_initial_training_values(self, args: TrainingArguments, dataloader: Any) -> Any:
        """An epoch has no limit of steps, since the run says when each is over."""
        if not isinstance(dataloader, Run):
            raise TypeError("an EpochTrainer cannot wrap its loader: change batches in collate_fn")
        passes, steps = dataloader.begin()
        size, endless = self.get_total_train_batch_size(args), sys.maxsize
        return passes, endless, steps * size, steps * size, size, endless, steps

    def get_batch_samples(
        self, epoch_iterator: Iterator[Any], num_batches: int, device: Any
    ) -> Any:
        if self._run is not None and isinstance(epoch_iterator, Look) and epoch_iterator.trains:
            batches = self._run.next_step()
            epoch_iterator, num_batches = iter(batches), len(batches)
        return super().get_batch_samples(epoch_iterator, num_batches, device)

    def _save_checkpoint(self, *arguments: Any, **options: Any) -> None:
        """Any callback may just have ended the epoch."""
        if self._run is not None:
            self._run.note_place()
        super()._save_checkpoint(*arguments, **options)

    def get_eval_dataloader(self, eval_dataset: Any = None) -> Any:
        own: Any = self.eval_dataset
        data = own if eval_dataset is None else eval_dataset
        loader = Evaluation.of(self._feed, own[data] if isinstance(data, str) else data)
        return super().get_eval_dataloader(eval_dataset) if loader is None else loader

    def get_test_dataloader(self, test_dataset: Any) -> Any:
        loader = Evaluation.of(self._feed, test_dataset)
        return super().get_test_dataloader(test_dataset) if loader is None else loader

    def evaluation_loop(self, dataloader: Any, *arguments: Any, **options: Any) -> Any:
        self._evaluation = dataloader if isinstance(dataloader, Evaluation) else None
        try:
            return super().evaluation_loop(dataloader, *arguments, **options)
        finally:
            self._evaluation = None

    def prediction_step(self, model: Any, inputs: Any, *arguments: Any, **options: Any) -> Any:
        predict = super().prediction_step
        if self._evaluation is None:
            return predict(model, inputs, *arguments, **options)
        return self._evaluation.step(
            model, inputs, lambda own: predict(model, own, *arguments, **options)
        )
