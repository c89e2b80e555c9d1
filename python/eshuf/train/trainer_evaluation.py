"""Evaluates on an epoch under `EpochTrainer`, so that padding counts in no figure."""
# ruff: noqa: ANN401

from collections.abc import Callable, Iterator
from typing import Any

from eshuf.read.epoch import Epoch
from eshuf.read.runs import Runs
from eshuf.read.samples import Derived, Samples
from eshuf.train.trainer_feed import Feed


class Evaluation:
    """To the trainer this is a loader. It counts the samples of its `dataset`."""

    def __init__(self, feed: Feed, samples: Samples) -> None:
        self.dataset, self.batch_size = samples, feed.trainer.args.eval_batch_size
        self._feed, self._collate = feed, feed.collator_of(samples)
        is_alone = feed.ranks == 1  # Several ranks gather batches of one size.
        tail: Any = "short" if is_alone else "pad"
        self._loader = feed.loader(samples, self.batch_size, self._collate, tail, 0)
        self._is_checked = False

    @classmethod
    def of(cls, feed: Feed, data: object) -> "Evaluation | None":
        """None for other data than an epoch or its samples."""
        if isinstance(data, Epoch):
            return cls(feed, feed.samples_of(data))
        return cls(feed, data) if isinstance(data, Derived) else None

    def __len__(self) -> int:
        return len(self._loader)

    def __iter__(self) -> Iterator[Any]:
        return iter(self._loader)

    def step(self, model: Any, inputs: Any, predict: Callable[[Any], Any]) -> Any:
        """The loss, logits and labels of `predict`. Accelerate leaves out the padding's rows once
        it has gathered them, but the loss is that of a rank's whole batch."""
        trainer = self._feed.trainer
        if not self._is_checked:
            self._is_checked = True  # The check may come here again.
            self._feed.check_model(model, self.dataset, trains=False)
        rest = trainer.accelerator.gradient_state.remainder
        if rest <= 0 or self._loader.batches.tail != "pad":
            return predict(inputs)
        _, *others = predict(dict(inputs))  # It may take the labels out.
        first = len(self.dataset) - rest + self._loader.batches.rank().rank * self.batch_size
        if 0 < (own := len(self.dataset) - first) < self.batch_size:
            inputs = self._collate(next(self.dataset.read_batches(Runs(first, first + own), own)))
        args = trainer.args  # Other ranks' padding would count among the tokens.
        averages, args.average_tokens_across_devices = args.average_tokens_across_devices, False
        try:
            return predict(inputs)[0], *others
        finally:
            args.average_tokens_across_devices = averages
