"""--where on JSON lines. tests/parquet/test_parquet_filters.py has Parquet, and the renames."""

import gzip
import json
import random
import subprocess
import sys
from pathlib import Path

import mix_reference
import pytest

import made_up
from harness import BINARY, new_name, write_records

GOOD = "score >= 0.7 and lang != 'de'"


def is_good(line):
    row = json.loads(line)
    return row["score"] >= 0.7 and row["lang"] != "de"


def documents(count, seed=1):
    return [
        json.dumps(
            {"text": text.decode(), "lang": ["en", "de", "fr"][n % 3], "score": n * 7 % 11 / 10}
        ).encode()
        + b"\n"
        for n, text in enumerate(made_up.prose(count, seed=seed))
    ]


def lines_in(folder):
    return b"".join(path.read_bytes() for path in sorted(folder.glob("shard-*"))).splitlines(True)


ROWS = b"""\
{"id": 0, "n": 9007199254740993, "s": "it's", "ok": true, "m": {"a": {"b": 1}}, "a b": 1}
{"m": {"x": {"a": 1}, "a": {"b": 2}}, "id":1, "n":0.30000000000000004, "s": "\\u00e9", "ok": false}

{"id": 2, "n": NaN, "s": null, "ok": null, "m": null}
{"id": 3, "x": [{"n": 1}], "n": -Infinity, "s": "", "ok": true, "m": {"a": null}}
{"id": 4, "n": 3e-1, "s": "itself", "ok": false, "m": {"a": {"b": 1.0}}}"""


@pytest.mark.parametrize(
    ("where", "kept"),
    [
        ("n = 9007199254740993", "0"),
        ("n > 9007199254740992", "0"),
        ("n == 0.3", "4"),
        ("n < -1e308", "3"),
        ("not n > 0", "3"),
        ("n is null", "2"),
        ("s = 'it''s' OR s = \"é\"", "0 1"),
        ("s > 'it' and s <= 'itself'", "0 4"),
        ("s not in ('', 'é')", "0 4"),
        ("id in (1, 2) or id = 3 and ok <> false", "1 2 3"),
        ("(id in (1, 2) or id = 3) and ok != false", "3"),
        ("not (ok = true and id = 0)", "1 2 3 4"),
        ("m.a.b = 1", "0 4"),
        ("m is not null and m.a.b is null", "3"),
        ("`a b` is not null and `a b` = 1", "0"),
        ("id > 4", ""),
    ],
)
def test_what_an_expression_keeps(eshuf, tmp_path, where, kept):
    (source := tmp_path / "a.jsonl").write_bytes(ROWS)
    result = eshuf.json("shuffle", source, "-o", tmp_path / "out", "--where", where)
    ids = sorted(str(json.loads(line)["id"]) for line in lines_in(tmp_path / "out"))
    assert ids == kept.split()
    assert (result["records_skipped"], result["blank_lines_skipped"]) == (5 - len(ids), 1)


@pytest.mark.parametrize(
    ("where", "cause"),
    [
        ("scroe > 1", "has no field `scroe`"),
        ("`a b` = 1", "`a b is not null and`"),
        ("s = 1", "`s` is a string, but --where compares it with a number"),
        ("id = '1'", "`id` is a number, but --where compares it with a string"),
        ("m = 1", "`m` is an array, an object"),
        ("s = en", "needs a number, a 'string' in quotes, `true` or `false` at `en`"),
        ("id = 1 id", "needs `and`, `or` or the end at `id`"),
        ("(id = 1", "at its end"),
        ("s = 'a", "a closing quote"),
        ("id = 1x", "at `1x`"),
        (f"id = {2**64}", "an integer of at most 64 bits"),
        ("", "--where is given no value"),
        ("not " * 40 + "id = 1", "nested more than 32 deep"),
        pytest.param(" or ".join(["id = 1"] * 500), "at most 4096 bytes", id="long"),
    ],
)
def test_a_wrong_expression_is_refused(eshuf, tmp_path, where, cause):
    (source := tmp_path / "a.jsonl").write_bytes(ROWS)
    assert cause in eshuf.fail("shuffle", source, "-o", tmp_path / "out", "--where", where)
    assert not (tmp_path / "out").exists()


@pytest.mark.parametrize("ensure_ascii", [False, True])
def test_long_strings_are_passed_over_whatever_they_hold(eshuf, tmp_path, ensure_ascii):
    draw = random.Random(1)

    def text():
        signs = draw.sample(['"', "\\", "\1", "é", "😀", "u", "}", '"s":'], draw.randint(1, 3))
        return "".join(draw.choices(signs, k=draw.randrange(60)))

    rows = [{"a": text(), "s" + text() + "x": [text()], "s": text(), "n": n} for n in range(5000)]
    lines = [json.dumps(row, ensure_ascii=ensure_ascii).encode() + b"\n" for row in rows]
    source = write_records(tmp_path / "a.jsonl", lines)
    for constant in "\1\1\1", "😀", "\\u":
        where = f"n >= 10 and s > '{constant}'"
        eshuf.run("shuffle", source, "-o", out := tmp_path / new_name(), "--where", where)
        kept = sorted(json.loads(line)["n"] for line in lines_in(out))
        assert kept == [row["n"] for row in rows[10:] if row["s"] > constant]


