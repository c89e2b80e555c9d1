"""What lies beside a file of tokens is compared with what is read from it."""

import gzip

import numpy as np
import pytest
from token_files import EOS, FORMAT, documents, write_megatron

from harness import assert_output, write_records

DOCUMENTS = documents(8_000)


def write_dolma(folder, listed):
    ends = np.cumsum([len(each) // 2 for each in listed])
    rows = [f'{a},{b},"id\n{a}",0.json.gz,1\r\n' for a, b in zip([0, *ends], ends, strict=False)]
    write_records(folder / "0.csv.gz", [gzip.compress("".join(rows).encode())])
    return write_records(folder / "0.npy", listed)


def write_datatrove(folder, listed):
    ends = np.cumsum([len(each) // 2 for each in listed], dtype="<u8")
    write_records(folder / "0.ds.index", [ends.tobytes()])
    return write_records(folder / "0.ds", listed)


each_layout = pytest.mark.parametrize(
    "write",
    [write_dolma, write_datatrove, lambda folder, listed: write_megatron(folder / "0", listed)],
    ids=["dolma", "datatrove", "megatron"],
)


def ways_in(name, path, out):
    return [
        ["shuffle", path, "-o", out, "--seed=1", "--memory=32MB"],
        ["dataset", "add", name, path],
        ["dataset", "add", f"{name}-in-place", path, "--in-place"],
        ["dataset", "add", f"{name}-cache", path, "--cache"],
    ]


@each_layout
def test_documents_that_agree_with_their_index_are_read(cluster, name, tmp_path, write):
    path = write(tmp_path / "in", [*DOCUMENTS[:10], b"", *DOCUMENTS[10:]])
    for command in ways_in(name, path, tmp_path / "out"):
        assert cluster.json(*command, "--format", FORMAT)["records"] == len(DOCUMENTS)
    assert_output(tmp_path / "out", DOCUMENTS, 1, extension="bin")
    for index in set(path.parent.iterdir()) - {path}:
        index.unlink()
    cluster.run("get", cluster.shuffle(f"{name}-in-place", "--seed=1"), "-o", tmp_path / "got")
    assert_output(tmp_path / "got", DOCUMENTS, 1, extension="bin")


@each_layout
@pytest.mark.parametrize("at", [0, 5_000, len(DOCUMENTS) - 2])
def test_a_document_with_an_eos_within_it_is_not_torn(cluster, name, tmp_path, write, at):
    chat = DOCUMENTS[at] + DOCUMENTS[at + 1]
    path = write(tmp_path / "in", [*DOCUMENTS[:at], chat, *DOCUMENTS[at + 2 :]])
    for command in ways_in(name, path, tmp_path / "out"):
        message = cluster.fail(*command, "--format", FORMAT)
        assert f"has {len(chat) // 2} tokens there" in message
        assert f"{FORMAT}:unchecked" in message
    flags = ["--seed=1", "--format", f"{FORMAT}:unchecked"]
    cluster.run("shuffle", path.parent, "-o", tmp_path / "out", *flags)
    assert_output(tmp_path / "out", DOCUMENTS, 1, extension="bin")


@each_layout
def test_compressed_tokens_are_compared_with_their_index(eshuf, tmp_path, write):
    path = write(tmp_path / "in", [DOCUMENTS[0] + DOCUMENTS[1]])
    packed = write_records(path.with_name(f"{path.name}.gz"), [gzip.compress(path.read_bytes())])
    assert "its index" in eshuf.fail("shuffle", packed, "-o", tmp_path / "out", "--format", FORMAT)


@each_layout
@pytest.mark.parametrize("held", [99, 101])
def test_a_file_has_as_many_documents_as_its_index(eshuf, tmp_path, write, held):
    path = write_records(write(tmp_path / "in", DOCUMENTS[:100]), DOCUMENTS[:held])
    assert "index" in eshuf.fail("shuffle", path, "-o", tmp_path / "out", "--format", FORMAT)


@pytest.mark.parametrize("before", [0, 1_000])
@pytest.mark.parametrize("ids", [EOS, 256_000])
def test_wider_tokens_are_refused_wherever_they_begin(eshuf, tmp_path, before, ids):
    book = np.append(np.random.default_rng(1).integers(1, ids, 17_000), 0).astype("<u4")
    path = write_records(tmp_path / "a.bin", [*documents(1_000, eos=0)[:before], book.tobytes()])
    flags = ["-o", tmp_path / "out", "--format=tokens:uint16:0"]
    assert "look like uint32" in eshuf.fail("shuffle", path, *flags)


def test_fairseqs_index_is_named_with_the_way_to_read_its_file(eshuf, tmp_path):
    path = write_megatron(tmp_path / "a", DOCUMENTS[:100])
    index = path.with_suffix(".idx").read_bytes()
    path.with_suffix(".idx").write_bytes(index[:26] + index[34 : 34 + 12 * 100])
    assert "fairseq" in eshuf.fail("shuffle", path, "-o", tmp_path / "out").split(": ", 2)[2]
    assert eshuf.json("shuffle", path, "-o", tmp_path / "out", "--format", FORMAT)["records"] == 100


def test_megatron_gets_no_empty_shard(cluster, name, tmp_path):
    path = write_megatron(tmp_path / "a", DOCUMENTS[:3])
    cluster.run("dataset", "add", name, path)
    for command in ["shuffle", path, "-o", tmp_path / "out"], ["submit", name]:
        assert "at most 3 shards" in cluster.fail(*command, "--shards=4")
        cluster.run(*command, "--shards=3")


SOME = DOCUMENTS[:100]
MASKED = [bytes(2) + each[2:] if len(each) > 2 else each for each in SOME]
PACKED = [each[-20:] for each in DOCUMENTS if len(each) >= 20][:300]
SEVERAL_SETS = {
    "partitions": {
        "web_text_document": SOME[::2] + SOME[1::2],
        "web_0_text_document": SOME[::2],
        "web_1_text_document": SOME[1::2],
    },
    "one partition": {"web_text_document": SOME, "web_1_text_document": SOME[50:]},
    "merged": {"all": SOME, "parts/books": SOME[:5], "parts/wiki": SOME[5:]},
    "a copy": {"web": SOME, "crawl": SOME},
    "labels": {"chat_text_document": SOME, "chat_label_document": MASKED},
    "masks": {"tokens/0": SOME, "masks/0": MASKED},
    "packed labels": {"sft_input_ids_document": PACKED[:50], "sft_labels_document": PACKED[50:100]},
    "titles": {"web_text_document": SOME[:50], "web_title_document": SOME[50:]},
}
ONE_SET = {
    "partitions": {"web_0_text_document": SOME[:50], "web_1_text_document": SOME[50:]},
    "corpora": {"web_text_document": SOME[:50], "code_content_document": SOME[50:]},
    "years": {"web_text_document": SOME[:70], "web_2024_text_document": SOME[70:]},
    "a sequel": {"web_text_document": SOME[:70], "web_2_text_document": SOME[70:]},
    "packed": {"a": PACKED[:50], "b": PACKED[50:100], "c": PACKED[100:200]},
    "the same first document": {"a": SOME[:50], "b": SOME[:1] + SOME[50:]},
}


def shuffle_command(folder, files):
    for prefix, records in files.items():
        write_megatron(folder / "in" / prefix, records)
    return ["shuffle", folder / "in", "-o", folder / "out"]


@pytest.mark.parametrize("flags", [[], ["--format", FORMAT], [f"--format={FORMAT}:unchecked"]])
@pytest.mark.parametrize("kind", SEVERAL_SETS)
def test_a_second_set_of_megatrons_files_is_refused(eshuf, tmp_path, kind, flags):
    files = SEVERAL_SETS[kind]
    command = [*shuffle_command(tmp_path, files), *flags]
    assert "several sets" in eshuf.fail(*command)
    assert eshuf.json(*command, "--several-sets")["records"] == sum(map(len, files.values()))


@pytest.mark.parametrize("kind", ONE_SET)
def test_megatrons_files_of_different_documents_are_one_set(eshuf, tmp_path, kind):
    files = ONE_SET[kind]
    assert eshuf.json(*shuffle_command(tmp_path, files))["records"] == sum(map(len, files.values()))
