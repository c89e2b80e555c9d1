"""No row is dropped, cut in two or joined to another, and what counts as a header is said."""

import json
import re

import pytest
from format_files import SEED

import reference
from eshuf import open_folder
from harness import new_name, write_records


@pytest.mark.parametrize("flags", [["--format=tsv"], ["--format=tsv:quoted"], ["--format=csv"], []])
def test_a_row_of_empty_fields_is_a_record(shuffler, eshuf, flags):
    rows = [b"\t\n" if n % 3 else b"q%d\t%d\n" % (n, n) for n in range(30)]
    shuffler.shards({"a.csv": b"".join([b"name\tvalue\n", *rows, b" \n"])}, *flags)
    assert list(open_folder(shuffler.out)) == reference.shuffle(rows, SEED)
    assert shuffler.result["blank_lines_skipped"] == 1
    assert eshuf.json("shuffle", shuffler.out, "-o", f"{shuffler.out}2")["records"] == 30


@pytest.mark.parametrize("more", [b"", b"\n\tpass"])
@pytest.mark.parametrize(("header", "flags"), [(b"", []), (b"id\tcode\n", ["--format=tsv"])])
def test_a_quoted_field_may_go_on_after_a_tab(shuffler, header, flags, more):
    rows = [b'%d\t"def f():%s\n\treturn %d"\n' % (n, more, n) for n in range(20)]
    files = {"a.tsv": header + b"".join(rows)}
    assert "tsv:quoted" in shuffler.refusal(files, *flags)
    shuffler.shards(files, "--format=tsv:quoted" + ("" if header else ",noheader"))
    assert shuffler.result["records"] == 20


@pytest.mark.parametrize("end", [b"\n", b"\r\n"])
@pytest.mark.parametrize(
    ("header", "row"),
    [
        (b"text", b'"a\nb"'),
        (b"text", b'"a\nb\nc\td"'),
        (b"", b'"a\nb"'),
        (b"", b'1\t"a\nb\nc"\t2'),
    ],
)
def test_a_quoted_line_break_is_found_where_no_line_lacks_a_tab(shuffler, header, row, end):
    files = {"a.tsv": (header and header + end) + (row + end) * 3}
    options = [] if header else ["noheader"]
    assert "tsv:quoted" in shuffler.refusal(files, "--format=" + ":".join(["tsv", *options]))
    shuffler.shards(files, "--format=tsv:" + ",".join(["quoted", *options]))
    assert shuffler.result["records"] == 3


@pytest.mark.parametrize("end", [b"\n", b"\r\n"])
@pytest.mark.parametrize(
    "row", [b'"a\t\nb"\t1', b'1\t"a\nb\tc"', b'1\t"a ""b""\nc\td\ne\t"""', b'"So.\t1\nGo."\t3']
)
@pytest.mark.parametrize(
    ("header", "flags", "above"),
    [
        (b"x\ty", ["--format=tsv"], 0),
        (b"x\ty", ["--format=tsv"], 99_999),
        (b"", ["--format=tsv:noheader"], 99_999),
        (b"", [], 9),
    ],
)
def test_a_quoted_field_whose_lines_have_all_columns_is_not_cut(
    shuffler, header, flags, above, row, end
):
    files = {"a.tsv": (header and header + end) + (b"2\t3" + end) * above + row + end}
    assert "tsv:quoted" in shuffler.refusal(files, *flags)
    for quoting, records in ("quoted", 1), ("unquoted", 1 + row.count(b"\n")):
        shuffler.shards(files, f"--format=tsv:{quoting}" + ("" if header else ",noheader"))
        assert shuffler.result["records"] == above + records


@pytest.mark.parametrize(
    ("above", "flags"),
    [(b'x\ty\n2\t5" disk\n', ["--format=tsv"]), (b"2\t3\n" * 20_000, [])],
    ids=["beside a stray quote", "late in lines"],
)
def test_a_quoted_field_is_not_cut_where_nothing_else_shows_quoting(shuffler, above, flags):
    assert "tsv:quoted" in shuffler.refusal({"a.tsv": above + b'1\t"a\nb\tc"\n'}, *flags)


@pytest.mark.parametrize(
    ("text", "flags", "advised"),
    [
        (b'id\ttext\n1\t"say ""hi"""\n2\tb\n', [], "tsv:quoted"),
        (b'id\ttext\n1\t"say \\"hi\\""\n2\tb\n', [], "tsv:backslash"),
        (b'id\ttext\n1\t"say ""hi"""\n2\tb\n', ["--format=tsv"], "tsv:quoted"),
        (b'"id"\t"text"\n1\tsay "hi"\n2\t"a\tb"\n', ["--format=tsv"], "tsv:quoted"),
        (b'id\ttext\n1\tsay "hi"\n2\t"b"\n', [], "tsv"),
    ],
)
def test_the_advised_format_gives_the_fields(shuffler, text, flags, advised):
    assert re.search(r"--format ([a-z:]*)", shuffler.refusal({"a.tsv": text}, *flags))[1] == advised
    shuffler.shards({"a.tsv": text}, "--format", advised)
    epoch = open_folder(shuffler.out)
    assert {"id": "1", "text": 'say "hi"'} in map(epoch.decode, epoch)


