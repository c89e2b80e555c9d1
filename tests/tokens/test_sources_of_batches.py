"""Batches that name the dataset of each record or token."""

import pickle

import mix_reference
import numpy as np
import pytest
from token_files import FORMAT, documents

import eshuf
from harness import write_records

SOURCES = [documents(9000, 1, longest=200_000), [], documents(2000, 2), documents(300, 3)]
REPEATS = {"plain": [1, 1, 1, 1], "mixed": ["0.4", 1, "2.5", 1]}


@pytest.fixture(scope="module")
def names(cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("sources")
    names = [f"{folder.name}-{number}" for number in range(len(SOURCES))]
    for name, records in zip(names, SOURCES, strict=True):
        path = write_records(folder / f"{name}.bin", records)
        cluster.run("dataset", "add", name, path, f"--format={FORMAT}")
    return names


@pytest.fixture(params=REPEATS)
def mixture(request, cluster, names):
    """An epoch, and the source and the bytes of each of its records."""
    repeats = REPEATS[request.param]
    client = eshuf.Client(cluster.url, cluster.token)
    labelled = [[(n, record) for record in records] for n, records in enumerate(SOURCES)]
    expected = mix_reference.mix(labelled, 5, repeats=repeats)
    return client.submit(names, seed=5, repeat=repeats).wait(), expected


@pytest.mark.parametrize(("size", "ranks"), [(1000, 1), (7, 3)])
def test_each_record_comes_with_its_source(mixture, names, size, ranks):
    epoch, expected = mixture
    sourced = pickle.loads(pickle.dumps(epoch.with_sources()))
    assert sourced.names == names
    readers = [
        eshuf.Batches(sourced, size, tail="pad", rank=rank, ranks=ranks).read()
        for rank in range(ranks)
    ]
    found = [
        pair
        for slices in zip(*readers, strict=True)
        for batch, sources in slices
        for pair in zip(sources, batch, strict=True)
    ]
    same = found == expected + expected[: -len(expected) % size]
    assert same


@pytest.mark.parametrize(("length", "size", "ranks"), [(2048, 64, 1), (100, 7, 3)])
def test_each_input_comes_with_its_source(mixture, length, size, ranks):
    epoch, expected = mixture
    of_tokens = np.repeat([n for n, _ in expected], [len(record) // 2 for _, record in expected])
    sequences = epoch.sequences(length)
    state = eshuf.Batches(sequences, size, tail="short").state(3)
    batches = eshuf.Batches(
        sequences.with_sources(), size, tail="short", rank=ranks - 1, ranks=ranks
    )
    found = list(batches.read(batches.consumed_in(state)))
    assert len(found) == batches.count(3)
    for batch, sources in found:
        assert np.array_equal(sources, of_tokens[batch.numbers[:, None] * length + range(length)])


def test_a_loaders_workers_pass_sources_on(mixture):
    pytest.importorskip("torch")
    from eshuf.torch import EpochDataset, EpochLoader

    epoch, expected = mixture
    loader = EpochLoader(EpochDataset(epoch.with_sources(), 500, tail="short"), num_workers=2)
    assert [n for each in loader for n in each.sources] == [n for n, _ in expected]


def test_parquet_rows_have_sources_and_a_folder_has_none(cluster, name, tmp_path, monkeypatch):
    monkeypatch.setenv("ESHUF_PROGRAM", str(cluster.binary))
    pa, pq = pytest.importorskip("pyarrow"), pytest.importorskip("pyarrow.parquet")
    for n in range(2):
        pq.write_table(pa.table({"source": [n] * 50}), tmp_path / f"{n}.parquet")
        cluster.run("dataset", "add", f"{name}-{n}", tmp_path / f"{n}.parquet")
    job = cluster.shuffle(f"{name}-0", f"{name}-1", "--seed=1")
    epoch = eshuf.Client(cluster.url, cluster.token).job(job).wait()
    [(table, sources)] = eshuf.Batches(epoch.with_sources(), 100, tail="drop").read()
    assert table["source"].to_pylist() == sources
    assert [each["dataset"] for each in epoch.locate(0, 100)] == [f"{name}-{n}" for n in sources]
    cluster.run("get", job, "-o", tmp_path / "out")
    with pytest.raises(eshuf.RefusedError, match="ask its job"):
        eshuf.open_folder(tmp_path / "out").with_sources()
