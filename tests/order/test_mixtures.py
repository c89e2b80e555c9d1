"""A mixture's output is the reference's, byte for byte, on one machine and on a cluster."""

import gzip
import io
import itertools
import json
import random
import subprocess
import tarfile
from fractions import Fraction

import mix_reference
import numpy as np
import pytest
from format_files import joined, npy, samples, tar, tfrecord

import made_up
import reference
from harness import BINARY, ROOT, write_records

DIGITS = [[str(n) for n in range(10)]]
LETTERS = [["a0", "a1", "a2", "a3"], ["b0", "b1", "b2"]]
PUBLISHED = [
    (DIGITS, {"repeats": ["0.5"]}, 0, "1 3 8 9 5"),
    (DIGITS, {"repeats": ["0.5"]}, 1, "7 2 6 4 0"),
    (DIGITS, {"repeats": ["0.5"]}, 2, "5 9 8 1 3"),
    (LETTERS, {"repeats": ["0.75", "2.5"]}, 0, "b0 b1 a1 b0 a3 b1 b2 b2 a0 b1"),
    (LETTERS, {"repeats": ["0.75", "2.5"]}, 1, "b0 a1 b2 b0 a3 a2 b2 b1 b1 b2 b0"),
    (DIGITS, {"holdout": "0.3"}, 0, "4 1 7 3 8 2 9 6 0"),
    (DIGITS, {"holdout": "0.3", "only_holdout": True}, 0, "5"),
    (DIGITS, {"holdout": "0.3", "holdout_by": "content"}, 0, "4 1 3 8 2 9 0 5"),
    (DIGITS, {"holdout": "0.3", "holdout_by": "content", "only_holdout": True}, 0, "7 6"),
    (DIGITS, {"repeats": ["0.3"]}, 0, "1 3 8 9"),
    (DIGITS, {"repeats": ["0.7"], "consumed": ["0.3"]}, 1, "7 2 5 6 4 0"),
]


def flags_for(repeats=None, holdout=None, holdout_by="position", only_holdout=False, consumed=None):
    return [
        *(["--repeat", ",".join(repeats)] if repeats else []),
        *(["--holdout", holdout, "--holdout-by", holdout_by] if holdout else []),
        *(["--consumed", ",".join(consumed)] if consumed else []),
        *(["--only-holdout"] if only_holdout else []),
    ]


def as_lines(words):
    return [f"{word}\n".encode() for word in words]


class Mixer:
    """Mixes files or folders on one machine, or else on `cluster`."""

    def __init__(self, eshuf, cluster, folder, name):
        self.eshuf, self.cluster, self.folder, self.name = eshuf, cluster, folder, name
        self.runs = 0

    def sources(self, contents, extension="txt", load_flags=()):
        paths = [
            self.folder / f"{self.name}-{self.runs}-{n}.{extension}" for n in range(len(contents))
        ]
        for path, content in zip(paths, contents, strict=True):
            write_records(path, content)
            if self.cluster:
                self.cluster.run("dataset", "add", path.name, path, *load_flags)
        self.paths = paths

    def _command(self, flags):
        self.runs += 1
        self.out = self.folder / f"out-{self.runs}"
        if self.cluster:
            return ["submit", *(path.name for path in self.paths), "--wait", *flags]
        return ["shuffle", *self.paths, "-o", self.out, *flags]

    def answer(self, *flags):
        return (self.cluster or self.eshuf).json(*self._command(flags))

    def shards(self, *flags, seed="42"):
        self.result = self.answer(*flags, "--seed", seed)
        if self.cluster:
            self.cluster.run("get", self.result["job"], "-o", self.out)
        self.eshuf.run("verify", self.out)
        self.manifest = json.loads((self.out / "_manifest.json").read_bytes())
        return [path.read_bytes() for path in sorted(self.out.glob("shard-*"))]

    def expect(self, records, *flags, seed="42"):
        same = b"".join(self.shards(*flags, seed=seed)) == b"".join(records)
        assert same, "the output differs from the reference"
        assert self.manifest["records"] == self.result["records"] == len(records)

    def refusal(self, *flags):
        return (self.cluster or self.eshuf).fail(*self._command(flags))


