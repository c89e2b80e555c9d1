#!/usr/bin/env python3
"""Writes valid inputs for the fuzzers to start from. Usage: seeds.py ESHUF FOLDER."""

import gzip
import io
import json
import struct
import subprocess
import sys
import tarfile
import tempfile
from collections.abc import Iterator
from pathlib import Path

HTTP = [
    b"GET /a%20b?x=1&y=%2F HTTP/1.1\r\nHost: a\r\nRange: bytes=5-9\r\nIf-Range: x\r\n\r\n",
    b"POST / HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n{}",
    b"PUT / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n0\r\n\r\n",
    b'HTTP/1.1 409 Conflict\r\nContent-Length: 13\r\n\r\n{"error":"x"}',
    b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n0\r\n\r\n",
]
JOB = b"/v1/jobs/0123456789abcdef"
API = [
    b'POST /v1/jobs?wait=1 {"datasets":["a"],"seed":1,"epoch":2,"shards":3,"keep_last":4}',
    b'POST /v1/teams/team/tokens {"read_only":true}\nGET /v1/teams/team/tokens\nGET /v1/teams',
    b"DELETE /v1/teams/team/tokens/0123\nPUT /v1/datasets/a%2Fb/shares/admin\nGET /v1/datasets",
    b"GET %b/shards/a\nGET %b/positions/1\nGET /v1/jobs?limit=1\nGET /metrics" % (JOB, JOB),
    b"GET %b/positions?begin=1&end=2&sequence_length=3&from=4" % JOB,
    b"GET %b/segments?token=1" % JOB,
    b'POST %b/export {"path":"s3://a/b","compress":"zstd"}' % JOB,
    *(
        b"POST /v1/uploads%b \x0a\x01a\x18\x01" % step
        for step in (b"", b"/seal", b"/join", b"/repair")
    ),
    b"\nGET /v1/backup?page=first\nGET /v1/backup?page=0000000000000001.63\nGET /v1/orphans",
    b'\nPOST /v1/restore {"sha256":"a","machines":1,"entries":[["catalog/workers","0801"]]}',
    b'\nPOST /v1/restore {"sha256":"a","first":false,"last":true,"entries":[["catalog/a",1]]}',
]
SUBMIT = b'POST /v1/jobs?wait=5 {"datasets":["a"],"seed":1,%b}\n'
CLUSTER = [
    SUBMIT % b'"exclude":["a:3","a:17"]' + b"GET /v1/jobs/$JOB/recipe",
    SUBMIT % b'"exclude":{"a":[3]},"exclude_hashes":{"a":"ab"}' + b"GET /v1/jobs/$JOB/exclusions",
    SUBMIT % b'"epoch":1,"after":"$JOB:7"' + SUBMIT % b'"epoch":2,"after":"$JOB","repeat":[1.5]',
    SUBMIT % b'"weights":[1],"size":"1K-tokens","holdout":0.1,"holdout_by":"content"',
    b'POST /v1/exclusions {"exclude":{"a":[1,2]}}\n' + SUBMIT % b'"exclude_parts":[$PART]',
    b"POST /v1/uploads/repair \x8a\x00\x09\x21$UPLOAD",  # A tag of one byte would end the line.
    b'PUT /v1/workers/m0w0/maintenance {"seconds":9}\nPUT /v1/workers/m1w0/drain\nGET /v1/workers',
    b"GET /v1/jobs/$JOB/ticket?seconds=9\nGET /v1/jobs/$JOB/shards/shard-00001.bin",
    b"GET /v1/jobs/$JOB/positions?begin=1&end=9&sequence_length=3\nGET /v1/jobs/$JOB/positions/1",
    b"GET /v1/jobs/$JOB/positions?begin=1&end=9&from=4\nGET /v1/jobs/$JOB/summary",
    b"GET /v1/jobs/$JOB/segments?token=1&relay=0&limit=2&failed=1\nGET /v1/jobs/$JOB/manifest",
    b"POST /v1/datasets/a/keep\nDELETE /v1/datasets/a\nDELETE /v1/jobs/$JOB",
    b"GET $SIGNED/shard-00000.bin\nCHECK / 3 9 100",
    *(
        b"GET $SIGNED/%b?begin=0&end=40&offset=1&run=2&stride=8%b" % (what, more)
        for what in (b"records", b"tokens/2", b"tokens/4")
        for more in (b"", b"&numbers=1", b"&band=0,40,0,4")
    ),
]
FIELDS = [
    rb'{"text": "a\n\"", "meta": {"id": [1.5e3, null, true]}, "id": "\u00e9\ud83d\ude00"}',
    rb'{"score": NaN, "half": "\ud83d", "low": -Infinity, "\u0069d": -9223372036854775808}',
    b'{"id": 18446744073709551615}',
    b"\x40\x06\x00\n\x01abcd\x03\x01x\x02\x01\x03\x01y\x01z\x00\x01\x03key",
    b"\x80\n\x01\xff\xff\xff\xff\xff\xff\xff\xff",
]
KEYS = [
    ["a.txt", "a.txt.bak", "a (1).txt", "backup/a.txt"],
    ["train-00000-of-00002.jsonl", "train-00001-of-00003-0123456789abcdef.jsonl", "test.jsonl"],
    ["documents/a.jsonl", "attributes/a.jsonl", "_SUCCESS", "_manifest.json", "b.jsonl.part"],
    ["day=1/part-00000.json", "day=2/part-00001.json", "a+b%21.json"],
    ["xaa", "xab", "xac"],
]


