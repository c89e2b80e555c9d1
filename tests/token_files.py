"""Documents of tokens, in the layouts of the projects that write them."""

import io
import struct

import numpy as np

from harness import write_records

EOS = 50256
FORMAT = f"tokens:uint16:{EOS}"
MEGATRON_CODES = {"uint8": 1, "int8": 2, "int16": 3, "int32": 4, "int64": 5, "uint16": 8}


def documents(count, seed=1, dtype="uint16", eos=EOS, longest=None):
    """Records of very uneven lengths, whose ids are skewed enough to be worth compressing."""
    draw = np.random.default_rng(seed)
    lengths = draw.lognormal(5, 1.2, count).astype(int)
    lengths[count // 2] = longest or lengths[count // 2]
    ids = (50_000 ** draw.random(lengths.sum(), np.float32) ** 2).astype(dtype)
    parts = np.split(ids, lengths.cumsum()[:-1])
    end = np.array([] if eos is None else [eos], dtype).tobytes()
    records = (part.tobytes() + end for part in parts)
    return [record for record in records if record]


def npy(content, dtype="uint16"):
    file = io.BytesIO()
    np.save(file, np.frombuffer(content, dtype))
    return file.getvalue()


def megatron_index(sequences_of_documents, dtype="uint16"):
    """Each document is a list of the lengths of its sequences."""
    lengths = np.array([n for each in sequences_of_documents for n in each], "<i4")
    offsets = (lengths.cumsum(dtype="<i8") - lengths) * np.dtype(dtype).itemsize
    firsts = np.cumsum([0, *map(len, sequences_of_documents)], dtype="<i8")
    counts = struct.pack("<QBQQ", 1, MEGATRON_CODES[dtype], len(lengths), len(firsts))
    return b"MMIDIDX\0\0" + counts + lengths.tobytes() + offsets.tobytes() + firsts.tobytes()


def index_of(records, dtype="uint16"):
    return megatron_index([[len(each) // np.dtype(dtype).itemsize] for each in records], dtype)


def write_megatron(prefix, records, dtype="uint16"):
    write_records(prefix.with_suffix(".idx"), [index_of(records, dtype)])
    return write_records(prefix.with_suffix(".bin"), records)


def llmc(tokens, width=2, announced=None):
    magic = (20240520, 1) if width == 2 else (20240801, 7)
    return struct.pack("<3i", *magic, announced or len(tokens) // width).ljust(1024, b"\0") + tokens
