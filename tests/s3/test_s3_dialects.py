"""Stores that answer differently from MinIO."""

import gzip
import random
import re
import uuid

import pytest
from format_files import tar
from s3_objects import fill
from s3_server import KEYS, Bucket

from harness import Eshuf, assert_output


def unquote_etags(request, status, headers, body):
    return status, headers, re.sub(rb"&#34;|&quot;", b"", body)


def weaken_etags(request, status, headers, body):
    if request.command == "GET" and "etag" in headers:
        headers["etag"] = f"W/{headers['etag'].upper()}"
    return status, headers, body


def prefix_names(request, status, headers, body):
    if body.startswith(b"<?xml"):
        body = re.sub(rb"<(/?)(?=[A-Z])", rb"<\1s3:", body).replace(b"xmlns=", b"xmlns:s3=")
    return status, headers, body


def rename_roots(request, status, headers, body):
    body = body.replace(b"ListBucketResult", b"EnumerationOutput")
    return status, headers, re.sub(rb"(Initiate|Complete)MultipartUploadResult", b"Output", body)


@pytest.mark.parametrize("amend", [unquote_etags, weaken_etags, prefix_names, rename_roots])
def test_a_store_may_spell_its_answers_in_another_way(eshuf, proxy, bucket, tmp_path, amend):
    records, proxy.amend = fill(bucket), amend
    eshuf.run("shuffle", bucket.url("in"), "-o", bucket.url("out"), "--seed=1", "--shards=1")
    assert_output(bucket.download("out/", tmp_path / "out"), records, 1, shard_count=1)


@pytest.mark.parametrize("truncated", ["", "<IsTruncated>1</IsTruncated>"])
def test_a_listing_goes_on_while_it_has_a_token(eshuf, proxy, bucket, tmp_path, truncated):
    bucket.put("in/a.txt", b"a\n")
    first = f"{truncated}<NextContinuationToken>next</NextContinuationToken>"
    pages = []

    def add_a_page(request, status, headers, body):
        if "prefix=in" not in request.path:
            return status, headers, body
        pages.append(body)
        if "continuation-token" in request.path:
            return 200, {}, pages[0]
        return 200, {}, f"<ListBucketResult>{first}</ListBucketResult>".encode()

    proxy.amend = add_a_page
    assert eshuf.json("shuffle", bucket.url("in/"), "-o", tmp_path / "out")["records"] == 1


@pytest.mark.parametrize("page", [b"<html>Hi</html>", b"<ListAllMyBucketsResult/>"])
def test_another_page_is_no_empty_listing(eshuf, proxy, bucket, tmp_path, page):
    proxy.amend = lambda request, status, headers, body: (status, headers, page)
    assert "not answer as S3" in eshuf.fail("shuffle", bucket.url("in/"), "-o", tmp_path / "out")


@pytest.mark.parametrize("key", ["in/", "in/a.txt.gz"])
def test_an_object_is_read_as_stored_from_a_store_that_would_decode_it(
    eshuf, proxy, bucket, tmp_path, key
):
    records = [random.Random(n).randbytes(100).hex().encode() + b"\n" for n in range(2000)]
    bucket.put("in/a.txt.gz", gzip.compress(b"".join(records)))

    def decode(request, status, headers, body):
        assert "accept-encoding" not in request.headers["authorization"]
        if not request.path.endswith(".gz") or request.headers["accept-encoding"] == "gzip":
            return status, headers, body
        request.close_connection = True
        return 200, {"etag": f"W/{headers['etag']}", "content-length": None}, b"".join(records)

    proxy.amend = decode
    eshuf.run("shuffle", bucket.url(key), "-o", tmp_path / "out", "--seed=1")
    assert_output(tmp_path / "out", records, 1)


def test_the_requester_pays_only_if_that_is_set(eshuf, proxy, bucket, tmp_path):
    bucket.put("in/a.txt", b"a\n")
    proxy.meddle = lambda r: None if r.headers["x-amz-request-payer"] == "requester" else "deny"
    command = ["shuffle", bucket.url("in"), "-o", bucket.url("out")]
    assert "AccessDenied" in eshuf.fail(*command)
    assert Eshuf(**KEYS, AWS_REQUEST_PAYER="requester").json(*command)["records"] == 1


def test_energons_splits_are_found_by_keys_that_may_not_list(eshuf, proxy, bucket, tmp_path):
    def meddle(request):
        key = request.path.split("/", 2)[-1]
        return None if key in bucket.list_keys() else "deny"

    for stem in "ab":
        bucket.put(f"in/{stem}.tar", tar([(f"{stem}.txt", b"x")]))
    proxy.meddle = meddle
    command = ["shuffle", bucket.url("in/a.tar"), bucket.url("in/b.tar"), "-o"]
    assert eshuf.json(*command, tmp_path / "plain")["records"] == 2
    bucket.put("in/.nv-meta/split.yaml", b"split_parts:\n  train: [a.tar]\n  val: [b.tar]\n")
    assert "--allow energon-splits" in eshuf.fail(*command, tmp_path / "mixed")


def test_a_directory_bucket_is_read_and_written(eshuf, proxy, minio, tmp_path):
    bucket = Bucket(minio, f"{uuid.uuid4()}--use1-az4--x-s3")
    records = fill(bucket)
    bucket.put("in/z.txt", b"other\n")

    def meddle(request):
        prefix = re.search("prefix=([^&]*)", request.path)
        if "/s3express/" not in request.headers["authorization"]:
            return "deny"
        if "content-md5" in request.headers or (prefix and not prefix[1].endswith("%2F")):
            return "not implemented"
        return "sign anew"

    proxy.meddle = meddle
    inputs = [bucket.url("in/a*"), bucket.url("in/[bc]*")]
    eshuf.run("shuffle", *inputs, "-o", bucket.url("out"), "--seed=1", "--shards=1")
    assert {fault for *_, fault in proxy.requests} == {"sign anew"}
    assert_output(bucket.download("out/", tmp_path / "out"), records, 1, shard_count=1)
