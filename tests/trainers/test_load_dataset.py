"""Hugging Face's `datasets.load_dataset` reads a folder of output rightly, or raises."""

import tarfile

import pytest

import reference
from harness import write_records

NUMBERS = range(6)


@pytest.fixture
def datasets(monkeypatch, tmp_path):
    for variable in ("HF_HUB_OFFLINE", "HF_DATASETS_OFFLINE", "HF_HUB_DISABLE_TELEMETRY"):
        monkeypatch.setenv(variable, "1")
    monkeypatch.setenv("HF_UPDATE_DOWNLOAD_COUNTS", "0")
    monkeypatch.setenv("HF_HOME", str(tmp_path / "cache"))
    return pytest.importorskip("datasets")


def refuses(datasets, folder, streaming=False):
    with pytest.raises(FileNotFoundError, match=r"would guess the types.*open_folder"):
        datasets.load_dataset(str(folder), streaming=streaming, cache_dir=folder.parent / "cache")


@pytest.mark.parametrize("flags", [[], ["--compress=zstd"]])
def test_load_dataset_gives_lines_of_text_in_order(eshuf, datasets, tmp_path, flags):
    path = write_records(tmp_path / "a.txt", [b"%05d\n" % n for n in NUMBERS])
    eshuf.run("shuffle", path, "-o", tmp_path / "out", "--seed=1", "--shards=3", *flags)
    loaded = datasets.load_dataset(str(tmp_path / "out"), cache_dir=tmp_path / "cache")
    assert list(loaded["train"]["text"]) == [f"{n:05}" for n in reference.shuffle(NUMBERS, "1")]


@pytest.mark.parametrize(
    ("name", "flags", "header", "row", "text"),
    [
        ("a.jsonl", [], b"", b'{"n": "%05d", "text": "a"}\n', "a"),
        ("a.jsonl", ["--compress=zstd"], b"", b'{"n": "%05d"}\n', None),
        ("a.csv", [], b"sep=;\nn;text\n", b'%05d;"a;\nb"\n', "a;\nb"),
        ("a.tsv", [], b"", b'%05d\t"a\n', '"a'),
        ("a.tsv", ["--format=tsv"], b"n\ttext\n", b"%05d\ta,b\n", "a,b"),
        ("a.csv", [], b"n,text\n", b"%05d,NA\n", "NA"),
        ("a.csv", ["--format=csv:noheader"], b"", b"%05d,\n", ""),
    ],
)
def test_records_without_types_are_read_only_with_the_callers(
    eshuf, datasets, tmp_path, name, flags, header, row, text
):
    path = write_records(tmp_path / name, [header, *(row % n for n in NUMBERS)])
    names = ["n", "text"] if header or name == "a.jsonl" else ["0", "1"]
    more = {} if header or name == "a.jsonl" else {"names": names}
    features = datasets.Features(dict.fromkeys(names, datasets.Value("string")))
    for seed in "12":
        out = tmp_path / seed / "out"
        eshuf.run("shuffle", path, "-o", out, "--seed", seed, "--shards=3", *flags)
        refuses(datasets, out)
        refuses(datasets, out, streaming=True)
        loaded = datasets.load_dataset(
            str(out), data_files="shard-*", features=features, cache_dir=tmp_path / "cache", **more
        )
        expected = [[f"{n:05}", text] for n in reference.shuffle(NUMBERS, seed)]
        assert [list(record.values()) for record in loaded["train"]] == expected


def test_the_card_advises_nothing_that_changes_values(eshuf, tmp_path):
    """Even with `features`, datasets first takes this text for a time, and then prints that."""
    path = write_records(tmp_path / "a.jsonl", [b'{"day": "2020-01-05"}\n'])
    eshuf.run("shuffle", path, "-o", tmp_path / "out")
    assert "features" not in (tmp_path / "out" / ".huggingface.yaml").read_text()


