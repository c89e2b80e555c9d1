"""Losing workers or copies may cost time, but never a byte of what was committed."""

import json
import random
from collections import Counter

import pytest
from epochs import commit, fetch, finish_download, make_records, start_download

from harness import assert_output, flip_a_bit, wait_until, write_records


@pytest.fixture(scope="module")
def records():
    return make_records(100_000)


def api(cluster, path):
    return json.loads(fetch(cluster, path).body)


def segments_of(cluster, job):
    return api(cluster, f"/v1/jobs/{job}/segments")["segments"]


def workers_at(cluster, urls):
    names = {x["name"] for x in api(cluster, "/v1/workers")["workers"] if x["url"] in urls}
    return [worker for worker in cluster.workers if worker.name in names]


def first_holders(cluster, job):
    return workers_at(cluster, segments_of(cluster, job)[0]["holders"])


def first_copies(cluster, job):
    """The files of the job's first segment."""
    pattern = f"**/blobs/{job}/s-*-0-*"
    return [path for worker in first_holders(cluster, job) for path in worker.dir.glob(pattern)]


def count_blocks(workers):
    return Counter(path.name for x in workers for path in x.dir.glob("**/blobs/*/block-[0-9]*"))


def wait_until_whole(cluster, job, workers, blocks):
    """Until `workers` have each block three times, and each segment has two good copies."""

    def whole():
        counts = count_blocks(workers)
        if any(counts[block] < 3 for block in blocks):
            return False
        result = cluster.json("verify", job)
        if result["copies_bad"] or result["copies_unchecked"]:
            return False
        return result["copies_good"] >= 2 * len(segments_of(cluster, job))

    assert blocks
    wait_until(whole, "the copies are restored")


def logged(cluster, event):
    logs = (cluster.folder / "logs" / f"{process.name}.log" for process in cluster.coordinators)
    return sum(path.read_text().count(f'"{event}"') for path in logs)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_reads_survive_a_holder_part_way(start_cluster, tmp_path, fault):
    cluster = start_cluster(workers=3)
    epoch = commit(cluster, tmp_path, "data", make_records(20_000) * 14, shards=1)
    url = cluster.request("GET", epoch.path(0)).headers["Location"]
    others = [x for x in segments_of(cluster, epoch.job)[-1]["holders"] if f"{x}/" not in url]
    victim = workers_at(cluster, others)[0]

    download = start_download(url)
    with cluster.start("cat", epoch.job) as cat:
        first = cat.stdout.read(1)
        getattr(victim, fault)()
        assert first + cat.stdout.read() == epoch.shards[0]
    assert cat.returncode == 0
    assert finish_download(download) == epoch.shards[0]


def test_a_loss_ahead_of_a_reader_is_rebuilt_for_it(start_cluster, tmp_path):
    cluster = start_cluster(workers=4)
    cluster.run(
        "dataset", "add", "data", write_records(tmp_path / "data.txt", make_records(20_000))
    )
    job = cluster.shuffle("data", "--no-spare")
    holders = [segment["holders"] for segment in segments_of(cluster, job)]
    workers_at(cluster, next(each for each in holders if each != holders[0]))[0].pause()

    def is_rebuilding():
        answer = cluster.request("GET", f"/v1/jobs/{job}/segments?limit=1")
        assert answer.status == 200
        return "Eshuf-Rebuilding" in answer.headers

    wait_until(is_rebuilding, "the rebuild is for a reader")


