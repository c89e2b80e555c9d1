"""No file of the inputs is passed over in silence, or read twice."""

import gzip
import os
import re
import shutil

import pytest
from test_formats import tar

from harness import new_name, write_records


def rows(label, count=10):
    return [b'{"%s": %d}\n' % (label.encode(), number) for number in range(count)]


@pytest.fixture
def shuffle(eshuf, tmp_path):
    def command(inputs):
        paths = [tmp_path / "in" / each for each in inputs]
        return ["shuffle", *paths, "-o", tmp_path / new_name(), "--seed=1"]

    def run(*inputs):
        return eshuf.json(*command(inputs))

    run.refusal = lambda *inputs: eshuf.fail(*command(inputs))
    return run


@pytest.mark.parametrize("link", ["w2", "w2/part.jsonl"])
@pytest.mark.parametrize("glob", ["", "*/part.jsonl", "*/*.jsonl", "**/part.jsonl", "**/*.jsonl"])
def test_a_glob_does_not_pass_over_a_dead_link(shuffle, tmp_path, link, glob):
    write_records(tmp_path / "in/w1/part.jsonl", rows("a"))
    (tmp_path / "in" / link).parent.mkdir(exist_ok=True)
    (tmp_path / "in" / link).symlink_to(tmp_path / "gone")
    assert f"{link}: a symbolic link to nothing" in shuffle.refusal(glob)


@pytest.mark.parametrize("glob", ["", "*/part.jsonl", "**/*.jsonl"])
def test_a_hidden_folder_is_counted(shuffle, tmp_path, glob):
    for folder in ("w1", "_w2"):
        write_records(tmp_path / "in" / folder / "part.jsonl", rows(folder))
    result = shuffle(glob)
    assert (result["records"], result["files_left_out"]) == (10, 1)


@pytest.mark.parametrize("make", [os.symlink, os.link])
def test_one_input_reaches_no_file_twice_by_a_link(shuffle, tmp_path, make):
    make(write_records(tmp_path / "in/v2.jsonl", rows("a")), tmp_path / "in/latest.jsonl")
    for path in ("", "*.jsonl"):
        assert "v2.jsonl are the same file" in shuffle.refusal(path)
    assert shuffle("v2.jsonl", "../in/v2.jsonl", "v2.jsonl")["records"] == 30
    assert shuffle("v2.jsonl", "latest.*")["records"] == 20


def test_one_input_reads_no_file_beside_its_compressed_copy(shuffle, tmp_path):
    write_records(tmp_path / "in/a.jsonl", rows("a"))
    write_records(tmp_path / "in/a.jsonl.gz", [gzip.compress(b"".join(rows("a")))])
    assert "a.jsonl.gz are copies of one file" in shuffle.refusal("")
    assert shuffle("*.gz", "*.jsonl")["records"] == 20


def test_files_that_are_only_alike_are_all_read(shuffle, tmp_path):
    for name in ("a.jsonl", "A.jsonl", "more/a.jsonl"):
        os.utime(write_records(tmp_path / "in" / name, rows("a")), (0, 0))
    os.link(write_records(tmp_path / "in/empty.jsonl", []), tmp_path / "in/void.jsonl")
    notes = write_records(tmp_path / "in/dataset_info.json", [b"{}"])
    os.link(notes, tmp_path / "in/more/dataset_info.json")
    assert shuffle("")["records"] == 30


def test_a_shells_glob_takes_in_no_earlier_output(eshuf, shuffle, tmp_path):
    data = write_records(tmp_path / "in/a.jsonl", rows("a"))
    eshuf.run("shuffle", data, "-o", tmp_path / "in/epoch-0")
    assert "is an earlier output" in shuffle.refusal("a.jsonl", "epoch-0")
    write_records(tmp_path / "in/new.jsonl", rows("b"))
    assert shuffle("new.jsonl", "epoch-0")["records"] == 20


@pytest.mark.parametrize("glob", ["*/*.jsonl", "**/*.jsonl", "*/"])
def test_a_shells_deeper_glob_takes_in_no_earlier_output(eshuf, shuffle, tmp_path, glob):
    data = write_records(tmp_path / "in/web/a.jsonl", rows("a"))
    write_records(tmp_path / "in/README.md", [b"# Data"])
    eshuf.run("shuffle", data, "-o", tmp_path / "in/epoch-0", "--shards=2")
    paths = [f"{path}{'/' * path.is_dir()}" for path in sorted((tmp_path / "in").glob(glob))]
    assert "is an earlier output" in eshuf.fail("shuffle", *paths, "-o", tmp_path / "in/epoch-1")
    assert shuffle("epoch-0", "web/a.jsonl")["records"] == 20
    assert shuffle("epoch-0/shard-00000.jsonl", "web/a.jsonl")["records"] == 15


