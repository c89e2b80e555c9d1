"""Every way of reading a committed epoch gives the reference's bytes, or refuses."""

import json
import time
import urllib.parse
import zlib
from pathlib import Path

import pytest
from answers import unpack_records
from epochs import SHARDS, commit, fetch, finish_download, make_records, start_download

import reference
from harness import assert_output, flip_a_bit, new_name, wait_until, write_records


def files_of(folder):
    return {path.name: path.read_bytes() for path in folder.iterdir()}


@pytest.fixture(scope="module")
def source(tmp_path_factory):
    return tmp_path_factory.mktemp("source")


@pytest.fixture(scope="module")
def epoch(cluster, source):
    return commit(cluster, source, new_name(), make_records(100_000))


@pytest.mark.sanitized
def test_cat_gives_the_epoch_or_one_shard(cluster, epoch):
    assert cluster.run("cat", epoch.job) == b"".join(epoch.shards)
    assert cluster.run("cat", epoch.job, "--shard", 3) == epoch.shards[3]
    assert cluster.run("cat", epoch.job, "--shard", "shard-00000.txt") == epoch.shards[0]
    assert "shard-00004.txt" in cluster.fail("cat", epoch.job, "--shard", SHARDS)


def test_cat_fails_when_its_output_does(cluster, epoch):
    with Path("/dev/full").open("wb") as full:
        assert "No space" in cluster.fail("cat", epoch.job, stdout=full)


def test_get_does_not_abort_if_it_runs_out_of_descriptors(cluster, epoch, tmp_path):
    """With some limits it waits for one, as for a worker."""
    for most in range(12, 36, 2):
        under = ["timeout", "1", "prlimit", f"--nofile={most}"]
        result = cluster.attempt("get", epoch.job, "-o", tmp_path / str(most), under=under)
        assert result.returncode in (0, 1, 124), result.stderr


@pytest.mark.sanitized
@pytest.mark.parametrize("compress", [(), ("--compress", "zstd")], ids=["plain", "zstd"])
def test_get_and_export_write_the_folder_that_shuffle_does(
    cluster, epoch, source, tmp_path, compress
):
    local, got, exported = tmp_path / "local", tmp_path / "got", tmp_path / "exported"
    cluster.run("shuffle", source, "-o", local, "--seed", 7, "--shards", SHARDS, *compress)
    cluster.run("get", epoch.job, "-o", got, *compress)
    cluster.run("export", epoch.job, exported, *compress)
    assert files_of(got) == files_of(local) == files_of(exported)
    assert cluster.json("verify", got)["records"] == len(epoch.records)
    if not compress:
        assert_output(got, epoch.records, 7, shard_count=SHARDS)
        assert cluster.run("manifest", epoch.job) == (got / "_manifest.json").read_bytes()


def test_a_folder_in_use_is_never_overwritten(cluster, epoch, tmp_path):
    (tmp_path / "mine").write_text("keep")
    assert "not empty" in cluster.fail("get", epoch.job, "-o", tmp_path)
    assert "not empty" in cluster.fail("export", epoch.job, tmp_path)
    assert files_of(tmp_path) == {"mine": b"keep"}


def test_a_team_exports_only_under_its_roots(cluster, tmp_path, name):
    root = tmp_path / "root"
    root.mkdir()
    (root / "link").symlink_to(tmp_path)
    token = cluster.json("team", "add", name, "--root", root)["token"]
    team = {"env": cluster.environment | {"ESHUF_TOKEN": token}}
    records = [b"a\n", b"b\n", b"c\n"]
    cluster.run("dataset", "add", name, write_records(tmp_path / "in.txt", records), **team)
    job = cluster.json("submit", name, "--seed", 7, "--wait", **team)["job"]
    for outside in (tmp_path / "out", root / ".." / "out", root / "link" / "out"):
        assert "roots" in cluster.fail("export", job, outside, **team)
    assert not (tmp_path / "out").exists()
    beside = write_records(tmp_path / "beside" / "0", [b"another team's\n"])
    (root / "linked").mkdir()
    (root / "linked" / ".eshuf-export-1").symlink_to(beside.parent)
    assert "link" in cluster.fail("export", job, root / "linked", **team)
    assert [path.read_bytes() for path in beside.parent.iterdir()] == [b"another team's\n"]
    cluster.run("export", job, root / "out", **team)
    assert_output(root / "out", records, 7)