def test_advice_for_quoted_fields_also_names_the_plain_reading(shuffler):
    files = {"a.tsv": b'id\ttext\n1\t"So.\n2\tGo."\n3\tNo.\n'}
    assert "--format tsv:unquoted" in shuffler.refusal(files)
    shuffler.shards(files, "--format=tsv:unquoted")
    assert shuffler.result["records"] == 3


TABLES = [
    ("a.tsv", b"", []),
    ("a.tsv", b"id,text,label\n", ["--format=tsv"]),
    ("a.csv", b"id,text,label\n", []),
    ("a.csv", b"", ["--format=csv:noheader"]),
]


def table(name, header, odd_row, place):
    rows = [b"%d,some words,%d\n" % (n, n % 2) for n in range(9)]
    rows.insert(place, odd_row)
    return {name: (header + b"".join(rows)).replace(b",", b"\t" if "tsv" in name else b",")}


@pytest.mark.parametrize(("name", "header", "flags"), TABLES)
def test_a_line_break_after_a_backslash_ends_no_row(shuffler, name, header, flags):
    for row in (b"7,first\\\nsecond,1\n", b"7,words,first\\\nsecond\n", b"7,a\\\r\nb\\\r\nc,1\r\n"):
        for place in (0, 4):
            assert "backslash" in shuffler.refusal(table(name, header, row, place), *flags)


@pytest.mark.parametrize("rows", [9, 200_000])
@pytest.mark.parametrize("end", [b"\n", b""])
def test_a_torn_last_row_is_found_without_a_final_line_feed(shuffler, rows, end):
    text = b"".join(b"%d\tsome words\n" % number for number in range(rows))
    assert "backslash" in shuffler.refusal({"a.tsv": text + b"7\tfirst\\\nsecond" + end})


@pytest.mark.parametrize(("name", "header", "flags"), TABLES)
def test_a_whole_row_may_end_with_a_backslash(shuffler, name, header, flags):
    for place in (0, 4, 9):
        shuffler.shards(table(name, header, b"7,folder,C:\\\n", place), *flags)
        assert shuffler.result["records"] == 10


@pytest.mark.parametrize(
    ("name", "text", "flags", "records"),
    [
        ("a.tsv", b"1\tso so :\\\n2\tgood\n" * 2 + b"3\tbad\n" * 5, [], 9),
        ("a.csv", b"id,folder\n" + b"1,C:\\dir\\\n" * 3 + b"\n", ["--format=csv"], 3),
        ("a.tsv", b'id\ttext\n1\tabc\n\tdisk 5"\n2\tb\n', ["--format=tsv"], 3),
        ("a.tsv", b'text\nx"\n"y\nz\n', ["--format=tsv"], 3),
        ("a.tsv", b'text\tid\n"So.\t1\nNow.\t2\nGo."\t3\n"No," he said.\t4\n', ["--format=tsv"], 4),
        ("a.tsv", b'a\tb\n"So.\tSo.\nGo.\tGo."\n', ["--format=tsv"], 2),
        ("a.tsv", b'1\t"So.\n2\tGo."\n3\t"No," he said.\n', [], 3),
        ("a.tsv", b'1\t"So."\n2\t"Go.\n3\tNo.\n', [], 3),
    ],
)
def test_sound_rows_are_not_taken_for_torn_ones(shuffler, name, text, flags, records):
    shuffler.shards({name: text}, *flags)
    assert shuffler.result["records"] == records


@pytest.mark.parametrize("rows", [2, 50])
def test_rows_that_are_all_torn_into_equal_halves_are_refused(shuffler, rows):
    assert "backslash" in shuffler.refusal({"a.tsv": b"7\tfirst\\\n8\tsecond\n" * rows})


@pytest.mark.parametrize(
    "header", [b'id\t"Weight\n(kg)"\tlabel\n', b'"Sample\nid"\tweight\tlabel\n']
)
def test_a_quoted_line_break_in_a_header_is_found(shuffler, header):
    files = {"a.tsv": header + b"1\t70\tcat\n" * 3}
    assert "tsv:quoted" in shuffler.refusal(files, "--format=tsv")
    shuffler.shards(files, "--format=tsv:quoted")
    assert shuffler.result["records"] == 3


