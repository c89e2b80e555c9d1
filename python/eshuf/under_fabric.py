"""Reports a loop that Fabric's wrapper has ended early.

The wrapper is a generator, so after an error that the program catches, it says that the loop is
over. The first code of eshuf to run after that is the next loop, over any loader.
"""

from eshuf.callers import is_called_from
from eshuf.position import Position

_errors: list[tuple[Position, str]] = []


def note_error(position: Position, error: Exception) -> None:
    if is_called_from("lightning.fabric.wrappers", "lightning_fabric.wrappers"):
        _errors[:] = [(position, repr(error))]


def after_load() -> None:
    _errors.clear()


def before_loop() -> None:
    """A validation that fails is often left on purpose."""
    if _errors and (last := _errors.pop())[0].trains():
        raise RuntimeError(
            f"Fabric's wrapper left out the rest of the last loop after {last[1]}: load a "
            "state to go on, or use fabric.to_device in the place of setup_dataloaders"
        )
