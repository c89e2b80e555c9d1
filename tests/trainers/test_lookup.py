"""`epoch[i]` gives the record at that position. Samplers with a pattern need few reads."""

import array
import pickle
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from plain_epochs import client_of, shuffled_folder

import made_up
import reference
from eshuf import UnavailableError, open_folder
from eshuf.read.lookup import Lookup
from harness import write_records

COUNT = 200_000
RECORDS = made_up.typical(3000)
ORDER = reference.shuffle(RECORDS, 7)


class Numbers:
    """Each item is its position. It counts the reads, and the items that they were asked for."""

    def __init__(self, item_bytes=4000):
        self.reads = self.items = 0
        self.lookup = Lookup(self.read, COUNT, COUNT * item_bytes, mutable=False)

    def read(self, runs):
        self.reads += 1
        assert 0 <= runs.begin < runs.end <= COUNT
        assert len(runs) % runs.run == 0
        for part in runs.slices(0, COUNT):
            for position in range(COUNT)[part]:
                self.items += 1
                yield position


def batches(positions, size):
    return [positions[start : start + size] for start in range(0, len(positions), size)]


def scrambled(positions):
    dice = random.Random(1)
    order = sorted(range(len(positions)), key=lambda place: place + dice.uniform(0, 16))
    return [[positions[place]] for place in order]


ALL = range(COUNT)
SAMPLERS = {  # The batches, and how many items may be read for each that is wanted.
    "in order": (batches(ALL, 1), 1),
    "from the middle": (batches(ALL[123_457:], 32), 1),
    "two passes": (batches(ALL, 50) * 2, 1),
    "each twice": ([[each, each] for each in ALL], 1),
    "every 64th": (batches(ALL[5::64], 1), 1),
    "every 8th, one of four loader workers": (batches(ALL[5::8], 32)[1::4], 4),
    "every 8th, in pairs, one of four loader workers": (batches(ALL[5::8], 2)[1::4], 4),
    "a slice of each batch": (batches(ALL, 16)[3::64], 1),
    "a small slice of each batch": (batches(ALL, 2)[3::64], 1),
    "slices that are far apart": (batches(ALL, 100)[1::50], 1),
    "threads": (scrambled(ALL), 1),
    "threads, every 8th": (scrambled(ALL[3::8]), 1),
}


@pytest.mark.parametrize("at_once", [False, True])
@pytest.mark.parametrize("sampler", SAMPLERS)
def test_a_sampler_takes_few_reads_and_little_that_it_does_not_want(sampler, at_once):
    numbers, (asked, factor) = Numbers(), SAMPLERS[sampler]
    for batch in asked:
        found = numbers.lookup.many(batch) if at_once else [*map(numbers.lookup.one, batch)]
        assert found == [*batch]
    assert numbers.reads < 100
    assert numbers.items < factor * sum(map(len, asked)) + 4000  # 16 MB, until a pattern shows.


@pytest.mark.parametrize("asked", [random.Random(1).sample(ALL, 1000), ALL[:-1001:-1]])
def test_nothing_is_read_ahead_for_a_sampler_that_jumps_or_goes_backwards(asked):
    numbers = Numbers()
    assert [*map(numbers.lookup.one, asked)] == [*asked]
    assert numbers.items == len(asked)


