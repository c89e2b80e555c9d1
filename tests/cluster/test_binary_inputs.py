"""Token streams, and the folders that img2dataset and TensorFlow Datasets write. Each case runs on
one machine and through a cluster."""

import gzip
import io
import pickle
import random
import struct
import tarfile
import zipfile
import zlib

import pytest
from format_files import joined, samples, tar, tfrecord
from routes import SEED, Route, in_order
from token_files import llmc

import reference
from harness import write_records


@pytest.fixture(params=["one machine", "cluster"])
def route(request, cluster, name, tmp_path):
    return Route(cluster, name, tmp_path, request.param == "cluster")


def rows(stream, size):
    return [stream[at : at + size] for at in range(0, len(stream) - size + 1, size)]


@pytest.mark.parametrize("width", [2, 4])
def test_an_llmc_header_is_no_row(route, width):
    streams = [random.Random(n).randbytes(2048 * count) for n, count in enumerate([7000, 3])]
    files = {"0.bin": llmc(streams[0], width), "1.bin.gz": gzip.compress(llmc(streams[1], width))}
    assert route.shard(files, "--format=fixed:2048") == in_order(rows(b"".join(streams), 2048))
    assert route.result["headers_skipped"] == 2


@pytest.mark.parametrize(
    ("content", "row_bytes", "cause"),
    [
        (llmc(bytes(400), announced=300), 8, "announces 300 tokens"),
        (llmc(bytes(400)) * 2, 8, "announces 200 tokens"),
        (llmc(bytes(400))[:600], 8, "within its llm.c header"),
        (llmc(bytes(400), 4), 10, "would tear"),
    ],
    ids=["cut short", "joined", "half a header", "torn tokens"],
)
def test_a_file_that_contradicts_its_llmc_header_is_refused(route, content, row_bytes, cause):
    assert cause in route.refusal({"a.bin": content}, f"--format=fixed:{row_bytes}:drop-remainder")


def test_a_remainder_is_dropped_on_request_and_counted(route):
    streams = [random.Random(n).randbytes(n) for n in (15_000_002, 10, 4096, 10_000)]
    files = {"0.bin": llmc(streams[0]), "1.bin": streams[1], "2.bin": streams[2]}
    files["3.bin.gz"] = gzip.compress(streams[3])
    assert "--format fixed:2048:drop-remainder" in route.refusal(files, "--format=fixed:2048")
    shard = route.shard(files, "--format=fixed:2048:drop-remainder")
    assert shard == in_order(joined(rows(stream, 2048) for stream in streams))
    assert route.result["remainder_bytes_skipped"] == sum(len(each) % 2048 for each in streams)
    assert route.result["format"] == "fixed:2048"


def test_img2datasets_notes_are_left_out_and_counted(route):
    expected = [(f"{n:09}", {"jpg": b"%d" % n, "txt": b"words"}) for n in range(6)]
    files = {}
    for number, some in enumerate([expected[:3], expected[3:]]):
        members = [(f"{key}.{end}", data) for key, fields in some for end, data in fields.items()]
        files[f"{number:05}.tar"] = tar(members)
        files[f"{number:05}.parquet"] = b"PAR1....PAR1"
        files[f"{number:05}_stats.json"] = b'{\n    "count": 3\n}'
    assert samples(route.shard(files)) == reference.shuffle(expected, SEED)
    assert route.result["files_left_out"] == 4


def test_parquet_without_a_tar_of_its_name_is_not_left_out(route):
    files = {"a.tar": tar([("0.a", b"")]), "b.parquet": b"PAR1"}
    assert "parquet" in route.refusal(files).lower()


def test_a_files_number_may_follow_its_extension(route):
    records = [tfrecord(b"%d" % n) for n in range(9)]
    files = {
        "x.tfrecord-00000-of-00003": b"".join(records[:3]),
        "x.tfrecord-00001-of-00003.gz": gzip.compress(b"".join(records[3:6])),
        "x.tfrecord.gz-00002-of-00003": gzip.compress(b"".join(records[6:])),
    }
    assert route.shard(files) == in_order(records)


@pytest.mark.parametrize("name_of_format", ["webdataset", "webdataset:rekey"])
def test_a_tar_whose_samples_lie_apart_is_refused_with_advice_to_sort(route, name_of_format):
    content = tar([("0.a", b"w"), ("1.a", b"x"), ("1.b", b"z"), ("0.b", b"y")])
    message = route.refusal({"a.tar": content}, f"--format={name_of_format}")
    assert all(words in message for words in ("`0`", "--sort=name"))
    assert "rekey" not in message


