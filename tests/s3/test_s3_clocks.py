"""A machine whose clock is so wrong that the store refuses its signatures."""

import email.utils
import itertools
import json
import subprocess
import sys
import time

import pytest
from s3_objects import fill, lines
from s3_server import ACCESS_KEY, KEYS, SECRET_KEY
from wrong_clocks import make_clock, needs_faketime, restart_with_a_clock

import reference
from harness import PATIENCE_S, ROOT, Eshuf, assert_output, write_records

pytestmark = needs_faketime


def note_refusals(proxy, date=dict):
    """Returns the list of the methods that got a 403, with the headers `date()`."""
    refused = []

    def amend(request, status, headers, body):
        if status == 403:
            refused.append(request.command)
            headers |= date()
        return status, headers, body

    proxy.amend = amend
    return refused


def date_in(hours):
    return {"date": email.utils.formatdate(time.time() + 3600 * hours, usegmt=True)}


def shuffle(eshuf, bucket, tmp_path):
    records = fill(bucket)
    eshuf.run("shuffle", bucket.url("in"), "-o", bucket.url("out"), "--seed=1", "--shards=2")
    assert_output(bucket.download("out/", tmp_path / "out"), records, 1, shard_count=2)


@pytest.mark.parametrize("hours", [-1, 48])
def test_a_command_is_refused_once_and_then_knows_the_time(proxy, bucket, tmp_path, hours):
    refused = note_refusals(proxy)
    shuffle(Eshuf(**KEYS, **make_clock(tmp_path / "clock", hours)[0]), bucket, tmp_path)
    assert len(refused) == 1


def test_the_refusal_of_a_head_is_understood(proxy, bucket, tmp_path):
    bucket.put("a.txt", b"a\n")
    refused, eshuf = note_refusals(proxy), Eshuf(**KEYS, **make_clock(tmp_path / "clock", -1)[0])
    eshuf.run("shuffle", bucket.url("a.txt"), "-o", tmp_path / "out")
    assert refused == ["HEAD"]


@pytest.mark.parametrize("who", ["coordinators", "workers"])
def test_caches_and_exports_follow_a_clock_that_goes_wrong_and_is_put_right(
    start_cluster, minio, bucket, monkeypatch, tmp_path, who
):
    # No proxy, so that the store itself refuses an upload before it has read the body.
    for variable, value in (KEYS | {"AWS_ENDPOINT_URL": f"http://{minio.address}"}).items():
        monkeypatch.setenv(variable, value)
    records, cluster = fill(bucket), start_cluster(coordinators=1, workers=1)
    restart_with_a_clock(cluster, getattr(cluster, who)[0], tmp_path / "clock", hours=-1)
    cluster.run("dataset", "add", "data", bucket.url("in/"), "--cache")
    job = cluster.shuffle("data", "--seed=1", "--shards=4")
    set_clock = restart_with_a_clock(
        cluster, getattr(cluster, who)[0], tmp_path / "clock", hours=-1
    )
    for name in ("behind", "right"):
        cluster.run("export", job, bucket.url(name))
        assert_output(bucket.download(f"{name}/", tmp_path / name), records, 1, shard_count=4)
        set_clock(0)
        time.sleep(2)  # libfaketime reads its file once a second.


def use_keys_that_end_in(hours, folder):
    keys = {"Version": 1, "AccessKeyId": ACCESS_KEY, "SecretAccessKey": SECRET_KEY}
    text = json.dumps(keys | {"Expiration": date_in(hours)["date"]})
    write_records(folder / ".aws/config", [f"[default]\ncredential_process=echo '{text}'".encode()])


def test_keys_are_not_taken_for_expired_by_a_clock_that_is_ahead(bucket, tmp_path):
    use_keys_that_end_in(1, tmp_path)
    shuffle(Eshuf(**make_clock(tmp_path / "clock", 2)[0]), bucket, tmp_path)


def test_keys_are_not_taken_for_valid_by_a_clock_that_is_behind(bucket, tmp_path):
    use_keys_that_end_in(-1, tmp_path)
    eshuf = Eshuf(**make_clock(tmp_path / "clock", -2)[0])
    assert "keys that have expired" in eshuf.fail("verify", bucket.url("out"))


@pytest.mark.parametrize("dates", [[None], ["soon"], [-5, 5]])
def test_dates_that_are_of_no_use_end_in_the_stores_reason(proxy, bucket, tmp_path, dates):
    told = itertools.cycle(date_in(x) if isinstance(x, int) else {"date": x} for x in dates)
    note_refusals(proxy, lambda: next(told))
    eshuf = Eshuf(**KEYS, **make_clock(tmp_path / "clock", -1)[0])
    source = write_records(tmp_path / "a.txt", lines(5))
    assert "RequestTimeTooSkewed" in eshuf.fail("shuffle", source, "-o", bucket.url("out"))


def test_a_gateways_wrong_date_does_not_spoil_later_requests(
    start_cluster, proxy, bucket, monkeypatch
):
    for variable, value in KEYS.items():
        monkeypatch.setenv(variable, value)
    fill(bucket)
    cluster = start_cluster(coordinators=1, workers=1)
    refused = note_refusals(proxy, lambda: date_in(5))
    usual = proxy.amend

    def amend(request, status, headers, body):
        if request.command == "PUT" and "/denied/" in request.path:
            status, body = 403, b""
        return usual(request, status, headers, body)

    proxy.amend = amend
    cluster.run("dataset", "add", "data", bucket.url("in/"))
    job = cluster.shuffle("data")
    assert "403" in cluster.fail("export", job, bucket.url("denied"))
    assert len(refused) > 1
    cluster.run("export", job, bucket.url("out"))


@pytest.mark.parametrize("awscrt", [False, True])
def test_python_reads_by_the_stores_clock(eshuf, proxy, bucket, tmp_path, awscrt):
    records = lines(50)
    source = write_records(tmp_path / "a.txt", records)
    eshuf.run("shuffle", source, "-o", bucket.url("out"), "--seed=1")
    refused = note_refusals(proxy)
    program = f"""
import botocore.auth, eshuf, sys
class LikeAwscrt(botocore.auth.S3SigV4Auth):
    def add_auth(self, request):
        request.context = dict(request.context)
        super().add_auth(request)
if {awscrt}: botocore.auth.AUTH_TYPE_MAPS["s3v4"] = LikeAwscrt
for record in eshuf.open_folder(sys.argv[1]): print(bytes(record).decode())
"""
    read = subprocess.check_output(
        [sys.executable, "-c", program, bucket.url("out")],
        env=eshuf.environment | make_clock(tmp_path / "clock", -1)[0],
        cwd=ROOT / "python",
        timeout=PATIENCE_S,
    )
    assert read.split() == b"".join(reference.shuffle(records, 1)).split()
    assert refused == ["GET"]


def test_python_takes_no_keys_for_expired_by_a_clock_that_is_ahead(bucket, tmp_path):
    def read(hours):
        program = "import eshuf, sys; list(eshuf.open_folder(sys.argv[1]))"
        return subprocess.run(
            [sys.executable, "-c", program, bucket.url("out")],
            env=Eshuf(**make_clock(tmp_path / "clock", hours)[0]).environment,
            cwd=ROOT / "python",
            timeout=PATIENCE_S,
            capture_output=True,
            check=False,
        )

    use_keys_that_end_in(1, tmp_path)
    shuffle(Eshuf(), bucket, tmp_path)
    assert read(hours=0).returncode == 0
    assert read(hours=2).returncode == 0
    use_keys_that_end_in(-1, tmp_path)
    assert b"RefusedError" in read(hours=2).stderr.splitlines()[-1]
