"""Makes an `EpochTrainer`'s samples, collators and loaders from its arguments."""
# ruff: noqa: ANN401

import inspect
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from itertools import takewhile
from typing import Any, TypeAlias

import torch

from eshuf.match import Match, agreed
from eshuf.read.epoch import Epoch
from eshuf.read.packed import Packed
from eshuf.read.samples import Batch, Samples
from eshuf.torch import EpochDataset, EpochLoader
from eshuf.train.batches import Tail
from eshuf.train.micro_batches import BOUNDS, Decoded, MicroBatches, Without, causal_lm_inputs
from eshuf.train.separation import require_records_apart

Epochs: TypeAlias = Sequence[Epoch] | Callable[..., Iterator[Epoch]]

_FORESEEN_MAX = 1000  # Passes of a function, which may have no last one.


@dataclass
class Feed:
    trainer: Any
    epochs: Epochs
    samples: Callable[[Epoch], Samples] | None
    collate: Callable[[Batch], Any] | None
    group: Any
    has_collator: bool  # The trainer's `data_collator` is the user's.
    _lengths: dict[str, int] = field(default_factory=dict)  # Of the samples, by an epoch's digest.

    def open(self, numbers: Iterable[int], match: Match | None) -> Iterator[Epoch]:
        if isinstance(epochs := self.epochs, Sequence):
            return (epochs[n] for n in takewhile(lambda n: n < len(epochs), numbers))
        return iter(epochs(numbers, match=match))

    def samples_of(self, epoch: Epoch) -> Samples:
        samples = self.samples(epoch) if self.samples else epoch
        self._lengths[epoch.digest] = len(samples)
        return samples

    def lengths_of(self, numbers: range, present: Epoch) -> list[int]:
        """Of the samples of these later passes. Only a list's can be counted before they are due.
        Those of a function follow from the `present` one, by what the cluster expects of each."""
        if isinstance(self.epochs, Sequence):
            return [self._length_of(self.epochs[number]) for number in numbers]
        length = self._length_of(present)
        unit = "records" if length == len(present) else "bytes"
        guess = [round(length * present.growth(n, unit)) for n in numbers[:_FORESEEN_MAX]]
        return list(agreed(f"lengths {present.order} {numbers}", guess))  # For one learning rate.

    def _length_of(self, epoch: Epoch) -> int:
        if epoch.digest not in self._lengths:
            self.samples_of(epoch)
        return self._lengths[epoch.digest]

    @property
    def micro_batch(self) -> int:
        """The samples that a rank's model gets at once, which is fixed for a call of `train`."""
        return int(self.trainer._train_batch_size)

    @property
    def ranks(self) -> int:
        """The data-parallel ones."""
        args = self.trainer.args
        each = self.micro_batch * args.gradient_accumulation_steps
        return int(self.trainer.get_total_train_batch_size(args) // each)

    def collator_of(self, samples: Samples) -> Callable[[Batch], Any]:
        if not self.collate and isinstance(samples, Epoch):
            return Decoded(samples, self.trainer.data_collator)
        if not self.collate and self.has_collator:
            raise ValueError(
                "data_collator takes whole records, not sequences or packed rows: give a "
                "collate_fn for those, such as eshuf.transformers.causal_lm_inputs"
            )
        collate = self.collate or causal_lm_inputs
        if not isinstance(samples, Packed):
            return collate
        # DataParallel would cut the bounds into parts, as if they were rows.
        unfit = set(BOUNDS) if self.trainer.args.n_gpu > 1 else self._unknown_to_model(BOUNDS)
        return Without(collate, unfit) if unfit else collate

    def _unknown_to_model(self, names: Iterable[str]) -> set[str]:
        model = self.trainer.accelerator.unwrap_model(self.trainer.model, keep_torch_compile=False)
        model = model.get_base_model() if hasattr(model, "get_base_model") else model  # PEFT's.
        parameters = inspect.signature(model.forward).parameters
        takes_any = any(each.kind is each.VAR_KEYWORD for each in parameters.values())
        return set() if takes_any else set(names) - parameters.keys()

    def check_model(self, model: Any, samples: Samples, *, trains: bool) -> None:
        """Raises ValueError if the samples are packed, and the model would mix their records.

        A subclass's whole step may count its calls, so it is tried only to avert a refusal.
        """
        if not isinstance(samples, Packed):
            return
        trainer, collate = self.trainer, self.collator_of(samples)

        def by_loss(batch: Batch) -> None:
            inputs = trainer._prepare_inputs(collate(batch))
            with trainer.compute_loss_context_manager():
                trainer.compute_loss(model, inputs, num_items_in_batch=items_in(inputs))

        def by_step(batch: Batch) -> None:
            if trains:
                trainer.training_step(model, inputs := collate(batch), items_in(inputs))
            else:
                trainer.prediction_step(model, collate(batch), True)

        def items_in(inputs: Any) -> Any:
            return trainer._get_num_items_in_batch([inputs], trainer.args.device)

        rows = self.micro_batch if trains else trainer.args.eval_batch_size
        require_records_apart(model, [by_loss, by_step], samples, rows)

    def training_loader(self, samples: Samples, number: int, count: int) -> EpochLoader:
        """For the pass with this number. Each of its batches is a list of `count` micro-batches."""
        collate = MicroBatches(self.collator_of(samples), self.micro_batch, count)
        seed = self.ranks * (number - samples.number)  # Passes over one epoch draw other numbers.
        return self.loader(samples, self.micro_batch * count, collate, "pad", seed)

    def loader(
        self, samples: Samples, size: int, collate: Callable[[Batch], Any], tail: Tail, seed: int
    ) -> EpochLoader:
        """`size` is that of one rank's slice, and `seed` is added to the trainer's."""
        args, ranks = self.trainer.args, self.ranks
        if ranks > 1 and args.accelerator_config.split_batches:
            raise ValueError(
                "an EpochTrainer gives each rank a whole batch, so leave out split_batches, and "
                "divide per_device_train_batch_size by the number of ranks"
            )
        tail = "drop" if args.dataloader_drop_last else tail
        dataset = EpochDataset(samples, size * ranks, tail=tail, group=self.group)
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
            multiprocessing_context=args.dataloader_multiprocessing_context,
            # Its own, so that dropout draws the same numbers with and without a resume.
            generator=torch.Generator().manual_seed(args.seed + rank + seed),
        )