@pytest.fixture(params=["alone", "cluster"])
def mixer(request, eshuf, tmp_path, name):
    cluster = request.getfixturevalue("cluster") if request.param == "cluster" else None
    return Mixer(eshuf, cluster, tmp_path, name)


@pytest.mark.parametrize(("sources", "mixture", "epoch", "output"), PUBLISHED)
def test_the_reference_gives_the_published_outputs(sources, mixture, epoch, output):
    assert mix_reference.mix(list(map(as_lines, sources)), "42", epoch, **mixture) == as_lines(
        output.split()
    )


@pytest.mark.sanitized
@pytest.mark.parametrize(("sources", "mixture", "epoch", "output"), PUBLISHED)
def test_the_published_outputs(mixer, sources, mixture, epoch, output):
    mixer.sources(list(map(as_lines, sources)))
    mixer.expect(as_lines(output.split()), *flags_for(**mixture), "--epoch", epoch)


def test_the_documented_script_of_stock_tools(tmp_path):
    script = (ROOT / "docs/internals/order.md").read_text().split("```bash\n")[1].split("```")[0]
    command = ["bash", "-ec", f'eshuf() {{ "$0" "$@"; }}\n{script}', BINARY]
    by_tools, by_eshuf = subprocess.check_output(command, cwd=tmp_path).splitlines()
    assert by_tools == by_eshuf


@pytest.mark.parametrize(
    ("mixture", "epoch"),
    [
        pytest.param({"repeats": ["0.7", "1", "2.5", "3"]}, 0, marks=pytest.mark.sanitized),
        ({"repeats": ["0.123456789", "9", "0.000000001", "1.999999999"]}, 2**64 - 1),
        ({"repeats": ["2", "0.5", "0.01", "1"], "holdout": "0.1"}, 5),
        ({"repeats": ["1.5", "1", "1", "1"], "holdout": "0.02", "only_holdout": True}, 1),
        (
            {
                "repeats": ["2.5", "1", "0.6", "1"],
                "holdout": "0.1",
                "holdout_by": "content",
                "consumed": ["0.7", "0", "999999.999999999", "3"],
            },
            2,
        ),
        ({"holdout": "0", "only_holdout": True}, 0),
    ],
)
@pytest.mark.parametrize("extension", ["txt", "txt.gz"])
def test_sources_of_many_blocks(mixer, mixture, epoch, extension):
    sources = [made_up.typical(40_000), [], made_up.prose(60_000), made_up.typical(700, seed=1)]
    packed = [[gzip.compress(b"".join(source), 1)] for source in sources]
    mixer.sources(packed if extension.endswith(".gz") else sources, extension)
    records = mix_reference.mix(sources, "42", epoch, **mixture)
    mixer.expect(records, *flags_for(**mixture), "--epoch", epoch, "--shards", 5)
    assert [shard["records"] for shard in mixer.manifest["shards"]] == [
        (n + 1) * len(records) // 5 - n * len(records) // 5 for n in range(5)
    ]
    for source, shown in zip(map(set, sources), mixer.result["sources"], strict=True):
        taken = [record for record in records if record in source]
        assert [shown["records"], shown["bytes"]] == [len(taken), sum(map(len, taken))]
        assert shown["share"] == pytest.approx(
            shown["bytes"] / max(1, mixer.result["bytes"]), abs=1e-9
        )


def test_a_repeat_may_be_far_more_than_memory_holds(mixer):
    sources = [made_up.typical(3), made_up.typical(15_000, seed=1)]
    mixer.sources(sources)
    records = mix_reference.mix(sources, "42", repeats=["20000.5", "20"])
    memory = [] if mixer.cluster else ["--memory", "32MB"]
    mixer.expect(records, "--repeat", "20000.5,20", *memory)