def listing(keys: list[str]) -> bytes:
    entry = "<Contents><Key>{}</Key><Size>2</Size><ETag>&quot;e&quot;</ETag></Contents>"
    return (
        "<s3:ListBucketResult><EncodingType>url</EncodingType><IsTruncated>true</IsTruncated>"
        f"<NextContinuationToken>t</NextContinuationToken>{''.join(map(entry.format, keys))}"
        "<CommonPrefixes><Prefix>_logs/</Prefix></CommonPrefixes></s3:ListBucketResult>"
    ).encode()


def recipe() -> bytes:
    """Of the dataset that fuzz/cluster.cc loads."""
    stop = {"epoch": 0, "position": 7, "records": 300, "last_number": 5, "first_number": 0}
    span = {"consumed": 0, "span": 1}
    source = {"records": 300, "repeat": 0.9, "excluded": [3], "stops": [stop | span]} | span
    long_list = {"records": 20_000, "sha256": "ab" * 32}
    resting = {"records": 50_000, "repeat": 0, "digest": "1", "consumed": 1, "excluded": long_list}
    mix = {"name": "eshuf-mix-1", "holdout": 0.1, "only_holdout": False, "sources": [source]}
    fields = {"eshuf_recipe": 1, "seed": "1", "epoch": 1, "shards": 2, "format": "tokens:uint16:0"}
    named = {"name": "a", "digest": "1267f05a4ff8bbcb", "files": ["a.bin"]}
    return json.dumps(fields | {"sources": [named], "mix": mix | {"resting": [resting]}}).encode()


def masked_crc(data: bytes) -> bytes:
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = (crc >> 1) ^ (0x82F63B78 * (crc & 1))
    crc ^= 0xFFFFFFFF
    return struct.pack("<I", ((crc >> 15 | crc << 17) + 0xA282EAD8) & 0xFFFFFFFF)


def tar(kind: int) -> bytes:
    packed = io.BytesIO()
    with tarfile.open(fileobj=packed, mode="w", format=kind) as archive:
        for name in ("a.txt", "a.cls", "b" * 120 + ".txt"):
            member = tarfile.TarInfo(name)
            member.size = 2
            archive.addfile(member, io.BytesIO(b"hi"))
    return packed.getvalue()[:5120]


