"""Inputs that would mix a training split with another are refused, in any format."""

import re

import pytest

from harness import write_records

MIXED = [
    ("train.tsv", "test.tsv"),
    ("Training.txt", "Dev_0.txt"),
    ("wiki.train.raw", "wiki.valid.raw"),
    ("qa-train2017.csv", "qa-val2017.csv"),
    ("digits_train.txt.gz", "digits_evaluation.txt.gz"),
    ("en/partial-train/0.txt", "en/partial-test/0.txt"),
    ("train/0.txt", "eval.txt"),
    ("train-data/train.txt", "train-data/testing.txt"),
    ("dev-talk-train.txt", "dev-talk-test.txt"),
    ("split=train/0.txt", "split=validation/0.txt"),
    ("data/train-00000-of-00001-3f2a.txt", "data/unlabelled-00000-of-00001-77b1.txt"),
]
OF_ONE_SPLIT = [
    ("train-0.txt", "training-1.txt", "testimony.txt", "devices/0.txt", "interval.txt"),
    ("train/0.txt", "train/unit_test.txt"),
    ("train-dev-0.txt", "train-dev-1.txt"),
    ("validation.txt", "test.txt"),
    ("data/en-00000-of-00001.txt", "data/fr-00000-of-00001.txt"),
]


@pytest.fixture
def folder(tmp_path):
    def make(names):
        for name in names:
            write_records(tmp_path / "test" / name, [b"text\n", b"more\n"])
        return tmp_path / "test"

    return make


@pytest.mark.parametrize("names", MIXED, ids=lambda names: names[1])
def test_a_folder_of_several_splits_is_refused_with_both_ways_on(eshuf, folder, tmp_path, names):
    said = eshuf.fail("shuffle", folder(names), "-o", tmp_path / "out")
    assert "several splits" in said
    one_split = re.search("'(.*?)'", said)[1]
    assert eshuf.json("shuffle", one_split, "-o", tmp_path / "one")["files"] == 1
    files = [folder(names) / name for name in names]
    assert "--several-sets" in eshuf.fail("shuffle", *files, "-o", tmp_path / "out")
    assert eshuf.json("shuffle", *files, "-o", tmp_path / "out", "--several-sets")["files"] == 2


def test_another_input_does_not_hide_the_splits_of_a_folder(eshuf, folder, tmp_path):
    top = folder(["test/train/a.txt", "test/test/b.txt", "other/c.txt"])
    said = eshuf.fail("shuffle", top / "test", top / "other", "-o", tmp_path / "out")
    assert "several splits (train, test)" in said


@pytest.mark.parametrize("names", OF_ONE_SPLIT, ids=lambda names: names[1])
def test_a_folder_without_training_beside_another_split_is_read(eshuf, folder, tmp_path, names):
    assert eshuf.json("shuffle", folder(names), "-o", tmp_path / "out")["files"] == len(names)


def test_a_cluster_takes_splits_only_if_it_is_told_to(cluster, folder, name):
    both = folder(MIXED[0])
    assert "(train, test)" in cluster.fail("dataset", "add", name, both, "--format=lines")
    added = cluster.json("dataset", "add", name, both, "--format=lines", "--several-sets")
    assert added["files"] == 2
