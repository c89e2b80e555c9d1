"""Lets a loop under Fabric go on after an error that the program catches.

Fabric wraps a loader in a generator, and a generator that has raised says that its loop is over.
Fabric has no hook for this, so its wrapper is given another `__iter__` for loaders of eshuf's data.
"""

import sys
from collections.abc import Callable, Iterable, Iterator
from functools import cached_property, partial
from typing import Any

from eshuf.train.callers import is_called_from

_MODULES = "lightning.fabric.wrappers", "lightning_fabric.wrappers"
_adapted: set[str] = set()


class _Lazy(Iterator[Any]):
    """Like a generator, it begins at its first `next`, so a state may be loaded until then."""

    def __init__(self, loader: Iterable[Any]) -> None:
        self._loader = loader

    @cached_property
    def _loop(self) -> Iterator[Any]:
        return iter(self._loader)

    def __next__(self) -> Any:  # noqa: ANN401
        return next(self._loop)


def adapt(reads_eshuf: Callable[[Any], bool]) -> None:
    """It does not import Fabric."""
    for name in _unadapted():
        _adapted.add(name)
        _replace_iter(sys.modules[name], reads_eshuf)


def _unadapted() -> list[str]:
    return [name for name in _MODULES if name in sys.modules and name not in _adapted]


def _replace_iter(module: Any, reads_eshuf: Callable[[Any], bool]) -> None:  # noqa: ANN401
    def loop(wrapper: Any) -> Iterator[Any]:  # noqa: ANN401
        if not reads_eshuf(loader := wrapper._dataloader):
            return original(wrapper)
        move = partial(module.move_data_to_device, device=wrapper.device)
        return _Lazy(loader) if wrapper.device is None else map(move, _Lazy(loader))

    original: Callable[[Any], Iterator[Any]] = module._FabricDataLoader.__iter__
    module._FabricDataLoader.__iter__ = loop


def before_loop() -> None:
    if is_called_from(*_unadapted()):
        raise RuntimeError(
            "Fabric's wrapper would end this loop at an error that is caught: import Lightning "
            "before making the dataset, or use fabric.to_device in the place of setup_dataloaders"
        )