@pytest.mark.parametrize("workers", [3, 6])
def test_everything_reads_whole_after_two_workers_are_lost(
    start_cluster, tmp_path, records, workers
):
    cluster = start_cluster(workers=workers)
    epoch = commit(cluster, tmp_path / "in", "data", records)
    etags = [cluster.request("HEAD", epoch.path(k)).headers["ETag"] for k in range(5)]
    for worker in first_holders(cluster, epoch.job):
        worker.wipe()
    cluster.run("get", epoch.job, "-o", tmp_path / "out")
    assert_output(tmp_path / "out", records, 7, shard_count=5)
    assert logged(cluster, "rebuild_begun") > 0

    def rebuilt():
        answer = fetch(cluster, f"/v1/jobs/{epoch.job}/segments")
        return answer.status == 200 and all(
            any(worker.alive() for worker in workers_at(cluster, segment["holders"]))
            for segment in json.loads(answer.body)["segments"]
        )

    wait_until(rebuilt, "every segment is on a live worker")
    for shard, expected in enumerate(epoch.shards):

        def answer(shard=shard):
            try:
                response = fetch(cluster, epoch.path(shard))
            except ConnectionRefusedError:  # Sent to a worker not yet known to be dead.
                return None
            return response.status == 200 and response

        response = wait_until(answer, "the shard is served")
        assert (response.body, response.headers["ETag"]) == (expected, etags[shard])


def test_lost_copies_come_back_so_that_more_can_be_lost(start_cluster, tmp_path, records):
    cluster = start_cluster(workers=4)
    epoch = commit(cluster, tmp_path, "data", records)
    blocks = count_blocks(cluster.workers)
    for pair in ((0, 1), (2, 3)):
        for index in pair:
            cluster.workers[index].wipe()
        cluster.up()
        wait_until_whole(cluster, epoch.job, cluster.workers, blocks)
    assert cluster.run("cat", epoch.job) == b"".join(epoch.shards)
    assert cluster.run("cat", cluster.shuffle("data", "--seed", 7)) == b"".join(epoch.shards)


def test_a_dead_workers_copies_are_made_anew(start_cluster, tmp_path, records):
    cluster = start_cluster(workers=4)
    epoch = commit(cluster, tmp_path, "data", records)
    blocks = count_blocks(cluster.workers)
    dead = first_holders(cluster, epoch.job)[0]
    dead.kill()
    wait_until_whole(cluster, epoch.job, [x for x in cluster.workers if x is not dead], blocks)
    assert logged(cluster, "rebuild_begun") == 0


@pytest.mark.sanitized
@pytest.mark.parametrize("damaged", [1, 2])
def test_damaged_copies_are_never_served_and_are_replaced(
    start_cluster, tmp_path, records, damaged
):
    cluster = start_cluster(workers=3)
    epoch = commit(cluster, tmp_path, "data", records)
    copies = first_copies(cluster, epoch.job)
    good = copies[0].read_bytes()
    for path in copies[:damaged]:
        flip_a_bit(path)
    if damaged == 1:
        assert cluster.json("verify", epoch.job)["copies_bad"] == 1
    assert cluster.run("cat", epoch.job) == b"".join(epoch.shards)
    wait_until_whole(cluster, epoch.job, cluster.workers, count_blocks(cluster.workers))
    assert [path.read_bytes() == good for path in first_copies(cluster, epoch.job)] == [True] * 2


def test_verify_finds_damage_in_the_checksum_of_any_page(start_cluster):
    cluster = start_cluster(workers=2)
    cluster.run(
        "dataset",
        "add",
        "data",
        "-",
        input=random.Random(1).randbytes(500_000).hex("\n", 50).encode(),
    )
    job = cluster.shuffle("data", "--seed=1", "--shards=1")
    cluster.run("wait", job, "--all-copies")
    path = first_copies(cluster, job)[0]
    trailer_bytes, checksum_bytes = 16, 4
    flip_a_bit(path, path.stat().st_size - trailer_bytes - 3 * checksum_bytes)
    assert cluster.json("verify", job)["copies_bad"] == 1


def test_an_epoch_lost_with_its_document_is_shuffled_again(start_cluster, tmp_path, records):
    cluster = start_cluster(workers=3, coordinators=1)
    epoch = commit(cluster, tmp_path, "data", records)
    cluster.coordinators[0].kill()
    for path in cluster.folder.glob(f"**/blobs/{epoch.job}/*"):
        path.unlink()
    cluster.up()
    assert cluster.run("cat", epoch.job) == b"".join(epoch.shards)


