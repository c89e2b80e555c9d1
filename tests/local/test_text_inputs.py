"""Text that would be misread is refused with its cause, and the flag in the refusal reads it."""

import csv
import io
import json
import random
import re
import struct
import zlib

import pytest
from format_files import SEED

import reference
from eshuf import Client, open_folder
from harness import write_records

PROSE = b"".join(b"This is sentence number %d.\n" % number for number in range(300))
NOISE = random.Random(1).randbytes(3000)
PAGE = b"<!DOCTYPE html>\n<html><body>Not here</body></html>\n"
DENIED = b'<?xml version="1.0"?>\n<Error><Code>AccessDenied</Code></Error>'
ROW = b'{"a": {"b": "text"}}\n'


def only_names(value):
    return value if isinstance(value, str) else ""


@pytest.mark.parametrize(
    ("name", "content", "cause"),
    [
        ("shard.00000.mds", struct.pack("<4I", 2, 16, 4000, 8000) + PROSE, "binary"),
        ("part-0.orc", b"ORC\n\x0b\n\x03\0\0\0\x12\x04\x08\x01P\0" + PROSE, "binary"),
        ("text_document.idx", b"MMIDIDX\0\0\x01" + bytes(7) + NOISE, "Megatron"),
        ("part-r-0.deflate", zlib.compress(PROSE), "zlib"),
        ("part-r-0.snappy", struct.pack(">II", 262_144, 3000) + NOISE, "binary"),
        ("part-0", NOISE, "binary"),
        *((name, NOISE, "binary") for name in ("a.txt", "a.tsv", "a.csv")),
        ("a.jsonl", NOISE, "binary|not JSON"),
        ("a.txt", PROSE.decode().encode("utf-16-le"), "UTF-16"),
        ("a.txt", bytes(100_000), "zeros"),
        *((name, PAGE, "HTML") for name in ("a.txt", "a.csv", "a.jsonl", "a.txt.gz", "a")),
        ("a.tsv", b"\n" + DENIED, "XML"),
        *((name, b"404: Not Found", "error message") for name in ("a.txt", "a.csv", "a.jsonl")),
        ("a.jsonl", b'{"error":"Invalid credentials"}', "error message"),
        ("a.jsonl", b"id,text\n1,a\n", "not JSON"),
        ("a.jsonl", b'"id","text"\n"1","a"\n', "follows"),
        ("a.csv", ROW * 3, "JSON, not CSV"),
        *(("a.jsonl", ROW * 2 + ROW[:size], "byte 42: .*inside") for size in (1, 7, 15, 19)),
        ("a.jsonl", ROW * 2 + ROW[:-2] + b"\n\n", "byte 42: .*inside"),
        ("a.jsonl", ROW + ROW[:15] + b"\n" + ROW, "byte 21: .*inside"),
        ("a.jsonl", ROW[:15], "byte 0: .*inside"),
        ("a.jsonl", ROW + PAGE, "byte 21: .*HTML"),
        ("a.jsonl", ROW + b"{}\r{}\n" + ROW, "CR alone"),
        ("a.csv", b"a,b\n1,2\r3,4\n", "byte 7: .*CR alone"),
        ("a.csv", b'a, b\n1, "two\nlines"\n', "leaves open a quote"),
        ("a.csv", b"Sales\na;b\n1;2\n", "title"),
        ("a.csv", b"Sales, May 2021\na,b,c\n1,2,3\n4,5,6\n", "title"),
        ("a.tsv", b"# May 5\n# Sales\n1\t2\n", "comment"),
        ("a.csv", b"a,b;c\nx,y;z\n", "two separators"),
        ("a.json", b'{"version": 1, "data": [{"q": 1}, {"q": 2}]}', "one JSON object"),
        ("a.json", b'{"q":{"0":1,"1":2}}\n\n', "one JSON object"),
        ("a.jsonl", b'[{"q": 1}, {"q": 2}]\n', "one JSON array"),
        ("a.jsonl", ROW + ROW[:15] + ROW * 9, "byte 21: .*inside"),
        ("a.tsv", b"Sales\na\tb\n1\t2\n", "title"),
    ],
    ids=only_names,
)
def test_a_file_that_is_not_what_its_name_says(shuffler, name, content, cause):
    assert re.search(f"{name}.*({cause})", shuffler.refusal({name: content}))
    shuffler.expect({name: content}, reference.lines(content), "--format=lines")


