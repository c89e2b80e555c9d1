"""Documents of tokens as input. Most cases run on one machine and through a cluster."""

import gzip
import itertools
import shutil
import struct
import subprocess

import mix_reference
import numpy as np
import pytest
from routes import Route, in_order
from token_files import (
    EOS,
    FORMAT,
    MEGATRON_CODES,
    documents,
    index_of,
    llmc,
    megatron_index,
    npy,
    write_megatron,
)

import reference
from eshuf import CorruptError, open_folder
from harness import Eshuf, Team, write_records

SMALL = documents(200)
STREAM = b"".join(SMALL)
WIDE = b"".join(documents(200, dtype="uint32"))
WIDEST = b"".join(documents(200, dtype="int64"))


@pytest.fixture(params=[False, True], ids=["one machine", "cluster"])
def route(request, cluster, name, tmp_path):
    return Route(cluster, name, tmp_path, in_cluster=request.param)


def zstd(content):
    return subprocess.check_output(["zstd", "-c"], input=content)


def files_in(folder):
    return {path.name: path.read_bytes() for path in folder.iterdir()}


@pytest.mark.parametrize(("dtype", "eos"), [("uint16", 0), ("uint32", 100257)])
def test_streams_arrays_and_compressed_files_give_their_documents(route, dtype, eos):
    parts = [documents(n, n, dtype, eos, 200_000) for n in (25_000, 3000, 300, 301, 302)]
    streams = [b"".join(part) for part in parts]
    bounds = np.cumsum([0, *map(len, parts[2])]) // np.dtype(dtype).itemsize
    listed = b"".join(b"%d,%d,id,source,1\n" % pair for pair in itertools.pairwise(bounds))
    files = {
        "0.bin": streams[0],
        "1.npy": npy(streams[1], dtype),
        "2.npy": streams[2],  # OLMo's have no header, and a list beside them.
        "2.csv.gz": gzip.compress(listed),
        "3.bin.gz": gzip.compress(streams[3]),
        "4.npy.zst": zstd(npy(streams[4], dtype)),
        "5.bin": b"",
    }
    shard = route.shard(files, f"--format=tokens:{dtype}:{eos}")
    assert shard == in_order([record for part in parts for record in part])
    assert route.result["files_left_out"] == 1


def test_the_bytes_of_eos_across_two_tokens_end_nothing(route):
    record = struct.pack("<2H", 0x5000, 0x00C4) * 40 + struct.pack("<H", EOS)
    records = [struct.pack("<H", n % 50_000) + record for n in range(100_000)]
    route.shard({"a.bin": b"".join(records)}, f"--format={FORMAT}")
    assert route.result["records"] == len(records)


@pytest.mark.parametrize("dtype", ["uint16", "uint32"])
def test_llmcs_files_lose_what_follows_their_last_eos_on_request(route, dtype):
    width, name = np.dtype(dtype).itemsize, f"tokens:{dtype}:{EOS}"
    stream = np.roll(np.frombuffer(b"".join(documents(25_000, dtype=dtype)), dtype), 1)
    pieces = np.split(stream, [len(stream) - 50_001])
    files = {f"{n}.bin": llmc(piece.tobytes(), width) for n, piece in enumerate(pieces)}
    cuts = [np.split(piece, np.flatnonzero(piece == EOS) + 1) for piece in pieces]
    expected = [record.tobytes() for cut in cuts for record in cut[:-1]]
    assert route.shard(files, f"--format={name}:drop-remainder") == in_order(expected)
    assert route.result["remainder_bytes_skipped"] == sum(cut[-1].nbytes for cut in cuts)
    assert route.result["format"] == name


