"""Parquet through a cluster of small workers, and into a trainer from there and from a folder."""

import datetime
import itertools
import json
import pickle
import signal

import mix_reference
import pytest
from s3_server import KEYS, Bucket, Minio
from tables import (
    SEED,
    files_of,
    labelled,
    needs_arrow,
    of_every_type,
    pa,
    read,
    shards_in,
    shuffled,
    write,
)

from eshuf import Batches, Client, CorruptError, RefusedError, open_folder
from eshuf.read import parquet_cluster
from harness import BINARY, flip_a_bit

pytestmark = needs_arrow


@pytest.fixture(autouse=True)
def program(monkeypatch):
    monkeypatch.setenv("ESHUF_PROGRAM", str(BINARY))


class Loaded:
    """Two partitions, added as two parts and shuffled, with the same shuffle by one machine."""

    def __init__(self, cluster, folder):
        self.source, self.local = folder / "in", folder / "local"
        tables = [pa.concat_tables([of_every_type(500, n)] * 15) for n in (0, 500)]
        for part, table in enumerate(tables):
            write(self.source / f"part={part}/a.parquet", table, row_group_size=2000)
            self.add(cluster, part)
        order = ["--seed", SEED, "--shards", 2]
        self.job = cluster.shuffle(folder.name, *order)
        cluster.run("shuffle", self.source, "-o", self.local, *order)
        self.table = read(shards_in(self.local))
        inputs = read(sorted(self.source.glob("*/*")))
        assert self.table.drop_columns("part") == shuffled(inputs)
        self.epochs = (
            Client(cluster.url, cluster.token).job(self.job).wait(),
            open_folder(self.local),
        )

    def add(self, cluster, part):
        folder = self.source / f"part={part}"
        return cluster.json("dataset", "add", self.source.parent.name, folder, f"--part={part}/2")


@pytest.fixture(scope="module")
def loaded(cluster, tmp_path_factory):
    return Loaded(cluster, tmp_path_factory.mktemp("parquet"))


def test_a_mixture_of_rows(cluster, loaded, tmp_path):
    flags = ["--seed", SEED, "--repeat", "1.5", "--holdout", "0.2", "--holdout-by", "position"]
    job = cluster.shuffle(loaded.source.parent.name, *flags)
    cluster.run("get", job, "-o", tmp_path / "got")
    cluster.run("shuffle", loaded.source, "-o", tmp_path / "alone", *flags)
    assert files_of(tmp_path / "got") == files_of(tmp_path / "alone")
    inputs = read(sorted(loaded.source.glob("*/*")))
    rows = mix_reference.mix([range(len(inputs))], SEED, repeats=["1.5"], holdout="0.2")
    assert read(shards_in(tmp_path / "got")).drop_columns("part") == inputs.take(rows)
    assert cluster.json("audit", job, "--input", loaded.source)["ok"]


def test_get_cat_and_export_give_the_files_of_one_machine(cluster, loaded, tmp_path):
    expected = files_of(loaded.local)
    assert cluster.run("manifest", loaded.job) == expected["_manifest.json"]
    cluster.run("get", loaded.job, "-o", tmp_path / "got")
    assert files_of(tmp_path / "got") == expected
    assert cluster.run("cat", loaded.job, "--shard", 1) == expected["shard-00001.parquet"]
    assert read([pa.BufferReader(cluster.run("cat", loaded.job))]) == loaded.table
    export = ["export", loaded.job, tmp_path / "shared"]
    assert not cluster.json(*export, "--part=1/2")["finished"]
    assert not (tmp_path / "shared/_manifest.json").exists()
    assert [cluster.json(*export)["finished"] for _ in range(2)] == [True, True]
    assert files_of(tmp_path / "shared") == expected
    flip_a_bit(tmp_path / "shared/shard-00001.parquet")
    cluster.run(*export)
    assert files_of(tmp_path / "shared") == expected