@pytest.mark.parametrize(("glob", "quoted"), [("*", True), ("*", False), ("*/*.jsonl", False)])
@pytest.mark.parametrize("flags", [[], ["--holdout=0.5", "--holdout-by=position", "--seed=1"]])
@pytest.mark.parametrize("sizes", [[10], [10, 14]])
def test_a_glob_takes_in_no_epoch_beside_the_output_that_it_was_made_of(
    eshuf, tmp_path, glob, quoted, flags, sizes
):
    data = tmp_path / "data"

    def command(output, *flags):
        inputs = [data / glob] if quoted else sorted(data.glob(glob))
        return "shuffle", *inputs, "-o", output, *flags

    for size in sizes:
        source = write_records(tmp_path / "a.jsonl", rows(f"of {size}", size))
        eshuf.run("shuffle", source, "-o", data / f"base-{size}")
    first = eshuf.json(*command(data / "epoch-0", *flags))["records"]
    assert 0 < first < sum(sizes) if flags else first == sum(sizes)
    assert "seems to have been made of" in eshuf.fail(*command(data / "epoch-1", *flags))
    assert eshuf.json(*command(tmp_path / "elsewhere"))["records"] == sum(sizes) + first


@pytest.mark.parametrize(("glob", "quoted"), [("*", True), ("*", False), ("*/*.jsonl", False)])
def test_a_glob_takes_in_two_outputs_of_as_many_other_records(eshuf, tmp_path, glob, quoted):
    data = tmp_path / "data"
    for label in "ab":
        source = write_records(tmp_path / "a.jsonl", [*rows(label, 8), *rows("in both", 2)])
        eshuf.run("shuffle", source, "-o", data / label, "--shards=3")

    def inputs():
        return [data / glob] if quoted else sorted(data.glob(glob))

    assert eshuf.json("shuffle", *inputs(), "-o", data / "both")["records"] == 20
    assert "both/ seems to have been made of" in eshuf.fail("shuffle", *inputs(), "-o", data / "c")


def test_a_glob_takes_in_no_epoch_of_some_of_its_outputs(eshuf, tmp_path):
    def add_week(number, count):
        source = write_records(tmp_path / "a.jsonl", rows(f"week {number}", count))
        eshuf.run("shuffle", source, "-o", tmp_path / f"data/week{number}")

    def command(epoch):
        return "shuffle", tmp_path / "data/*", "-o", tmp_path / f"data/epoch-{epoch}"

    for number, count in enumerate([10, 12, 22, 5]):
        add_week(number, count)
    assert eshuf.json(*command(0))["records"] == 49
    add_week(4, 7)
    assert "epoch-0/ seems to have been made of" in eshuf.fail(*command(1))
    shutil.rmtree(tmp_path / "data/week2")
    assert "gone into one" in eshuf.fail(*command(1))


def test_an_output_and_its_subset_are_read_when_named_among_other_folders(eshuf, tmp_path):
    for name, count in ("web", 14), ("best", 10), ("other", 1):
        source = write_records(tmp_path / "a.jsonl", rows("a", count))
        eshuf.run("shuffle", source, "-o", tmp_path / name / "out")
    named = tmp_path / "web/out", tmp_path / "best/out"
    assert eshuf.json("shuffle", *named, "-o", tmp_path / "mix")["records"] == 24


def test_some_shards_of_outputs_in_other_folders_are_read(eshuf, tmp_path):
    for label in "ab":
        source = write_records(tmp_path / "a.jsonl", rows(label))
        eshuf.run("shuffle", source, "-o", tmp_path / label / "out", "--shards=2")
    firsts = sorted(tmp_path.glob("*/out/shard-00000*"))
    assert eshuf.json("shuffle", *firsts, "-o", tmp_path / "sample")["records"] == 10


@pytest.mark.parametrize("glob", ["**/*.jsonl", "*/*"])
def test_a_shells_glob_takes_in_no_epoch_from_the_folder_of_another_run(eshuf, tmp_path, glob):
    data = tmp_path / "data"
    eshuf.run("shuffle", write_records(tmp_path / "a.jsonl", rows("a")), "-o", data / "0/base")
    eshuf.run("shuffle", *sorted(data.glob(glob)), "-o", data / "run1/out")
    both = sorted(data.glob(glob))
    (data / "run2").mkdir()
    assert "been made of" in eshuf.fail("shuffle", *both, "-o", data / "run2/out")
    assert eshuf.json("shuffle", *both, "-o", tmp_path / "meant")["records"] == 20


