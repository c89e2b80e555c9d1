"""Times `eshuf shuffle` on the same text in each format, and checks every byte of each output."""

import argparse
import functools
import hashlib
import io
import itertools
import json
import os
import random
import shutil
import struct
import tarfile
import tempfile
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from bench.common import report, workload
from bench.common.workload import fresh_seed
from bench.interfaces.meter import measure

ROW_BYTES = 300
DISTINCT_TEXTS = 20_000


def make_texts() -> list[bytes]:
    """Words, in log-normal sizes with a mean of 300 bytes."""
    words = [random.randbytes(random.randint(1, 4)).hex().encode() for _ in range(5000)]
    sizes = [1 + int(random.lognormvariate(5.204, 1)) for _ in range(DISTINCT_TEXTS)]
    return [b" ".join(random.choices(words, k=size // 3 + 1))[:size] for size in sizes]


@functools.cache
def crc32c_of_byte(crc: int) -> int:
    for _ in range(8):
        crc = (crc >> 1) ^ (0x82F63B78 * (crc & 1))
    return crc


def with_crc(data: bytes) -> bytes:
    crc = functools.reduce(lambda c, b: c >> 8 ^ crc32c_of_byte(c & 255 ^ b), data, 2**32 - 1)
    crc ^= 2**32 - 1
    return data + struct.pack("<I", ((crc >> 15 | crc << 17) + 0xA282EAD8) % 2**32)


@functools.cache
def tfrecord(text: bytes) -> bytes:
    return with_crc(struct.pack("<Q", len(text))) + with_crc(text)


def tar_member(number: int, text: bytes) -> bytes:
    member = tarfile.TarInfo(f"{number:09}.txt")
    member.size = len(text)
    return member.tobuf(tarfile.USTAR_FORMAT) + text + bytes(-len(text) % 512)


def row(_: int, text: bytes) -> bytes:
    return text[:ROW_BYTES].ljust(ROW_BYTES)


def npy_header(rows: int) -> bytes:
    file = io.BytesIO()
    np.save(file, np.empty((rows, ROW_BYTES), np.uint8))
    return file.getvalue()[: -rows * ROW_BYTES]


@dataclass(frozen=True)
class Format:
    record: Callable[[int, bytes], bytes]
    header: Callable[[int], bytes] = lambda _: b""
    trailer: bytes = b""

    def file(self, records: list[bytes]) -> bytes:
        return b"".join([self.header(len(records)), *records, self.trailer])


FORMATS = {
    "lines": Format(lambda _, text: text + b"\n"),
    "jsonl": Format(lambda n, text: b'{"id": %d, "text": "%s"}\n' % (n, text)),
    "csv": Format(lambda n, text: b'%d,"%s"\r\n' % (n, text), lambda _: b"id,text\r\n"),
    f"fixed:{ROW_BYTES}": Format(row),
    "npy": Format(row, npy_header),
    "tfrecord": Format(lambda _, text: tfrecord(text)),
    "webdataset": Format(tar_member, trailer=bytes(1024)),
}


def make_records(form: Format, texts: list[bytes], total_bytes: int) -> list[bytes]:
    records: list[bytes] = []
    while total_bytes > 0:
        records.append(form.record(len(records), random.choice(texts)))
        total_bytes -= len(records[-1])
    return records


def cut(records: list[bytes], parts: int) -> list[list[bytes]]:
    count = len(records)
    return [records[part * count // parts : (part + 1) * count // parts] for part in range(parts)]


def check(output: Path, form: Format, records: list[bytes], seed: str) -> None:
    key = hashlib.sha256(f"eshuf-order-1:0:{seed}".encode()).digest()
    cipher = Cipher(algorithms.AES(key), modes.CTR(bytes(16))).encryptor()
    halves = np.frombuffer(cipher.update(bytes(16 * len(records))), ">u8")
    shuffled = [records[n] for n in np.lexsort((halves[1::2], halves[::2])).tolist()]
    shards = json.loads((output / "_manifest.json").read_bytes())["shards"]
    for shard, expected in zip(shards, cut(shuffled, len(shards)), strict=True):
        if (output / shard["name"]).read_bytes() != form.file(expected):
            raise RuntimeError(f"{shard['name']} is wrong")


def write_input(folder: Path, form: Format, records: list[bytes], files: int) -> None:
    folder.mkdir()
    for number, part in enumerate(cut(records, files)):
        (folder / f"{number:05}").write_bytes(form.file(part))


def time_once(args: argparse.Namespace, source: Path, records: list[bytes]) -> report.Figures:
    """The folder `source` is named after its format."""
    seed, output = fresh_seed(), source.with_name("out")
    flags = [f"--format={source.name}", f"--seed={seed}", f"--threads={args.threads}"]
    command = [args.eshuf, "shuffle", str(source), "-o", str(output), *flags]
    # A virtual machine's memory costs more once it has lain free, as it does during a check.
    measure(command)
    shutil.rmtree(output)
    user_seconds_before = os.times().children_user
    figures, _ = measure(command)
    figures["user_seconds"] = os.times().children_user - user_seconds_before
    check(output, FORMATS[source.name], records, seed)
    shutil.rmtree(output)
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("formats", nargs="*", default=list(FORMATS))
    parser.add_argument("--eshuf", default=str(workload.BUILD / "eshuf"))
    parser.add_argument("--dir", default="/dev/shm", help="for all files")
    parser.add_argument("--bytes", type=int, default=400_000_000)
    parser.add_argument("--files", type=int, default=32)
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--runs", type=int, default=5, help="timed runs, each after a warm-up")
    args = parser.parse_args()
    texts = make_texts()
    records = {name: make_records(FORMATS[name], texts, args.bytes) for name in args.formats}
    runs: dict[str, list[report.Figures]] = {name: [] for name in args.formats}
    with tempfile.TemporaryDirectory(dir=args.dir) as folder:
        for name in args.formats:
            write_input(Path(folder, name), FORMATS[name], records[name], args.files)
        # In turn, so that a change in the machine's load falls on all formats alike.
        for _, name in itertools.product(range(args.runs), args.formats):
            figures = time_once(args, Path(folder, name), records[name])
            report.log_run(name, figures, warmup=False)
            runs[name].append(figures)
    report.summarise(runs, args.bytes, as_json=False)


if __name__ == "__main__":
    main()
