"""A file of each format: its name, its bytes, the values in it, and the flags that it needs."""

import csv
import io
import json
import random
import tarfile

import numpy as np
from format_files import npy, tar, tfrecord

COUNT = 1500


def text_input():
    values = [f"{i} \u2028\0 \r {'x' * (i % 400)}" if i % 50 else "" for i in range(COUNT)]
    return "a.txt", "".join(value + "\n" for value in values).encode(), values, []


def json_input():
    values = [{"id": i, "text": "é\n" * (i % 90)} for i in range(COUNT)]
    return "a.jsonl", "\n \n".join(map(json.dumps, values)).encode(), values, []


def csv_input(separator=";", above=""):
    columns = ["id", 'two\nlines, "quoted"' + "." * 140_000, "size"]
    rows = [[str(i), f'a{separator}"\n' * (i % 60), f'{i}" disk'] for i in range(COUNT)]
    file = io.StringIO()
    csv.writer(file, delimiter=separator).writerow(columns)
    for number, text, size in rows:
        file.write(separator.join([number, '"' + text.replace('"', '""') + '"', size]) + "\n")
    values = [dict(zip(columns, row, strict=True)) for row in rows]
    return "a.csv", (above + file.getvalue()).encode(), values, []


def fixed_input():
    values = [random.Random(i).randbytes(2000) for i in range(COUNT)]
    return "a.bin", b"".join(values), values, ["--format", "fixed:2000"]


def npy_input():
    array = np.arange(COUNT * 60, dtype=">i4").reshape(COUNT, 3, 20)
    return "a.npy", npy(array), array.tolist(), []


def tfrecord_input():
    values = [random.Random(i).randbytes(i % 150) for i in range(COUNT)]
    return "a.tfrecord", b"".join(map(tfrecord, values)), values, []


def webdataset_input(dialect):
    keys = [f"v1.2/{'é' * (i % 3) * 30}/{i:060}" for i in range(COUNT // 3)]
    values = [{"__key__": key, "a.b": b"x" * i, "cls": b"%d" % i} for i, key in enumerate(keys)]
    members = [(f"{x['__key__']}.{part}", x[part]) for x in values for part in ("a.b", "cls")]
    return "a.tar", tar(members, dialect), values, []


INPUTS = {
    "lines": text_input,
    "jsonl": json_input,
    "csv": csv_input,
    "csv with sep=": lambda: csv_input(":", "sep=:\r\n"),
    "fixed": fixed_input,
    "npy": npy_input,
    "tfrecord": tfrecord_input,
    "pax tar": lambda: webdataset_input(tarfile.PAX_FORMAT),
    "gnu tar": lambda: webdataset_input(tarfile.GNU_FORMAT),
    "ustar": lambda: webdataset_input(tarfile.USTAR_FORMAT),
}