def test_the_last_member_of_a_name_counts_as_in_python(eshuf, tmp_path):
    draw = random.Random(1)

    def members(depth):
        values = ["1", "2", "null"] if depth == 0 else [members(depth - 1), "null"]
        pairs = [f'"{draw.choice("ab")}": {draw.choice(values)}' for _ in range(draw.randrange(4))]
        return "{" + ", ".join(pairs) + "}"

    def value(line, outer, inner):
        return (json.loads(line).get(outer) or {}).get(inner)

    lines = [f"{members(1)}\n".encode() for _ in range(3000)]
    source = write_records(tmp_path / "a.jsonl", lines)
    where = "a.b is not null and a.b = 1 or b.b is null and a.a is not null"
    eshuf.run("shuffle", source, "-o", tmp_path / "out", "--where", where)
    assert sorted(lines_in(tmp_path / "out")) == sorted(
        line
        for line in lines
        if value(line, "a", "b") == 1 or (not value(line, "b", "b") and value(line, "a", "a"))
    )


def test_malformed_lines_and_other_formats_are_refused(eshuf, tmp_path):
    for name, cause in ("a.jsonl", "malformed"), ("a.txt", "is for the formats parquet and jsonl"):
        path = write_records(tmp_path / name, [b'{"id": 1}\n', b'{"a": tru, "id": 1}\n'])
        assert cause in eshuf.fail("shuffle", path, "-o", tmp_path / "out", "--where=id = 1")


@pytest.mark.parametrize("flags", [[], ["--in-place"], ["--cache"]], ids=str)
def test_every_way_gives_what_is_kept(start_cluster, tmp_path, flags):
    cluster = start_cluster(workers=2)
    records = documents(30_000)
    # Where a block is read again, much that was left out lies before its last record.
    records += [b'{"text": "%s", "score": 0}\n' % (b"x" * 700_000)] * 20
    records += [b'{"lang": "en", "score": 1}\n']
    kept = [line for line in records if is_good(line)]
    source = write_records(tmp_path / "a.jsonl", records)
    added = cluster.json("dataset", "add", "data", source, "--where", GOOD, *flags)
    assert (added["records"], added["records_skipped"]) == (len(kept), len(records) - len(kept))
    assert cluster.json("dataset", "list")["datasets"][0]["where"] == GOOD
    if flags == ["--cache"]:
        for worker in cluster.workers:
            worker.wipe()
        cluster.up()
    job = cluster.shuffle("data", "--seed=7")
    expected = mix_reference.mix([kept], "7")
    assert cluster.run("cat", job).splitlines(True) == expected
    assert cluster.json("audit", job, "--input", source, "--where", GOOD)["ok"]
    origin = cluster.json("locate", job, 5)
    assert (kept[origin["record_in_file"]], origin["where"]) == (expected[5], GOOD)
    assert f"kept record {origin['record_in_file']} of".encode() in cluster.run("show", job, "5:6")
    cluster.run("shuffle", source, "--seed=7", "--where", GOOD, "-o", tmp_path / "local")
    assert (tmp_path / "local/_manifest.json").read_bytes() == cluster.run("manifest", job)


def test_weights_are_of_what_is_kept(cluster, tmp_path):
    sources = [documents(3000), documents(500, seed=2)]
    paths = [write_records(tmp_path / f"{n}.jsonl", each) for n, each in enumerate(sources)]
    kept = [list(filter(is_good, each)) for each in sources]
    plain = [write_records(tmp_path / f"kept{n}.jsonl", each) for n, each in enumerate(kept)]
    flags = ["--seed=7", "--weights=1,3"]
    cluster.run("shuffle", *plain, *flags, "-o", tmp_path / "expected")
    for way in [], ["--cluster"]:
        cluster.run(
            "shuffle", *paths, *flags, "--where", GOOD, *way, "-o", out := tmp_path / new_name()
        )
        assert lines_in(out) == lines_in(tmp_path / "expected")


def test_a_recipe_has_the_filter_of_each_source(cluster, tmp_path):
    records = documents(2000)
    plain = write_records(tmp_path / "a.jsonl", records)
    (packed := tmp_path / "b.jsonl.gz").write_bytes(gzip.compress(b"".join(documents(900, 2))))
    other = write_records(tmp_path / "c.jsonl", documents(100, 3))
    names = [new_name() for _ in range(3)]
    cluster.run("dataset", "add", names[0], plain, "--where", GOOD)
    cluster.run("dataset", "add", names[1], packed, "--where", "lang = 'de'")
    cluster.run("dataset", "add", names[2], other)
    job = cluster.shuffle(*names, "--seed=7", "--repeat=1,2,1")
    recipe = cluster.run("recipe", job)
    assert json.loads(recipe)["eshuf_recipe"] == 3
    for way in [], [plain, packed, other], ["--cluster"]:
        cluster.run("shuffle", *way, "--recipe=-", "-o", out := tmp_path / new_name(), input=recipe)
        assert lines_in(out) == cluster.run("cat", job).splitlines(True)
    error = cluster.fail(
        "shuffle", "--recipe=-", "--where", GOOD, "-o", tmp_path / "no", input=recipe
    )
    assert "differs from the recipe" in error


def test_a_dataset_has_one_filter(cluster, name, tmp_path):
    first, second = (write_records(tmp_path / f"{n}.jsonl", documents(99, n)) for n in (1, 2))
    add = ("dataset", "add", name)
    cluster.run(*add, first, "--part=0/2", "--where", GOOD)
    assert "the same --where" in cluster.fail(*add, second, "--part=1/2")
    assert cluster.json(*add, second, "--part=1/2", "--where", GOOD)["state"] == "ready"
    assert cluster.json(*add, first, "--part=0/2", "--where", GOOD)["repeated"]
    assert "another --where" in cluster.fail(*add, first, "--part=0/2", "--where=score > 0")


def test_the_example(tmp_path):
    example = Path(__file__).parents[2] / "examples/filter.py"
    command = [sys.executable, example, tmp_path, f"--eshuf={BINARY}"]
    assert b"Shuffled 150 records" in subprocess.check_output(command)
