"""Objects that the workers read count against the quota in time, and once."""

import gzip
import random
import re

from last_copies import empty

from harness import Team, wait_until


def megabytes(count):
    return b"".join(random.randbytes(5000).hex().encode()[1:] + b"\n" for _ in range(100 * count))


def start_load(cluster, bucket, quota, *flags):
    """The client goes round the proxy, which then sees only workers."""
    added = cluster.json("team", "add", "t", "--root", bucket.url("in"), "--max-stored", quota)
    team = Team(cluster, "t", added["token"])
    team.environment["AWS_ENDPOINT_URL"] = f"http://{bucket.server.address}"
    return team, team.start("dataset", "add", "data", bucket.url("in/"), *flags)


def end_of(load):
    try:
        wait_until(lambda: load.poll() is not None, "the load ends")
    finally:
        load.kill()
    return load.communicate()[1].decode()


def test_a_compressed_object_is_refused_before_its_end_is_read(s3_cluster, proxy, bucket):
    packed = gzip.compress(megabytes(10), 1) * 16
    bucket.put("in/web.txt.gz", packed)

    def withhold_the_end(request):
        first, last = re.findall(r"(\d+)-(\d*)", request.headers.get("range", "0-"))[0]
        if int(first) > 0.7 * len(packed):
            return "throttle"
        return "cut the answer" if int(last or len(packed)) >= len(packed) - 1 else None

    proxy.meddle = withhold_the_end
    _, load = start_load(s3_cluster, bucket, "5MB")
    assert "quota" in end_of(load)


def test_objects_that_are_read_again_count_once(s3_cluster, proxy, bucket):
    for number in range(6):
        bucket.put(f"in/{number}.txt", megabytes(7))
    proxy.meddle = lambda request: "throttle" if request.path.endswith("5.txt") else None
    team, load = start_load(s3_cluster, bucket, "42MB", "--cache")

    def stored_bytes():
        return team.json("team", "list")["teams"][0]["stored_bytes"]

    def throttled():
        return sum(path.endswith("0.txt") and bool(fault) for _, path, fault in proxy.requests)

    try:
        wait_until(lambda: stored_bytes() >= 21e6, "the first objects count")
        empty(s3_cluster, s3_cluster.workers)
        proxy.meddle = lambda request: "throttle" if request.path.endswith("0.txt") else None
        wait_until(lambda: throttled() > 8 or load.poll(), "the others have been read again")
    finally:
        proxy.meddle = lambda request: None
        said = end_of(load)
    assert load.returncode == 0, said
    assert stored_bytes() == 42e6
