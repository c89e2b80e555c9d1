"""The processes of jax.distributed, as a process group of PyTorch and its store would show them."""

import contextlib
import functools
import sys
from collections.abc import Iterator
from typing import Any


class JaxGroup:
    """JAX has no public name for its key-value service, which Orbax reaches in the same way."""

    def __init__(self, state: Any) -> None:  # noqa: ANN401
        self._state = state

    def rank(self) -> int:
        return int(sys.modules["jax"].process_index())

    def size(self) -> int:
        return int(self._state.num_processes)

    def compare_set(self, key: str, expected: str, value: str) -> bytes:
        self._set(key, value, overwrites=bool(expected))
        return bytes(self._state.client.key_value_try_get_bytes(key))

    def check(self, keys: list[str]) -> bool:
        with _ignoring("NOT_FOUND"):
            return all(map(self._state.client.key_value_try_get_bytes, keys))
        return False

    def add(self, key: str, _amount: int) -> int:
        """It tells only the first call from later ones."""
        return 1 if self._set(key, "1", overwrites=False) else 2

    def _set(self, key: str, value: str, *, overwrites: bool) -> bool:
        with _ignoring("ALREADY_EXISTS"):
            self._state.client.key_value_set(key, value, overwrites)
            return True
        return False


@contextlib.contextmanager
def _ignoring(status: str) -> Iterator[None]:
    try:
        yield
    except RuntimeError as error:
        if status not in str(error):
            raise


_group_of = functools.cache(JaxGroup)


def jax_group() -> JaxGroup | None:
    """None unless jax.distributed runs. It does not import JAX, or start its backends."""
    state = getattr(sys.modules.get("jax._src.distributed"), "global_state", None)
    return _group_of(state) if state and state.client else None