def test_new_keys_still_mend_a_key_that_is_repeated_within_a_tar(route):
    content = tar([(f"{key}.{end}", b"x") for key in "010" for end in "ab"])
    assert "webdataset:rekey" in route.refusal({"a.tar": content})
    found = samples(route.shard({"a.tar": content}, "--format=webdataset:rekey"))
    assert [fields for _, fields in found] == [{"a": b"x", "b": b"x"}] * 3


TOKENS = struct.pack("<2048H", *range(1000, 3048))


def zipped(content):
    file = io.BytesIO()
    with zipfile.ZipFile(file, "w") as archive:
        archive.writestr("tokens", content)
    return file.getvalue()


@pytest.mark.parametrize(
    ("files", "cause"),
    [
        ({"0.ds": TOKENS, "0.ds.index": bytes(64)}, "0.ds.index is an index"),
        ({"0.bin": TOKENS, "0.idx": b"MMIDIDX\0" + bytes(56)}, "0.idx is an index"),
        ({"0.npy": TOKENS, "0.csv.gz": gzip.compress(b"0,100,a\n" * 9)}, "0.csv.gz is an index"),
        ({"0.bin": TOKENS, "README.md": b"# Tokens\n" * 9}, "README.md is an index or a note"),
        ({"0.bin": b"LITPKDS" + struct.pack("<QBQ", 1, 8, 2048) + TOKENS}, "Lit-GPT"),
        ({"0.bin": zipped(TOKENS)}, "zip archive"),
        ({"0.bin": b"\x04\x22\x4d\x18" + TOKENS}, "LZ4"),
        ({"0.pkl": pickle.dumps(TOKENS * 99)}, "pickle"),
        ({"0.bin.zz": zlib.compress(TOKENS)}, "zlib"),
        ({"0.bin.gz.gz": gzip.compress(gzip.compress(TOKENS))}, "compressed twice"),
        ({"0.bin": llmc(TOKENS), "1.bin.gz": gzip.compress(llmc(TOKENS, 4))}, "tokens of 4 bytes"),
    ],
)
def test_only_tokens_become_rows_of_tokens(route, files, cause):
    assert cause in route.refusal(files, "--format=fixed:32:drop-remainder")


def test_datasets_with_tokens_of_two_widths_are_not_mixed(cluster, name, tmp_path):
    for suffix, content in ("a", TOKENS), ("b", llmc(TOKENS)), ("c", llmc(TOKENS, 4)):
        path = write_records(tmp_path / f"{suffix}.bin", [content])
        cluster.run("dataset", "add", name + suffix, path, "--format=fixed:32")
    cluster.shuffle(f"{name}[ab]", "--seed", SEED)
    assert "2 and 4 bytes" in cluster.fail("submit", f"{name}[abc]")


REKEY = "--format=webdataset:rekey"
PICTURES = [(f"{number:03}.jpg", b"picture %d" % number) for number in range(50)]
LABELS = [(f"{number:03}.cls", b"%d" % number) for number in range(50)]
PAIRS = joined(zip(PICTURES, LABELS, strict=True))


@pytest.mark.parametrize(
    ("first", "second"),
    [(PICTURES, LABELS), (PICTURES, [*LABELS[9:], *LABELS[:9]]), (PAIRS[:51], PAIRS[51:])],
    ids=["by kind", "in another order", "by size"],
)
def test_new_keys_tear_no_sample_that_spans_two_tars(route, first, second):
    assert "lie apart, in" in route.refusal({"0.tar": tar(first), "1.tar": tar(second)}, REKEY)


@pytest.mark.parametrize("others", [["x.jpg", "x.cls"], ["x.jpg"]], ids=["pairs", "pictures"])
def test_new_keys_overlook_no_stray_member(route, others):
    second = [*((name, b"x") for name in others), LABELS[20], ("y.jpg", b"y")]
    assert "lie apart, in" in route.refusal({"0.tar": tar(PICTURES), "1.tar": tar(second)}, REKEY)


def test_new_keys_overlook_no_stray_member_of_another_part(cluster, name, tmp_path):
    first = write_records(tmp_path / "0.tar", [tar(PICTURES)])
    second = write_records(tmp_path / "1.tar", [tar([("x.jpg", b"x"), LABELS[20]])])
    cluster.run("dataset", "add", name, first, REKEY, "--part=0/2")
    assert "lie apart, in" in cluster.fail("dataset", "add", name, second, REKEY, "--part=1/2")


def test_new_keys_take_pictures_of_two_kinds(route):
    def pictures(first_png):
        return tar((f"{n:03}.{'png' if n % 6 == first_png else 'jpg'}", b"x") for n in range(50))

    found = samples(route.shard({f"{n}.tar": pictures(n) for n in range(6)}, REKEY))
    assert len(found) == 300


