"""`epoch.packed` gives each record whole and once, in rows that fit any number of ranks."""

import itertools
import pickle
import tracemalloc
import warnings

import pytest
from chats import chats, pa, pq, shuffled_rows
from plain_epochs import client_of, plain_batches

from eshuf import Batches, Bookmark
from harness import BINARY

np = pytest.importorskip("numpy")

LENGTH = 64


@pytest.fixture(scope="module")
def epoch(eshuf, tmp_path_factory):
    rows = chats(3000, LENGTH)
    return shuffled_rows(eshuf, tmp_path_factory.mktemp("chats"), rows, "--shards=3")


def plainly_packed(lengths, length, window):
    """The positions in each row, as docs/internals/trainers.md defines them."""
    packed = []
    for begin in range(0, len(lengths), window):
        own, rows = range(begin, min(begin + window, len(lengths))), []
        for position in sorted(filter(lengths.__getitem__, own), key=lambda at: -lengths[at]):
            rooms = [(length - sum(lengths[at] for at in row), row) for row in rows]
            if fitting := [each for each in rooms if each[0] >= lengths[position]]:
                min(fitting)[1].append(position)
            else:
                rows.append([position])
        packed += map(sorted, sorted(rows))
    return packed


def rows_in(batch, name="input_ids"):
    """Each as a list of records."""
    return [
        [values[segments == each].tolist() for each in range(1, segments.max() + 1)]
        for values, segments in zip(batch.columns[name], batch.segment_ids, strict=True)
    ]


def whole(packed):
    return next(Batches(packed, len(packed), tail="drop").read())