@pytest.mark.parametrize("lone_cr", [True, False])
def test_no_line_is_cut_at_a_lone_cr(cluster, name, datasets, tmp_path, lone_cr):
    lines = [b"%d\r\n" % n for n in NUMBERS] + [b"one\rtwo\n"] * lone_cr
    path = write_records(tmp_path / "a.txt", lines)
    folders = [tmp_path / way for way in ("shuffled", "got", "exported", "mended")]
    cluster.run("shuffle", path, "-o", folders[0], "--seed=1", "--shards=3")
    cluster.run("dataset", "add", name, path)
    job = cluster.shuffle(name, "--seed=1", "--shards=3")
    cluster.run("get", job, "-o", folders[1])
    for folder in folders[2:]:
        cluster.run("export", job, folder)
    (folders[3] / ".huggingface.yaml").unlink()
    cluster.run("export", job, folders[3])
    contents = [{file.name: file.read_bytes() for file in each.iterdir()} for each in folders]
    assert contents == contents[:1] * 4
    if lone_cr:
        with pytest.raises(FileNotFoundError, match="at a CR"):
            datasets.load_dataset(str(folders[0]), cache_dir=tmp_path / "cache")
    else:
        loaded = datasets.load_dataset(str(folders[0]), cache_dir=tmp_path / "cache")
        assert len(loaded["train"]) == len(lines)


def test_folders_of_one_name_are_different_datasets(eshuf, datasets, tmp_path):
    path = write_records(tmp_path / "a.txt", [b"%d\n" % n for n in NUMBERS])
    for seed in "12":
        out = tmp_path / seed / "out"
        eshuf.run("shuffle", path, "-o", out, "--seed", seed)
        loaded = datasets.load_dataset(str(out), split="train", cache_dir=tmp_path / "cache")
        assert [int(row["text"]) for row in loaded] == reference.shuffle(NUMBERS, seed)


@pytest.mark.parametrize("streaming", [False, True])
def test_shards_may_be_empty(eshuf, datasets, tmp_path, streaming):
    path = write_records(tmp_path / "a.txt", [b"%d\n" % n for n in NUMBERS])
    eshuf.run("shuffle", path, "-o", tmp_path / "out", "--seed=1", "--shards=9")
    loaded = datasets.load_dataset(
        str(tmp_path / "out"), split="train", streaming=streaming, cache_dir=tmp_path / "cache"
    )
    assert [int(row["text"]) for row in loaded] == reference.shuffle(NUMBERS, "1")


def test_columns_without_a_header_need_names(eshuf, datasets, tmp_path):
    path = write_records(tmp_path / "a.csv", [b"00007,a\n"])
    eshuf.run("shuffle", path, "-o", tmp_path / "out", "--format=csv:noheader")
    features = datasets.Features(dict.fromkeys("01", datasets.Value("string")))
    given = {"data_files": "shard-*", "features": features, "cache_dir": tmp_path / "cache"}
    with pytest.raises(datasets.exceptions.DatasetGenerationError):
        datasets.load_dataset(str(tmp_path / "out"), **given)
    loaded = datasets.load_dataset(str(tmp_path / "out"), names=["0", "1"], **given)
    assert list(loaded["train"]) == [{"0": "00007", "1": "a"}]


def test_backslashes_are_never_dropped_unasked(eshuf, datasets, tmp_path):
    path = write_records(tmp_path / "a.csv", [b'id,text\n1,"a \\"b"\n'])
    eshuf.run("shuffle", path, "-o", tmp_path / "out", "--format=csv:backslash")
    refuses(datasets, tmp_path / "out")
    given = {"data_files": "shard-*", "cache_dir": tmp_path / "cache"}
    with pytest.raises(datasets.exceptions.DatasetGenerationError):
        datasets.load_dataset(str(tmp_path / "out"), **given)
    loaded = datasets.load_dataset(str(tmp_path / "out"), escapechar="\\", **given)
    assert list(loaded["train"]["text"]) == ['a "b']


def test_a_member_that_the_first_samples_lack_is_not_dropped(eshuf, datasets, tmp_path):
    with tarfile.open(tmp_path / "a.tar", "w") as archive:
        for name in [*(f"{n}.txt" for n in NUMBERS), "5.cls"]:
            archive.add(write_records(tmp_path / name, [b"1"]), name)
    eshuf.run("shuffle", tmp_path / "a.tar", "-o", tmp_path / "out", "--seed=1")
    refuses(datasets, tmp_path / "out")
    features = datasets.Features({"txt": datasets.Value("string"), "cls": datasets.Value("int64")})
    loaded = datasets.load_dataset(
        str(tmp_path / "out"), data_files="shard-*", features=features, cache_dir=tmp_path / "cache"
    )
    expected = [1 if n == 5 else None for n in reference.shuffle(NUMBERS, "1")]
    assert list(loaded["train"]["cls"]) == expected