def test_a_job_is_verified_audited_and_located(cluster, loaded):
    assert loaded.add(cluster, 1)["repeated"]
    assert cluster.json("verify", loaded.job)["ok"]
    assert cluster.json("audit", loaded.job, "--input", loaded.source)["ok"]
    for position in 0, 7777, 14_999:
        origin, row = cluster.json("locate", loaded.job, position), loaded.table[position:][:1]
        assert origin["file"].endswith(f"part={row['part'][0]}/a.parquet")
        assert read([origin["file"]])[origin["record_in_file"] :][:1] == row.drop_columns("part")


def test_what_workers_would_have_to_do_is_refused(cluster, loaded, name):
    for method, what in ("GET", "shards/shard-00000.parquet"), ("POST", "export"):
        answer = cluster.request(method, f"/v1/jobs/{loaded.job}/{what}", {"path": "/none"})
        assert (answer.status, "eshuf get" in json.loads(answer.body)["error"]) == (400, True)
    assert "eshuf get" in cluster.fail("urls", loaded.job)
    assert "--in-place" in cluster.fail("dataset", "add", name, loaded.source, "--in-place")


def test_datasets_and_parts_must_agree_in_their_columns(cluster, name, tmp_path):
    tables = {"a": {"n": [1]}, "b": {"n": [2]}, "c": {"n": ["3"]}}
    for key, table in tables.items():
        cluster.run("dataset", "add", name + key, write(tmp_path / f"{key}.parquet", table))
    job = cluster.shuffle(name + "a", name + "b", "--seed", SEED)
    assert read([pa.BufferReader(cluster.run("cat", job))]) == shuffled(pa.table({"n": [1, 2]}))
    assert "column `n`" in cluster.fail("submit", name + "a", name + "c")
    cluster.run("dataset", "add", name, tmp_path / "a.parquet", "--part=0/2")
    assert "column `n`" in cluster.fail(
        "dataset", "add", name, tmp_path / "c.parquet", "--part=1/2"
    )


def test_datasets_and_parts_whose_schemas_unify_give_the_files_of_one_machine(
    cluster, name, tmp_path
):
    def kinds(*values):
        return pa.array(values).dictionary_encode()

    required = pa.schema([pa.field("n", pa.int64(), nullable=False), ("tags", pa.list_(pa.null()))])
    tables = [
        {},
        pa.table([[1], [[]]], schema=required).append_column("kind", kinds("b")),
        {"kind": [None], "tags": [None], "n": [None]},
        {"kind": kinds("a", "b"), "tags": [[{"by": "x", "at": 1}], None], "n": [3, 4]},
    ]
    files = [write(tmp_path / f"{k}.parquet", table) for k, table in enumerate(tables)]
    order = ["--seed", SEED, "--shards", 2]
    cluster.run("shuffle", *files, "-o", tmp_path / "alone", *order)
    for k, file in enumerate(files):
        cluster.run("dataset", "add", f"{name}-{k}", file)
        cluster.run("dataset", "add", name, file, f"--part={k}/4")
    expected = read(shards_in(tmp_path / "alone"))
    assert sorted(expected["n"].drop_null().to_pylist()) == [1, 3, 4]
    for folder, datasets in ("parts", name), ("datasets", f"{name}-*"):
        job = cluster.shuffle(datasets, *order)
        cluster.run("get", job, "-o", tmp_path / folder)
        assert files_of(tmp_path / folder) == files_of(tmp_path / "alone")
        assert cluster.json("audit", job, "--input", *files)["ok"]
        epoch = Client(cluster.url, cluster.token).job(job).wait()
        assert (epoch.schema, list(epoch)) == (expected.schema, expected.to_pylist())
    other = write(tmp_path / "other.parquet", {"n": [5], "tags": [["x"]], "kind": [None]})
    cluster.run("dataset", "add", f"{name}-4", other)
    assert "column `tags[]`" in cluster.fail("submit", f"{name}-*")


def test_splits_and_classes_that_differ_are_not_mixed(cluster, name, tmp_path):
    for split, names in ("train", ["neg", "pos"]), ("test", ["pos", "neg"]):
        source = write(tmp_path / f"in/{split}.parquet", labelled(names))
        cluster.run("dataset", "add", name + split, source)
    assert "(train, test)" in cluster.fail("dataset", "add", name, tmp_path / "in")
    assert "class names" in cluster.fail("submit", name + "train", name + "test")


