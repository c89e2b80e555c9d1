"""Cuts whole, checked records apart, and decodes them. docs/formats.md defines the formats."""

import ast
import io
import json
import re
from abc import ABC, abstractmethod
from dataclasses import dataclass, replace
from typing import Any

from eshuf.errors import RefusedError
from eshuf.read import tar

_NPY_MAGIC = b"\x93NUMPY"
_CSV_SEPARATORS = b",;\t|\x01"  # The likeliest first.
_CSV_SEPARATOR_LINE = re.compile(rb"sep=([^\r\n])\r*\n")
_NAMED_SEPARATORS = {
    "comma": b",",
    "semicolon": b";",
    "tab": b"\t",
    "pipe": b"|",
    "ctrl-a": b"\x01",
}
_QUOTED_FIELD = {
    "quoted": rb'"[^"]*"',
    "backslash": rb'"[^"\\]*(?:\\[\s\S][^"\\]*)*"',
    "unquoted": b"",
}


class Format(ABC):
    @abstractmethod
    def split(self, content: bytes, records: int) -> list[bytes]:
        """Cuts apart what should be that many records."""

    def decode(self, record: bytes) -> Any:  # noqa: ANN401
        return record


class _Lines(Format):
    def split(self, content: bytes, records: int) -> list[bytes]:
        return io.BytesIO(content).readlines()

    def decode(self, record: bytes) -> object:
        return record.decode(errors="replace").removesuffix("\n").removesuffix("\r")


class _JsonLines(_Lines):
    def decode(self, record: bytes) -> object:
        return json.loads(record)


@dataclass(frozen=True)
class _Dialect:
    """What the options of a name such as `csv:backslash,noheader` say."""

    quotes: str
    has_header: bool
    separator: bytes | None

    @classmethod
    def parse(cls, name: str) -> "_Dialect":
        family, _, listed = name.partition(":")
        dialect = cls("unquoted", True, b"\t") if family == "tsv" else cls("quoted", True, None)
        for option in filter(None, listed.split(",")):
            if option == "noheader":
                dialect = replace(dialect, has_header=False, separator=dialect.separator or b",")
            elif option in _QUOTED_FIELD:
                dialect = replace(dialect, quotes=option)
            elif option in _NAMED_SEPARATORS:
                dialect = replace(dialect, separator=_NAMED_SEPARATORS[option])
            else:
                raise _too_new(name)
        return dialect

    def separators(self, header: bytes) -> tuple[bytes, int]:
        """The bytes after which a quote opens a field, and where the row of names begins."""
        named = _CSV_SEPARATOR_LINE.match(header)
        found = named[1] if named else _csv_separators(header, _QUOTED_FIELD[self.quotes])
        return self.separator or found, named.end() if named else 0

    def row(self, separators: bytes) -> re.Pattern[bytes]:
        quoted = _QUOTED_FIELD[self.quotes]
        start = rb'(?:%b)*(?!")' % quoted if quoted else b""
        field = rb"%b[^%b\n]*" % (start, re.escape(separators))
        return re.compile(rb"%b(?:[%b]%b)*\n" % (field, re.escape(separators), field))


class _Csv(Format):
    def __init__(self, dialect: _Dialect, header: bytes) -> None:
        separators, begin = dialect.separators(header)
        self._dialect = dialect
        self._row = dialect.row(separators)
        separator = re.escape(separators[:1].decode(errors="replace"))
        quoted = _QUOTED_FIELD[dialect.quotes].decode()
        self._field = re.compile(f"((?:{quoted})*)([^{separator}]*){separator}")
        self._separator = separators[:1]
        self._columns = self._fields(header[begin:])

    def _fields(self, row: bytes) -> list[str]:
        """Python's own reader refuses a field of more than 128 KiB."""
        text = (row.rstrip(b"\r\n") + self._separator).decode(errors="replace")
        return [self._unescape(quoted[1:-1]) + bare for quoted, bare in self._field.findall(text)]

    def _unescape(self, text: str) -> str:
        if self._dialect.quotes == "backslash":
            return re.sub(r'\\(["\\])', r"\1", text)
        return text.replace('""', '"')

    def split(self, content: bytes, records: int) -> list[bytes]:
        lines = io.BytesIO(content).readlines()
        return lines if len(lines) == records else self._row.findall(content)

    def decode(self, record: bytes) -> object:
        fields = self._fields(record)
        if not self._dialect.has_header:
            return fields
        if len(fields) > len(self._columns):
            raise ValueError(f"this row has more fields than the header: {record[:200]!r}")
        row: dict[str, str] = {}
        for name, field in zip(self._columns, fields, strict=False):
            if row.setdefault(name, field) != field:
                raise ValueError(f"two columns named {name!r} differ in this row: {record[:200]!r}")
        return row


