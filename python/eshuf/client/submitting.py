"""From the keywords of `Client.submit` to POST /v1/jobs."""

import codecs
import contextlib
import hashlib
import inspect
import io
import itertools
import json
import os
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from functools import cached_property
from pathlib import Path
from typing import Any, TypeAlias

from eshuf.arguments import amounts, dataset_names, record_numbers, seed_text, whole_number
from eshuf.errors import NotFoundError
from eshuf.match import Fields
from eshuf.net.api import Api

# A file of lines SOURCE:NUMBER, such lines, or the numbers of each source.
Excluded: TypeAlias = str | os.PathLike[str] | Iterable[str] | Mapping[str, Iterable[int]]

# A file from `eshuf recipe`, or what `Job.recipe` gives.
Recipe: TypeAlias = str | os.PathLike[str] | Mapping[str, Any]

_EXCLUDED_MAX = 16_000_000
_SHORT_LIST_MAX = 10_000  # The cluster finds longer ones by their hashes.
_PART_NUMBERS = 40_000  # A request has at most 1 MiB. Each byte of a name counts as a number.
_WITH_DIGEST = re.compile(r"(.*)@digest=([0-9a-fA-F]{16})", re.DOTALL)


class _Numbers(list[int]):
    """The excluded records of one source, in ascending order."""

    @cached_property
    def sha256(self) -> str:
        digest = hashlib.sha256()
        for first in range(0, len(self), _PART_NUMBERS):
            some = tuple(self[first : first + _PART_NUMBERS])
            digest.update(b"%d\n" * len(some) % some)
        return digest.hexdigest()


def as_json(options: Mapping[str, Any]) -> Fields:
    """Reads any files and iterators, once."""
    fields = dict(options)
    if "datasets" in fields:
        fields["datasets"] = dataset_names(fields["datasets"])
    for name in (name for name, value in options.items() if value is not None):
        if name == "seed":
            fields[name] = seed_text(fields[name])
        elif name in ("repeat", "weights", "consumed"):
            fields[name] = amounts(fields[name], name)
        elif name == "epoch":
            fields[name] = whole_number(fields[name], name)
    if fields.get("exclude") is not None:
        fields["exclude"] = _one_for_each_name(_by_source(fields["exclude"]))
        if sum(map(len, fields["exclude"].values())) > _EXCLUDED_MAX:
            raise ValueError(f"at most {_EXCLUDED_MAX} records may be excluded")
    if "after" in fields:
        fields["after"] = getattr(fields["after"], "name", fields["after"])
    if fields.get("recipe") is not None:
        fields["recipe"] = _without_files(fields["recipe"])
    return fields


def name_and_digest(source: str) -> tuple[str, str | None]:
    """A list's SOURCE may give the digest of the records that its numbers count."""
    found = _WITH_DIGEST.fullmatch(str(source))
    return (found[1], found[2].lower()) if found else (source, None)


def _one_for_each_name(excluded: Mapping[str, list[int]]) -> dict[str, list[int]]:
    """Joins a name's plain lines to those with a digest, since a job has one hash for them all."""
    by_name = defaultdict(list)
    for source in excluded:
        by_name[name_and_digest(source)[0]].append(source)
    joined = {}
    for name, sources in by_name.items():
        versions = [each for each in sources if each != name] or [name]
        if len({name_and_digest(each) for each in versions}) > 1:
            raise ValueError(
                f"the exclusions are of several versions of one source, {', '.join(versions)[:500]}"
                ", whose records have other numbers. Keep only the lines of the present one, and "
                "locate the other records again in one of its epochs"
            )
        joined[versions[0]] = union(*(excluded[each] for each in sources))
    return joined


def _by_source(excluded: Excluded) -> dict[str, _Numbers]:
    if isinstance(excluded, str | os.PathLike):
        content = Path(excluded).read_bytes()
        is_wide = content.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
        lines = io.TextIOWrapper(io.BytesIO(content), "utf-16" if is_wide else "utf-8")
        try:
            return _in_lines(lines)
        except ValueError as error:
            raise ValueError(f"{excluded}: {error}") from None
    if isinstance(excluded, Mapping):
        return {name: _numbers_of(name, each) for name, each in excluded.items()}
    return _in_lines(_unless_spent(excluded))


