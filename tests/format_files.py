"""Small files of each format, and a way to shuffle them."""

import io
import itertools
import re
import struct
import subprocess
import tarfile

import numpy as np

import reference
from harness import write_records

SEED = "42"
SHARDS = 3


def zstd(content, *flags):
    return subprocess.check_output(["zstd", "-q", *flags], input=content)


def npy(array, **options):
    file = io.BytesIO()
    np.lib.format.write_array(file, array, **options)
    return file.getvalue()


def with_masked_crc32c(content):
    crc = 0xFFFFFFFF
    for byte in content:
        crc ^= byte
        for _ in range(8):
            crc = (crc >> 1) ^ (0x82F63B78 * (crc & 1))
    crc ^= 0xFFFFFFFF
    return content + struct.pack("<I", ((crc >> 15 | crc << 17) + 0xA282EAD8) % 2**32)


def tfrecord(data):
    return with_masked_crc32c(struct.pack("<Q", len(data))) + with_masked_crc32c(data)


def tar(members, dialect=tarfile.PAX_FORMAT):
    """A member without data is a folder."""
    file = io.BytesIO()
    with tarfile.open(fileobj=file, mode="w", format=dialect) as archive:
        for name, data in members:
            member = tarfile.TarInfo(name)
            member.type = tarfile.DIRTYPE if data is None else tarfile.REGTYPE
            member.size = len(data or b"")
            archive.addfile(member, io.BytesIO(data or b""))
    return file.getvalue()


def samples(content):
    """(key, {extension: data}) for each run of members whose names agree up to the first dot."""
    with tarfile.open(fileobj=io.BytesIO(content)) as archive:
        members = [
            (*re.fullmatch(r"(.*/|)([^./]+)\.([^/]*)", m.name).groups(), archive.extractfile(m))
            for m in archive
        ]
        runs = itertools.groupby(members, lambda member: member[0] + member[1])
        return [(key, {member[2]: member[3].read() for member in run}) for key, run in runs]


def joined(lists):
    return list(itertools.chain.from_iterable(lists))


class Shuffler:
    """Shuffles files that are given as {name: content}."""

    def __init__(self, eshuf, folder):
        self.eshuf, self.folder, self.runs = eshuf, folder, itertools.count()

    def _command(self, files, flags):
        run = self.folder / str(next(self.runs))
        self.out = run / "out"
        paths = [write_records(run / name, [content]) for name, content in files.items()]
        return ["shuffle", *paths, "-o", self.out, "--seed", SEED, "--shards", SHARDS, *flags]

    def shards(self, files, *flags, **options):
        self.result = self.eshuf.json(*self._command(files, flags), **options)
        self.eshuf.run("verify", self.out)
        return [path.read_bytes() for path in sorted(self.out.glob("shard-*"))]

    def expect(self, files, records, *flags):
        assert b"".join(self.shards(files, *flags)) == b"".join(reference.shuffle(records, SEED))
        assert self.result["records"] == len(records)

    def refusal(self, files, *flags):
        message = self.eshuf.fail(*self._command(files, flags))
        assert not self.out.exists()
        return message
