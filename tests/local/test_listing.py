"""No file of the inputs is passed over in silence, and none that holds no data is read."""

import os

import pytest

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


def test_files_that_are_only_alike_are_all_read(shuffle, tmp_path):
    for name in ("a.jsonl", "A.jsonl", "more/a.jsonl"):
        os.utime(write_records(tmp_path / "in" / name, rows("a")), (0, 0))
    os.link(write_records(tmp_path / "in/empty.jsonl", []), tmp_path / "in/void.jsonl")
    notes = write_records(tmp_path / "in/dataset_info.json", [b"{}"])
    os.link(notes, tmp_path / "in/more/dataset_info.json")
    assert shuffle("")["records"] == 30


@pytest.mark.parametrize("flags", [[], ["--format=lines"]])
def test_a_shells_glob_in_an_output_reads_only_its_shards(eshuf, shuffle, tmp_path, flags):
    source = write_records(tmp_path / "a.txt", rows("a"))
    eshuf.run("shuffle", source, "-o", tmp_path / "in", "--shards=2")
    result = eshuf.json("shuffle", *(tmp_path / "in").iterdir(), "-o", tmp_path / "out", *flags)
    assert (result["records"], result["files_left_out"]) == (10, 4)
    write_records(tmp_path / "in/other/manifest.json", rows("b"))
    write_records(tmp_path / "in/other/a.json", rows("c"))
    assert shuffle("other/a.json", "other/manifest.json")["records"] == 20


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
