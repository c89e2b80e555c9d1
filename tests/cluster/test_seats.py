"""On a host with more workers than cores, a few do the tasks and the rest only hold data."""

import base64
import json
import os
import random
import zlib

import reference
from harness import wait_until, write_records

WORKERS = 24
CORES = 2


def working(cluster):
    """The names of the workers that have run tasks."""
    workers = json.loads(cluster.request("GET", "/v1/workers").body)["workers"]
    return [worker["name"] for worker in workers if worker["task_seconds_per_byte"] > 0]


def test_a_few_workers_give_the_right_order_also_when_one_is_killed(start_cluster, tmp_path):
    text = base64.b64encode(random.randbytes(WORKERS * 3_000_000))
    records = [text[at : at + 999] + b"\n" for at in range(0, len(text), 999)]
    allowed = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(allowed)[-CORES:])
    try:
        cluster = start_cluster(workers=WORKERS, memory="32MB")
    finally:
        os.sched_setaffinity(0, allowed)
    cluster.run("dataset", "add", "data", write_records(tmp_path / "data.txt", records))

    def assert_right(job, seed):
        expected = zlib.crc32(b"".join(reference.shuffle(records, seed)))
        assert zlib.crc32(cluster.run("cat", job)) == expected

    assert_right(cluster.shuffle("data", "--seed", 1), 1)
    wait_until(lambda: len(working(cluster)) >= CORES, "the workers have reported")
    seated = working(cluster)
    assert len(seated) < WORKERS / 2

    job = cluster.json("submit", "data", "--seed", 2)["job"]
    wait_until(lambda: cluster.json("status", job)["progress"] > 0.15, "the exchange has begun")
    next(worker for worker in cluster.workers if worker.name == seated[0]).kill()
    cluster.run("wait", job)
    assert_right(job, 2)
