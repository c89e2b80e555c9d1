"""`eshuf audit` passes a right epoch, and fails one whose checksums alone are right."""

import json
from xml.etree import ElementTree

import numpy as np
import pytest

import made_up
import reference
from harness import write_records

pytestmark = pytest.mark.sanitized

RECORDS = made_up.typical(20_000)


@pytest.fixture(scope="module")
def path(tmp_path_factory):
    return write_records(tmp_path_factory.mktemp("input") / "records.txt", RECORDS)


@pytest.fixture
def output(eshuf, path, tmp_path):
    eshuf.run("shuffle", path, "-o", tmp_path / "out", "--seed", "42", "--shards", 3)
    return tmp_path / "out"


def verdict(eshuf, *arguments):
    result = eshuf.attempt("audit", *arguments, "--json")
    report = json.loads(result.stdout)
    return result.returncode, report["each_once"], report["in_order"]


def band_counts(order, bands):
    return np.histogram2d(order, np.arange(len(order)), bins=bands)[0]


def test_the_statistics_are_those_of_the_reference_order(eshuf, path, output):
    report = eshuf.json("audit", output, "--input", path)
    assert (report["ok"], report["records"]) == (True, len(RECORDS))
    observed = {test["test"]: test["observed"] for test in report["statistics"]}
    order = np.array(reference.order(len(RECORDS), "42"))
    assert observed["rises"] == np.sum(np.diff(order) > 0)
    assert observed["surviving neighbours"] == np.sum(np.diff(order) == 1)
    correlation = np.corrcoef(order, np.arange(len(order)))[0, 1]
    assert observed["rank correlation"] == pytest.approx(correlation)
    for bands in (4, 8, 16):
        counts = band_counts(order, bands)
        chi_square = np.sum((counts - counts.mean()) ** 2) / counts.mean()
        assert observed[f"input by output, {bands} bands"] == pytest.approx(chi_square)


def test_the_heat_map_shows_the_reference_order(eshuf, path, output, tmp_path):
    eshuf.run("audit", output, "--input", path, "--heat-map", tmp_path / "map.svg")
    squares = ElementTree.parse(tmp_path / "map.svg").findall("{*}rect[@width='32']")
    squares.sort(key=lambda square: (float(square.get("x")), -float(square.get("y"))))
    counts = band_counts(reference.order(len(RECORDS), "42"), 16).ravel()
    strengths = np.minimum(abs(counts - counts.mean()) / np.sqrt(counts.mean()) / 4, 1)
    drawn = [float(square.get("fill-opacity")) for square in squares]
    assert drawn == pytest.approx(strengths, abs=0.006)


@pytest.mark.parametrize(
    ("other", "each_once"),
    [
        ([RECORDS[1], RECORDS[0], *RECORDS[2:]], True),
        ([RECORDS[1], *RECORDS[1:]], False),
        ([b"!" + RECORDS[0][1:], *RECORDS[1:]], False),
        (RECORDS[:-1], False),
        ([*RECORDS, RECORDS[0]], False),
    ],
    ids=["two swapped", "one twice", "one byte changed", "one lost", "one more"],
)
def test_a_sound_folder_of_other_records_fails(eshuf, path, tmp_path, other, each_once):
    eshuf.run("shuffle", write_records(tmp_path / "other.txt", other), "-o", tmp_path / "out")
    eshuf.run("verify", tmp_path / "out")
    assert verdict(eshuf, tmp_path / "out", "--input", path) == (1, each_once, False)


def test_a_manifest_with_another_seed_fails(eshuf, path, output):
    manifest = json.loads((output / "_manifest.json").read_text())
    (output / "_manifest.json").write_text(json.dumps(manifest | {"seed": "43"}))
    assert verdict(eshuf, output, "--input", path) == (1, True, False)


@pytest.mark.parametrize("count", [0, 1, 999])
def test_few_records_pass_without_statistics(eshuf, tmp_path, count):
    path = write_records(tmp_path / "few.txt", RECORDS[:count])
    eshuf.run("shuffle", path, "-o", tmp_path / "out", "--compress", "zstd")
    report = eshuf.json(
        "audit", tmp_path / "out", "--input", path, "--heat-map", tmp_path / "a.svg"
    )
    assert (report["ok"], report["statistics"]) == (True, [])
    assert "nan" not in (tmp_path / "a.svg").read_text()


def test_a_job_is_audited_like_its_folder(cluster, path, tmp_path, name):
    large = write_records(tmp_path / "large.txt", made_up.with_sizes([7_000_000, 1, 3_000_000]))
    cluster.run("dataset", "add", name, path)
    cluster.run("dataset", "add", f"{name}-large", large)
    job = cluster.shuffle(name, f"{name}-large", "--seed", "42", "--shards", 3)
    cluster.run("get", job, "-o", tmp_path / "out")
    report = cluster.json("audit", tmp_path / "out", "--input", path, large)
    assert report["ok"]
    assert cluster.json("audit", job) == report
    assert cluster.json("audit", job, "--input", path, large) == report
    assert verdict(cluster, job, "--input", large, path) == (1, True, False)


def test_a_folder_needs_its_input(eshuf, output):
    assert "--input" in eshuf.fail("audit", output)