def _in_lines(lines: Iterable[object]) -> dict[str, _Numbers]:
    numbers = defaultdict(list)
    for line in lines:
        if not isinstance(line, str):
            raise ValueError(f"{line!r:.200} is not SOURCE:NUMBER, such as 'web:17'")
        # Lists that were joined have a byte order mark each.
        if not (text := line.lstrip("\ufeff").strip()):
            continue
        if "\0" in text:
            raise ValueError(
                "the list has zero bytes, as when PowerShell's >> adds UTF-16 to a file. Save the "
                "whole list as UTF-8 text"
            )
        source, colon, number = text.rpartition(":")
        if not colon or not number.strip().isdecimal():
            raise ValueError(f"{text[:200]!r} is not SOURCE:NUMBER, such as web:17")
        numbers[source.strip()].append(int(number))
    return {name: _ascending(each) for name, each in numbers.items()}


def _numbers_of(source: str, values: Iterable[int]) -> _Numbers:
    return _ascending(record_numbers(_unless_spent(values), f"exclude[{source!r}]"))


def union(*lists: list[int]) -> list[int]:
    """Of the lists in the `exclude` of `as_json`."""
    return lists[0] if len(lists) == 1 else _ascending(itertools.chain(*lists))


def _ascending(numbers: Iterable[int]) -> _Numbers:
    return _Numbers(x for x, _ in itertools.groupby(sorted(numbers)))


def _is_unread(values: Iterator[Any]) -> bool:
    if inspect.isgenerator(values):
        return inspect.getgeneratorstate(values) == inspect.GEN_CREATED
    with contextlib.suppress(OSError):
        return isinstance(values, io.IOBase) and values.tell() == 0
    return False


def _unless_spent(values: Iterable[Any]) -> Iterable[Any]:
    if not isinstance(values, Iterator) or _is_unread(values):
        return values
    if first := list(itertools.islice(values, 1)):
        return itertools.chain(first, values)
    raise ValueError(
        "exclude has an empty iterator, which an earlier call may have used up. Give a list"
    )


def _without_files(recipe: Recipe) -> Fields:
    """They may be too many for a request."""
    if isinstance(recipe, str | os.PathLike):
        return _without_files(dict(json.loads(Path(recipe).read_bytes())))
    sources = [{**each, "files": []} for each in recipe.get("sources", ())]
    return {**recipe, "sources": sources, "skip_headers": []}


def post_job(api: Api, fields: Fields) -> Fields:
    """`fields` are from `as_json`."""
    if isinstance(sums := fields.get("consumed"), list | tuple):
        # Repeats have nine decimals, but their sum as floats has more.
        fields = fields | {"consumed": [round(x, 9) if isinstance(x, float) else x for x in sums]}
    excluded = fields.get("exclude") or {}
    if sum(map(len, excluded.values())) > _SHORT_LIST_MAX:
        fields = fields | {"exclude_hashes": {name: x.sha256 for name, x in excluded.items() if x}}
        with contextlib.suppress(NotFoundError):
            return _post(api, fields | {"exclude": None})
    if excluded:
        *ahead, last = _parts(excluded)
        sent = [api.call("/v1/exclusions", {"exclude": part}, method="POST") for part in ahead]
        fields = fields | {"exclude": last, "exclude_parts": [json.loads(x)["part"] for x in sent]}
    return _post(api, fields)


def _post(api: Api, fields: Fields) -> Fields:
    return dict(json.loads(api.call("/v1/jobs", fields, method="POST")))


def _parts(excluded: Mapping[str, list[int]]) -> Iterator[dict[str, list[int]]]:
    part: dict[str, list[int]] = {}
    room = _PART_NUMBERS
    for name, numbers in excluded.items():
        done = 0
        while done < len(numbers):
            if room <= 0:
                yield part
                part, room = {}, _PART_NUMBERS
            part[name] = numbers[done : done + room]
            done += room
            room -= len(part[name]) + len(name)
    yield part
