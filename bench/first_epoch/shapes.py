"""Inputs of many shapes. Text is real, in documents of about 3 kB."""

import functools
import io
import json
import subprocess
import tarfile
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from bench.interfaces.limits import CORES

DOCUMENT_BYTES = 3150
END_OF_DOCUMENT = 50256
SMALL_FILES = 100_000
COMPRESSORS = {
    ".zst": ["zstd", "-q", "-3", "--single-thread"],
    ".gz": ["libdeflate-gzip", "-3", "-c"],
}


@dataclass(frozen=True)
class Part:
    """One of the input's `count` parts, which is usually one file."""

    stem: Path
    number: int
    count: int
    size: int  # About so many bytes, before any compression.
    text: Path  # The folder of `real_text`.
    seed: int

    def dice(self) -> np.random.Generator:
        return np.random.default_rng([self.seed, self.number])


@dataclass(frozen=True)
class Input:
    folder: Path
    records: int
    plain_bytes: dict[str, int]  # Of each file, by its path within the folder.
    flags: list[str]


# The records that a maker has written, and the plain bytes of each of its files.
Made = tuple[int, dict[Path, int]]


@functools.cache
def _corpus(text: Path) -> list[str]:
    return (text / "long.txt").read_text().splitlines()


def _documents(part: Part) -> dict[str, str]:
    corpus = _corpus(part.text)
    picks = part.dice().integers(len(corpus), size=part.size // DOCUMENT_BYTES)
    return {f"{part.number:04}-{index:08}": corpus[pick] for index, pick in enumerate(picks)}


def _json_lines(part: Part) -> list[bytes]:
    rows = ({"id": name, "text": text} for name, text in _documents(part).items())
    return [json.dumps(row, ensure_ascii=False).encode() + b"\n" for row in rows]


def _write(path: Path, content: bytes) -> dict[Path, int]:
    with path.open("wb") as file:
        if path.suffix in COMPRESSORS:
            subprocess.run(COMPRESSORS[path.suffix], input=content, stdout=file, check=True)
        else:
            file.write(content)
    return {path: len(content)}


def _write_table(part: Part, table: pa.Table, group_rows: int | None = 1000) -> Made:
    path = part.stem.with_suffix(".parquet")
    pq.write_table(table, path, row_group_size=group_rows)
    return table.num_rows, {path: table.nbytes}


def _jsonl(suffix: str, part: Part) -> Made:
    lines = _json_lines(part)
    return len(lines), _write(part.stem.with_suffix(suffix), b"".join(lines))


def _small_files(part: Part) -> Made:
    lines = _json_lines(part)
    sizes: dict[Path, int] = {}
    part.stem.mkdir()
    count = min(len(lines), SMALL_FILES // part.count)
    for index in range(count):
        sizes |= _write(part.stem / f"{index:05}.jsonl", b"".join(lines[index::count]))
    return len(lines), sizes


def _tiny(part: Part) -> Made:
    lines = part.dice().integers(ord("a"), ord("z") + 1, (part.size // 8, 8), "u1")
    lines[:, -1] = ord("\n")
    return len(lines), _write(part.stem.with_suffix(".txt"), lines.tobytes())


def _token_ids(part: Part, count: int) -> np.ndarray:
    rows = np.memmap(part.text / "tokens.bin", "<i4", "r").reshape(-1, 2048)
    return np.array(rows[part.dice().integers(len(rows), size=-(-count // 2048))]).ravel()[:count]


def _tokens(part: Part) -> Made:
    ids = _token_ids(part, part.size // 2).astype("<u2")
    ids[part.dice().integers(len(ids), size=len(ids) // 800)] = ids[-1] = END_OF_DOCUMENT
    return int((ids == END_OF_DOCUMENT).sum()), _write(part.stem.with_suffix(".bin"), ids.tobytes())


def _parquet(part: Part) -> Made:
    documents = _documents(part)
    urls = [f"https://example.org/{name}" for name in documents]
    columns = {"id": list(documents), "url": urls, "text": list(documents.values())}
    return _write_table(part, pa.table(columns))


def _wide(part: Part) -> Made:
    dice, rows = part.dice(), part.size // 1400
    words = pa.array([f"word-{index}" for index in range(500)])
    columns = [
        *(dice.random(rows, "f4") for _ in range(80)),
        *(dice.integers(top, size=rows) for top in [100] * 60 + [2**40] * 20),
        *(words.take(dice.integers(len(words), size=rows)) for _ in range(40)),
    ]
    return _write_table(part, pa.table({f"c{n}": x for n, x in enumerate(columns)}), None)


def _lists(part: Part) -> Made:
    lengths = part.dice().integers(100, 1500, part.size // 5 // 800)
    offsets = np.concatenate([[0], np.cumsum(lengths)]).astype("i4")
    values = {"input_ids": _token_ids(part, offsets[-1]), "mask": np.ones(offsets[-1], "i1")}
    columns = {name: pa.ListArray.from_arrays(offsets, x) for name, x in values.items()}
    return _write_table(part, pa.table(columns))


def _images(part: Part) -> Made:
    dice, path, samples = part.dice(), part.stem.with_suffix(".tar"), part.size // 102_000
    with tarfile.open(path, "w", format=tarfile.USTAR_FORMAT) as archive:
        for index in range(samples):
            image = dice.bytes(int(dice.integers(50_000, 150_000)))
            for suffix, content in (("jpg", image), ("cls", b"7")):
                member = tarfile.TarInfo(f"{part.number:04}{index:06}.{suffix}")
                member.size = len(content)
                archive.addfile(member, io.BytesIO(content))
    return samples, {path: path.stat().st_size}


SHAPES: dict[str, Callable[[Part], Made]] = {
    **{x: functools.partial(_jsonl, f".{x}") for x in ("jsonl", "jsonl.zst", "jsonl.gz")},
    **{f"one.{x}": functools.partial(_jsonl, f".jsonl.{x}") for x in ("zst", "gz")},
    "small-files": _small_files,
    "tiny": _tiny,
    "tokens": _tokens,
    "parquet": _parquet,
    "wide": _wide,
    "lists": _lists,
    "images": _images,
}


def make(shape: str, folder: Path, size: float, count: int, text: Path, seed: int) -> Input:
    folder.mkdir()
    parts = [
        Part(folder / f"{n:04}", n, count, int(size / count), text, seed) for n in range(count)
    ]
    with ProcessPoolExecutor(CORES) as pool:
        made = list(pool.map(SHAPES[shape], parts))
    sizes = {path: plain for _, files in made for path, plain in files.items()}
    if shape.startswith("one."):  # One stream, which nobody can begin to decode in its middle.
        whole = folder / shape.replace("one", "all.jsonl")
        with whole.open("wb") as file:
            tool = {".gz": "gzip -3", ".zst": "zstd -q -3"}[whole.suffix]
            script = f'set -o pipefail; zstd -dc "$@" | {tool}'
            subprocess.run(["bash", "-c", script, "-", *sizes], stdout=file, check=True)
        for path in sizes:
            path.unlink()
        sizes = {whole: sum(sizes.values())}
    return Input(
        folder,
        sum(records for records, _ in made),
        {str(path.relative_to(folder)): plain for path, plain in sizes.items()},
        [f"--format=tokens:uint16:{END_OF_DOCUMENT}"] * (shape == "tokens"),
    )