def _csv_separators(header: bytes, quoted_field: bytes) -> bytes:
    """The one that the header uses most."""
    quoted = rb"(?<![^%b])(?:%b)+" % (re.escape(_CSV_SEPARATORS), quoted_field)
    names = re.sub(quoted, b"", header).partition(b"\n")[0]
    if (most := max(_CSV_SEPARATORS, key=names.count)) in names:
        return bytes([most])
    unusual = re.search(rb"[:^~]", names)
    return b"," + (unusual[0] if unusual else b"")


class _Fixed(Format):
    def split(self, content: bytes, records: int) -> list[bytes]:
        size = len(content) // records
        return [content[start : start + size] for start in range(0, len(content), size)]


class _Npy(_Fixed):
    def __init__(self, header: bytes) -> None:
        version = header[len(_NPY_MAGIC)]
        self._fields = ast.literal_eval(header[10 if version == 1 else 12 :].decode())

    def decode(self, record: bytes) -> object:
        import numpy

        row = numpy.frombuffer(bytearray(record), self._fields["descr"])
        return row.reshape(self._fields["shape"][1:])


class _TfRecord(Format):
    def split(self, content: bytes, records: int) -> list[bytes]:
        found, start = [], 0
        while start < len(content):
            end = start + 16 + int.from_bytes(content[start : start + 8], "little")
            found.append(content[start:end])
            start = end
        return found

    def decode(self, record: bytes) -> object:
        return record[12:-4]


class _WebDataset(Format):
    def split(self, content: bytes, records: int) -> list[bytes]:
        starts, key = [], None
        for member in tar.members(content):
            if member.key != key:
                starts.append(member.start)
                key = member.key
        return [content[a:b] for a, b in zip(starts, [*starts[1:], len(content)], strict=True)]

    def decode(self, record: bytes) -> object:
        sample: dict[str, str | bytes] = {}
        for member in tar.members(record):
            sample |= {"__key__": member.key, member.extension: record[member.data]}
        return sample


def make_format(name: str, header: bytes) -> Format:
    match name.partition(":")[0]:
        case "lines":
            return _Lines()
        case "jsonl":
            return _JsonLines()
        case "csv" | "tsv":
            return _Csv(_Dialect.parse(name), header)
        case "fixed":
            return _Fixed()
        case "npy":
            return _Npy(header)
        case "tfrecord":
            return _TfRecord()
        case "webdataset":
            return _WebDataset()
    raise _too_new(name)


def _too_new(name: str) -> RefusedError:
    return RefusedError(f"the format {name} needs a newer version of this package")


def has_header(name: str) -> bool:
    family = name.partition(":")[0]
    return family == "npy" or (family in ("csv", "tsv") and _Dialect.parse(name).has_header)


def header_for(name: str, header: bytes, records: int) -> bytes:
    """That of a shard with so many records, given any shard's. NumPy's counts its rows."""
    if name != "npy" or not header:
        return header
    counted = re.sub(rb"('shape': \()\d+", rb"\g<1>%d" % records, header)
    return counted.rstrip().ljust(len(header) - 1) + b"\n"


def trailer_bytes(name: str) -> int:
    """The zeros after a shard's records."""
    return 1024 if name.startswith("webdataset") else 0