def test_a_schema_may_be_large_but_has_a_limit(cluster, name, tmp_path):
    def with_metadata(size):
        table = pa.table({"n": [1]}, metadata={"notes": "x" * size})
        return write(tmp_path / "a.parquet", table)

    assert "schema and metadata" in cluster.fail("dataset", "add", name, with_metadata(200_000))
    source = with_metadata(190_000)
    cluster.run("dataset", "add", name, source)
    found = read([pa.BufferReader(cluster.run("cat", cluster.shuffle(name, "--seed", SEED)))])
    assert found.equals(read([source]), check_metadata=True)


def test_s3_is_an_input_and_an_output(cluster, loaded, name, tmp_path, request):
    minio = Minio(tmp_path)
    request.addfinalizer(minio.stop)
    bucket = Bucket(minio, "tables")
    for path in loaded.source.glob("*/*"):
        bucket.put(f"in/{path.relative_to(loaded.source)}", path.read_bytes())
    access = KEYS | {"AWS_ENDPOINT_URL": f"http://{minio.address}", "HOME": str(tmp_path)}
    way = {"env": cluster.environment | access | {"AWS_EC2_METADATA_DISABLED": "true"}}
    assert cluster.json("dataset", "add", name, bucket.url("in"), **way)["read_by"] == "client"
    cluster.run(
        "export", cluster.shuffle(name, "--seed", SEED, "--shards", 2), bucket.url("out"), **way
    )
    assert files_of(bucket.download("out/", tmp_path / "got")) == files_of(loaded.local)
    assert cluster.json("verify", bucket.url("out"), **way)["ok"]


def test_python_gives_typed_rows(loaded):
    for epoch in loaded.epochs:
        assert (epoch.digest, epoch.schema) == (loaded.epochs[0].digest, loaded.table.schema)
        rows = list(map(epoch.decode, epoch.records(7400, 7600)))
        assert rows == loaded.table[7400:7600].to_pylist()


@pytest.mark.parametrize(
    ("size", "ranks", "tail"), [(700, 3, "pad"), (6000, 1, "drop"), (14, 7, "short")]
)
def test_python_gives_batches_as_arrow_from_any_position(loaded, size, ranks, tail):
    begin = 14_901 if tail == "short" else 123
    padded = pa.concat_tables([loaded.table] * (2 if tail == "pad" else 1))
    for epoch in loaded.epochs:
        shares = [Batches(epoch, size, tail=tail, rank=rank, ranks=ranks) for rank in range(ranks)]
        steps = list(zip(*(share.read(begin) for share in shares), strict=True))
        assert len(steps) == shares[0].count(begin)
        assert pa.concat_tables(itertools.chain(*steps)) == padded[begin:][: len(steps) * size]
        assert len(pickle.dumps(steps[0][0])) < 20_000 + 2 * steps[0][0].nbytes


def test_a_loader_resumes_on_a_folder_from_the_state_of_a_cluster(loaded):
    pytest.importorskip("torch")
    from eshuf.torch import Bookmark, EpochDataset, EpochLoader

    first, second = (
        EpochLoader(EpochDataset(epoch, 1000, tail="drop"), num_workers=workers)
        for epoch, workers in zip(loaded.epochs, (2, 1), strict=True)
    )
    saved, resumed = Bookmark(), Bookmark()
    batches = list(itertools.islice(saved.follow(first), 4))
    resumed.load_state_dict(saved.state_dict())
    assert pa.concat_tables([*batches, *resumed.follow(second)]) == loaded.table


def test_python_reads_sparks_far_times_rightly(eshuf, tmp_path):
    row = {"at": datetime.datetime(9999, 12, 31)}
    table = pa.Table.from_pylist([row])
    source = write(tmp_path / "a.parquet", table, use_deprecated_int96_timestamps=True)
    eshuf.run("shuffle", source, "-o", tmp_path / "out", "--shards", 3)
    assert list(open_folder(tmp_path / "out")) == [row]


