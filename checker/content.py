"""Compares what was read of a job with the checker's own reference."""

import hashlib
import json
import zlib
from collections.abc import Iterator
from fractions import Fraction
from itertools import chain
from typing import Any

from checker import expected
from checker.facts import Job, Violation, state_shown
from checker.session import shard_name


def _manifest_is_right(text: str, recipe: expected.Recipe, shards: list[list[bytes]]) -> bool:
    heading = {"order": "eshuf-order-1", "seed": recipe.seed, "epoch": recipe.epoch}
    heading |= {"format": "lines", "records": sum(map(len, shards))}
    entries = [
        (shard_name(n), len(x), sum(map(len, x)), f"{zlib.crc32(b''.join(x)):08x}")
        for n, x in enumerate(shards)
    ]
    try:
        manifest = json.loads(text, parse_float=Fraction)
        listed = [(x["name"], x["records"], x["bytes"], x["crc32"]) for x in manifest["shards"]]
    except (ValueError, KeyError):
        return False
    is_mixed_right = manifest.get("mix") == expected.mix_field(recipe)
    return listed == entries and heading.items() <= manifest.items() and bool(is_mixed_right)


def _body_wanted(sent: dict[str, Any], shards: list[list[bytes]]) -> bytes:
    records = list(chain(*shards)) if sent.get("shard") is None else shards[sent["shard"]]
    if "positions" in sent:
        picked = records[slice(*sent["positions"])]
        body = b"".join([*(len(record).to_bytes(4, "little") for record in picked), *picked])
        return body + zlib.crc32(body).to_bytes(4, "little")
    whole = b"".join(records)
    return whole[sent.get("first", 0) : sent.get("last", len(whole)) + 1]


def _check_bytes(recipe: expected.Recipe, job: Job) -> Iterator[Violation]:
    served = [e for e in job.of("read", "manifest") if state_shown(e) or e.status == 416]
    shards = expected.shards(recipe) if served else []
    for event in served:
        if event.kind == "manifest":
            if not _manifest_is_right(event.got["text"], recipe, shards):
                yield Violation(1, "the manifest is not that of the seed's order", event)
            continue
        wanted, size = _body_wanted(event.sent, shards), event.got["bytes"]
        if size and hashlib.sha256(wanted[:size]).hexdigest() != event.got["sha256"]:
            yield Violation(1, "a read gave other bytes than the seed's order", event)
        elif size < len(wanted) and (event.ok or event.status == 416):
            yield Violation(5, f"a read ended well after {size} of {len(wanted)} bytes", event)


def _check_locations(recipe: expected.Recipe, job: Job) -> Iterator[Violation]:
    if located := [event for event in job.of("locate") if event.ok]:
        order = expected.origins(recipe)
        for event in located:
            if [event.got["record"]] != order[event.sent["position"] :][:1]:
                yield Violation(1, "a position was traced to another record", event)


def violations(recipe: expected.Recipe, job: Job) -> list[Violation]:
    return [*_check_bytes(recipe, job), *_check_locations(recipe, job)]