def files() -> Iterator[tuple[str, bytes]]:
    length = struct.pack("<Q", 2)
    header = b"{'descr': '<u2', 'fortran_order': False, 'shape': (3, 2), }".ljust(117) + b"\n"
    yield "lines", b"\xef\xbb\xbfone\r\n\ntwo\nthree"
    yield "jsonl", b'{"a": 1}\n \t\n[2]\n'
    yield "csv", b'a,b\r\n1,"x\n""y"\r\n\n2,z'
    yield "fixed:4", bytes(range(16))
    yield "npy", b"\x93NUMPY\x01\x00\x76\x00" + header + bytes(range(12))
    tokens = struct.pack("<8H", 5, 9, 1, 2, 9, 9, 3, 9)
    yield "tokens:uint16:9", tokens
    yield (
        "tokens:uint16:9",
        b"\x93NUMPY\x01\x00\x76\x00" + header.replace(b"3, 2", b"8,  ") + tokens,
    )
    yield (
        "tokens:uint32:9:drop-remainder",
        struct.pack("<256i3I", 20240801, 7, 3, *[0] * 253, 1, 9, 2),
    )
    yield "tfrecord", (length + masked_crc(length) + b"hi" + masked_crc(b"hi")) * 3
    yield "webdataset", tar(tarfile.GNU_FORMAT)
    yield "webdataset:rekey", tar(tarfile.PAX_FORMAT)


def megatron() -> tuple[bytes, bytes]:
    """An index and its data. One document has two sequences, and one has none."""
    arrays = struct.pack("<4i4q5q", 2, 1, 3, 2, 0, 4, 6, 12, 0, 2, 2, 3, 4)
    return b"MMIDIDX\0\0" + struct.pack("<QBQQ", 1, 8, 4, 5) + arrays, bytes(range(16))


def stored_documents() -> list[bytes]:
    documents = set()
    for path in Path(__file__).parents[1].glob("tests/stored/*.tar.xz"):
        with tarfile.open(path) as archive:
            for member in archive:
                if "/d-" in member.name and (file := archive.extractfile(member)):
                    blob = file.read()
                    documents.add(blob[: struct.unpack("<Q", blob[-16:-8])[0]])
    return sorted(document for document in documents if len(document) < 1000)


def output(eshuf: str, name: str, data: bytes, *flags: str) -> bytes:
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "a.bin").write_bytes(data)
        if name == "megatron":
            Path(folder, "a.idx").write_bytes(megatron()[0])
        command = [eshuf, "shuffle", f"{folder}/a.bin", "-o", f"{folder}/out", "--seed=1"]
        subprocess.run([*command, "--shards=2", f"--format={name}", *flags], check=True)
        out = Path(folder, "out")
        shards = sorted(
            out.glob("shard-*"), key=lambda path: (path.name[:11], path.suffix != ".idx")
        )
        paths = [out / "_manifest.json", out / "_index", *shards]
        return b"\n--\n".join(path.read_bytes() for path in paths)


def main() -> None:
    eshuf, folder = sys.argv[1:]
    seeds = {"http": HTTP, "api": API, "input": [], "folder": [], "frames": [], "worker": []}
    seeds["weave"] = [bytes(range(256)) * count + b"\n--\n\x04\x00\x02" for count in (1, 9)]
    seeds["cluster"] = [*CLUSTER, b'POST /v1/jobs?wait=5 {"recipe":%b}' % recipe()]
    seeds["listing"] = [listing(keys) for keys in KEYS]
    seeds["mixture"] = [recipe() + b"\n--\na:3\r\nb/c:d:17\n--\n\x0a\x07\x0a\x01a\x12\x02\x01\x05"]
    seeds["fields"] = FIELDS
    seeds["document"] = stored_documents()
    seeds["snappy"] = [data for _, data in files()]
    for name, data in files():
        zstd = subprocess.check_output(["zstd"], input=data)
        seeds["input"] += [f"{name}\n".encode() + x for x in (data, gzip.compress(data), zstd)]
        seeds["frames"].append(zstd + b"\\\0\2\0")
        seeds["folder"] += [output(eshuf, name, data), output(eshuf, name, data, "--compress=zstd")]
    seeds["input"].append(b'.tsv\n1\t"a\n2\tb"\n3\t"No," he said.\n')
    seeds["input"].append(b"megatron\n" + b"\n--\n".join(megatron()))
    seeds["folder"].append(output(eshuf, "megatron", megatron()[1]))
    for target, inputs in seeds.items():
        Path(folder, target).mkdir(parents=True, exist_ok=True)
        for number, seed in enumerate(inputs):
            Path(folder, target, f"seed-{number}").write_bytes(seed)


if __name__ == "__main__":
    main()