def test_a_row_of_units_is_refused_unless_it_may_be_a_record(shuffler):
    def people(second):
        rows = [b"person,%d,%d\n" % (60 + n, 170 + n) for n in range(9)]
        return {"a.csv": b"".join([b"name,weight,height\n", second, *rows])}

    assert "looks like units" in shuffler.refusal(people(b",kg,cm\n"))
    shuffler.shards(people(b",kg,cm\n"), "--format=csv")
    for record in (b"Ada,unknown,unknown\n", b"Ada,unknown,171\n"):
        shuffler.shards(people(record))
        assert shuffler.result["records"] == 10


def test_json_lines_that_were_appended_after_a_crash(shuffler):
    line = json.dumps({"text": 'a "}" [', "ids": list(range(20)), "more": {"a": 1}}).encode()
    for cut in range(1, len(line) + 1):
        text = (line + b"\n") * 3 + line[:cut] + (line + b"\n") * 3
        assert f"{3 * (len(line) + 1)}" in shuffler.refusal({"a.jsonl": text}), cut
    shuffler.expect({"a.jsonl": (line + b"\n") * 200}, [line + b"\n"] * 200)


@pytest.mark.parametrize(
    ("name", "text", "note"),
    [
        ("a.csv", b"Who,It is me.\nWhere to?,Far away.\n", '"Who,It is me." for the'),
        ("a.csv", b"Who;It is me.\nWhere to?;Far away.\n", "csv:noheader,semicolon"),
        ("a.tsv", b"word\tlemma\ngoing\tgo\n", "If it is a header, use --format tsv"),
    ],
)
def test_the_result_says_what_counted_as_a_header(cluster, tmp_path, name, text, note):
    path = write_records(tmp_path / name, [text])
    for command in (
        lambda: ["shuffle", path, "-o", tmp_path / new_name()],
        lambda: ["shuffle", path, "-o", tmp_path / new_name(), "--dry-run"],
        lambda: ["dataset", "add", new_name(), path],
        lambda: ["dataset", "add", new_name(), path, "--in-place"],
    ):
        assert note.encode() in cluster.run(*command())
        assert note in "".join(cluster.json(*command())["header_notes"])


def test_a_table_among_text_files_has_its_note_too(eshuf, tmp_path):
    table = write_records(tmp_path / "a.tsv", [b"word\tlemma\ngoing\tgo\n"])
    text = write_records(tmp_path / "b.txt", [b"went\tgo\n"])
    assert eshuf.json("shuffle", text, table, "-o", tmp_path / "both")["header_notes"]
    assert eshuf.json("shuffle", text, "-o", tmp_path / "text")["header_notes"] == []


@pytest.mark.parametrize(
    "text",
    [
        "Who is it?,It is me.\nWhere to?,Far away.\n",
        "It was a fine film.\nNot for me.\n",
        "the first of all the lines that this file holds\nAnd another.\n",
        "你叫什么名字？,我叫小明。\n你好吗？,很好。\n",  # noqa: RUF001
        f"doc-a,{'Words and words. ' * 20}\ndoc-b,More words.\n",
    ],
    ids=range(5),
)
def test_a_first_row_of_sentences_is_not_taken_for_a_header(shuffler, text):
    files = {"a.csv": text.encode()}
    assert "--format csv:noheader" in shuffler.refusal(files)
    for name, records in ("csv:noheader", 2), ("csv", 1):
        shuffler.shards(files, "--format", name)
        assert shuffler.result["records"] == records


@pytest.mark.parametrize(
    "text",
    [
        "Name,What did you think of it?\nAda,It was fine.\n",
        "How old are you?,What did you think of it?\n36,It was fine.\n",
        "Source text,Target text\nWho is it?,Wer ist da?\n",
        "Did you like it?,Would you come again?\nVery much,Yes\n",
        "Ref. no.,Descr.\nA-b,It was fine.\n",
        "a_long_name_of_a_column_that_a_program_has_made_up\nIt was fine.\n",
        "问题,回答\n你好吗,很好\n",
    ],
    ids=range(7),
)
def test_a_header_may_have_long_names_and_questions(shuffler, text):
    shuffler.shards({"a.csv": text.encode()})
    assert shuffler.result["records"] == 1


@pytest.mark.parametrize(
    ("name", "other", "records"), [("a.csv", "csv:noheader", [2, 3]), ("a.tsv", "tsv", [3, 2])]
)
def test_a_first_row_of_words_is_what_the_format_says(shuffler, name, other, records):
    files = {name: b"went,go\nsaw,see\nran,run\n".replace(b",", b"\t" if "tsv" in name else b",")}
    for flags, count in zip([[], ["--format", other]], records, strict=True):
        shuffler.shards(files, *flags)
        assert shuffler.result["records"] == count