BAD_STREAMS = {
    "no flag": (STREAM, None, "--format tokens:TYPE:EOS"),
    "no EOS": (STREAM, "uint16:50257", f"is the EOS 50257, and the last is {EOS}"),
    "no EOS to drop": (STREAM, "uint16:50257:drop-remainder", "is the EOS 50257"),
    "a word for EOS": (STREAM, "uint16:2", f"the last of them is {EOS}"),
    "too narrow": (WIDE, f"uint16:{EOS}", "look like uint32"),
    "too narrow to drop": (WIDE, f"uint16:{EOS}:drop-remainder", "look like uint32"),
    "too narrow for 0": (b"".join(documents(200, 1, "uint32", 0)), "uint16:0", "look like uint32"),
    "too wide": (STREAM * 2, f"uint32:{EOS}", "look like uint16"),
    "int64": (WIDEST, f"uint16:{EOS}", "look like int64"),
    "int64 to drop": (WIDEST, f"uint32:{EOS}:drop-remainder", "look like int64"),
    "int64 for 0": (b"".join(documents(200, 1, "int64", 0)), "uint32:0", "look like int64"),
    "torn": (STREAM + b"x", f"uint16:{EOS}:drop-remainder", "ends within a token"),
    "wider array": (npy(WIDE, "uint32"), f"uint16:{EOS}", f"--format tokens:uint32:{EOS}"),
    "int64 array": (npy(bytes(80), "int64"), "uint32:0", "astype"),
    "big-endian array": (npy(STREAM, ">u2"), f"uint16:{EOS}", "astype"),
    "short array": (npy(STREAM)[: -len(SMALL[-1])], f"uint16:{EOS}", "header announces"),
    "narrower llm.c": (llmc(STREAM), f"uint32:{EOS}", f"--format {FORMAT}"),
    "wider llm.c": (llmc(WIDE, 4), f"uint16:{EOS}", f"--format tokens:uint32:{EOS}"),
    "short llm.c": (llmc(STREAM)[:-10], f"uint16:{EOS}:drop-remainder", "header announces"),
    "no type": (STREAM, str(EOS), "tokens:uint16:50256"),
    "EOS too large": (STREAM, "uint16:100257", "tokens:uint32:100257"),
}


@pytest.mark.parametrize(("content", "options", "cause"), BAD_STREAMS.values(), ids=BAD_STREAMS)
def test_a_stream_that_is_not_what_was_said_is_refused(route, content, options, cause):
    flags = [f"--format=tokens:{options}"] if options else []
    assert cause in route.refusal({"a.bin": content}, *flags)


@pytest.mark.parametrize(
    ("content", "name"),
    [
        (STREAM + bytes(2), "fixed:2049"),
        (STREAM * 2, f"tokens:uint32:{EOS}"),
        (STREAM, "tokens:uint16:50257"),
    ],
    ids=["a row counted in tokens", "the wrong type", "the wrong EOS"],
)
def test_no_refusal_advises_a_flag_that_would_tear_tokens(route, content, name):
    assert "drop-remainder" not in route.refusal({"a.bin": content}, f"--format={name}")


