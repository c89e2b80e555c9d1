"""Refusals that look final, and are not."""

import collections
import re
import time

import pytest
from s3_objects import is_put, lines
from s3_server import ACCESS_KEY, KEYS, SECRET_KEY

import reference
from eshuf import open_folder
from eshuf.read import s3_trouble, stores
from harness import ROOT, Eshuf, assert_output, write_records

RECORDS = lines(200)


def shuffle(eshuf, bucket, tmp_path, *inputs, shards=3):
    inputs = inputs or [write_records(tmp_path / "a.txt", RECORDS)]
    eshuf.run("shuffle", *inputs, "-o", bucket.url("out"), "--seed=1", "--shards", shards)
    assert_output(bucket.download("out/", tmp_path / "out"), RECORDS, 1, shard_count=shards)


def at_first(fault, times=1):
    """For `meddle`: each request meets the fault so many times."""
    tries = collections.Counter()

    def meddle(request):
        tries[request.command, request.path] += 1
        return fault if tries[request.command, request.path] <= times else None

    return meddle


def test_keys_may_be_rotated_one_value_at_a_time(proxy, bucket, tmp_path):
    def save(secret):
        text = f"[default]\naws_access_key_id={ACCESS_KEY}\naws_secret_access_key={secret}\n"
        write_records(tmp_path / ".aws/new", [text.encode()]).rename(tmp_path / ".aws/credentials")

    steps, refused_at = ["fits no key", SECRET_KEY], []

    def rotate(request, status, *rest):
        if status == 403:
            refused_at.append(time.monotonic())
        begins = len(steps) == 2 and is_put(request, "shard-")
        if begins or (steps and refused_at and refused_at[-1] > refused_at[0] + 1):
            save(steps.pop(0))
        return status, *rest

    def amend(*answer):
        with proxy.lock:
            return rotate(*answer)

    save(SECRET_KEY)
    proxy.amend = amend
    shuffle(Eshuf(), bucket, tmp_path, shards=100)
    assert refused_at


@pytest.mark.parametrize("fault", ["throttle keys", "lose the client"])
def test_a_passing_error_with_the_status_400_only_slows(eshuf, proxy, bucket, tmp_path, fault):
    bucket.put("a.txt", b"".join(RECORDS))
    proxy.meddle = at_first(fault)
    shuffle(eshuf, bucket, tmp_path, bucket.url("a.txt"))


def test_throttling_within_a_success_is_waited_out_as_such(eshuf, proxy, bucket, tmp_path):
    """Only for throttling does eshuf say that it waits."""
    errors, source = tmp_path / "errors", write_records(tmp_path / "a.txt", lines(10_000))

    def meddle(request):
        completes = request.command == "POST" and "uploadId" in request.path
        return "throttle in a success" if completes and "busy" not in errors.read_text() else None

    proxy.meddle = meddle
    with errors.open("w") as log:
        command = eshuf.start("shuffle", source, "-o", bucket.url("out"), "--shards=1", stderr=log)
        command.communicate()
    assert command.returncode == 0
    assert "the store is busy" in errors.read_text()


def test_both_languages_know_the_same_errors():
    rows = re.findall(r'{"(\w+)", k(\w+)}', (ROOT / "src/records/s3/trouble.cc").read_text())
    in_python = {"Throttled": "passing", "Passing": "passing", "Keys": "keys", "Clock": "clock"}
    assert {word: in_python[trouble] for word, trouble in rows} == s3_trouble.WORDS


@pytest.mark.parametrize("fault", ["throttle keys", "lose the client", "damage TLS"])
def test_python_reads_again(eshuf, proxy, bucket, tmp_path, monkeypatch, fault):
    shuffle(eshuf, bucket, tmp_path)
    settings = {"AWS_CA_BUNDLE": str(proxy.use_tls(tmp_path)), "AWS_ENDPOINT_URL": proxy.url}
    for variable, value in (KEYS | settings).items():
        monkeypatch.setenv(variable, value)
    proxy.meddle = at_first(fault, times=2)
    stores._s3_client.cache_clear()
    try:
        read = [bytes(record) for record in open_folder(bucket.url("out"))]
    finally:
        stores._s3_client.cache_clear()
    assert [one.rstrip() for one in read] == [x.rstrip() for x in reference.shuffle(RECORDS, 1)]
    assert any(met for *_, met in proxy.requests)


def export(cluster, bucket, tmp_path, records):
    cluster.run("dataset", "add", "data", write_records(tmp_path / "a.txt", records))
    cluster.run("export", cluster.shuffle("data", "--seed=1", "--shards=1"), bucket.url("out"))
    assert_output(bucket.download("out/", tmp_path / "out"), records, 1, shard_count=1)


def test_a_refusal_does_not_make_a_write_unconditional(s3_cluster, proxy, bucket, tmp_path):
    conditions = []

    def meddle(request):
        if not is_put(request, "shard-"):
            return None
        conditions.append(request.headers["if-none-match"])
        return "want a checksum" if len(conditions) == 1 else None

    proxy.meddle = meddle
    export(s3_cluster, bucket, tmp_path, RECORDS)
    assert set(conditions) == {"*"}


@pytest.mark.parametrize("fault", ["conflict", "conflict in a success"])
def test_an_upload_that_met_another_writer_begins_again(s3_cluster, proxy, bucket, tmp_path, fault):
    completions = []

    def meddle(request):
        if request.command != "POST" or "uploadId" not in request.path:
            return None
        completions.append(request.path)
        return fault if request.path == completions[0] else None

    proxy.meddle = meddle
    export(s3_cluster, bucket, tmp_path, lines(10_000))
    assert completions.count(completions[0]) == 1
