"""llm.c puts EOS before each document, and ends its files anywhere."""

import gzip

import numpy as np
import pytest
from last_copies import empty, shuffle_and_check
from routes import Route, in_order
from token_files import EOS, FORMAT, documents, llmc

from harness import write_records

LLAMAS_BOS = 128_000


@pytest.fixture(params=["one machine", "cluster"])
def route(request, cluster, name, tmp_path):
    return Route(cluster, name, tmp_path, request.param == "cluster")


def files_and_records(dtype, eos):
    """Several readers share the first file."""
    stream = np.roll(np.frombuffer(b"".join(documents(25_000, dtype=dtype, eos=eos)), dtype), 1)
    pieces = [np.tile(stream, 3)[:-7], stream[-7:-3].tolist() + stream[:900].tolist(), [eos, 5]]
    files, records = {}, []
    for name, piece in zip(["0.bin", "1.bin.gz", "2.bin"], pieces, strict=True):
        ended = np.append(piece, eos).astype(dtype)
        content = llmc(ended[:-1].tobytes(), ended.itemsize)
        files[name] = gzip.compress(content) if name.endswith(".gz") else content
        records += [cut.tobytes() for cut in np.split(ended, np.flatnonzero(ended == eos) + 1)[:-1]]
    return files, records


@pytest.mark.parametrize(("dtype", "eos"), [("uint16", EOS), ("uint32", LLAMAS_BOS)])
def test_every_token_is_kept(route, dtype, eos):
    files, records = files_and_records(dtype, eos)
    assert route.shard(files, f"--format=tokens:{dtype}:{eos}") == in_order(records)


@pytest.mark.parametrize("flag", ["--cache", "--in-place"])
def test_the_last_documents_are_read_again(start_cluster, tmp_path, flag):
    cluster = start_cluster()
    files, records = files_and_records("uint16", EOS)
    for name, content in files.items():
        plain = gzip.decompress(content) if name.endswith(".gz") else content
        write_records(tmp_path / "in" / name.removesuffix(".gz"), [plain])
    cluster.run("dataset", "add", "data", tmp_path / "in", flag, "--format", FORMAT)
    empty(cluster, cluster.workers)
    shuffle_and_check(cluster, 1, records=records)


@pytest.mark.parametrize("count", [100, 75_000])
@pytest.mark.parametrize("kind", ["no header", "another id", "another tokenizer", "cut short"])
def test_no_other_file_is_given_an_end(route, kind, count):
    dtype = "uint32" if kind == "another tokenizer" else "uint16"
    eos = EOS + 1 if kind == "another id" else EOS
    tokens = b"".join(documents(count, dtype=dtype, eos=eos)) + np.array([5, 6], dtype).tobytes()
    content = tokens if kind == "no header" else llmc(tokens, np.dtype(dtype).itemsize)
    cause = "the last document has no end: 2 tokens"
    if kind == "cut short":
        content, cause = content[:-2], "announces"
    assert cause in route.refusal({"a.bin": content}, f"--format=tokens:{dtype}:{eos}")


@pytest.mark.parametrize("in_parts", [False, True])
@pytest.mark.parametrize("old", [":drop-remainder", ""])
def test_a_recipe_reads_each_file_as_its_load_did(cluster, name, tmp_path, old, in_parts):
    for n, option in enumerate([old, ""]):
        tokens = np.array([EOS, 1100 + n, 1200, EOS, 2100, 2200 + n], "<u2")
        (path := tmp_path / f"{n}.bin").write_bytes(llmc(tokens.tobytes()))
        where = [name, path, "--part", f"{n}/2"] if in_parts else [f"{name}-{n}", path]
        cluster.run("dataset", "add", *where, "--format", FORMAT + option)
    (tmp_path / "recipe").write_bytes(
        cluster.run("recipe", cluster.shuffle(f"{name}*", "--seed=1"))
    )
    cluster.run("shuffle", "--recipe=recipe", "-o", "again", cwd=tmp_path)