def test_a_small_sample_of_large_records(mixer):
    sources = [made_up.with_sizes([20_000] * 1000)]
    mixer.sources(sources)
    for holdout in ({}, {"holdout": "0.5", "holdout_by": "content"}):
        mixture = {"repeats": ["0.01"], **holdout}
        mixer.expect(mix_reference.mix(sources, "42", **mixture), *flags_for(**mixture))


def test_a_record_keeps_its_side_when_the_data_around_it_changes(mixer):
    records = made_up.prose(2000)
    flags = flags_for(holdout="0.05", holdout_by="content")
    mixer.sources([records])
    held_out = set(reference.lines(b"".join(mixer.shards(*flags, "--only-holdout"))))
    assert mixer.manifest["mix"]["holdout_by"] == mixer.result["holdout_by"] == "content"
    assert 60 < len(held_out) < 140
    changed = [b"new\n", *records[:0:-1], *records[:500]]
    mixer.sources([changed[at : at + 300] for at in range(0, len(changed), 300)])
    trained = set(reference.lines(b"".join(mixer.shards(*flags, seed="another"))))
    assert trained - {b"new\n"} == set(records) - held_out


def test_a_holdout_by_position_keeps_aligned_files_aligned(mixer):
    def held_out(language):
        mixer.sources([[b"%s %d\n" % (language, number) for number in range(1000)]])
        shards = mixer.shards(*flags_for(holdout="0.1", only_holdout=True))
        return {line.split()[1] for line in reference.lines(b"".join(shards))}

    english = held_out(b"en")
    assert 60 < len(english) < 140
    assert held_out(b"de") == english


@pytest.mark.parametrize("extension", ["txt", "txt.gz"])
def test_equal_records_may_all_fall_into_a_tiny_holdout(mixer, extension):
    lines = [b"%020d\n" % n for n in range(20_000)]
    _, line = min(zip(mix_reference.holdout_draws(lines, "content"), lines, strict=True))
    text = line * 1_000_000
    mixer.sources([[gzip.compress(text, 1) if extension.endswith(".gz") else text]], extension)
    flags = flags_for(holdout="0.0005", holdout_by="content")
    memory = [] if mixer.cluster else ["--memory", "32MB"]
    mixer.expect([line] * 1_000_000, *flags, "--only-holdout", *memory)
    mixer.expect([], *flags)


def test_an_epoch_with_other_repeats_goes_on_where_earlier_ones_ended(mixer):
    web, code = (made_up.typical(400, seed=n) for n in range(2))
    mixer.sources([web, code])

    def epoch(number, repeats, consumed):
        shards = mixer.shards(*flags_for(repeats, consumed=consumed), "--epoch", number)
        assert [str(source["start"]) for source in mixer.result["sources"]] == consumed
        return reference.lines(b"".join(shards))

    first = epoch(0, ["0.3", "0.45"], ["0.0", "0.0"])
    second = epoch(1, ["0.7", "0.55"], ["0.3", "0.45"])
    assert sorted(first + second) == sorted(web + code)


def test_a_repeat_of_one_changes_nothing_and_two_names_a_source_twice(mixer):
    records = made_up.typical(500)
    mixer.sources([records])
    mixer.expect(reference.shuffle(records, "42"), "--repeat", "1.0", "--holdout", "0")
    assert "mix" not in mixer.manifest
    mixer.expect(reference.shuffle(records * 2, "42"), "--repeat", "2")
    assert mixer.manifest["mix"] == {
        "name": "eshuf-mix-1",
        "holdout": 0,
        "only_holdout": False,
        "sources": [{"records": 500, "repeat": 2}],
    }


@pytest.mark.parametrize("by", ["content", "position"])
def test_successive_epochs_cover_a_source_evenly_and_never_touch_the_holdout(mixer, by):
    records = made_up.typical(300)
    mixer.sources([records])

    def lines(*flags, seed="42"):
        return reference.lines(
            b"".join(mixer.shards(*flags_for(None, "0.1", by), *flags, seed=seed))
        )

    held_out = lines("--only-holdout", seed="another")
    trained = [record for record in records if record not in held_out]
    seen = []
    for epoch in range(10):
        seen += lines("--repeat", "0.3", "--epoch", epoch)
        counts = [seen.count(record) for record in trained]
        assert max(counts) - min(counts) <= 1
    assert 15 < len(held_out) < 45
    assert sorted(seen) == sorted(trained * 3)