@pytest.mark.parametrize(("glob", "quoted"), [("*", True), ("**/*.jsonl", False)])
def test_a_glob_takes_in_no_epoch_from_a_deeper_folder(eshuf, tmp_path, glob, quoted):
    data = tmp_path / "data"
    eshuf.run("shuffle", write_records(tmp_path / "a.jsonl", rows("a")), "-o", data / "base")

    def command(epoch):
        inputs = [data / glob] if quoted else sorted(data.glob(glob))
        return "shuffle", *inputs, "-o", data / "epochs" / epoch / ("out" if quoted else "")

    assert eshuf.json(*command("0"))["records"] == 10
    assert "been made of" in eshuf.fail(*command("1"))
    [epoch] = data.glob("epochs/**/manifest.json")
    meant = [data / "base/shard-*", epoch.with_name("shard-*"), tmp_path / "a.jsonl"]
    assert eshuf.json("shuffle", *meant, "-o", data / "epochs/all")["records"] == 30


@pytest.mark.parametrize("flags", [[], ["--format=lines"]])
def test_a_shells_glob_in_an_output_reads_only_its_shards(eshuf, shuffle, tmp_path, flags):
    source = write_records(tmp_path / "a.txt", rows("a"))
    eshuf.run("shuffle", source, "-o", tmp_path / "in", "--shards=2")
    result = eshuf.json("shuffle", *(tmp_path / "in").iterdir(), "-o", tmp_path / "out", *flags)
    assert (result["records"], result["files_left_out"]) == (10, 3)
    write_records(tmp_path / "in/other/manifest.json", rows("b"))
    write_records(tmp_path / "in/other/a.json", rows("c"))
    assert shuffle("other/a.json", "other/manifest.json")["records"] == 20


def test_an_epoch_of_samples_is_known_under_new_keys(eshuf, tmp_path):
    data, rekey = tmp_path / "data", "--format=webdataset:rekey"
    for label in "ab":
        samples = tar((f"{label}{n}.txt", row) for n, row in enumerate(rows(label)))
        eshuf.run("shuffle", write_records(tmp_path / "a.tar", [samples]), "-o", data / label)
    assert eshuf.json("shuffle", data / "*", "-o", data / "both", rekey)["records"] == 20
    assert "been made of" in eshuf.fail("shuffle", data / "*", "-o", data / "c", rekey)


def test_a_glob_of_some_shards_takes_in_no_epoch_of_their_output(eshuf, tmp_path):
    data, source = tmp_path / "data", write_records(tmp_path / "a.jsonl", rows("a", 99))
    for seed in "12":
        eshuf.run("shuffle", source, "-o", data / seed, "--shards=2", "--seed", seed)
    assert "been made of" in eshuf.fail("shuffle", data / "*/shard-00000.*", "-o", data / "c")


def test_the_refusal_of_an_output_beside_a_source_says_how_to_read_both(eshuf, tmp_path):
    data = tmp_path / "data"
    write_records(data / "code/a.jsonl", rows("a"))
    eshuf.run("shuffle", write_records(tmp_path / "b.jsonl", rows("b")), "-o", data / "web")
    said = eshuf.fail("shuffle", data / "code", data / "web", "-o", tmp_path / "out")
    advised = re.search("To read both, .*'(.*)'", said)[1]
    assert eshuf.json("shuffle", data / "code", advised, "-o", tmp_path / "out")["records"] == 20


def test_a_shells_glob_reaches_no_file_twice(shuffle, tmp_path):
    write_records(tmp_path / "in/v2/a.jsonl", rows("a"))
    (tmp_path / "in/latest").symlink_to("v2")
    assert "are the same file" in shuffle.refusal("latest", "v2")
    write_records(tmp_path / "in/v2/a.jsonl.gz", [gzip.compress(b"".join(rows("a")))])
    assert "copies of one file" in shuffle.refusal("v2/a.jsonl", "v2/a.jsonl.gz")


