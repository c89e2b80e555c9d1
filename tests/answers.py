"""Reading the answers of the HTTP API."""

import json
import struct
import zlib

from epochs import fetch


def unpack_records(body, count):
    assert zlib.crc32(body[:-4]).to_bytes(4, "little") == body[-4:]
    records, offset = [], 4 * count
    for size in struct.unpack_from(f"<{count}I", body):
        records.append(body[offset : offset + size])
        offset += size
    assert offset == len(body) - 4
    return records


def healing(cluster):
    return json.loads(fetch(cluster, "/v1/healing").body)