@pytest.mark.parametrize("window", [1, 7, 250, None])
def test_rows_are_those_of_the_definition(epoch, window):
    records, packed = [*epoch], epoch.packed(LENGTH, window=window)
    lengths = [len(record["input_ids"]) for record in records]
    default = -(-512 * LENGTH * len(lengths) // sum(lengths))
    expected, batch = plainly_packed(lengths, LENGTH, window or default), whole(packed)
    assert sorted(itertools.chain(*expected)) == [*range(len(epoch))]
    assert [*map(packed.positions, range(len(packed)))] == expected
    assert [*batch.columns] == ["input_ids", "loss_mask"]
    for name in batch.columns:
        assert rows_in(batch, name) == [[records[at][name] for at in row] for row in expected]
        assert not batch.columns[name][batch.segment_ids == 0].any()
    assert batch.numbers.tolist() == [*range(len(packed))]
    assert packed.tokens == sum(lengths)


def test_rows_are_nearly_full_and_have_no_trend_within_a_window(epoch):
    packed = epoch.packed(LENGTH)
    assert packed.tokens > 0.97 * len(packed) * LENGTH
    records = whole(packed).segment_ids.max(axis=1)[:500]
    assert abs(np.corrcoef(records, np.arange(500))[0, 1]) < 0.2


@pytest.mark.parametrize("tail", ["drop", "pad", "short"])
@pytest.mark.parametrize(("size", "ranks", "window"), [(12, 3, None), (101, 50, 20)])
def test_ranks_share_each_global_batch(epoch, tail, size, ranks, window):
    packed = epoch.packed(LENGTH, window=window)
    expected = plain_batches(rows_in(whole(packed)), size, tail, consumed=5)
    for rank in 0, ranks // 2, ranks - 1:
        read = Batches(packed, size, tail=tail, rank=rank, ranks=ranks).read(5)
        cuts = [(len(each) * rank // ranks, len(each) * (rank + 1) // ranks) for each in expected]
        own = [each[first:end] for each, (first, end) in zip(expected, cuts, strict=True)]
        assert [*map(rows_in, read)] == own


def test_a_bookmark_fits_other_batches_but_no_other_packing(epoch):
    packed, bookmark = epoch.packed(LENGTH), Bookmark()
    next(iter(bookmark.follow(Batches(packed, 10, tail="drop"))))
    copy = pickle.loads(pickle.dumps(epoch.packed(LENGTH, columns=["input_ids"])))
    step = next(iter(bookmark.steps(Batches(copy, 6, tail="drop", rank=1, ranks=2))))
    assert step.batch.numbers.tolist() == [13, 14, 15]
    for other in epoch.packed(LENGTH + 1), epoch.packed(LENGTH, window=9), epoch:
        with pytest.raises(ValueError, match="not of this epoch"):
            next(iter(bookmark.steps(Batches(other, 6, tail="drop"))))


@pytest.mark.parametrize("kind", [pa.list_, pa.large_list])
def test_positions_boundaries_and_labels(eshuf, tmp_path, kind):
    rows = [{"ids": [5] * size, "labels": [6] * size} for size in (2, 0, 2)]
    schema = pa.schema({"ids": kind(pa.uint16()), "labels": kind(pa.int8())})
    batch = whole(shuffled_rows(eshuf, tmp_path, rows, schema=schema).packed(6))
    assert batch.columns["ids"].dtype == np.int64
    assert batch.columns["labels"].tolist() == [[6, 6, 6, 6, -100, -100]]
    assert batch.segment_ids.tolist() == [[1, 1, 2, 2, 0, 0]]
    assert batch.position_ids().tolist() == [[0, 1, 0, 1, 0, 1]]
    assert batch.cu_seqlens().tolist() == [0, 2, 4, 6]


def test_a_long_record_is_refused_at_once_or_cut(epoch):
    records = [record["input_ids"] for record in epoch]
    first = next(at for at, record in enumerate(records) if len(record) > 60)
    with pytest.raises(ValueError, match=f"position {first} has more than 60 tokens"):
        epoch.packed(60)
    cut = rows_in(whole(epoch.packed(60, too_long="cut")))
    assert sorted(itertools.chain(*cut)) == sorted(record[:60] for record in records)


@pytest.mark.parametrize(
    ("mask", "options", "cause"),
    [
        ([1], {}, "has ids and mask of different lengths"),
        (None, {}, "has no mask"),
        ([1, None], {}, "has a null in mask"),
        ([1, 1], {"columns": ["ids", "text"]}, "'text' is no column of lists of numbers"),
        ([1, 1], {"columns": []}, "no column of lists"),
        ([1, 1], {"window": 0}, "cannot have 0 records"),
        ([1, 1], {"too_long": "drop"}, "must be one of"),
    ],
)
def test_what_cannot_be_packed_is_refused(eshuf, tmp_path, mask, options, cause):
    rows = [{"ids": [1, 2], "mask": each, "text": "a"} for each in ([1, 0], mask)]
    with pytest.raises(ValueError, match=cause):
        shuffled_rows(eshuf, tmp_path, rows).packed(8, **options)


def test_lines_cannot_be_packed(epochs):
    with pytest.raises(ValueError, match="only Parquet"):
        epochs[0].packed(8)


def test_a_cluster_gives_the_rows_of_a_folder(epoch, cluster, name, tmp_path, monkeypatch):
    monkeypatch.setenv("ESHUF_PROGRAM", str(BINARY))
    pq.write_table(pa.Table.from_pylist(chats(3000, LENGTH)), tmp_path / "in.parquet")
    cluster.run("dataset", "add", name, tmp_path / "in.parquet")
    theirs = client_of(cluster).submit(name, seed=7).wait()
    assert rows_in(whole(theirs.packed(LENGTH))) == rows_in(whole(epoch.packed(LENGTH)))


def test_a_batch_builds_only_some_rows_of_its_window(eshuf, tmp_path, monkeypatch):
    epoch = shuffled_rows(eshuf, tmp_path, [{"input_ids": [n] * 200} for n in range(2500)])
    monkeypatch.setattr("eshuf.read.packed._TOKENS_A_PIECE", 2000)
    batches = Batches(epoch.packed(200, window=1500), 4, tail="drop").read()
    tracemalloc.start()
    try:
        firsts = [first for x in batches for first in x.columns["input_ids"][:, 0].tolist()]
        _, peak = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert firsts == [record["input_ids"][0] for record in epoch]
    assert peak < 1500 * 200 * 8


@pytest.mark.parametrize(("column", "no_loss"), [("loss_mask", 0), ("labels", -100)])
def test_records_that_are_cut_before_their_answers_are_refused(eshuf, tmp_path, column, no_loss):
    prompts = [36] * 10 + [20] * 6
    rows = [{"input_ids": [1] * 40, column: [no_loss] * n + [1] * (40 - n)} for n in prompts]
    epoch = shuffled_rows(eshuf, tmp_path, rows)
    with pytest.raises(ValueError, match=f"16 of 16 records train on nothing.*{column}"):
        epoch.packed(20, too_long="cut")
    with pytest.warns(UserWarning, match="10 of 16 records train on nothing") as warned:
        epoch.packed(36, too_long="cut")
    assert warned[0].filename == __file__
    with warnings.catch_warnings(action="error"):
        assert len(epoch.packed(37, too_long="cut")) == len(epoch.packed(40, too_long="cut")) == 16