@pytest.mark.parametrize("end", ["\r", "\0", "\x1e", "\x85", "\u2028"], ids=ascii)
@pytest.mark.parametrize(
    ("name", "line"),
    [("a.txt", "text"), ("a", "text"), ("a.tsv", "a\tb"), ("a.csv", "a,b"), ("a.jsonl", "{}")],
)
@pytest.mark.parametrize("count", [2, 5])
def test_other_line_ends_get_one_refusal(shuffler, name, line, end, count):
    message = shuffler.refusal({name: ((line + end) * count).encode()})
    assert re.search("its lines end with .*, not LF. Convert it", message)


@pytest.mark.parametrize("line", [b"a\x1eb\x1e\n", b"a\rb\r\n", "a\u2028b".encode()])
def test_a_single_line_may_hold_another_line_end(shuffler, line):
    shuffler.expect({"a.txt": line}, reference.lines(line))


@pytest.mark.parametrize(
    ("text", "encoding"),
    [
        ("Größe déjà vu", "latin-1"),
        ("日本語の文章です", "shift_jis"),
        ("日本語の文章です", "iso2022_jp"),
        ("한국어 문장", "iso2022_kr"),
        ("中文句子", "gb18030"),
        ("Русский текст", "koi8-r"),
        ("نص عربي \u200f", "utf-8"),
        ("1\x01a\x02b\x03c", "ascii"),
        ("\x1b[1mbold\x1b[0m\x07\b\f", "ascii"),
    ],
)
def test_text_in_any_encoding_passes(shuffler, text, encoding):
    lines = [f"{number} {text}\n".encode(encoding) for number in range(50)]
    shuffler.expect({"corpus": b"".join(lines)}, lines)


def test_json_as_python_writes_it_passes(shuffler):
    values = [{"a": float("nan")}, "\ud800}", ["\\", '"'], -1.5e-7, None, True, {"b": "{\u2028"}]
    lines = [json.dumps(value).encode() + b"\r\n" for value in values]
    shuffler.expect({"a.jsonl": b"".join(lines)}, lines)


@pytest.mark.parametrize("glob", [False, True])
def test_metadata_is_left_out_and_counted(eshuf, tmp_path, glob):
    files = [
        write_records(tmp_path / "repo" / name, [ROW])
        for name in ("train.jsonl", "dataset_infos.json", "dataset-metadata.json")
    ]
    result = eshuf.json("shuffle", *(files if glob else [tmp_path / "repo"]), "-o", tmp_path / "o")
    assert (result["records"], result["files_left_out"]) == (1, 2)


def saved(rows, **dialect):
    text = io.StringIO()
    csv.writer(text, **dialect).writerows(rows)
    return text.getvalue()


def as_spark_saves(rows):
    def field(value):
        escaped = re.sub(r'(["\\])', r"\\\1", value)
        return f'"{escaped}"' if re.search('[",\n]', value) else value

    return "".join(",".join(map(field, row)) + "\n" for row in rows)


def joined_by(separator, rows):
    return "".join(separator.join(row) + "\n" for row in rows)


NAMES = ["id", "text"]
NUMBERS = [[f"{n % 2}.0e+00", f"-6.{n}"] for n in range(9)]
AWKWARD = ['ends "x",', 'said "hi", then\nleft', "C:\\", 'a,\\"\\', '5"', "plain"]
TEXTS = [[str(number), text] for number, text in enumerate(AWKWARD)]
STRAY = [["0", '"Go, he said'], ["1", '"Stop" it'], ["2", 'then stop"'], ["3", "end"]]
BROKEN = [[str(number), "plain", "x"] for number in range(9000)] + [["1", "first\nsecond", "y"]]
LABELS = [["ham", "Go on, then"], ["spam", "Win a prize"], ["ham", "See you"]]
PAIRS = [[f"A man sits, {n}.", "He rests here.", "neutral"] for n in range(5)]
TORN = [["1", 'a",b\nc'], ["2", "d"]]