@pytest.mark.parametrize(
    ("names", "size"),
    [(["xaa", "xab"], 4096), (["xaa", "xab", "xac"], 3333), (["a.00.txt", "a.01.txt"], 5000)],
)
def test_text_that_was_split_by_size_is_refused(shuffle, tmp_path, names, size):
    text = b"".join(b"line %08d\n" % number for number in range(len(names) * size // 14))
    for number, name in enumerate(names):
        write_records(tmp_path / "in" / name, [text[number * size : (number + 1) * size]])
    assert f"goes on in {tmp_path}/in/{names[1]}" in shuffle.refusal("")


def test_numbered_files_without_a_last_lf_are_whole(shuffle, tmp_path):
    for number, size in enumerate([1000, 700, 900]):
        write_records(tmp_path / f"in/doc{number:02}.txt", [b"x" * size])
    for name in ("xaa", "xab", "xac"):
        write_records(tmp_path / "in" / name, [b"y" * 999 + b"\n"])
    assert shuffle("")["records"] == 6


@pytest.mark.parametrize("below", ["/web/a.jsonl", "/web"])
def test_a_shells_deeper_glob_reaches_no_file_twice(shuffle, tmp_path, below):
    for version in ("v1", "v2"):
        write_records(tmp_path / "in" / version / "web/a.jsonl", rows(version))
    (tmp_path / "in/latest").symlink_to("v2")
    assert "are the same file" in shuffle.refusal(*(top + below for top in ("latest", "v1", "v2")))
    assert shuffle("latest" + below, "v1" + below)["records"] == 20


def test_a_shells_deeper_glob_takes_in_no_compressed_copy(shuffle, tmp_path):
    for name in ("v1/a.jsonl", "v2/a.jsonl"):
        write_records(tmp_path / "in" / name, rows(name))
    write_records(tmp_path / "in/v2/a.jsonl.gz", [gzip.compress(b"".join(rows("v2/a.jsonl")))])
    assert "copies of one file" in shuffle.refusal("v1/a.jsonl", "v2/a.jsonl", "v2/a.jsonl.gz")


def test_a_shells_double_star_reads_no_folder_beside_its_files(shuffle, tmp_path):
    for name in ("web/a.jsonl", "web/b.jsonl"):
        write_records(tmp_path / "in" / name, rows(name))
    assert "each file in it" in shuffle.refusal("web", "web/a.jsonl", "web/b.jsonl")
    assert shuffle("**")["records"] == 20
    assert shuffle("web", "web/a.jsonl")["records"] == 30


def test_a_shells_glob_of_folders_reads_no_folder_beside_those_in_it(shuffle, tmp_path):
    for name in ("web/a.jsonl", "web/en/a.jsonl", "web/de/2020/a.jsonl"):
        write_records(tmp_path / "in" / name, rows(name))
    assert "each folder in it" in shuffle.refusal("web", "web/de", "web/en")
    assert shuffle("web", "web/en")["records"] == 40
    assert shuffle("web", "web")["records"] == 60


@pytest.mark.parametrize("glob", ["day=1/*", "*/*", "**/part-*"])
def test_a_shells_glob_reads_no_leftovers_of_spark(shuffle, tmp_path, glob):
    for name in ("part-0", "_temporary/0/task_1/part-0", "_committed_1", "_SUCCESS"):
        write_records(tmp_path / "in/day=1" / name, rows("a"))
    paths = sorted((tmp_path / "in").glob(glob))
    result = shuffle(*paths)
    assert (result["records"], result["files_left_out"]) == (10, len(paths) - 1)
    assert shuffle("day=1/_temporary")["records"] == 10


@pytest.mark.parametrize("above", ["_temporary", "_spark_metadata"])
def test_a_folder_that_only_has_the_name_of_sparks_hides_no_input(shuffle, tmp_path, above):
    for folder in f"{above}/me/web", "books":
        write_records(tmp_path / "in" / folder / "a.jsonl", rows(folder))
    assert shuffle(f"{above}/me/web", "books")["records"] == 20


@pytest.mark.parametrize("data_is_output", [False, True])
def test_a_second_input_hides_no_shells_glob(eshuf, tmp_path, data_is_output):
    raw, more = tmp_path / "raw", write_records(tmp_path / "more/b.jsonl", rows("b"))
    source = write_records((tmp_path if data_is_output else raw) / "a.jsonl", rows("a", 7))
    if data_is_output:
        eshuf.run("shuffle", source, "-o", raw / "base")
    assert eshuf.json("shuffle", *raw.iterdir(), more, "-o", raw / "epoch-0")["records"] == 17
    assert "output" in eshuf.fail("shuffle", *raw.iterdir(), more, "-o", raw / "epoch-1")


def test_inputs_with_a_weight_each_are_no_shells_glob(eshuf, tmp_path):
    data = tmp_path / "data"
    write_records(data / "code/a.jsonl", rows("a"))
    (data / "latest").symlink_to("code")
    eshuf.run("shuffle", write_records(tmp_path / "b.jsonl", rows("b")), "-o", data / "web")
    inputs = sorted(data.iterdir())
    command = ["shuffle", *inputs, "-o", tmp_path / "out"]
    assert "earlier output" in eshuf.fail(*command, "--repeat=2")
    assert eshuf.json(*command, "--repeat=1,2,3")["records"] == 60
    assert eshuf.json("audit", tmp_path / "out", "--input", *inputs)["ok"]