def test_tars_of_one_name_keep_the_new_keys_of_0_2_0(route):
    files = {f"{week}/0.tar": tar([("0.txt", week.encode())]) for week in "ab"}
    assert {fields["txt"]: key for key, fields in samples(route.shard(files, REKEY))} == {
        b"a": "ca151fb2f69b7c88cbe05a292f365057",
        b"b": "c8c30fd7b2cb216fee0bb9faf32e00fc",
    }


def two_weeks(folder, names):
    weeks = [folder / "w1", folder / "w2"]
    for week, name in zip(weeks, names, strict=True):
        write_records(week / name, [tar((key, week.name.encode()) for key, _ in PAIRS)])
    return weeks


def test_new_keys_are_the_same_in_one_command_and_in_two_datasets(cluster, name, tmp_path):
    weeks = two_weeks(tmp_path, ["0.tar", "1.tar"])
    for week in weeks:
        cluster.run("dataset", "add", name + week.name, week, REKEY)
    job = cluster.shuffle(f"{name}w?", "--seed", SEED)
    cluster.run("shuffle", *weeks, "-o", tmp_path / "out", "--seed", SEED, REKEY)
    assert cluster.run("manifest", job) == (tmp_path / "out/_manifest.json").read_bytes()


def test_sources_with_tars_of_one_name_get_no_other_keys_than_as_datasets(cluster, name, tmp_path):
    weeks = two_weeks(tmp_path, ["0.tar", "0.tar"])
    output = ["-o", tmp_path / "out", "--seed", SEED, REKEY]
    assert "have one name" in cluster.fail("shuffle", *weeks, *output)
    tars = [week / "0.tar" for week in weeks]
    assert "have one name" in cluster.fail("shuffle", *tars, *output, "--repeat=1,2")
    cluster.run("shuffle", tmp_path / "w?", *output)
    cluster.run("dataset", "add", name, *weeks, REKEY)
    together = cluster.shuffle(name, "--seed", SEED)
    assert cluster.run("manifest", together) == (tmp_path / "out/_manifest.json").read_bytes()
    for week in weeks:
        cluster.run("dataset", "add", name + week.name, week, REKEY)
    mixtures = [cluster.shuffle(f"{name}w?", "--seed", SEED, f"--repeat={n}") for n in (1, 1.5)]
    for epoch in (together, tmp_path / "out", *mixtures):
        assert cluster.json("audit", epoch, "--input", *weeks, REKEY)["ok"]
    assert "audit failed" in cluster.fail("audit", mixtures[0], "--input", *weeks[::-1], REKEY)


def test_single_tars_of_one_name_get_the_keys_of_one_dataset(cluster, name, tmp_path):
    tars = [week / "0.tar" for week in two_weeks(tmp_path, ["0.tar", "0.tar"])]
    cluster.run("dataset", "add", name, *tars, REKEY)
    job = cluster.shuffle(name, "--seed", SEED)
    cluster.run("shuffle", *tars, "-o", tmp_path / "out", "--seed", SEED, REKEY)
    assert cluster.run("manifest", job) == (tmp_path / "out/_manifest.json").read_bytes()


def test_new_keys_allow_no_holdout_by_content(cluster, name, tmp_path):
    path = write_records(tmp_path / "0.tar", [tar(PAIRS)])
    holdout = ["--seed", SEED, "--holdout=0.2", "--holdout-by=content"]
    cluster.run("dataset", "add", name, path, REKEY)
    assert "lasting keys" in cluster.fail("submit", name, *holdout)
    assert "lasting keys" in cluster.fail("shuffle", path, "-o", tmp_path / "no", REKEY, *holdout)
    cluster.run("shuffle", path, "-o", tmp_path / "keyed", REKEY)
    cluster.run("shuffle", tmp_path / "keyed", "-o", tmp_path / "out", *holdout)


@pytest.mark.parametrize("link", ["1.cls", "1.txt"])
def test_a_link_leaves_no_sample_without_its_data(route, link):
    file = io.BytesIO()
    with tarfile.open(fileobj=file, mode="w") as archive:
        for name in ("0.cls", "0.txt", "1.cls", "1.txt"):
            member = tarfile.TarInfo(name)
            if name == link:
                member.type, member.linkname = tarfile.LNKTYPE, "0.cls"
            archive.addfile(member)
    assert f"{link} is a link" in route.refusal({"0.tar": file.getvalue()})


def test_a_tar_of_tars_is_no_list_of_samples_unless_that_is_said(route):
    files = {"all.tar": tar([("0.tar", tar(PAIRS)), ("1.tar.gz", gzip.compress(tar(PAIRS)))])}
    assert "tar of tars" in route.refusal(files)
    assert len(samples(route.shard(files, "--format=webdataset"))) == 2