@pytest.mark.sanitized
@pytest.mark.parametrize("compress", [(), ("--compress", "zstd")], ids=["plain", "zstd"])
def test_repeating_an_export_writes_only_its_lost_and_damaged_shards_again(
    cluster, epoch, tmp_path, compress
):
    cluster.run("export", epoch.job, tmp_path, *compress)
    whole = files_of(tmp_path)
    flipped, zeroed, short, lost, good = sorted(tmp_path.glob("shard-*"))
    before = good.stat()
    flip_a_bit(flipped)
    cluster.run("export", epoch.job, tmp_path, *compress)
    assert files_of(tmp_path) == whole
    zeroed.write_bytes(bytes(zeroed.stat().st_size))
    short.write_bytes(b"other bytes")
    lost.unlink()
    cluster.run("export", epoch.job, tmp_path, *compress)
    assert files_of(tmp_path) == whole
    assert (good.stat().st_ino, good.stat().st_mtime_ns) == (before.st_ino, before.st_mtime_ns)


@pytest.mark.sanitized
def test_verify_has_every_copy_checked(cluster, epoch):
    result = cluster.json("verify", epoch.job)
    assert (result["records"], result["copies_bad"]) == (len(epoch.records), 0)
    assert result["copies_good"] >= 2
    assert result["copies_unchecked"] == 0