@pytest.mark.parametrize(
    ("weights", "flags", "measure", "size"),
    [
        ("70,20,10", [], "bytes", None),
        ("0.3333333333333333,0.1,1e-2", ["--size", "1.5MB"], "bytes", 1_500_000),
        ("1,1,1", ["--records", "900"], "records", 900),
        ("1,1,98", ["--max-repeat", "60"], "bytes", None),
    ],
)
def test_weights_give_repeats_in_exact_arithmetic(mixer, weights, flags, measure, size):
    sources = [made_up.typical(3000), made_up.prose(1000), made_up.typical(100, seed=1)]
    mixer.sources(sources)
    sizes = [len(source) if measure == "records" else sum(map(len, source)) for source in sources]
    repeats = mix_reference.repeats_for(weights.split(","), sizes, size)
    mixer.expect(mix_reference.mix(sources, "42", repeats=repeats), "--weights", weights, *flags)
    for report in (mixer.manifest["mix"], mixer.result):
        assert [Fraction(str(source["repeat"])) for source in report["sources"]] == repeats


def test_a_dry_run_gives_the_averages_and_makes_nothing(mixer):
    sources = [made_up.with_sizes([100] * 1000), made_up.with_sizes([50] * 200)]
    mixer.sources([[gzip.compress(b"".join(source))] for source in sources], "txt.gz")
    flags = ["--weights", "3,1", "--size", "80kB", *flags_for(holdout="0.5"), "--dry-run"]
    preview = mixer.answer(*flags)
    assert [
        list(map(source.get, ("repeat", "records", "bytes", "share")))
        for source in preview["sources"]
    ] == [
        [0.6, 300, 30_000, 0.75],
        [2, 200, 10_000, 0.25],
    ]
    assert [preview[field] for field in ("estimated", "records", "shards")] == [True, 500, 1]
    assert mixer.answer("--dry-run")["estimated"] is False
    assert "job" not in preview
    assert not mixer.out.exists()


def test_a_wrong_request_is_refused_with_its_cause(mixer):
    mixer.sources([made_up.typical(1000), made_up.typical(10)])
    for flags, words in [
        ("--repeat 1", "1 value(s) for 2 source(s)"),
        ("--weights 1,2,3", "3 value(s) for 2 source(s)"),
        ("--repeat 1,,2", "must be a number"),
        ("--repeat 1,0", "more than 0"),
        ("--repeat 1,-1", "must be a number"),
        ("--repeat 1,nan", "must be a number"),
        ("--repeat 1,0.1234567891", "nine decimals"),
        ("--repeat 1,1e30", "at most 1000000"),
        ("--weights 1,1", "--max-repeat"),
        ("--weights 1,0", "leave its source out"),
        ("--weights 1,1e-20", "less than a billionth"),
        ("--weights 9,1 --repeat 1,1", "not both"),
        ("--weights 9,1 --size 1kB --records 5", "not both"),
        ("--weights 9,1 --size 0", "more than 0"),
        ("--size 1MB", "go with weights"),
        ("--holdout 5", "less than 1"),
        ("--weights 9,1 --size 1B", "bytes or billions"),
        ("--weights 9,1 --size 1", "would be empty"),
        ("--holdout 0.1", "needs --holdout-by"),
        ("--holdout 0.1 --holdout-by name", "needs --holdout-by"),
        ("--holdout-by content", "needs a holdout"),
        ("--consumed 1", "1 value(s) for 2 source(s)"),
        ("--consumed 1,-1", "must be a number"),
        ("--only-holdout", "needs a holdout"),
    ]:
        assert words in mixer.refusal(*flags.split()), flags
        assert not mixer.out.exists()