# The file's name and text, the format that refusals lead to, and the header and rows that it holds.
TABLES = [
    ("a.csv", saved(NUMBERS), "csv:noheader", None, NUMBERS),
    ("a.csv", saved(LABELS), "csv:noheader", None, LABELS),
    ("a.csv", saved(TEXTS, delimiter=";"), "csv:noheader,semicolon", None, TEXTS),
    ("a.csv", as_spark_saves([NAMES, *TEXTS]), "csv:backslash", NAMES, TEXTS),
    ("a.csv", as_spark_saves([NAMES, *TORN]), "csv:backslash", NAMES, TORN),
    ("a.csv", as_spark_saves(TEXTS[::-1]), "csv:backslash,noheader", None, TEXTS[::-1]),
    ("a.csv", joined_by(",", [NAMES, *STRAY[1:]]), "csv:unquoted", NAMES, STRAY[1:]),
    ("a.tsv", joined_by("\t", [NAMES, *STRAY]), "tsv", NAMES, STRAY),
    ("a.tsv", joined_by("\t", [["a", "b", "c"], *PAIRS]), "tsv", ["a", "b", "c"], PAIRS),
    ("a.tsv", saved([NAMES, *TEXTS], delimiter="\t"), "tsv:quoted", NAMES, TEXTS),
    ("a.tsv", saved(BROKEN, delimiter="\t"), "tsv:quoted,noheader", None, BROKEN),
]
each_table = pytest.mark.parametrize(
    ("file", "text", "variant", "header", "rows"),
    TABLES,
    ids=[f"{number}-{table[2]}" for number, table in enumerate(TABLES)],
)


def assert_rows(epoch, header, rows):
    expected = [dict(zip(header, row, strict=True)) for row in rows] if header else rows
    assert [epoch.decode(record) for record in epoch] == reference.shuffle(expected, SEED)


@each_table
def test_refusals_lead_to_the_variant_that_reads_a_table(
    shuffler, eshuf, file, text, variant, header, rows
):
    files = {file: text.encode()}
    offered = re.findall(r"--format ([a-z:,]*[a-z])", shuffler.refusal(files))
    if variant not in offered:
        offered = re.findall(
            r"--format ([a-z:,]*[a-z])", shuffler.refusal(files, "--format", offered[0])
        )
    assert variant in offered
    shuffler.shards(files, "--format", variant)
    assert (shuffler.out / f"shard-00000{file[1:]}").exists()
    assert_rows(open_folder(shuffler.out), header, rows)
    eshuf.run("audit", shuffler.out, "--input", shuffler.out.parent / file)


@each_table
@pytest.mark.parametrize("flags", [[], ["--in-place"]], ids=["stored", "in-place"])
def test_a_cluster_reads_each_variant(
    cluster, tmp_path, name, file, text, variant, header, rows, flags
):
    path = write_records(tmp_path / file, [text.encode()])
    assert "--format" in cluster.fail("dataset", "add", name, path, *flags)
    cluster.run("dataset", "add", name, path, "--format", variant, *flags)
    job = cluster.shuffle(name, "--seed", SEED, "--shards", 2)
    assert_rows(Client(cluster.url, cluster.token).job(job).wait(), header, rows)
    cluster.run("get", job, "-o", tmp_path / "out")
    cluster.run("verify", tmp_path / "out")


@pytest.mark.parametrize("rows", [STRAY, LABELS, NUMBERS, PAIRS])
def test_a_tsv_file_that_shows_no_doubt_is_lines(shuffler, rows):
    content = joined_by("\t", rows).encode()
    shuffler.expect({"a.tsv": content}, reference.lines(content))


def test_a_header_of_years_is_settled_by_naming_the_format(shuffler):
    files = {"a.csv": b"country,2019,2020\nPeru,1,2\nChad,3,4\n"}
    assert "--format csv" in shuffler.refusal(files)
    assert all(s.startswith(b"country,") for s in shuffler.shards(files, "--format=csv"))


