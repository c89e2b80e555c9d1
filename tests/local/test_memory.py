"""No worker's peak RSS passes its --memory, whatever the records are like."""

import json
import re
import resource
import shutil
import tarfile
import zlib
from pathlib import Path

import pytest

import made_up
import reference
from harness import assert_output, write_records

LIMIT_BYTES = 64_000_000
WORKERS = 2

WORKLOADS = {
    "a full share": lambda: made_up.typical(WORKERS * 200_000),
    "four full shares": lambda: made_up.typical(WORKERS * 800_000),
    "heavy tails": lambda: made_up.heavy_tailed(WORKERS * 120_000_000, LIMIT_BYTES // 8),
    "only largest records": lambda: made_up.with_sizes([LIMIT_BYTES // 8] * 30),
    "8-byte records": lambda: [b"%07x\n" % n for n in range(WORKERS * 2_500_000)],
}


@pytest.fixture(scope="module", params=WORKLOADS)
def workload(request, tmp_path_factory):
    """One large file, and the CRC-32 of its shuffle with the seed 42."""
    records = WORKLOADS[request.param]()
    path = write_records(tmp_path_factory.mktemp("input") / "records.txt", records)
    crc = zlib.crc32(b"".join(reference.shuffle(records, "42")))
    del records
    yield path, crc
    path.unlink()


def peak_rss_bytes(eshuf, tmp_path, *arguments, **options):
    """Runs a command under GNU time, since a child of this process inherits its peak."""
    eshuf.run(*arguments, under=["time", "-f", "%M", "-o", tmp_path / "peak"], **options)
    return 1024 * int((tmp_path / "peak").read_text())


def take_crc(folder):
    crc = 0
    for shard in sorted(folder.glob("shard-*")):
        crc = zlib.crc32(shard.read_bytes(), crc)
    shutil.rmtree(folder)
    return crc


def assert_workers_stayed_within_limit(cluster):
    peaks = {worker.name: worker.peak_rss_bytes() for worker in cluster.workers}
    assert max(peaks.values()) <= LIMIT_BYTES, peaks


def test_workers_stay_within_their_memory(start_cluster, workload, tmp_path):
    path, crc = workload
    cluster = start_cluster(workers=WORKERS, memory="64MB")
    cluster.run("dataset", "add", "data", path)
    job = cluster.shuffle("data", "--seed", "42")
    cluster.run("get", job, "-o", tmp_path / "out")
    assert take_crc(tmp_path / "out") == crc
    assert_workers_stayed_within_limit(cluster)


def test_one_machine_stays_within_its_memory(eshuf, workload, tmp_path):
    path, crc = workload
    flags = ["-o", tmp_path / "out", "--seed", "42", "--memory", "64MB"]
    assert peak_rss_bytes(eshuf, tmp_path, "shuffle", path, *flags) <= LIMIT_BYTES
    assert take_crc(tmp_path / "out") == crc


@pytest.mark.parametrize("repeat", ["0.01", "40.5"])
def test_a_mixture_stays_within_memory(start_cluster, tmp_path, repeat):
    records = made_up.heavy_tailed(6_000_000, largest=2_000_000) + [b"\n"] * 100_000
    path = write_records(tmp_path / "data.txt", records)
    cluster = start_cluster(workers=2, memory="64MB")
    cluster.run("dataset", "add", "data", path)
    flags = ["--seed", "42", "--repeat", repeat, "--holdout", "0.1", "--holdout-by", "content"]
    manifest = cluster.run("manifest", cluster.shuffle("data", *flags))
    assert_workers_stayed_within_limit(cluster)
    flags += ["-o", tmp_path / "out", "--memory", "64MB"]
    assert peak_rss_bytes(cluster, tmp_path, "shuffle", path, *flags) <= LIMIT_BYTES
    assert (tmp_path / "out/_manifest.json").read_bytes() == manifest


def test_the_audit_needs_no_memory_for_each_record(eshuf, tmp_path):
    path = write_records(tmp_path / "blank.txt", [b"\n" * 12_000_000])
    eshuf.run("shuffle", path, "-o", tmp_path / "out", "--seed", "42")
    peak = peak_rss_bytes(eshuf, tmp_path, "audit", tmp_path / "out", "--input", path)
    assert peak < 100_000_000


def test_no_seed_fails_when_ranges_outgrow_memory(start_cluster, tmp_path):
    records = made_up.with_sizes([4_000_000] * 12 + [50] * 100)
    cluster = start_cluster(workers=WORKERS, memory="32MB")
    cluster.run("dataset", "add", "data", write_records(tmp_path / "data.txt", records))
    for seed in range(20):
        job = cluster.shuffle("data", "--seed", seed)
        same = cluster.run("cat", job) == b"".join(reference.shuffle(records, seed))
        assert same, f"seed {seed}"
        cluster.run("rm", job)
    assert max(worker.peak_rss_bytes() for worker in cluster.workers) <= 32_000_000


def test_the_kernel_holds_workers_to_a_limit_too(cluster):
    for worker in cluster.workers:
        soft, _ = resource.prlimit(worker.pid, resource.RLIMIT_DATA)
        assert 0 < soft <= 2 * LIMIT_BYTES, Path(f"/proc/{worker.pid}/limits").read_text()


def test_ten_thousand_tiny_files_need_few_descriptors(cluster, tmp_path, name):
    records = made_up.typical(15_000)
    folder = made_up.write_split(tmp_path / "input", records, files=10_000)
    few = {"under": ["prlimit", "--nofile=1024"]}
    flags = ["--seed", "42", "--shards", 2000]
    cluster.run("shuffle", folder, "-o", tmp_path / "alone", *flags, **few)
    assert_output(tmp_path / "alone", records, "42", shard_count=2000)
    for dataset, load_flags in [(name, []), (f"{name}-in-place", ["--in-place"])]:
        cluster.run("dataset", "add", dataset, folder, *load_flags, **few)
        cluster.run("get", cluster.shuffle(dataset, *flags), "-o", tmp_path / dataset, **few)
        assert_output(tmp_path / dataset, records, "42", shard_count=2000)


@pytest.mark.large
def test_a_thousand_workers_stay_within_their_memory(start_cluster, tmp_path):
    records = made_up.typical(1_000_000)
    path = write_records(tmp_path / "data.txt", records)
    cluster = start_cluster(workers=1000, memory="64MB")
    cluster.run("dataset", "add", "data", *[path] * 8)
    cluster.run("get", cluster.shuffle("data", "--seed", "42"), "-o", tmp_path / "out")
    assert take_crc(tmp_path / "out") == zlib.crc32(b"".join(reference.shuffle(records * 8, "42")))
    assert_workers_stayed_within_limit(cluster)


def test_clients_and_coordinators_need_no_memory_for_each_record(start_cluster, tmp_path):
    count = 50_000_000
    path = write_records(tmp_path / "blank.txt", [b"\n" * count])
    cluster = start_cluster(workers=WORKERS, memory="64MB")
    loading = peak_rss_bytes(cluster, tmp_path, "dataset", "add", "blank", path)
    job = cluster.shuffle("blank", "--seed", "42")
    reading = peak_rss_bytes(cluster, tmp_path, "get", job, "-o", tmp_path / "out")
    assert take_crc(tmp_path / "out") == zlib.crc32(b"\n" * count)
    assert max(loading, reading) < 4 * count
    assert max(process.peak_rss_bytes() for process in cluster.coordinators) < count
    assert_workers_stayed_within_limit(cluster)


@pytest.mark.parametrize("many", ["files", "shards"])
def test_shuffle_counts_its_lists_against_its_memory(eshuf, tmp_path, many):
    records = [b"%d\n" % n for n in range(14_000 if many == "files" else 6000)]
    for first in range(len(records)) if many == "files" else [0]:
        part = records[first : first + 1] if many == "files" else records
        write_records(tmp_path / "in" / f"{first:05}.txt", part)
    shards = len(records) if many == "shards" else 1
    command = ["shuffle", tmp_path / "in", "-o", tmp_path / "out", "--seed=1", "--shards", shards]
    said = eshuf.fail(*command, "--memory=32MB")
    megabytes = int(re.search(r"--memory must be at least (\d+).*so many files", said)[1])
    assert peak_rss_bytes(eshuf, tmp_path, *command, f"--memory={megabytes}MB") <= megabytes * 1e6
    assert_output(tmp_path / "out", records, 1, shard_count=shards)


@pytest.mark.parametrize(
    "files",
    [
        3300,
        8000,
        11_000,
        pytest.param(16_000, marks=pytest.mark.xfail(strict=True, reason="their list is held")),
    ],
)
def test_the_least_memory_takes_thousands_of_files(eshuf, tmp_path, monkeypatch, files):
    records = [b"%d\n" % n for n in range(files)]
    made_up.write_split(tmp_path / "in", records, files=files)
    monkeypatch.chdir(tmp_path)
    command = ["shuffle", "in", "-o", "out", "--seed=1", "--memory=32MB"]
    assert peak_rss_bytes(eshuf, tmp_path, *command) <= 32e6
    assert_output(tmp_path / "out", records, 1)


def test_the_least_memory_has_a_tenth_to_spare_when_it_is_all_used(eshuf, tmp_path, monkeypatch):
    records = [b"%0104d\n" % n for n in range(200_000)]
    made_up.write_split(tmp_path / "in", records, files=2000)
    monkeypatch.chdir(tmp_path)
    command = ["shuffle", "in", "-o", "out", "--seed=1", "--shards=64", "--memory=32MB"]
    assert peak_rss_bytes(eshuf, tmp_path, *command) <= 0.9 * 32e6
    assert_output(tmp_path / "out", records, 1, shard_count=64)


def test_the_memory_that_a_refusal_names_is_enough_for_many_tars(eshuf, tmp_path):
    folder = tmp_path / ("a long name " * 20)
    for number in range(10_000):
        members = [tarfile.TarInfo(f"{number}-{each}.txt").tobuf() for each in range(10)]
        write_records(folder / f"{number}.tar", [*members, bytes(1024)])
    command = ["shuffle", folder, "-o", tmp_path / "out", "--repeat=1.5"]
    said = eshuf.fail(*command, "--memory=48MB")  # Their list fits, so their format is known.
    megabytes = int(re.search(r"--memory must be at least (\d+).*so many files", said)[1])
    assert peak_rss_bytes(eshuf, tmp_path, *command, f"--memory={megabytes}MB") <= megabytes * 1e6


def test_a_folder_of_very_many_files_is_listed_within_the_memory(eshuf, tmp_path):
    (tmp_path / "in").mkdir()
    for number in range(60_000):
        name = f"{number:05}{'-' * 200}.txt"
        if number % 1000 == 0:
            last = write_records(tmp_path / "in" / name, [b"%d\n" % number])
        else:
            (tmp_path / "in" / name).hardlink_to(last)
    flags, peak = ["-o", tmp_path / "out", "--memory=32MB"], tmp_path / "refused"
    said = eshuf.fail("shuffle", tmp_path / "in", *flags, under=["time", "-qf%M", "-o", peak])
    assert int(re.search(r"at least (\d+).*so many files", said)[1]) > 150
    assert 1024 * int(peak.read_text()) <= 32e6
    assert peak_rss_bytes(eshuf, tmp_path, "shuffle", tmp_path / "in/??000-*", *flags) <= 32e6


@pytest.mark.parametrize("follows", [False, True])
def test_shuffle_counts_the_manifest_of_an_earlier_output(eshuf, tmp_path, follows):
    """At most one of its shards is read. The others are links, which are quick to make."""
    earlier = tmp_path / "earlier"
    eshuf.run(
        "shuffle", write_records(tmp_path / "a.txt", [b"a\n"] * 40_000), "-o", earlier, "--seed=1"
    )
    manifest = json.loads((earlier / "_manifest.json").read_text())
    [first] = manifest["shards"]
    (earlier / first["name"]).write_bytes(b"a\n")
    first.update(records=1, bytes=2, crc32=format(zlib.crc32(b"a\n"), "08x"))
    for number in range(1, 40_000):
        manifest["shards"].append(first | {"name": f"shard-{number:05}.txt"})
        (earlier / manifest["shards"][-1]["name"]).hardlink_to(earlier / first["name"])
    (earlier / "_manifest.json").write_text(json.dumps(manifest))
    inputs = [tmp_path / "a.txt", "--after", earlier] if follows else [earlier / first["name"]]
    command = ["shuffle", *inputs, "-o", tmp_path / "out", "--seed=1", "--epoch=1"]
    peak = tmp_path / "used"
    said = eshuf.fail(*command, "--memory=32MB", under=["time", "-qf%M", "-o", peak])
    assert 1024 * int(peak.read_text()) <= 32e6
    megabytes = int(re.search(r"--memory must be at least (\d+)", said)[1])
    assert peak_rss_bytes(eshuf, tmp_path, *command, f"--memory={megabytes}MB") <= megabytes * 1e6


def test_a_pipe_may_be_larger_than_the_least_memory(eshuf, tmp_path):
    records = [b"%0399d\n" % n for n in range(160_000)]
    command = ["shuffle", "-", "-o", tmp_path / "out", "--seed=1", "--memory=32MB"]
    assert peak_rss_bytes(eshuf, tmp_path, *command, input=b"".join(records)) <= 32e6
    assert take_crc(tmp_path / "out") == zlib.crc32(b"".join(reference.shuffle(records, 1)))


def test_a_marker_of_very_many_files_is_read_within_the_memory(eshuf, tmp_path):
    names = [f"part-{n:05}-tid-71-{'5e1f' * 15}-c000.txt" for n in range(100_000)]
    marker = {"added": names[:50_000], "removed": names[50_000:]}
    write_records(tmp_path / "in/_committed_71", [json.dumps(marker).encode()])
    write_records(tmp_path / "in" / names[0], [b"1\n"])
    command = ["shuffle", tmp_path / "in", "-o", tmp_path / "out", "--memory=32MB"]
    assert peak_rss_bytes(eshuf, tmp_path, *command) <= 32e6