def test_with_nothing_to_rebuild_from_reads_are_refused(start_cluster, tmp_path, records):
    cluster = start_cluster(workers=2, coordinators=1)
    epoch = commit(cluster, tmp_path / "in", "data", records)
    for worker in cluster.workers:
        worker.kill()
    wait_until(lambda: cluster.request("GET", epoch.path(0)).status == 503, "the shard is refused")
    assert cluster.request("GET", epoch.path(0)).headers["Retry-After"]
    assert "no copy" in cluster.fail("get", epoch.job, "-o", tmp_path / "out", "--patience", 1)
    assert "no good copy" in cluster.fail("verify", epoch.job, "--patience", 1)
    assert [path.name for path in tmp_path.iterdir()] == ["in"]
    cluster.up()
    assert cluster.run("cat", epoch.job) == b"".join(epoch.shards)


def test_a_dataset_keeps_its_copies_under_a_coordinator_with_fewer(
    start_cluster, tmp_path, records
):
    cluster = start_cluster(workers=4)
    epoch = commit(cluster, tmp_path, "data", records)
    blocks = count_blocks(cluster.workers)
    cluster.down()
    cluster.flags.append("--copies=1")
    cluster.up()
    victim = next(worker for worker in cluster.workers if count_blocks([worker]))
    victim.wipe()
    cluster.up()
    wait_until_whole(cluster, epoch.job, cluster.workers, blocks)


@pytest.mark.parametrize("copies", [1, 2])
def test_drained_workers_can_be_taken_away(start_cluster, tmp_path, records, copies):
    cluster = start_cluster(workers=4, copies=copies)
    epoch = commit(cluster, tmp_path, "data", records)
    leaving = cluster.workers[:3]
    for worker in leaving:
        cluster.run("drain", worker.name)
    for worker in leaving:
        assert cluster.json("drain", worker.name, "--wait")["drained"]
    for worker in leaving:
        worker.wipe()
    assert cluster.run("cat", epoch.job) == b"".join(epoch.shards)
    assert cluster.run("cat", cluster.shuffle("data", "--seed", 7)) == b"".join(epoch.shards)
    assert logged(cluster, "rebuild_begun") == 0
    assert api(cluster, "/v1/healing")["blobs_lost"] == 0


def test_an_export_survives_a_worker_and_its_coordinator(start_cluster, tmp_path, records):
    cluster = start_cluster(workers=3, coordinators=1)
    epoch = commit(cluster, tmp_path / "in", "data", records, shards=300)
    out = tmp_path / "out"
    cluster.workers[0].pause()  # It is given a shard, so the export cannot end just yet.
    with cluster.start("export", epoch.job, out) as export:
        wait_until(lambda: list(out.glob("shard-*.txt")), "a shard is written")
        cluster.coordinators[0].kill()
        cluster.workers[0].kill()
        assert not (out / "_manifest.json").exists()
        written = {path: path.stat().st_ino for path in out.glob("shard-*.txt")}
        cluster.up()
        assert export.wait() == 0, export.stderr.read()
    assert_output(out, records, 7, shard_count=300)
    assert {path: path.stat().st_ino for path in written} == written
    cluster.run("verify", out)
    cluster.run("export", epoch.job, out)


def test_parts_heal_while_they_wait_for_the_others(start_cluster, tmp_path, records):
    cluster = start_cluster(workers=3)
    parts = [records[:20_000], records[20_000:20_010], records[-10:]]
    files = [write_records(tmp_path / f"{i}.txt", part) for i, part in enumerate(parts)]
    for i in (0, 1):
        cluster.run("dataset", "add", "data", files[i], f"--part={i}/3")
    blocks = count_blocks(cluster.workers).keys()
    for worker in list(cluster.workers):
        repairs = logged(cluster, "repaired")
        worker.wipe()
        cluster.up()
        wait_until(lambda n=repairs: logged(cluster, "repaired") > n, "the parts are repaired")
        assert count_blocks([worker]).keys() == blocks
    cluster.run("dataset", "add", "data", files[2], "--part=2/3")
    cluster.run("get", cluster.shuffle("data", "--seed=7"), "-o", tmp_path / "out")
    assert_output(tmp_path / "out", [record for part in parts for record in part], 7)