def test_a_damaged_folder_never_gives_python_a_wrong_row(eshuf, tmp_path):
    source = write(tmp_path / "a.parquet", {"n": range(50)})
    eshuf.run("shuffle", source, "-o", tmp_path / "out", "--seed", SEED)
    for path, harmless in (
        (tmp_path / "out/shard-00000.parquet", ()),
        (tmp_path / "out/_index", range(12, 24)),
    ):
        good = path.read_bytes()
        for at in set(range(len(good))) - set(harmless):
            path.write_bytes(good[:at] + bytes([good[at] ^ 4]) + good[at + 1 :])
            with pytest.raises((CorruptError, RefusedError)):
                list(open_folder(tmp_path / "out"))
        path.write_bytes(good)


def test_python_says_which_program_it_lacks(loaded, monkeypatch):
    for program, cause in ("/none/eshuf", "ESHUF_PROGRAM"), ("false", "ended with 1"):
        monkeypatch.setenv("ESHUF_PROGRAM", program)
        with pytest.raises(RefusedError, match=cause):
            list(loaded.epochs[0])


def test_signals_for_the_trainer_leave_its_decoder_running(loaded, monkeypatch):
    receive = parquet_cluster._Decoder._receive

    def signalled(decoder, size):
        for number in signal.SIGUSR1, signal.SIGTERM, signal.SIGINT, signal.SIGHUP:
            decoder._process.send_signal(number)
        return receive(decoder, size)

    monkeypatch.setattr(parquet_cluster._Decoder, "_receive", signalled)
    epoch = loaded.epochs[0]
    assert list(map(epoch.decode, epoch.records(0, 200))) == loaded.table[:200].to_pylist()


def test_a_dataset_keeps_only_the_columns_that_are_named(cluster, name, tmp_path):
    first = write(tmp_path / "a.parquet", {"url": ["u"], "text": ["a"], "id": [1]})
    second = write(tmp_path / "b.parquet", {"id": [2], "text": ["b"], "score": [0.5]})
    for part, path in enumerate([first, second]):
        cluster.run("dataset", "add", name, path, f"--part={part}/2", "--columns=id,text")
    job = cluster.shuffle(name, "--seed", SEED)
    cluster.run("get", job, "-o", tmp_path / "out")
    assert read(shards_in(tmp_path / "out")) == shuffled(
        pa.table({"id": [1, 2], "text": ["a", "b"]})
    )
    cluster.run("audit", job, "--input", first, second, "--columns=id,text")


def test_a_changed_run_and_its_recipe(cluster, name, tmp_path):
    table = of_every_type(500)
    write(tmp_path / name / "part=1/a.parquet", table)
    columns = f"--columns={table.column_names[-1]},part,n"

    def run(*words, **options):
        return cluster.run(*words, cwd=tmp_path, **options)

    run("dataset", "add", name, name, columns)
    first = cluster.shuffle(name, "--seed=1")
    run("shuffle", name, "-o", "first", "--seed=1", columns)
    flags, piped = ["--seed=1", "--epoch=1", "--exclude=-"], f"{name}:7".encode()
    job = run("submit", name, *flags, f"--after={first}:1", "--wait", input=piped).decode().strip()
    run("get", job, "-o", "got")
    run("shuffle", name, "-o", "alone", columns, *flags, "--after=first:1", input=piped)
    run("shuffle", "--recipe=/dev/stdin", "-o", "again", input=run("recipe", job))
    assert len(read(shards_in(tmp_path / "got"))) == 498
    assert (
        files_of(tmp_path / "got") == files_of(tmp_path / "alone") == files_of(tmp_path / "again")
    )


def test_the_same_columns_of_a_wider_table_are_the_same_records(cluster, name, tmp_path):
    table = pa.table({"id": range(1000), "text": [f"t{number}" for number in range(1000)]})
    write(tmp_path / "old.parquet", table)
    write(tmp_path / "new.parquet", table.append_column("score", table["id"]))
    write(tmp_path / "noted.parquet", table.replace_schema_metadata({"by": "us"}))
    add = ["dataset", "add", name, "--columns=id,text"]
    cluster.run(*add, tmp_path / "old.parquet")
    cluster.run(*add, tmp_path / "new.parquet")
    assert "already exists" in cluster.fail(*add, tmp_path / "noted.parquet")
