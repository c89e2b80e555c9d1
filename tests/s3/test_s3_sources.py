"""Workers that read a dataset's objects while the store or the team's roots change."""

import hashlib
import itertools
import re
import threading
import time

import pytest
from last_copies import empty, problems, shuffle_and_check, wait_until_healthy
from s3_objects import lines
from s3_server import KEYS

import reference
from harness import Team, logged, wait_until, write_records


def team_of(cluster, name, *roots):
    flags = [f"--root={root}" for root in roots]
    return Team(cluster, name, cluster.json("team", "add", name, *flags)["token"])


def put_objects(bucket, count, records_in_each=1500):
    """Each is a block of its own."""
    records = [lines(records_in_each, f"o{number}") for number in range(count)]
    for number, some in enumerate(records):
        bucket.put(f"in/{number:03}.txt", b"".join(some))
    return list(itertools.chain(*records))


def is_read(request):
    return request.command == "GET" and request.path.endswith(".txt")


def straight_to(bucket, user):
    """An environment in which the client goes round the proxy, which then sees only workers."""
    return user.environment | {"AWS_ENDPOINT_URL": f"http://{bucket.server.address}"}


def throttled(proxy):
    return sum(fault == "throttle" for _, _, fault in proxy.requests)


def test_a_withdrawn_root_ends_a_repair(s3_cluster, proxy, bucket):
    records = put_objects(bucket, 6)
    team = team_of(s3_cluster, "t", bucket.url("in"))
    team.run("dataset", "add", "data", bucket.url("in/"), "--cache")
    proxy.meddle = lambda request: "throttle" if is_read(request) else None
    empty(s3_cluster, s3_cluster.workers)
    job = team.json("submit", "data", "--seed=1")["job"]
    wait_until(lambda: throttled(proxy), "the workers read the source")

    s3_cluster.run("team", "set", "t", "--no-roots")
    assert "not under the roots" in team.fail("wait", job)
    proxy.meddle = lambda request: None
    s3_cluster.run("team", "set", "t", "--root", bucket.url("in"))
    shuffle_and_check(team, 2, records=records)


@pytest.mark.parametrize("withdrawn", ["its own", "another"])
def test_a_withdrawn_root_ends_the_load_of_one_long_object(s3_cluster, proxy, bucket, withdrawn):
    records = put_objects(bucket, 1)
    team = team_of(s3_cluster, "t", bucket.url("in"), bucket.url("other"))
    proxy.meddle = lambda request: "throttle"
    command = ("dataset", "add", "data", bucket.url("in/"), "--cache")
    with team.start(*command, env=straight_to(bucket, team)) as load:
        try:
            wait_until(lambda: throttled(proxy), "a worker reads the object")
            kept = bucket.url("in" if withdrawn == "another" else "other")
            s3_cluster.run("team", "set", "t", "--root", kept)
            if withdrawn == "another":
                before = throttled(proxy)
                wait_until(lambda: throttled(proxy) > before + 8, "it goes on")
                proxy.meddle = lambda request: None
            wait_until(lambda: load.poll() is not None, "the load ends")
        finally:
            load.kill()
        said = load.stderr.read().decode()
    if withdrawn == "another":
        shuffle_and_check(team, 1, records=records)
    else:
        assert "not under the roots" in said
        assert team.datasets() == []


def test_a_load_is_not_confirmed_once_its_root_is_withdrawn(s3_cluster, proxy, bucket):
    """Its only unit ends before the worker has heard of that."""
    put_objects(bucket, 1, 10)
    team = team_of(s3_cluster, "t", bucket.url("in"))
    withdrawn = threading.Event()

    def withdraw(request):
        if not withdrawn.is_set():
            s3_cluster.run("team", "set", "t", "--no-roots")
            withdrawn.set()

    proxy.meddle = withdraw
    command = ("dataset", "add", "data", bucket.url("in/"), "--cache")
    assert "not under the roots" in team.fail(*command, env=straight_to(bucket, team))
    assert team.datasets() == []


@pytest.mark.parametrize("fault", ["expire", "deny", "want a checksum"])
def test_a_job_waits_while_the_store_refuses(s3_cluster, proxy, bucket, fault):
    records = put_objects(bucket, 3)
    s3_cluster.run("dataset", "add", "data", bucket.url("in/"), "--cache")
    old = s3_cluster.shuffle("data", "--seed=1")
    proxy.meddle = lambda request: fault
    empty(s3_cluster, s3_cluster.workers)
    wait_until(lambda: logged(s3_cluster.folder, "repair_failed"), "no holder is awaited")
    job = s3_cluster.json("submit", "data", "--seed=2")["job"]

    def names_the_object():
        status = s3_cluster.json("status", job)
        assert status["state"] != "failed", status
        has_waited = logged(s3_cluster.folder, "job_stands_aside")
        return has_waited and bucket.url("in/") in (status.get("waiting_for") or "")

    with s3_cluster.start("cat", old, "--patience=600") as reader:
        try:
            wait_until(names_the_object, "the job says what it waits for")
            proxy.meddle = lambda request: None
            same = reader.stdout.read() == b"".join(reference.shuffle(records, 1))
        finally:
            reader.kill()
        assert same, reader.stderr.read()
    s3_cluster.run("wait", job)