@pytest.mark.parametrize("seed", range(20))
def test_any_mix_of_steps_gets_its_items(seed):
    dice = random.Random(seed)
    numbers, start = Numbers(dice.choice([1, 10**5, 10**8])), 0
    for _ in range(60):
        start = dice.choice([start, start + 1, dice.randrange(COUNT), COUNT - 50, start // 2])
        run, gap = dice.choice([1, 1, 3, 7]), dice.choice([0, 1, 5, 900])
        asked = [x for first in ALL[start :: run + gap][:12] for x in ALL[first : first + run]]
        assert numbers.lookup.many(asked) == asked
        start = max(asked, default=0)


def test_a_read_that_fails_is_tried_again_at_the_next_call():
    def read(runs):
        for position in numbers.read(runs):
            if position == 5000 and not failed.is_set():
                failed.set()
                raise UnavailableError("for now")
            yield position

    numbers, failed, found = Numbers(), threading.Event(), []
    lookup = Lookup(read, COUNT, COUNT * 4000, mutable=False)
    with pytest.raises(UnavailableError):
        found.extend(map(lookup.one, ALL))
    assert found + lookup.many(range(len(found), 9000)) == [*range(9000)]


@pytest.fixture(scope="module", params=["folder", "cluster"])
def epoch(request, cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("epoch")
    if request.param == "folder":
        return open_folder(shuffled_folder(cluster, folder, RECORDS))
    name = f"lookup-{random.getrandbits(40)}"
    cluster.run("dataset", "add", name, write_records(folder / "in.txt", RECORDS))
    return client_of(cluster).submit(name, seed=7).wait()


def test_an_epoch_is_indexed_as_a_list_is(epoch):
    for index in 0, 2999, -1, -3000, slice(10, 2000, 7), slice(5, None, -1), slice(4000, None):
        assert epoch[index] == ORDER[index]
    assert epoch.__getitems__([9, 3, 3, 4, -2]) == [ORDER[x] for x in (9, 3, 3, 4, -2)]
    for index in 3000, -3001:
        with pytest.raises(IndexError):
            epoch[index]
    with pytest.raises(TypeError):
        epoch[1.0]


def test_threads_and_copies_share_an_epoch(epoch):
    with ThreadPoolExecutor(16) as threads:
        assert [*threads.map(epoch.__getitem__, range(3000))] == ORDER
    copy = pickle.loads(pickle.dumps(epoch))
    assert (copy[:], repr(copy)) == (ORDER, repr(epoch))


@pytest.mark.parametrize("start", ["fork", "spawn"])
def test_pytorchs_samplers_read_an_epoch_that_is_being_read_ahead(epoch, start):
    data = pytest.importorskip("torch.utils.data")
    assert epoch[:10] == ORDER[:10]
    sampler = data.DistributedSampler(epoch, 3, 1, shuffle=False)
    options = {"num_workers": 2, "multiprocessing_context": start}
    loader = data.DataLoader(epoch, 16, sampler=sampler, **options)
    assert [record for batch in loader for record in batch] == ORDER[1::3]


def test_each_caller_gets_a_parquet_row_of_its_own(eshuf, tmp_path):
    pa, pq = pytest.importorskip("pyarrow"), pytest.importorskip("pyarrow.parquet")
    rows = [{"id": number, "tokens": [number] * 3} for number in range(500)]
    pq.write_table(pa.Table.from_pylist(rows), tmp_path / "in.parquet")
    for shards in "13":
        flags = "-o", tmp_path / shards, "--seed=7", "--shards", shards
        eshuf.run("shuffle", tmp_path / "in.parquet", *flags)
    epoch = open_folder(tmp_path / "3")
    for row in epoch[:]:
        row["tokens"].clear()
    assert epoch[:] == reference.shuffle(rows, 7)
    assert epoch.order == open_folder(tmp_path / "1").order


@pytest.mark.parametrize("source", ["folder", "cluster"])
@pytest.mark.parametrize("length", [1, 16])
def test_sequences_are_indexed_as_the_rows_of_their_batch(cluster, name, tmp_path, source, length):
    data = pytest.importorskip("torch.utils.data")
    documents = [array.array("H", [*range(1, 2 + i % 40), 0]).tobytes() for i in range(400)]
    path, flag = write_records(tmp_path / "in.bin", documents), "--format=tokens:uint16:0"
    if source == "folder":
        cluster.run("shuffle", path, "-o", tmp_path / "out", "--shards=3", flag)
        sequences = open_folder(tmp_path / "out").sequences(length)
    else:
        cluster.run("dataset", "add", name, path, flag)
        sequences = client_of(cluster).submit(name, seed=7, shards=3).wait().sequences(length)
    whole, numbers = sequences.batch(0, len(sequences)), range(len(sequences))
    for asked in numbers, numbers[1::2], [x for x in numbers if x % 12 < 3], [7, 7, -1, 300, 2]:
        loaded = data.DataLoader(sequences, 5, sampler=asked)
        for column, parts in zip(whole, zip(*loaded, strict=True), strict=True):
            assert [x for part in parts for x in part.tolist()] == column[[*asked]].tolist()
    assert sequences[9].labels.tolist() == whole.labels[9].tolist()