def test_a_run_of_years_is_a_header(shuffler):
    table = b"country,2019,2020,2021\nPeru,1,2,3\nChad,3,4,5\n"
    assert all(shard.startswith(b"country,") for shard in shuffler.shards({"a.csv": table}))
    assert "like a header" in shuffler.refusal({"a.tsv": table.replace(b",", b"\t")})
    assert "like data" in shuffler.refusal({"a.csv": table + b"Mali,1990,1991,1992\n"})


NESTED = b'{"messages": [{"role": "user"}]}\n'
TOPICS = b"".join(b"t%c\tThis is a sentence.\n" % letter for letter in b"abcdefgh")
SIZES = b"".join(b"t%c\t1\n" % letter for letter in b"abcdefgh")


@pytest.mark.parametrize(
    ("extension", "parts", "records"),
    [
        ("json", [NESTED * 2, NESTED], 3),
        ("json", [NESTED, b"", NESTED * 2, NESTED], 4),
        ("tsv", [TOPICS * 2, b"food\tCinnamon\n" + TOPICS], 25),
        ("csv", [b"a,b\nx,yy\n", b"a,b\na,z\n"], 2),
    ],
)
def test_one_part_settles_the_doubts_about_the_others(shuffler, extension, parts, records):
    files = {f"day={n}/part-{n:05}.{extension}": part for n, part in enumerate(parts)}
    shuffler.shards(files, "--allow=lost-partitions")
    assert shuffler.result["records"] == records
    shuffler.refusal({f"set-{n}.{extension}": part for n, part in enumerate(parts)})


@pytest.mark.parametrize(
    ("extension", "parts", "cause"),
    [
        ("json", [NESTED, NESTED], "one JSON object"),
        ("json", [NESTED * 2, b"[1, 2]"], "one JSON array"),
        ("tsv", [b"", b"topic\ttext\n" + TOPICS, TOPICS], "like a header"),
        ("tsv", [b"topic\ttext\n", b"topic\ttext\n" + TOPICS, b"topic\ttext\n"], "like a header"),
        ("tsv", [b"src\ttgt\na\tb\n", b"src\ttgt\nc\td\n"], "begin with the same row"),
        ("tsv", [SIZES * 2, b"topic\tsize\n" + SIZES], "like a header"),
        ("csv", [b"a,b\nx,y\n", b"1,2\n3,4\n"], "differs"),
    ],
)
def test_parts_settle_no_more_than_they_show(shuffler, extension, parts, cause):
    assert cause in shuffler.refusal({f"{n:05}.{extension}": part for n, part in enumerate(parts)})


@pytest.mark.parametrize("order", ["le", "be"])
@pytest.mark.parametrize(
    "line", ["a", "Это строка текста", "यह एक वाक्य है", "આ એક વાક્ય છે", "上下一心、言之有理。" * 30]
)
def test_utf16_without_a_mark_is_refused_in_any_script(shuffler, line, order):
    assert "UTF-16" in shuffler.refusal({"a.txt": f"{line}\n".encode(f"utf-16-{order}") * 3})


SENTENCES = [f"What comes after {n}?,It is followed by {n + 1}.\n" for n in range(9)]


