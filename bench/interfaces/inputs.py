"""The kinds of input on which the interfaces are timed, and the check of every record."""

import argparse
import os
import shutil
import subprocess
import tempfile
from collections.abc import Callable, Iterable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from bench.common.workload import Workload

GROUP_ROWS = 1000
FILE_BYTES_MIN = 1_000_000

# The data tool's content and sizes, or else the file of `real_text` that gives both.
KINDS = {
    "random": ("random", "lognormal", None),
    "text": ("text", "lognormal", "prose.txt"),
    "gzip": ("text", "lognormal", "prose.txt"),
    "tiny": ("random", "tiny", None),
    "parquet": ("text", "lognormal", "long.txt"),
}


def in_processes(work: Callable[[Path], None], paths: Iterable[Path]) -> None:
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        list(pool.map(work, list(paths)))


def remove(folder: Path) -> None:
    """On many threads, since one takes seconds to free gigabytes of files in memory."""
    with ThreadPoolExecutor() as pool:
        list(pool.map(Path.unlink, [path for path in folder.rglob("*") if path.is_file()]))
    shutil.rmtree(folder)


class Lines:
    """About `size` bytes of records in a new folder."""

    def __init__(self, args: argparse.Namespace, kind: str, size: float, folder: Path) -> None:
        content, sizes, name = KINDS[kind]
        corpus = args.text / name if name else None
        mean_bytes = 8 if sizes == "tiny" else 300
        if corpus:
            mean_bytes = 8 + corpus.stat().st_size / corpus.read_bytes().count(b"\n")
        self.records = int(size / mean_bytes)
        shape = {"content": content, "sizes": sizes, "records": self.records, "uneven": False}
        shape["files"] = min(args.files, 1 + int(size / FILE_BYTES_MIN))
        self.data = Workload(argparse.Namespace(**vars(args) | shape), corpus)
        self.kind, self.folder = kind, folder
        self.bytes = self.data.generate(folder)
        in_processes(self._convert, folder.iterdir())

    def _convert(self, path: Path) -> None:
        """Turns a file of lines into one of this kind."""

    def check(self, folder: Path, seed: str | None) -> None:
        """Raises unless each record is there once, in the seed's order if there is one."""
        self.data.check_folder(folder, seed)


class Gzip(Lines):
    def _convert(self, path: Path) -> None:
        subprocess.run(["gzip", "-1", path], check=True)


class Parquet(Lines):
    """Each line is the text of a row, and the other columns follow from it."""

    def check(self, folder: Path, seed: str | None) -> None:
        lines = Path(tempfile.mkdtemp(dir=folder.parent))
        in_processes(partial(self._convert_back, folder=lines), folder.glob("*.parquet"))
        super().check(lines, seed)
        remove(lines)

    @staticmethod
    def _table(text: pa.Array) -> pa.Table:
        name = pc.binary_slice(text.cast(pa.binary()), 0, 7).cast(pa.string())
        url = pc.binary_join_element_wise("https://example.org/", name, "")
        return pa.table({"id": name, "url": url, "bytes": pc.binary_length(text), "text": text})

    def _convert(self, path: Path) -> None:
        whole = pa.array([path.read_bytes()[:-1]], pa.large_binary())
        lines = pc.split_pattern(whole, "\n").flatten().cast(pa.string())
        table = self._table(pc.binary_join_element_wise(lines, "\n", ""))
        pq.write_table(table, path.with_suffix(".parquet"), row_group_size=GROUP_ROWS)
        path.unlink()

    def _convert_back(self, path: Path, folder: Path) -> None:
        with (folder / f"{path.stem}.txt").open("wb") as file:
            for batch in pq.ParquetFile(path).iter_batches(GROUP_ROWS, use_threads=False):
                text: Any = batch["text"].cast(pa.string())
                expected = self._table(text)
                if not pa.table(batch).cast(expected.schema).equals(expected):
                    raise RuntimeError(f"{path}: a row's columns do not belong together")
                file.write(text.buffers()[2][: pc.sum(expected["bytes"]).as_py()])