def test_a_deleted_object_fails_a_job(s3_cluster, bucket):
    put_objects(bucket, 1)
    s3_cluster.run("dataset", "add", "data", bucket.url("in/"), "--cache")
    bucket.server.call("DELETE", f"/{bucket.name}/in/000.txt")
    empty(s3_cluster, s3_cluster.workers)
    assert "000.txt: no such file" in s3_cluster.fail("submit", "data", "--seed=1", "--wait")


def test_an_object_with_the_same_bytes_and_another_etag_is_read_again(s3_cluster, bucket):
    records = put_objects(bucket, 1)
    s3_cluster.run("dataset", "add", "data", bucket.url("in/"), "--cache")
    call, key = bucket.server.call, f"/{bucket.name}/in/000.txt"
    upload = re.search("<UploadId>(.*)</UploadId>", call("POST", key, uploads="").decode())[1]
    call("PUT", key, b"".join(records), partNumber=1, uploadId=upload)
    part = f"<PartNumber>1</PartNumber><ETag>{hashlib.md5(b''.join(records)).hexdigest()}</ETag>"
    parts = f"<CompleteMultipartUpload><Part>{part}</Part></CompleteMultipartUpload>"
    call("POST", key, parts.encode(), uploadId=upload)
    wait_until(lambda: "000.txt: changed" in problems(s3_cluster), "health sees the new ETag")
    empty(s3_cluster, s3_cluster.workers)
    shuffle_and_check(s3_cluster, 1, records=records)


def test_a_throttled_store_holds_up_no_other_team(s3_cluster, proxy, bucket, tmp_path):
    records = put_objects(bucket, 6, 8000)
    slow, other = team_of(s3_cluster, "slow", bucket.url("in")), team_of(s3_cluster, "t", tmp_path)
    proxy.meddle = lambda request: "throttle"
    command = ("dataset", "add", "data", bucket.url("in/"))
    with slow.start(*command, env=straight_to(bucket, slow)) as load:
        try:
            wait_until(
                lambda: len({path for _, path, _ in proxy.requests}) >= 3, "all workers wait"
            )
            file = write_records(tmp_path / "a.txt", lines(10))
            other.run("dataset", "add", "data", file, "--cache")
            assert load.poll() is None
        finally:
            proxy.meddle = lambda request: None
        assert load.wait() == 0, load.stderr.read()
    shuffle_and_check(slow, 1, records=records)


def test_health_finds_a_deleted_object_in_a_distant_store(s3_cluster, proxy, bucket):
    put_objects(bucket, 256, 1)
    s3_cluster.run("dataset", "add", "data", bucket.url("in/"), "--cache")
    wait_until_healthy(s3_cluster)
    proxy.amend = lambda request, *answer: time.sleep(0.25) or answer
    bucket.server.call("DELETE", f"/{bucket.name}/in/255.txt")
    wait_until(lambda: "255.txt: no such file" in problems(s3_cluster), "health names the object")


def test_a_cache_in_a_very_slow_store_is_confirmed(s3_cluster, proxy, bucket):
    for number in range(4):
        bucket.put(f"in/{number}/a.txt", b"%d\n" % number)
    proxy.amend = lambda request, *answer: time.sleep(2.1 * (request.command == "HEAD")) or answer
    command = ("dataset", "add", "data", bucket.url("in/"), "--cache")
    s3_cluster.run(*command, env=straight_to(bucket, s3_cluster))


def test_a_worker_without_keys_does_not_hide_that_an_object_is_gone(s3_cluster, bucket):
    put_objects(bucket, 1)
    s3_cluster.run("dataset", "add", "data", bucket.url("in/"), "--cache")
    bucket.server.call("DELETE", f"/{bucket.name}/in/000.txt")
    empty(s3_cluster, s3_cluster.workers[1:])
    for variable in KEYS:
        del s3_cluster.environment[variable]
    empty(s3_cluster, s3_cluster.workers[:1])
    assert "000.txt: no such file" in s3_cluster.fail("submit", "data", "--seed=1", "--wait")


def test_a_brief_denial_does_not_fail_a_cache_that_has_been_read(s3_cluster, proxy, bucket):
    def deny_the_first_checks(request):
        denials = sum(fault == "deny" for _, _, fault in proxy.requests)
        return "deny" if not is_read(request) and denials < 6 else None

    put_objects(bucket, 1)
    proxy.meddle = deny_the_first_checks
    command = ("dataset", "add", "data", bucket.url("in/"), "--cache")
    s3_cluster.run(*command, env=straight_to(bucket, s3_cluster))
    assert any(fault for _, _, fault in proxy.requests)
