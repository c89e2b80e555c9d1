"""Where the input and the output lie, and the floor there: a copy that decodes each file once."""

import shlex
import subprocess
import urllib.request
from abc import ABC, abstractmethod
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from bench.faults.with_store import CURL, transfer
from bench.first_epoch.shapes import Input
from bench.interfaces.inputs import remove
from bench.interfaces.limits import CORES
from checker.bucket import Bucket

DECODERS = {".zst": "zstd -dc", ".gz": "libdeflate-gunzip -c"}
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Place(ABC):
    """It has the input under `in/`. Outputs go under `out/`."""

    def __init__(self, source: Input, root: str) -> None:
        self.source, self.root = source, root

    @abstractmethod
    def read(self, name: str) -> bytes: ...

    @abstractmethod
    def remove_output(self) -> None: ...

    @abstractmethod
    def _recode_table(self, name: str) -> None: ...

    @abstractmethod
    def _copy_scripts(self) -> list[str]: ...

    def copy(self) -> None:
        with ThreadPoolExecutor(CORES) as pool:
            if all(name.endswith(".parquet") for name in self.source.plain_bytes):
                list(pool.map(self._recode_table, self.source.plain_bytes))
            else:
                bash = ["bash", "-o", "pipefail", "-c"]
                list(pool.map(subprocess.check_call, ([*bash, x] for x in self._copy_scripts())))


def _recode(source: object, target: object) -> None:
    pq.write_table(pq.ParquetFile(source).read(use_threads=False), target, row_group_size=2600)


class Files(Place):
    def __init__(self, source: Input) -> None:
        super().__init__(source, str(source.folder.parent))
        self._output = Path(self.root, "out")

    def read(self, name: str) -> bytes:
        return Path(self.root, name).read_bytes()

    def remove_output(self) -> None:
        remove(self._output)

    def copy(self) -> None:
        self._output.mkdir()
        super().copy()

    def _recode_table(self, name: str) -> None:
        _recode(self.source.folder / name, self._output / name)

    def _copy_scripts(self) -> list[str]:
        """The small files of a folder become one."""
        return [
            f"{DECODERS.get(path.suffix, 'cat')} {shlex.quote(str(path))}{'/*' * path.is_dir()}"
            f" > {shlex.quote(str(self._output / path.name))}"
            for path in self.source.folder.iterdir()
        ]


class Store(Place):
    def __init__(self, source: Input, bucket: Bucket, minio_folder: Path) -> None:
        super().__init__(source, bucket.storage.root)
        self._url = bucket.storage.url
        self._output = minio_folder / "data" / self._url.rpartition("/")[2] / "out"
        names = source.plain_bytes
        transfer([f"url={self._url}/in/{x}\nupload-file={source.folder / x}" for x in names])

    def read(self, name: str) -> bytes:
        with DIRECT.open(f"{self._url}/{name}") as response:
            return bytes(response.read())

    def remove_output(self) -> None:
        """Behind MinIO's back, which would otherwise free the memory during a later run."""
        remove(self._output)

    def _recode_table(self, name: str) -> None:
        table = pa.BufferOutputStream()
        _recode(pa.BufferReader(self.read(f"in/{name}")), table)
        body = memoryview(table.getvalue())
        DIRECT.open(urllib.request.Request(f"{self._url}/out/{name}", body, method="PUT")).close()

    def _copy_scripts(self) -> list[str]:
        """The small files of a folder become one."""
        groups = defaultdict(list)
        for name in self.source.plain_bytes:
            groups[name.partition("/")[0]].append(name)
        scripts = []
        for group, names in groups.items():
            size = sum(self.source.plain_bytes[name] for name in names)
            headers = ["-H", "Transfer-Encoding:", "-H", f"Content-Length: {size}"]
            steps = [
                shlex.join([*CURL, *(f"{self._url}/in/{name}" for name in names)]),
                DECODERS.get(Path(group).suffix),
                shlex.join([*CURL, *headers, "--upload-file", "-", f"{self._url}/out/{group}"]),
            ]
            scripts.append(" | ".join(filter(None, steps)))
        return scripts