@pytest.mark.parametrize(
    ("name", "header", "lines"),
    [
        ("a.csv", "prompt,response\n", ["Hi,Hello\n", *SENTENCES]),
        ("a.csv", "name,age\n", ["Ada,unknown\n", *(f"P{n},{n}\n" for n in range(9))]),
        ("a.csv", "text\n", [f"x = {n}; y = x;\n" for n in range(9)]),
        ("a.csv", "text\n", [f"<|user|> Is it {n}? <|end|>\n" for n in range(9)]),
        ("a.csv", "text\n", ["Well, yes\n", "No\n", "One, two, three\n"]),
        ("a.tsv", "", ["Why so?\tIt just is.\n", "Hi\tHello\n", *("a b\tc d\n",) * 9]),
        ("a.tsv", "", ["1\t\n", "2\t3\n", "4\t5\n"]),
        ("a.txt", "", [f"<!doctype html><html><p>{n}</p></html>\n" for n in range(9)]),
        ("a.txt", "", ["<html>" + "x" * 70_000 + "</html>\n"] * 2),
        ("a.log", "", ["\r1%" * 99 + "\n"] * 3),
        ("a.log", "", ["\x01\x02\x03\x1d\x1f\x16 styled\n"] * 9),
        ("a.txt", "", ["\x01\x02\r\x03\x1d\x1f\x1e bytes" * 9 + "\n"]),
        ("a.json", "", ['{"text": "a \\": [b]"}\n']),
        ("a.jsonl", "", ['{"messages": [{"role": "user"}]}\n']),
    ],
)
def test_an_ordinary_file_needs_no_flag(shuffler, name, header, lines):
    shards = shuffler.shards({name: (header + "".join(lines)).encode()})
    found = "".join(shard.decode().removeprefix(header) for shard in shards)
    assert found == "".join(reference.shuffle(lines, SEED))


@pytest.mark.parametrize(
    ("text", "encoding"), [("ｱ表", "shift_jis"), ("功", "big5"), ("淺", "gbk")]
)
def test_json_lines_whose_characters_end_in_a_backslash(shuffler, text, encoding):
    values = [{"a": text}, {"a": f'{text}"{text}\n', "b": [text]}, text]
    lines = [f"{json.dumps(value, ensure_ascii=False)}\n".encode(encoding) for value in values]
    assert lines[0].endswith(b'\\"}\n')
    shuffler.expect({"a.jsonl": b"".join(lines)}, lines)
    assert "inside" in shuffler.refusal({"a.jsonl": b"".join(lines) + lines[0][:-3]})


@pytest.mark.parametrize("name", ["Meier, Uta", "Meier"])
@pytest.mark.parametrize("flags", [[], ["--format=csv"]])
def test_the_rows_settle_a_separator_that_the_header_leaves_open(shuffler, name, flags):
    header, rows = ["Name, Vorname", "Wert"], [[name, "two\nlines"], [name, "x"]]
    shuffler.shards({"a.csv": saved([header, *rows], delimiter=";").encode()}, *flags)
    assert shuffler.result["format"] == "csv:semicolon"
    assert_rows(open_folder(shuffler.out), header, rows)


@pytest.mark.parametrize(
    ("variant", "content", "records"),
    [
        ("csv", b"Sales\na,b\n1,2\n", 2),
        ("csv", b"404: Not Found\n", 0),
        ("csv", b'a, b\n1, "5\n', 1),
        ("csv:noheader", b"# May\n# Sales\n1,2\n", 3),
        ("tsv", b'a\tb\n"Go\tsaid he\nthen"\t"x" y\n', 2),
        ("jsonl", b'[{"q": 1}, {"q": 2}]\n', 1),
        ("jsonl", b'{"error": "E1"}\n', 1),
        ("jsonl", b"text\n{}\n", 2),
    ],
)
def test_naming_the_format_ends_the_guessing(shuffler, variant, content, records):
    files = {f"a.{variant.partition(':')[0]}": content}
    assert "--format" in shuffler.refusal(files)
    shuffler.shards(files, "--format", variant)
    assert shuffler.result["records"] == records


def test_a_shard_beside_files_of_another_variant_is_refused(shuffler, eshuf, tmp_path):
    shuffler.shards({"a.csv": b"x,y\nz,w\nu,v\n"}, "--format=csv:noheader")
    other = write_records(tmp_path / "b.csv", [b"a,b\n1,2\n"])
    assert "written as csv:noheader" in eshuf.fail(
        "shuffle", other, shuffler.out, "-o", tmp_path / "o"
    )


def test_options_of_a_format_are_checked(shuffler):
    for name in ("csv:", "csv:quoted,unquoted", "tsv:comma", "jsonl:noheader"):
        assert name in shuffler.refusal({"a": b"1\n"}, "--format", name)