def test_locate_names_the_input_record(cluster, epoch, source):
    count = len(epoch.records)
    order = reference.order(count, 7)
    for position in (0, 1, 256, count // SHARDS, count - 1):
        found = cluster.json("locate", epoch.job, position)
        file, within = divmod(order[position], count // 2)
        assert found["record"] == order[position]
        assert (found["file"], found["record_in_file"]) == (f"{source}/{'ab'[file]}.txt", within)
    assert str(count) in cluster.fail("locate", epoch.job, count)


@pytest.mark.sanitized
def test_http_serves_shards_whole_and_by_range(cluster, epoch):
    for shard, expected in enumerate(epoch.shards):
        assert fetch(cluster, epoch.path(shard)).body == expected
    expected, path = epoch.shards[2], epoch.path(2)
    size = len(expected)
    head = cluster.request("HEAD", path)
    assert (head.status, head.headers["Content-Length"]) == (200, str(size))
    for text, begin, end in [
        ("0-0", 0, 1),
        ("65535-3000000", 65535, 3000001),
        (f"{size - 9}-", size - 9, size),
        ("-100", size - 100, size),
        (f"5-{size + 99}", 5, size),
    ]:
        part = fetch(cluster, path, Range=f"bytes={text}")
        assert (part.status, part.body) == (206, expected[begin:end])
        assert part.headers["Content-Range"] == f"bytes {begin}-{end - 1}/{size}"
        assert part.headers["ETag"] == head.headers["ETag"]
    past = fetch(cluster, path, Range=f"bytes={size}-")
    assert (past.status, past.headers["Content-Range"]) == (416, f"bytes */{size}")
    assert fetch(cluster, epoch.path(SHARDS)).status == 404


def test_headers_and_trailers_are_part_of_each_shard(cluster, tmp_path, name):
    rows = [b"%d,x\n" % i for i in range(5)]
    cluster.run("dataset", "add", name, write_records(tmp_path / "in.csv", [b"id,text\n", *rows]))
    job = cluster.shuffle(name, "--seed", 7, "--shards", 7)
    entries = cluster.json("manifest", job)["shards"]
    for entry, shard in zip(entries, reference.shards(rows, 7, 0, 7), strict=True):
        path = f"/v1/jobs/{job}/shards/{entry['name']}"
        expected = b"id,text\n" + b"".join(shard)
        assert (entry["bytes"], entry["crc32"]) == (len(expected), f"{zlib.crc32(expected):08x}")
        assert fetch(cluster, path).body == expected
        assert fetch(cluster, path, Range="bytes=2-4").body == expected[2:5]
        assert fetch(cluster, path, Range="bytes=6-").body == expected[6:]
    assert cluster.run("cat", job) == b"id,text\n" + b"".join(reference.shuffle(rows, 7))
    assert cluster.json("verify", job)["records"] == len(rows)


def test_an_empty_epoch_reads_as_empty(cluster, tmp_path, name):
    epoch = commit(cluster, tmp_path / "in", name, [], shards=2)
    assert cluster.run("cat", epoch.job) == b""
    response = fetch(cluster, epoch.path(1))
    assert (response.status, response.body) == (200, b"")
    assert cluster.json("verify", epoch.job)["records"] == 0
    cluster.run("export", epoch.job, tmp_path / "out")
    assert_output(tmp_path / "out", [], 7, shard_count=2)


def test_signed_addresses_need_no_token_and_expire(cluster, epoch):
    signed = cluster.json("urls", epoch.job)
    assert [fetch(cluster, url).body for url in signed["urls"]] == epoch.shards
    assert fetch(cluster, signed["manifest"]).body == cluster.run("manifest", epoch.job)

    brief = cluster.run("urls", epoch.job, "--seconds", 1).decode().split()[0]
    worker = cluster.request("GET", epoch.path(0)).headers["Location"].partition("/v1/")[0]
    time.sleep(2)
    for url in (brief, worker + urllib.parse.urlsplit(brief).path):
        wait_until(lambda url=url: fetch(cluster, url).status == 403, "the address has expired")


def test_a_worker_refuses_unsigned_altered_and_removed(cluster, tmp_path, name):
    epoch = commit(cluster, tmp_path, name, [b"a\n", b"b\n"], shards=1)
    url = cluster.request("GET", epoch.path(0)).headers["Location"]
    worker, _, _ = url.partition("/v1/")
    assert fetch(cluster, url).body == epoch.shards[0]
    assert fetch(cluster, worker + epoch.path(0)).status == 403
    job, expires, rest = url.split("-", 2)
    assert fetch(cluster, f"{job}-{int(expires) + 1}-{rest}").status == 403
    cluster.run("rm", epoch.job)
    records = url.rpartition("/")[0] + "/records?begin=0&end=1"
    assert [fetch(cluster, x).status for x in (url, records, epoch.path(0))] == [404] * 3


@pytest.mark.sanitized
@pytest.mark.parametrize(
    ("offset", "run", "stride"),
    [(0, 1, 1), (1, 1, 2), (96, 32, 8192), (5, 3000, 3001), (7, 1, 2**40)],
)
def test_a_rank_reads_its_runs_straight_from_the_holders(cluster, epoch, offset, run, stride):
    records, position = [], 0
    while position < len(epoch.records):
        page = fetch(cluster, f"/v1/jobs/{epoch.job}/segments?position={position}&limit=2")
        listing = json.loads(page.body)
        for segment in listing["segments"]:
            position = segment["end"]
            query = f"begin={segment['begin']}&end={position}"
            query += f"&offset={offset}&run={run}&stride={stride}"
            response = fetch(cluster, f"{segment['holders'][-1]}{listing['path']}?{query}")
            records += unpack_records(response.body, int(response.headers["Eshuf-Records"]))
    assert records == [x for p, x in enumerate(epoch.order) if (p - offset) % stride < run]


def test_one_request_reads_several_segments_of_a_holder(cluster, epoch):
    listing = json.loads(fetch(cluster, f"/v1/jobs/{epoch.job}/segments").body)
    holder = max(listing["segments"][0]["holders"], key=str(listing).count)
    held = [x for x in listing["segments"] if holder in x["holders"]][:32]
    begins, ends = (",".join(str(x[bound]) for x in held) for bound in ("begin", "end"))
    query = f"begin={begins}&end={ends}&offset=3&run=5&stride=700"
    response = fetch(cluster, f"{holder}{listing['path']}?{query}")
    order = epoch.order
    expected = [order[p] for x in held for p in range(x["begin"], x["end"]) if (p - 3) % 700 < 5]
    assert len(held) > 1
    assert unpack_records(response.body, int(response.headers["Eshuf-Records"])) == expected


def test_bad_runs_are_refused(cluster, epoch):
    listing = json.loads(fetch(cluster, f"/v1/jobs/{epoch.job}/segments").body)
    url = listing["segments"][0]["holders"][0] + listing["path"]
    for query in (
        "begin=0,1&end=1",
        "begin=0",
        "begin=1&end=1",
        "begin=0&end=1&stride=0",
        f"begin=0&end={2**63}",
    ):
        assert fetch(cluster, f"{url}?{query}").status == 400


def test_stalled_readers_hold_up_nobody_and_lose_nothing(cluster, epoch):
    job = cluster.shuffle(epoch.dataset, "--seed", 7, "--shards", 1)
    url = cluster.request("GET", f"/v1/jobs/{job}/shards/shard-00000.txt").headers["Location"]
    whole = b"".join(epoch.shards)
    segment = json.loads(fetch(cluster, f"/v1/jobs/{job}/segments").body)["segments"][0]
    runs = f"{url.rpartition('/')[0]}/records?begin=0&end={segment['end']}"
    stalled = [start_download(url) for _ in range(20)]
    stalled_runs = [start_download(runs) for _ in range(10)]
    assert fetch(cluster, url).body == whole
    assert cluster.run("cat", job) == whole
    assert finish_download(stalled.pop()) == whole
    body = finish_download(stalled_runs.pop())
    assert unpack_records(body, segment["end"]) == epoch.order[: segment["end"]]
    for connection in stalled + stalled_runs:
        connection.close()


def test_an_empty_shard_argument_does_not_mean_all_shards(cluster, name):
    cluster.run("dataset", "add", name, "-", input=b"a\nb\n")
    job = cluster.shuffle(name, "--seed=1", "--shards=2")
    assert "--shard" in cluster.fail("cat", job, "--shard", "")
