"""A recipe gives an epoch's files again, or names the source that differs."""

import json

import numpy as np
import pytest
import token_files
from format_files import npy, tar, zstd
from run_lab import files_in, save

import eshuf
import made_up
from harness import write_records


def remade(cluster, folder, *flags):
    flags = ["--recipe", folder / "recipe.json", *flags]
    cluster.run("shuffle", *flags, "-o", folder / "alone")
    cluster.run("get", cluster.shuffle(*flags), "-o", folder / "again")
    assert files_in(folder / "alone") == files_in(folder / "again")
    return files_in(folder / "again")


def test_a_year_later(cluster, name, tmp_path):
    web, code, old = (f"{name}-{kind}" for kind in ("web", "code", "old"))
    sources = {web: made_up.prose(5000), code: made_up.typical(900), old: made_up.typical(50, 1)}
    for source, records in sources.items():
        made_up.write_split(tmp_path / source, records, 4)
        cluster.run("dataset", "add", source, tmp_path / source)
    first = cluster.shuffle(*sources, "--seed=é", "--holdout=0.1", "--holdout-by=content")
    flags = ["--seed=é", "--epoch=1", f"--after={first}:2000", "--weights=1,2", "--shards=3"]
    listed = write_records(tmp_path / "list", [f"{web}:17".encode()])
    job = cluster.shuffle(web, code, *flags, "--exclude", listed)
    files = save(cluster, job, tmp_path)
    cluster.run("rm", first)
    for source in sources:
        cluster.run("dataset", "rm", source)
    recipe = ["--recipe", tmp_path / "recipe.json"]
    assert web in cluster.fail("submit", *recipe, web, web)

    for source in web, code:
        cluster.run("dataset", "add", source, tmp_path / source)
    assert remade(cluster, tmp_path) == files
    again = eshuf.Client(cluster.url, cluster.token).submit(recipe=tmp_path / "recipe.json")
    assert again.name == cluster.shuffle(*recipe)
    piped = json.dumps(again.recipe()).encode("utf-16")
    assert again.name == cluster.json("submit", "--recipe=-", input=piped)["job"]
    assert again.recipe() == json.loads((tmp_path / "recipe.json").read_bytes())
    assert [source["records"] for source in again.recipe()["mix"]["resting"]] == [50]
    answer = cluster.request("POST", "/v1/jobs", {"recipe": again.recipe()})
    assert json.loads(answer.body)["job"] == again.name

    moved = (tmp_path / code).rename(tmp_path / "moved")
    assert f"source {code} differs" in cluster.fail("shuffle", *recipe, "-o", tmp_path / "out")
    cluster.run("shuffle", *recipe, tmp_path / web, moved, "-o", tmp_path / "out")
    assert files_in(tmp_path / "out") == files
    swapped = write_records(tmp_path / "swapped", sources[code][1::-1] + sources[code][2:])
    cluster.run("dataset", "add", name, swapped)
    for command in [
        ["submit", web, name],
        ["shuffle", tmp_path / web, swapped, "-o", tmp_path / "no"],
    ]:
        assert f"source {code} (now " in cluster.fail(*command, *recipe)
        assert "own mixture" in cluster.fail(*command, *recipe, "--repeat=1,1")
        assert "--seed" in cluster.fail(*command, *recipe, "--seed=1")
        assert "not a recipe" in cluster.fail(*command, "--recipe", tmp_path / "out/_manifest.json")
    assert not (tmp_path / "no").exists()


SAMPLES = tar([(f"{n}.txt", b"%d" % n) for n in range(20)])
TOKENS = b"".join(token_files.documents(50))


