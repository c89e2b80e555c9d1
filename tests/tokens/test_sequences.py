"""Packed sequences, and where their documents came from."""

import json
import pickle
import shutil
import zlib
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
import pytest
from epochs import fetch, finish_download, start_download
from token_files import FORMAT, documents, write_megatron

import eshuf
import reference
from harness import write_records

KINDS = {
    "tokens": ("uint16", 50256, [f"--format={FORMAT}"]),
    "megatron": ("int32", None, ["--in-place"]),  # So it is not compressed.
}


@dataclass
class Corpus:
    job: str
    folder: Path
    records: list
    order: list
    ids: np.ndarray
    firsts: np.ndarray  # Each document's first token, and the number of tokens.

    def assert_batch(self, batch, numbers, length):
        assert batch.numbers.tolist() == list(numbers)
        places = batch.numbers[:, None] * length + np.arange(length)
        assert batch.inputs.dtype == batch.labels.dtype == np.int64
        assert np.array_equal(batch.inputs, self.ids[places])
        assert np.array_equal(batch.labels, self.ids[places + 1])
        begun = self.firsts[np.searchsorted(self.firsts, places)] == places
        assert np.array_equal(batch.starts, begun)


@pytest.fixture(scope="module", params=KINDS)
def corpus(request, cluster, tmp_path_factory):
    dtype, eos, flags = KINDS[request.param]
    folder, records = tmp_path_factory.mktemp("corpus"), documents(20_000, 1, dtype, eos, 400_000)
    write_megatron(folder / "in/a", records[:5000], dtype)
    write_megatron(folder / "in/b", records[5000:], dtype)
    name = f"sequences-{request.param}-{folder.name}"
    cluster.run("dataset", "add", name, folder / "in", *flags)
    job = cluster.shuffle(name, "--seed=7", "--shards=5")
    cluster.run("get", job, "-o", folder / "plain")
    cluster.run("get", job, "-o", folder / "zstd", "--compress=zstd")
    order = reference.order(len(records), 7)
    ids = np.frombuffer(b"".join(records[number] for number in order), dtype)
    firsts = np.cumsum([0, *(len(records[number]) // ids.itemsize for number in order)])
    return Corpus(job, folder, records, order, ids, firsts)


def on_cluster(cluster, job):
    return eshuf.Client(cluster.url, cluster.token).job(job).wait()


@pytest.fixture(params=["cluster", "plain", "zstd"])
def epoch(request, cluster, corpus):
    if request.param == "cluster":
        return on_cluster(cluster, corpus.job)
    return eshuf.open_folder(corpus.folder / request.param)


def test_documents_are_records_as_in_any_format(corpus, epoch):
    expected = [corpus.records[number] for number in corpus.order]
    same = list(epoch) == expected
    assert same
    batches = eshuf.Batches(epoch, 1000, tail="drop", rank=2, ranks=10).read(5)
    assert [next(batches), next(batches)] == [expected[205:305], expected[1205:1305]]
    assert np.array_equal(epoch.decode(expected[0]), corpus.ids[: corpus.firsts[1]])


@pytest.mark.parametrize(("length", "size", "ranks"), [(2048, 64, 1), (1001, 50, 3), (70000, 2, 2)])
def test_ranks_take_equal_steps_and_each_token_once(corpus, epoch, length, size, ranks):
    sequences = pickle.loads(pickle.dumps(epoch.sequences(length)))
    assert 1 <= sequences.tail_tokens <= length
    assert len(sequences) * length + sequences.tail_tokens == sequences.tokens == len(corpus.ids)
    readers = [
        eshuf.Batches(sequences, size, tail="short", rank=rank, ranks=ranks).read()
        for rank in range(ranks)
    ]
    for step, slices in enumerate(zip(*readers, strict=True)):
        numbers = range(step * size, min(len(sequences), (step + 1) * size))
        corpus.assert_batch(sequences.join(slices), numbers, length)
    assert numbers.stop == len(sequences)


def test_a_run_resumes_anywhere_on_other_ranks_and_pads_its_tail(corpus, epoch):
    sequences = epoch.sequences(3)
    total = len(sequences)
    saved = eshuf.open_folder(corpus.folder / "plain").sequences(3)
    state = eshuf.Batches(saved, 8, tail="pad").state(total - 1003)
    batches = eshuf.Batches(sequences, 10, tail="pad", rank=4, ranks=5)
    found = sequences.join(list(batches.read(batches.consumed_in(state))))
    numbers = [(first + n) % total for first in range(total - 1003, total, 10) for n in (8, 9)]
    corpus.assert_batch(found, numbers, 3)
    for other in (epoch, epoch.sequences(4)):
        with pytest.raises(ValueError, match="differ"):
            eshuf.Batches(other, 10, tail="pad").consumed_in(state)


def test_a_batch_gives_positions_and_bounds_for_attention(cluster, tmp_path):
    write_records(tmp_path / "a.bin", [np.array([5, 6, 0], "<u2").tobytes()] * 3)
    cluster.run("shuffle", tmp_path / "a.bin", "-o", tmp_path / "o", "--format=tokens:uint16:0")
    sequences = eshuf.open_folder(tmp_path / "o").sequences(4)
    batch = sequences.batch(0, 2)
    assert batch.labels.tolist() == [[6, 0, 5, 6], [0, 5, 6, 0]]
    assert batch.position_ids().tolist() == [[0, 1, 2, 0], [0, 1, 0, 1]]
    assert batch.cu_seqlens().tolist() == [0, 3, 4, 6, 8]
    assert sequences.batch(2, 2).inputs.shape == (0, 4)
    assert len(eshuf.open_folder(tmp_path / "o").sequences(9)) == 0
    with pytest.raises(eshuf.RefusedError, match="ask its job"):
        sequences.locate(0, 1)


def test_loader_workers_take_turns_and_their_loader_resumes(cluster, corpus):
    pytest.importorskip("torch")
    from eshuf.torch import EpochDataset, EpochLoader

    sequences = on_cluster(cluster, corpus.job).sequences(4096)
    loader = EpochLoader(EpochDataset(sequences, 60, tail="drop", rank=1, ranks=3), num_workers=2)
    (bookmark := eshuf.Bookmark()).load_state_dict(loader.batches.state(7))
    firsts = range(7, len(sequences) - 59, 60)
    for first, batch in zip(firsts, bookmark.follow(loader), strict=True):
        corpus.assert_batch(batch, range(first + 20, first + 40), 4096)


@pytest.mark.parametrize("dtype", ["uint8", "int64"])
def test_tokens_of_megatrons_other_sizes_are_read_too(cluster, name, tmp_path, dtype):
    records = [np.full(n % 90 + 1, n % 100, dtype).tobytes() for n in range(3000)]
    cluster.run("dataset", "add", name, write_megatron(tmp_path / "a", records, dtype))
    sequences = on_cluster(cluster, cluster.shuffle(name, "--seed=1")).sequences(1)
    batch = sequences.batch(0, len(sequences))
    assert (
        batch.inputs.astype(dtype).tobytes()
        == b"".join(reference.shuffle(records, 1))[: -np.dtype(dtype).itemsize]
    )
    assert batch.starts.sum() >= len(records) - 1


def test_damage_in_a_folder_is_never_handed_out(corpus, tmp_path):
    for path in (corpus.folder / "plain").glob("shard-00002.*"):
        folder = shutil.copytree(corpus.folder / "plain", tmp_path / path.suffix)
        content = bytearray(path.read_bytes())
        content[1002] ^= 1
        (folder / path.name).write_bytes(content)
        with pytest.raises(eshuf.CorruptError, match=path.name):
            list(eshuf.Batches(eshuf.open_folder(folder).sequences(512), 64, tail="drop").read())


def test_sequences_go_on_when_a_worker_dies(start_cluster, corpus):
    cluster = start_cluster(workers=3)
    flags = [f"--format={FORMAT}"] * (corpus.ids.itemsize == 2)
    cluster.run("dataset", "add", "a", corpus.folder / "in", *flags)
    job = cluster.shuffle("a", "--seed=7")
    cluster.run("wait", job, "--all-copies")
    sequences = on_cluster(cluster, job).sequences(512)
    batches = eshuf.Batches(sequences, 64, tail="drop", rank=0, ranks=2)
    for step, batch in enumerate(batches.read()):
        if step == 0:
            cluster.workers[0].kill()
        corpus.assert_batch(batch, range(64 * step, 64 * step + 32), 512)
    assert step + 1 == batches.count()


def test_any_http_client_reads_tokens_as_the_manual_says(cluster, corpus):
    listing = json.loads(fetch(cluster, f"/v1/jobs/{corpus.job}/segments?token=0").body)
    assert listing["segments"][-1]["end"] == len(corpus.ids)
    segment = listing["segments"][0]
    address = segment["holders"][0] + listing["path"]
    body = fetch(cluster, f"{address}?begin=0&end=5000&offset=0&run=10&stride=100").body
    places = np.arange(5000).reshape(-1, 100)[:, :10].ravel()
    bits = np.packbits(np.isin(places, corpus.firsts), bitorder="little")
    expected = corpus.ids[places].tobytes() + bits.tobytes()
    assert body == expected + zlib.crc32(expected).to_bytes(4, "little")
    whole = f"{address}?begin=0&end={segment['end']}"
    stalled = start_download(whole)  # What it does not take, the worker makes again later.
    body = fetch(cluster, whole).body
    same = finish_download(stalled) == body
    assert same
    for query in (f"begin=0&end={segment['end'] + 1}", f"begin={2**63}&end={2**63 + 1}"):
        assert fetch(cluster, f"{address}?{query}").status == 400


def test_locate_names_every_document_of_a_range(cluster, corpus):
    """There are more of them than one answer holds."""
    found = on_cluster(cluster, corpus.job).locate(3, len(corpus.order))
    assert [each["record"] for each in found] == corpus.order[3:]
    assert [each["first_token"] for each in found] == corpus.firsts[3:-1].tolist()
    assert [each["tokens"] for each in found] == np.diff(corpus.firsts[3:]).tolist()
    assert [(Path(each["file"]).name, each["record_in_file"]) for each in found] == [
        ("a.bin", n) if n < 5000 else ("b.bin", n - 5000) for n in corpus.order[3:]
    ]
    assert cluster.json("locate", corpus.job, f"3:{len(corpus.order)}") == {"records": found}
    assert cluster.json("locate", corpus.job, 1000) == found[997]
    answer = fetch(cluster, f"/v1/jobs/{corpus.job}/positions?begin=3&end=1027")
    assert json.loads(answer.body) == {"records": found[:1024]}
    assert len(cluster.run("locate", corpus.job, "3:13").splitlines()) == 11


def test_locate_names_the_documents_of_sequences(cluster, corpus):
    epoch, first = on_cluster(cluster, corpus.job), int(corpus.firsts[777])
    last = len(epoch.sequences(512))
    cases = [(512, 0, 1), (512, 100, 4000), (512, last - 1, last), (512, 9, 9)]
    for length, begin, end in [*cases, (1, first - 1, first), (1, first, first + 1)]:
        inside = (corpus.firsts[:-1] < end * length) & (corpus.firsts[1:] > begin * length)
        found = epoch.sequences(length).locate(begin, end)
        assert [each["position"] for each in found] == np.flatnonzero(
            inside & (begin < end)
        ).tolist()
    assert cluster.json("locate", corpus.job, first, "--sequence-length=1") == {"records": found}


def test_what_is_no_range_or_has_no_tokens_is_refused(cluster, corpus, name, tmp_path):
    for wrong in (["5:4"], ["0:99999999"], ["5:"], ["0:9999", "--sequence-length=9999"]):
        assert "is no range" in cluster.fail("locate", corpus.job, *wrong)
    cluster.run("dataset", "add", name, write_records(tmp_path / "a.txt", [b"a\n", b"b\n"]))
    job = cluster.shuffle(name, "--seed=1")
    assert [each["record"] for each in on_cluster(cluster, job).locate(0, 2)] == reference.order(
        2, 1
    )
    assert "no documents of tokens" in cluster.fail("locate", job, 0, "--sequence-length=4")
    with pytest.raises(ValueError, match="no documents of tokens"):
        on_cluster(cluster, job).sequences(4)


@pytest.mark.parametrize("carried", [1, 100, 1234])
def test_a_carry_comes_before_the_epoch_on_every_rank(corpus, epoch, carried):
    carry = list(range(carried))
    joined = replace(corpus, ids=np.append(carry, corpus.ids), firsts=corpus.firsts + carried)
    sequences = epoch.sequences(100, carry)
    assert sequences.order != epoch.sequences(100).order
    end = len(sequences)
    joined.assert_batch(sequences.batch(end - 2, end), range(end - 2, end), 100)
    for rank in range(3):
        batches = eshuf.Batches(sequences, 6, tail="drop", rank=rank, ranks=3).read()
        for first, batch in zip(range(2 * rank, 60, 6), batches, strict=False):
            joined.assert_batch(batch, range(first, first + 2), 100)


def test_a_stop_leaves_just_the_tokens_that_were_no_inputs(cluster, corpus):
    carry = list(range(250))
    ids = np.append(carry, corpus.ids)
    for length in 100, len(carry) + int(corpus.firsts[3]):
        sequences = on_cluster(cluster, corpus.job).sequences(length, carry)
        for count in 0, 1, 2, 3, 77, len(sequences):
            position, rest = sequences.stop_at(count)
            left = np.append(rest, corpus.ids[corpus.firsts[position] :])
            assert np.array_equal(left, ids[count * length :])
    assert sequences.stop_at(1) == (3, [])
    batches = eshuf.Batches(sequences.with_sources(), 1, tail="drop", rank=0, ranks=1)
    assert next(batches.read()).sources.tolist() == [[-1] * 250 + [0] * (length - 250)]