@pytest.mark.parametrize("dtype", ["uint16", "int32"])
def test_megatrons_index_says_where_documents_end(route, dtype):
    """Here none ends with an EOS, some have several sequences, and some have no tokens."""
    records = documents(25_000, dtype=dtype, eos=None, longest=200_000)
    layout = []
    for number, record in enumerate(records):
        length = len(record) // np.dtype(dtype).itemsize
        layout += [[length // 3, length - length // 3]] if number % 5 == 0 else [[length]]
        layout += [[], [0]] if number % 1000 == 0 else []
    more = documents(100, 2, dtype)
    files = {"a.bin": b"".join(records), "a.idx": megatron_index([[], *layout, []], dtype)}
    files |= {"b.bin.zst": zstd(b"".join(more)), "b.idx": index_of(more, dtype)}
    files |= {"c.bin": b"", "c.idx": index_of([], dtype)}
    assert route.shard(files) == in_order(records + more)
    assert route.result["format"] == f"megatron:{dtype}"
    shuffled = reference.shuffle(records + more, 42)
    assert (route.out / "shard-00000.idx").read_bytes() == index_of(shuffled, dtype)


@pytest.mark.parametrize("dtype", MEGATRON_CODES)
def test_megatrons_files_go_by_their_prefix_and_its_output_is_input_again(eshuf, tmp_path, dtype):
    """There are more documents than the writer of an index holds in memory."""
    records = [n.to_bytes(8, "little") * (n % 3 + 1) for n in range(140_000)]
    write_megatron(tmp_path / "web_text_document", records, dtype)
    for source, folder in [("web_text_document", "first"), ("first", "second")]:
        eshuf.run("shuffle", tmp_path / source, "-o", tmp_path / folder, "--seed=1")
        records = reference.shuffle(records, 1)
        assert (tmp_path / folder / "shard-00000.bin").read_bytes() == b"".join(records)
        assert (tmp_path / folder / "shard-00000.idx").read_bytes() == index_of(records, dtype)


def test_a_long_index_waits_under_tmpdir(tmp_path):
    data = write_megatron(tmp_path / "a", [b"ab"] * 70_000)
    command = ["shuffle", data, "-o", tmp_path / "out"]
    assert "gone: there is no such folder" in Eshuf(TMPDIR=str(tmp_path / "gone")).fail(*command)
    Eshuf(TMPDIR="").run(*command)
    assert (tmp_path / "out" / "shard-00000.idx").read_bytes() == index_of([b"ab"] * 70_000)


def cache_as_megatron_does(prefix):
    folder = prefix / "cache" / "GPTDataset_indices"
    folder.mkdir(parents=True)
    (folder / "0f3a-GPTDataset-train-description.txt").write_text("{}")
    (folder / "0f3a-GPTDataset-train-shuffle_index.npy").write_bytes(npy(bytes(80), "uint32"))


@pytest.mark.parametrize("names", [["web"], ["."], ["*"], ["web", "web.bin", "web.idx"]], ids=str)
def test_the_cache_that_megatron_writes_beside_its_files_is_no_data(eshuf, tmp_path, names):
    data, out = tmp_path / "data", tmp_path / "out"
    data.mkdir()
    write_megatron(data / "web", SMALL)
    cache_as_megatron_does(data / "web")
    eshuf.run("shuffle", *(data / name for name in names), "-o", out, "--seed=42")
    assert (out / "shard-00000.bin").read_bytes() == in_order(SMALL)
    cache_as_megatron_does(out / "shard-00000")
    eshuf.run("verify", out)
    (out / "shard-00001").mkdir()
    assert "shard-00001: the manifest does not list it" in eshuf.fail("verify", out)


def changed(content, offset, value):
    return content[:offset] + value + content[offset + len(value) :]


INDEX = index_of(SMALL)
BAD_PAIRS = {
    "short data": (STREAM[:-2], INDEX, "disagrees with its index"),
    "a document less": (STREAM[: -len(SMALL[-1])], INDEX, "disagrees with its index"),
    "long data": (STREAM * 2, INDEX, "disagrees with its index"),
    "short index": (STREAM, INDEX[:-8], "cut short"),
    "a length": (STREAM, changed(INDEX, 34 + 4 * 7, b"\xff\x7f"), "sequence 8 begins"),
    "an offset": (STREAM, changed(INDEX, 34 + 4 * 200 + 8 * 9, bytes(8)), "sequence 9 begins"),
    "a bound": (STREAM, changed(INDEX, len(INDEX) - 80, bytes(8)), "do not follow each other"),
    "an open document": (STREAM, changed(INDEX, len(INDEX) - 8, b"\xc7"), "end_document"),
    "floats": (STREAM, changed(INDEX, 17, b"\x07"), "code 7"),
    "modes": (STREAM, INDEX + bytes(200), "multimodal"),
    "the old kind": (STREAM, b"TNTIDX\0\0" + bytes(40), "tokens:TYPE:EOS"),
}


@pytest.mark.parametrize(("data", "index", "cause"), BAD_PAIRS.values(), ids=BAD_PAIRS)
def test_an_index_that_disagrees_with_its_data_is_refused(route, data, index, cause):
    assert cause in route.refusal({"a.bin": data, "a.idx": index})


def test_damage_to_an_index_is_found_wherever_readers_divide_the_file(eshuf, tmp_path):
    """A search for where a reader begins looks at these offsets first."""
    records = documents(20_000)
    data, index = write_megatron(tmp_path / "a", records), index_of(records)
    for number in (10_000, 5000, 15_000, 2500):
        offset = 34 + 4 * len(records) + 8 * number
        for wrong in (0, 2**40):
            data.with_suffix(".idx").write_bytes(changed(index, offset, struct.pack("<q", wrong)))
            message = eshuf.fail("shuffle", data, "-o", tmp_path / "out", "--threads=8")
            assert "a.idx" in message


def test_megatrons_files_join_others_only_as_streams_of_their_type(route):
    files = {"a.bin": STREAM, "a.idx": INDEX, "b.bin": STREAM}
    assert "b.bin: it is not a .bin file with" in route.refusal(files)
    assert "tokens are uint16" in route.refusal(files, f"--format=tokens:uint32:{EOS}")
    assert route.shard(files, f"--format={FORMAT}") == in_order(SMALL * 2)


@pytest.mark.parametrize("flags", [[f"--format={FORMAT}"], []], ids=["tokens", "megatron"])
def test_a_mixture_by_tokens_is_the_same_by_every_route(cluster, name, tmp_path, flags):
    sources = [documents(25_000, 1, longest=300_000), documents(3000, 2)]
    paths = [write_megatron(tmp_path / f"in/{n}", records) for n, records in enumerate(sources)]
    cluster.run("dataset", "add", f"{name}-0", paths[0], "--in-place", *flags)
    cluster.run("dataset", "add", f"{name}-1", paths[1], *flags)
    listed = cluster.json("dataset", "list")["datasets"]
    [tokens] = [each["tokens"] for each in listed if each["name"] == f"{name}-1"]
    assert tokens == sum(map(len, sources[1])) // 2

    mixture = ["--weights=80,20", "--size=4.5M-tokens", "--seed=3", "--shards=3"]
    job = cluster.shuffle(f"{name}-0", f"{name}-1", *mixture)
    sizes = [sum(map(len, records)) for records in sources]
    repeats = mix_reference.repeats_for([80, 20], sizes, 9_000_000)
    expected = b"".join(mix_reference.mix(sources, 3, repeats=repeats))
    assert cluster.run("cat", job) == expected
    status = cluster.json("status", job)
    assert (
        sum(each["tokens"] for each in status["sources"]) == status["tokens"] == len(expected) // 2
    )
    assert all(
        str(each["tokens"]).encode() in cluster.run("status", job) for each in status["sources"]
    )
    cluster.run("verify", job)
    cluster.run("audit", job)

    for number, compress in enumerate([[], ["--compress=zstd"]]):
        local, got, exported = (
            tmp_path / f"{way}-{number}" for way in ("local", "got", "exported")
        )
        got.mkdir()
        result = cluster.json("shuffle", *paths, "-o", local, *mixture, *flags, *compress)
        assert result["tokens"] == status["tokens"]
        cluster.run("get", job, "-o", got, *compress)
        cluster.run("export", job, exported, *compress)
        same = files_in(local) == files_in(got) == files_in(exported)
        assert same
        assert len(list(local.glob("*.idx"))) == (0 if flags else 3)
        cluster.run("verify", local)
    cluster.run("audit", local, "--input", *paths, *flags)


def test_a_shards_lost_index_is_noticed_and_exported_again(cluster, name, tmp_path):
    cluster.run("dataset", "add", name, write_megatron(tmp_path / "a", SMALL))
    job, out = cluster.shuffle(name, "--seed=1", "--shards=2"), tmp_path / "out"
    cluster.run("export", job, out)
    whole, index = files_in(out), out / "shard-00001.idx"
    index.write_bytes(changed(index.read_bytes(), 34, b"\xff\x7f"))
    assert index.name in cluster.fail("verify", out)
    index.unlink()
    assert index.name in cluster.fail("verify", out)
    cluster.run("export", job, out)
    assert files_in(out) == whole
    sound = whole[index.name]
    for offset in (0, 9, 17, 18, 26, 34, 430, 434, 1000, 1226, 1234, 1500, len(sound) - 1):
        index.write_bytes(changed(sound, offset, bytes([sound[offset] ^ 1])))
        cluster.run("export", job, out)
        assert files_in(out) == whole, offset


def test_another_epochs_index_tears_no_document(cluster, name, tmp_path):
    """It has the same size, and lists the same bytes in all."""
    data = write_megatron(tmp_path / "a", [bytes([n]) * 2 * n for n in range(1, 60)])
    cluster.run("dataset", "add", name, data)
    job, out = cluster.shuffle(name, "--seed=1"), tmp_path / "out"
    cluster.run("export", job, out)
    whole = files_in(out)
    cluster.run("shuffle", data, "-o", tmp_path / "other", "--seed=2")
    (tmp_path / "other/shard-00000.idx").rename(out / "shard-00000.idx")
    assert "shard-00000.idx" in cluster.fail("verify", out)
    assert "shard-00000.idx" in cluster.fail("shuffle", out, "-o", tmp_path / "again")
    with pytest.raises(CorruptError, match=r"shard-00000\.idx"):
        list(open_folder(out))
    cluster.run("export", job, out)
    assert files_in(out) == whole


def test_what_lies_beside_a_stream_is_no_document_and_is_believed(route):
    ends = np.cumsum([51] * 40).astype("<u8").tobytes()
    files = {"0.ds": (b"\1\1" * 50 + bytes(2)) * 40, "0.ds.index": ends, "1.ds.index": ends}
    assert "1.ds.index is an index" in route.refusal(files, "--format=tokens:uint16:0")
    shutil.rmtree(route.input)
    files = {"a.bin": STREAM[:20_000], "a.idx": INDEX}
    assert "its index lists" in route.refusal(files, f"--format={FORMAT}:drop-remainder")


def test_an_index_left_in_place_must_be_under_the_roots_and_stay_as_it_is(cluster, name, tmp_path):
    data = write_megatron(tmp_path / "root/a", SMALL)
    team = Team(cluster, name, cluster.json("team", "add", name, "--root", data.parent)["token"])
    index, outside = data.with_suffix(".idx"), tmp_path / "a.idx"
    index.rename(outside)
    index.symlink_to(outside)
    assert "not under the roots" in team.fail("dataset", "add", "a", data, "--in-place")
    outside.rename(index)
    team.run("dataset", "add", "a", data, "--in-place")
    assert team.run("cat", team.shuffle("a", 42)) == in_order(SMALL)
    index.write_bytes(index_of(SMALL[::-1]))
    assert "a.idx: the file has changed" in team.fail("submit", "a", "--seed=2", "--wait")


@pytest.mark.parametrize("size", ["40000tokens", "40K tokens", "0.00004B-tokens", "4e4 Tokens"])
def test_a_size_may_count_tokens(eshuf, tmp_path, size):
    path = write_records(tmp_path / "a.bin", SMALL)
    command = ["shuffle", path, "-o", tmp_path / "out", "--weights=1", "--dry-run"]
    by_bytes = eshuf.json(*command, f"--format={FORMAT}", "--size=80kB")
    assert eshuf.json(*command, f"--format={FORMAT}", "--size", size) == by_bytes
    assert "needs documents of tokens" in eshuf.fail(*command, "--format=fixed:2", "--size", size)