@pytest.mark.parametrize(
    ("files", "given"),
    [
        ({"a.tsv": b"1\t2\n3\t4\n", "b.tsv.zst": zstd(b"5\t6\n")}, "lines"),
        ({"a[1].jsonl": b'{"a": 1}\n\n{"a": 2}\n', "empty.jsonl": b""}, None),
        ({"a.csv": b"name;age\nx;1\ny;2\n"}, None),
        ({"a.csv": b"word\nx\nword\ny\n"}, "csv:keep-headers"),
        ({"a.npy": npy(np.arange(60).reshape(20, 3))}, None),
        ({"a.bin": bytes(range(103))}, "fixed:10:drop-remainder"),
        ({"a.bin": TOKENS + b"\1\0"}, f"tokens:uint16:{token_files.EOS}:drop-remainder"),
        ({"a.bin": TOKENS, "a.idx": token_files.index_of(token_files.documents(50))}, None),
        ({"1/a.tar": SAMPLES, "2/a.tar": SAMPLES}, "webdataset:rekey"),
    ],
)
def test_it_knows_how_its_files_were_read(cluster, name, tmp_path, files, given):
    for path, content in files.items():
        write_records(tmp_path / "in" / path, [content])
    cluster.run("dataset", "add", name, "in", *(["--format", given] if given else []), cwd=tmp_path)
    assert save(cluster, cluster.shuffle(name), tmp_path) == remade(cluster, tmp_path)


def test_another_header_is_another_source(cluster, name, tmp_path):
    cluster.run("dataset", "add", name, write_records(tmp_path / "a.csv", [b"name,age\nx,1\n"]))
    save(cluster, cluster.shuffle(name), tmp_path)
    write_records(tmp_path / "a.csv", [b"name,size\nx,1\n"])
    error = cluster.fail("shuffle", "--recipe", tmp_path / "recipe.json", "-o", tmp_path / "out")
    assert f"source {name} differs from the recipe: it has another header" in error


def test_a_long_list_is_given_beside_it(cluster, name, tmp_path):
    path = write_records(tmp_path / "a.txt", [b"%d\n" % n for n in range(40_000)])
    cluster.run("dataset", "add", name, path)
    even, odd = (
        write_records(
            tmp_path / f"{first}", [f"{name}:{n}\n".encode() for n in range(first, 40_000, 2)]
        )
        for first in (0, 1)
    )
    files = save(cluster, cluster.shuffle(name, "--exclude", even), tmp_path)
    assert (tmp_path / "recipe.json").stat().st_size < 2000
    for flags in [], ["--exclude", odd]:
        error = cluster.fail("submit", "--recipe", tmp_path / "recipe.json", *flags)
        assert f"20000 records of {name}" in error
    assert remade(cluster, tmp_path, "--exclude", even) == files


def test_each_table_is_read_as_it_was(cluster, name, tmp_path):
    for kind in "keep", "skip":
        path = write_records(tmp_path / f"{kind}.csv", [f"id,n\n{kind},1\nid,n\ny,2\n".encode()])
        cluster.run("dataset", "add", name + kind, path, f"--format=csv:{kind}-headers")
    files = save(cluster, cluster.shuffle(name + "keep", name + "skip", "--seed=1"), tmp_path)
    assert remade(cluster, tmp_path) == files
    moved = [(tmp_path / f"{x}.csv").rename(tmp_path / f"{x}-moved.csv") for x in ("keep", "skip")]
    cluster.run("shuffle", "--recipe", tmp_path / "recipe.json", *moved, "-o", tmp_path / "moved")
    assert files_in(tmp_path / "moved") == files


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        (b"", "is empty"),
        (b'{"eshuf_recipe": "1"}', "`eshuf_recipe` is not a count"),
        (b'{"eshuf_recipe": 1,\n"seed": ', "line 2"),
        (b'{"eshuf_recipe": 1, "seed": "caf\xe9"}', "ill-formed UTF-8"),
        ('\ufeff{"eshuf_recipe": 3}'.encode("utf-16-be"), "needs a newer eshuf"),
    ],
)
def test_a_broken_recipe_is_refused_with_the_cause(eshuf, tmp_path, text, cause):
    assert cause in eshuf.fail("shuffle", "--recipe=-", "-o", tmp_path / "out", input=text)


def test_a_recipe_reads_files_against_their_index_as_the_load_did(cluster, name, tmp_path):
    chats = [2 * each for each in token_files.documents(50)]
    path = token_files.write_megatron(tmp_path / "a", chats)
    cluster.run("dataset", "add", name, path, f"--format=tokens:uint16:{token_files.EOS}:unchecked")
    files = save(cluster, cluster.shuffle(name, "--seed=1"), tmp_path)
    assert remade(cluster, tmp_path) == files
    cluster.run("audit", tmp_path / "first", "--input", path)
