"""Hugging Face's `datasets.load_dataset` reads a folder of output as it is."""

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


@pytest.mark.parametrize(
    ("name", "flags", "header", "row", "values"),
    [
        ("a.jsonl", [], b"", b'{"n": %d}\n', lambda n: [n]),
        ("a.jsonl", ["--compress=zstd"], b"", b'{"n": %d}\n', lambda n: [n]),
        ("a.txt", [], b"", b"line %d\n", lambda n: [f"line {n}"]),
        ("a.csv", [], b"sep=;\nn;text\n", b'%d;"a;\nb"\n', lambda n: [n, "a;\nb"]),
        ("a.csv", ["--format=csv:backslash,noheader"], b"", b'%d,"a\\""\n', lambda n: [n, 'a"']),
        ("a.tsv", [], b"", b'%d\t"a\n', lambda n: [n, '"a']),
        ("a.tsv", ["--format=tsv"], b"n\ttext\n", b"%d\ta,b\n", lambda n: [n, "a,b"]),
    ],
)
def test_load_dataset_gives_the_records_in_order(
    eshuf, datasets, tmp_path, name, flags, header, row, values
):
    path = write_records(tmp_path / name, [header, *(row % n for n in NUMBERS)])
    eshuf.run("shuffle", path, "-o", tmp_path / "out", "--seed=1", "--shards=3", *flags)
    loaded = datasets.load_dataset(str(tmp_path / "out"), cache_dir=tmp_path / "cache")
    expected = [values(n) for n in reference.shuffle(NUMBERS, "1")]
    assert [list(record.values()) for record in loaded["train"]] == expected


def test_folders_of_one_name_are_different_datasets(eshuf, datasets, tmp_path):
    path = write_records(tmp_path / "a.txt", [b"%d\n" % n for n in NUMBERS])
    for seed in "12":
        out = tmp_path / seed / "out"
        eshuf.run("shuffle", path, "-o", out, "--seed", seed)
        loaded = datasets.load_dataset(str(out), split="train", cache_dir=tmp_path / "cache")
        assert [int(row["text"]) for row in loaded] == reference.shuffle(NUMBERS, seed)


@pytest.mark.parametrize("streaming", [False, True])
def test_shards_may_be_empty(eshuf, datasets, tmp_path, streaming):
    path = write_records(tmp_path / "a.jsonl", [b'{"n": %d}\n' % n for n in NUMBERS])
    eshuf.run("shuffle", path, "-o", tmp_path / "out", "--seed=1", "--shards=9")
    loaded = datasets.load_dataset(
        str(tmp_path / "out"), split="train", streaming=streaming, cache_dir=tmp_path / "cache"
    )
    assert [row["n"] for row in loaded] == reference.shuffle(NUMBERS, "1")


def test_backslashes_outside_quotes_are_never_dropped(eshuf, datasets, tmp_path):
    def load(name, *rows):
        path = write_records(tmp_path / f"{name}.csv", [b"id,text\n", *rows])
        eshuf.run("shuffle", path, "-o", tmp_path / name, "--format=csv:backslash", "--shards=2")
        return datasets.load_dataset(str(tmp_path / name), cache_dir=tmp_path / "cache")["train"]

    bare = [b"1,\\frac\n", b'2,5" in C:\\\n']
    assert sorted(row["text"] for row in load("bare", *bare)) == ['5" in C:\\', "\\frac"]
    with pytest.raises(FileNotFoundError, match="would drop the backslashes"):
        load("both", *bare, b'3,"a \\"b\\""\n')


@pytest.mark.xfail(strict=True, reason="`datasets` unescapes everywhere or nowhere")
def test_backslashes_may_be_both_within_and_outside_quotes(eshuf, datasets, tmp_path):
    path = write_records(tmp_path / "a.csv", [b'id,text\n1,\\frac\n2,"a \\"b"\n'])
    eshuf.run("shuffle", path, "-o", tmp_path / "out", "--format=csv:backslash")
    loaded = datasets.load_dataset(str(tmp_path / "out"), cache_dir=tmp_path / "cache")
    assert sorted(row["text"] for row in loaded["train"]) == ["\\frac", 'a "b']


@pytest.mark.xfail(reason="`datasets` cannot read these, and no card can tell it how", strict=True)
@pytest.mark.parametrize(
    ("names", "flags"),
    [(["0.txt", "1.txt"], ["--compress=zstd"]), (["0.txt", "1.txt", "1.cls"], [])],
    ids=["compressed", "samples that differ"],
)
def test_any_webdataset_folder_loads(eshuf, datasets, tmp_path, names, flags):
    with tarfile.open(tmp_path / "a.tar", "w") as archive:
        for name in names:
            archive.add(write_records(tmp_path / name, [b"1"]), name)
    eshuf.run("shuffle", tmp_path / "a.tar", "-o", tmp_path / "out", *flags)
    loaded = datasets.load_dataset(str(tmp_path / "out"), cache_dir=tmp_path / "cache")
    assert sorted(row["__key__"] for row in loaded["train"]) == ["0", "1"]
