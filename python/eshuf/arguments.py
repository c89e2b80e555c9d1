"""Refuses arguments that Python would let pass as something that their caller did not mean."""

import operator
from collections.abc import Iterable, KeysView, Mapping
from collections.abc import Set as AbstractSet
from typing import Any, TypeVar

T = TypeVar("T")


def _plain(value: Any) -> Any:  # noqa: ANN401
    """Python's own values for those of NumPy, pandas, PyTorch or Arrow."""
    for method in "tolist", "to_pylist":
        if hasattr(value, method):
            return getattr(value, method)()
    return value


def whole_number(value: object, name: str) -> int:
    """Also takes a scalar of NumPy or PyTorch, but not True or 1.0."""
    number = _plain(value)
    if isinstance(number, bool) or not hasattr(number, "__index__"):
        raise ValueError(f"{name} must be a whole number, not {value!r:.100}")
    return operator.index(number)


def seed_text(seed: object) -> str:
    """The text of most other objects is no fit seed: that of a tensor names its device."""
    if isinstance(seed, str):
        return str(seed)
    if isinstance(number := _plain(seed), int) and str(seed) == str(int(number)):
        return str(seed)
    raise ValueError(
        f"a seed is a string or an int, not {seed!r:.100}. Give int(seed), or str(seed) to go on "
        "with a run that eshuf 0.4.0 began with this one"
    )


def in_order(values: Iterable[T], name: str) -> Iterable[T]:
    if isinstance(values, Mapping):
        raise ValueError(f"{name} must be a list: the values of a dict would be ignored")
    if isinstance(values, AbstractSet) and not isinstance(values, KeysView):
        raise ValueError(f"{name} must be a list: a set's order may differ in each process")
    return values


def dataset_names(datasets: str | Iterable[str]) -> list[str]:
    if isinstance(datasets, Mapping):
        raise ValueError(
            "datasets must be a list. For a dict of weights, give list(mixture) and "
            "weights=list(mixture.values())"
        )
    names = [datasets] if isinstance(datasets, str) else list(in_order(datasets, "datasets"))
    if not all(isinstance(name, str) for name in names):
        raise ValueError(f"datasets must be names, not {datasets!r:.100}")
    return names


def amounts(values: Iterable[Any], name: str) -> Any:  # noqa: ANN401
    """One for each source. The cluster checks the rest."""
    labels = list(getattr(in_order(values, name), "keys", list)())
    if labels != list(range(len(labels))):
        raise ValueError(f"{name} must be a list in the datasets' order: labels would be ignored")
    values = _plain(values)
    is_list = isinstance(values, Iterable) and not isinstance(values, str | bytes)
    return [_plain(each) for each in values] if is_list else values


def _mask_error(name: str) -> ValueError:
    return ValueError(
        f"{name} looks like a mask. Give the records' numbers, as numpy.flatnonzero(mask) does"
    )


def _listed(values: Iterable[int], name: str) -> Iterable[Any]:
    values = _plain(values)
    is_text, has_labels = isinstance(values, str | bytes | bytearray), hasattr(values, "keys")
    if is_text or has_labels or not isinstance(values, Iterable):  # A table would give its labels.
        raise ValueError(f"{name} must be a list of numbers, not {values!r:.100}")
    return values


def without_mask(values: Iterable[int], name: str) -> list[int]:
    numbers = list(_listed(values, name))
    if bool in map(type, numbers):
        raise _mask_error(name)
    return numbers


def record_numbers(values: Iterable[int], name: str) -> list[int]:
    """Refuses a mask, which would pass for the numbers 0 and 1."""
    numbers = [x if type(x) is int else _plain(x) for x in _listed(values, name)]
    kinds = set(map(type, numbers))
    if bool in kinds or (len(numbers) > 2 and all(x in (0, 1) for x in numbers)):
        raise _mask_error(name)
    return numbers if kinds <= {int} else [whole_number(_only(x), name) for x in numbers]


def _only(row: object) -> object:
    """PyTorch's `nonzero` gives each number in a row of its own."""
    return row[0] if isinstance(row, list) and len(row) == 1 else row