def test_formats_with_headers_and_frames(mixer):
    mixture = {"repeats": ["0.5", "2.5"], "holdout": "0.1", "holdout_by": "content"}
    rows = [[b"%07d\n" % n for n in range(first, first + 200)] for first in (0, 200)]

    def expected(records):
        return b"".join(mix_reference.mix(records, "42", **mixture))

    quoted = [[b'1,"%s"\n' % row for row in source] for source in rows]
    mixer.sources([[b"n,text\n", *source] for source in quoted], "csv")
    assert mixer.shards(*flags_for(**mixture)) == [b"n,text\n" + expected(quoted)]
    framed = [list(map(tfrecord, source)) for source in rows]
    mixer.sources(framed, "tfrecord")
    assert mixer.shards(*flags_for(**mixture)) == [expected(framed)]

    def array(content):
        return npy(np.frombuffer(content, np.uint16).reshape(-1, 4))

    mixer.sources([[array(b"".join(source))] for source in rows], "npy")
    assert mixer.shards(*flags_for(**mixture)) == [array(expected(rows))]


@pytest.mark.parametrize(
    "dialect",
    [
        tarfile.USTAR_FORMAT,
        tarfile.GNU_FORMAT,
        pytest.param(tarfile.PAX_FORMAT, marks=pytest.mark.sanitized),
    ],
)
def test_a_repeated_sample_never_merges_with_its_twin(mixer, dialect):
    keys = ["a", "in/a folder/b", "c" * 95, "é"]
    if dialect != tarfile.USTAR_FORMAT:
        keys += ["d" * 200, "deep/" * 300 + "e"]
    generator = random.Random(1)
    source = [
        (key, {"txt": key.encode(), "bin": generator.randbytes(size)})
        for key, size in zip(keys, [700_000, 0, 512, 1, 70, 5000], strict=False)
    ]
    members = [(f"{key}.{kind}", data) for key, parts in source for kind, data in parts.items()]
    mixer.sources([[tar(members, dialect)]], "tar")
    shards = mixer.shards("--repeat", "7.5", "--shards", 2)

    order = mix_reference.appearances([source], "42", repeats=["7.5"])
    order_keys = reference.keys("42", 0, 8 * len(source))
    expected = []
    for number, _, index in order:
        key, parts = source[index]
        twin_key = f"{order_keys[number].hex()}/{key.rpartition('/')[2]}"
        expected.append((key if number == index else twin_key, parts))
    assert any(a[2] == b[2] for a, b in itertools.pairwise(order)), "no twins meet"
    assert joined(map(samples, shards)) == expected
    webdataset = pytest.importorskip("webdataset")
    files = webdataset.tariterators.tar_file_expander(
        {"url": "shard", "stream": io.BytesIO(shard)} for shard in shards
    )
    read = webdataset.tariterators.group_by_keys(files)
    assert [(sample["__key__"], sample["bin"]) for sample in read] == [
        (key, parts["bin"]) for key, parts in expected
    ]


@pytest.mark.parametrize("by", ["position", "content"])
@pytest.mark.parametrize(("holdout", "only"), [("0.05", True), ("0.3", False), ("0.0001", True)])
def test_a_holdout_of_a_source_that_is_repeated_often(mixer, by, holdout, only):
    source = as_lines(range(3000))
    mixture = {"repeats": ["20.5"], "holdout": holdout, "holdout_by": by, "only_holdout": only}
    mixer.sources([source])
    mixer.expect(mix_reference.mix([source], "42", **mixture), *flags_for(**mixture))


@pytest.mark.parametrize("by", ["position", "content"])
def test_a_tiny_holdout_costs_nothing_for_the_repeats_of_the_rest(mixer, by):
    """One draw for each appearance of each record would be 10^11."""
    source = as_lines(range(1_000_000))
    mixture = {"holdout": "0.000005", "holdout_by": by, "only_holdout": True}
    held_out = sum(draw < 5000 for draw in mix_reference.holdout_draws(source, by))
    assert held_out > 0
    mixer.sources([source])
    answer = mixer.answer(*flags_for(repeats=["100000"], **mixture), "--seed", 1)
    assert answer["records"] == held_out * 100_000
