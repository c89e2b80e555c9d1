"""s3:// as the input and output of one machine."""

import os
import re
import signal
import threading
import time
import uuid
import zlib

import pytest
from s3_objects import HIDDEN, add_faults, fill, hidden_names, is_put, lines, use_credential_process
from s3_server import ACCESS_KEY, KEYS, SECRET_KEY, Bucket, hold

from harness import Eshuf, assert_output, wait_until, write_records


@pytest.mark.sanitized
def test_shuffle_reads_and_writes_objects_through_every_fault(eshuf, proxy, bucket, tmp_path):
    records = fill(bucket)
    faults = add_faults(proxy)
    eshuf.run("shuffle", bucket.url("in"), "-o", bucket.url("out"), "--seed=1", "--shards=2")
    assert {fault for _, _, fault in proxy.requests} > faults
    assert any("partNumber=2" in path for _, path, _ in proxy.requests)
    writes = [path for method, path, _ in proxy.requests if method in ("PUT", "POST")]
    assert writes[-1].endswith("/out/_manifest.json")
    assert hidden_names(bucket) == HIDDEN
    assert_output(bucket.download("out/", tmp_path / "out"), records, 1, shard_count=2)
    eshuf.run("verify", bucket.url("out"))


def test_listings_are_paged_and_keys_may_hold_any_character(eshuf, proxy, bucket, tmp_path):
    names = [f"{i:04}.txt" for i in range(1001)]
    names += ["a b+c%2F&<d>=?#.txt", "é/\x01日本.txt", "sub/deep/z.txt", "sub.txt"]
    records = {name: b"%d\n" % zlib.crc32(name.encode()) for name in names}
    for name, record in records.items():
        bucket.put(f"in/{name}", record)
    for key in ("in/_SUCCESS", "in/.hidden/a.txt", "in/empty/", "input.txt"):
        bucket.put(key, b"" if key.endswith("/") else b"not data\n")
    result = eshuf.json("shuffle", bucket.url("in"), "-o", tmp_path / "out", "--seed=1")
    assert result["files_left_out"] == 2
    assert any("continuation-token" in path for _, path, _ in proxy.requests)
    assert_output(tmp_path / "out", [records[name] for name in sorted(names, key=str.encode)], 1)


@pytest.mark.parametrize(
    "pattern", ["*.txt", "**/*.txt", "s*", "*/b.txt", "sub/", "[ac].txt", "_*"]
)
def test_a_glob_takes_the_same_objects_as_files(eshuf, bucket, tmp_path, pattern):
    for name in ("a.txt", "c.txt", "_x.txt", "sub/b.txt", "sub/_y/b.txt", "sub/deep/b.txt"):
        bucket.put(f"in/{name}", f"{name}\n".encode())
        write_records(tmp_path / "in" / name, [f"{name}\n".encode()])
    for out, path in (("s3", bucket.url(f"in/{pattern}")), ("disk", f"{tmp_path}/in/{pattern}")):
        eshuf.run("shuffle", path, "-o", tmp_path / out, "--seed=1")
    from_s3, from_disk = (tmp_path / out / "shard-00000.txt" for out in ("s3", "disk"))
    assert from_s3.read_bytes() == from_disk.read_bytes() != b""


def test_an_object_that_changes_while_read_fails_the_run(eshuf, proxy, bucket, tmp_path):
    bucket.put("a.txt", b"".join(lines(3000)))

    def meddle(request):
        if not request.headers.get("range", "bytes=0-").startswith("bytes=0-"):
            bucket.put("a.txt", b"".join(lines(3000)).replace(b"x", b"y"))

    proxy.meddle = meddle
    error = eshuf.fail("shuffle", bucket.url("a.txt"), "-o", tmp_path / "out")
    assert bucket.url("a.txt") in error
    assert "changed" in error
    assert not (tmp_path / "out").exists()


def test_refusals_name_the_object_and_the_cause(eshuf, proxy, bucket, tmp_path):
    bucket.put("a.txt", b"a\n")

    def error(command, url):
        return command.fail("shuffle", url, "-o", tmp_path / "out")

    assert bucket.url("b.txt") in error(eshuf, bucket.url("b.txt"))
    assert "NoSuchBucket" in error(eshuf, "s3://no-such-bucket/a.txt")
    assert "bucket" in error(eshuf, "s3:///a.txt")
    assert "no AWS credentials" in error(Eshuf(), bucket.url("a.txt"))
    wrong = Eshuf(**KEYS | {"AWS_SECRET_ACCESS_KEY": "wrong"})
    assert "SignatureDoesNotMatch" in error(wrong, bucket.url("a.txt"))
    assert "nobody" in error(Eshuf(AWS_PROFILE="nobody"), bucket.url("a.txt"))
    proxy.meddle = lambda request: "throttle"
    assert "SlowDown" in error(Eshuf(**KEYS, AWS_MAX_ATTEMPTS="2"), bucket.url())


def test_requests_follow_a_bucket_to_its_region(eshuf, proxy, bucket, tmp_path):
    bucket.put("a.txt", b"a\n")
    proxy.meddle = lambda r: (
        None if "/eu-west-1/" in r.headers["authorization"] else "move to eu-west-1"
    )
    eshuf.run("shuffle", bucket.url("a.txt"), "-o", tmp_path / "out")
    assert proxy.requests[0][2]


def test_credentials_may_come_from_a_profile(bucket, tmp_path):
    bucket.put("a.txt", b"a\n")
    profile = (
        f"[work]\r\naws_access_key_id = {ACCESS_KEY}\r\naws_secret_access_key={SECRET_KEY}\r\n"
    )
    write_records(tmp_path / ".aws" / "credentials", [profile.encode()])
    Eshuf(AWS_PROFILE="work").run("shuffle", bucket.url("a.txt"), "-o", tmp_path / "out")


@pytest.mark.parametrize("fault", ["expire", "want a refresh", "know no such key"])
def test_a_credential_process_is_run_once_and_again_when_its_keys_are_refused(
    proxy, bucket, tmp_path, fault
):
    records, log = fill(bucket), use_credential_process(tmp_path, bucket.server, 3600)
    proxy.meddle = lambda request: (
        fault if "shard-" in request.path and log.read_text() == "run\n" else None
    )
    Eshuf().run("shuffle", bucket.url("in"), "-o", bucket.url("out"), "--seed=1", "--shards=1")
    assert log.read_text() == "run\n" * 2
    assert_output(bucket.download("out/", tmp_path / "out"), records, 1, shard_count=1)


def test_a_credential_process_that_is_of_no_use_is_named(bucket, tmp_path):
    command = ["shuffle", bucket.url("in"), "-o", tmp_path / "out"]
    use_credential_process(tmp_path, bucket.server, -10)
    assert "credential_process printed keys that have expired" in Eshuf().fail(*command)
    (tmp_path / "my keys.py").write_text("raise SystemExit('log in first')")
    error = Eshuf().fail(*command)
    assert "log in first" in error
    assert "credential_process exited with status 1" in error


def test_a_draft_left_by_expired_keys_is_taken_over(eshuf, proxy, bucket, tmp_path):
    records = lines(100)
    command = ["shuffle", write_records(tmp_path / "a.txt", records), "-o", bucket.url("out")]
    proxy.meddle = lambda request: (
        "expire" if request.path.endswith("_index") or any(f for *_, f in proxy.requests) else None
    )
    assert "ExpiredToken" in eshuf.fail(*command, "--shards=4")
    assert {"out/.eshuf-draft", "out/shard-00003.txt"} <= set(bucket.list_keys())
    proxy.meddle = lambda request: None

    ours = bucket.server.call("GET", f"/{bucket.name}/out/.eshuf-draft")
    token, _, pid = ours.split()
    bucket.put("out/.eshuf-draft", b" ".join([token, b"another-machine", pid]))
    assert "another eshuf" in eshuf.fail(*command)
    bucket.put("out/.eshuf-draft", ours)

    eshuf.run(*command, "--seed=1", "--shards=2")
    assert_output(bucket.download("out/", tmp_path / "out"), records, 1, shard_count=2)
    assert "out/.eshuf-draft" not in bucket.list_keys()


@pytest.mark.xfail(strict=True, reason="another machine's dead writer looks like a paused one")
def test_the_draft_of_a_machine_that_is_gone_is_taken_over(eshuf, proxy, bucket, tmp_path):
    command = ["shuffle", write_records(tmp_path / "a.txt", lines(5)), "-o", bucket.url("out")]
    bucket.put("out/.eshuf-draft", b"0123456789abcdef another-machine 1")
    eshuf.run(*command)


def test_output_suits_object_lock_and_the_rule_of_equal_parts(eshuf, proxy, minio, tmp_path):
    bucket, records, parts = Bucket(minio, f"test-{uuid.uuid4()}", locked=True), lines(30_000), {}

    def meddle(request):  # Amazon's rule. MinIO checks the sum, but does without it.
        if "partNumber" in request.path:
            parts[request.path] = int(request.headers["content-length"])
        lacks = request.command == "PUT" and "content-md5" not in request.headers
        return "want a checksum" if lacks else None

    proxy.meddle = meddle
    path = write_records(tmp_path / "a.txt", records)
    eshuf.run("shuffle", path, "-o", bucket.url("out"), "--seed=1", "--shards=1")
    sizes = [size for _, size in sorted(parts.items())]
    assert sizes[0] == sizes[1] == sizes[2] >= sizes[3]
    assert_output(bucket.download("out/", tmp_path / "out"), records, 1, shard_count=1)


def test_parts_are_sent_side_by_side_and_may_end_in_any_order(eshuf, proxy, bucket, tmp_path):
    records, ended = lines(30_000), []

    def meddle(request):
        if "partNumber=1&" in request.path:
            hold(proxy, lambda: {"2", "3", "4"} <= set(ended))

    def amend(request, status, headers, answer):
        ended.extend(re.findall(r"partNumber=(\d+)", request.path))
        return status, headers, answer

    proxy.meddle, proxy.amend = meddle, amend
    path = write_records(tmp_path / "a.txt", records)
    eshuf.run("shuffle", path, "-o", bucket.url("out"), "--seed=1", "--shards=1", "--memory=256MB")
    assert set(ended[: ended.index("1")]) == {"2", "3", "4"}
    assert_output(bucket.download("out/", tmp_path / "out"), records, 1, shard_count=1)


def test_a_small_object_is_asked_for_whole(eshuf, proxy, bucket, tmp_path):
    records, ranges = lines(500), set()
    bucket.put("in/a.txt", b"".join(records))
    proxy.meddle = lambda request: ranges.add(request.headers["range"])
    eshuf.run("shuffle", bucket.url("in"), "-o", tmp_path / "out", "--seed=1", "--shards=1")
    assert ranges == {None, f"bytes=0-{sum(map(len, records)) - 1}"}
    assert_output(tmp_path / "out", records, 1, shard_count=1)


def test_output_never_overwrites_and_a_failed_run_leaves_nothing(eshuf, proxy, bucket, tmp_path):
    path = write_records(tmp_path / "a.txt", lines(20_000))
    bucket.put("taken/shard-00000.txt", b"mine\n")
    assert "not empty" in eshuf.fail("shuffle", path, "-o", bucket.url("taken"))
    proxy.meddle = lambda request: "deny" if "partNumber=2" in request.path else None
    assert "AccessDenied" in eshuf.fail("shuffle", path, "-o", bucket.url("out"), "--shards=1")
    proxy.meddle = lambda request: "deny" if "shard-00003" in request.path else None
    eshuf.fail("shuffle", path, "-o", bucket.url("out"), "--shards=4")
    assert bucket.list_keys() == ["taken/shard-00000.txt"]
    assert not bucket.unfinished_uploads("out/shard-00000.txt")


def test_the_abort_of_a_failed_upload_waits_for_its_parts(eshuf, proxy, bucket, tmp_path):
    path = write_records(tmp_path / "a.txt", lines(20_000))
    last_arrived, aborted, overtaken = threading.Event(), threading.Event(), []

    def meddle(request):
        if request.command == "DELETE" and "uploadId" in request.path:
            aborted.set()
        elif "partNumber=1&" in request.path:
            hold(proxy, last_arrived.is_set)
            return "deny"
        elif "partNumber=3&" in request.path:
            last_arrived.set()
            end = time.monotonic() + 1
            hold(proxy, lambda: time.monotonic() > end)
            overtaken.append(aborted.is_set() and time.monotonic() < earliest_cut)
        return None

    earliest_cut = time.monotonic() + 10  # A part that gets no answer for so long is cut off.
    proxy.meddle = meddle
    error = eshuf.fail("shuffle", path, "-o", bucket.url("out"), "--shards=1", "--memory=256MB")
    assert "AccessDenied" in error
    wait_until(lambda: overtaken and aborted.is_set(), "the part and the abort have both arrived")
    assert not any(overtaken)


def test_a_second_writer_is_refused_and_an_interrupt_cleans_up(eshuf, proxy, bucket, tmp_path):
    path = write_records(tmp_path / "a.txt", lines(100))
    stuck = threading.Event()

    def meddle(request):
        if request.command == "PUT" and "shard-00001" in request.path:
            stuck.set()
            return "throttle"
        return None

    proxy.meddle = meddle
    with eshuf.start("shuffle", path, "-o", bucket.url("out"), "--shards=2") as first:
        wait_until(lambda: stuck.is_set() and len(bucket.list_keys()) == 2, "one shard is written")
        assert "another eshuf" in eshuf.fail("shuffle", path, "-o", bucket.url("out"))
        first.send_signal(signal.SIGINT)
        assert first.wait() != 0
    assert not bucket.list_keys()


def test_of_writers_that_start_at_once_one_wins_without_conditional_writes(
    eshuf, proxy, bucket, tmp_path
):
    records = lines(2000)
    path = write_records(tmp_path / "a.txt", records)
    proxy.meddle = lambda request: "not implemented" if "if-none-match" in request.headers else None
    for folder in map(str, range(5)):
        command = ["shuffle", path, "-o", bucket.url(folder), "--shards=4"]
        writers = [eshuf.start(*command, "--seed", seed) for seed in range(3)]
        errors = [writer.communicate()[1] for writer in writers]
        winners = [seed for seed, writer in enumerate(writers) if writer.returncode == 0]
        assert len(winners) == 1, errors
        out = bucket.download(f"{folder}/", tmp_path / folder)
        assert_output(out, records, winners[0], shard_count=4)
        assert not list(out.glob(".eshuf*"))


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGKILL])
def test_an_upload_that_was_cut_off_leaves_no_parts(eshuf, proxy, bucket, tmp_path, number):
    path = write_records(tmp_path / "a.txt", lines(20_000))
    command = ["shuffle", path, "-o", bucket.url("out"), "--shards=1"]
    proxy.meddle = lambda request: "throttle" if "partNumber=2" in request.path else None
    with eshuf.start(*command) as first:
        wait_until(lambda: any(fault for *_, fault in proxy.requests), "one part is stored")
        assert bucket.unfinished_uploads("out/shard-00000.txt")
        first.send_signal(number)
    if number == signal.SIGKILL:
        proxy.meddle = lambda request: None
        eshuf.run(*command)
    assert not bucket.unfinished_uploads("out/shard-00000.txt")


@pytest.mark.parametrize("name", ["shard-00001", "_manifest.json"])
def test_an_upload_that_outlives_an_interrupt_leaves_nothing_misleading(
    eshuf, proxy, bucket, tmp_path, name
):
    records, arrived, ended = lines(100), threading.Event(), threading.Event()
    path = write_records(tmp_path / "a.txt", records)
    command = ["shuffle", path, "-o", bucket.url("out"), "--seed=1", "--shards=4"]

    def meddle(request):
        if is_put(request, name) and not arrived.is_set():
            arrived.set()
            hold(proxy, ended.is_set)

    proxy.meddle = meddle
    with eshuf.start(*command) as writer:
        wait_until(arrived.is_set, "the upload is under way")
        writer.terminate()
    ended.set()
    wait_until(lambda: any(name in key for key in bucket.list_keys()), "the upload has ended")
    if name != "_manifest.json":
        for source in bucket.url("out"), bucket.url("out/shard-*"):
            assert "unfinished" in eshuf.fail("shuffle", source, "-o", tmp_path / "read")
        eshuf.run(*command)
    assert_output(bucket.download("out/", tmp_path / "out"), records, 1, shard_count=4)


def test_a_writer_that_was_killed_while_it_bid_keeps_nobody_out(eshuf, proxy, bucket, tmp_path):
    command = ["shuffle", write_records(tmp_path / "a.txt", lines(5)), "-o", bucket.url("out")]
    proxy.meddle = lambda request: "throttle" if request.path.endswith("/.eshuf-draft") else None
    with eshuf.start(*command) as writer:
        wait_until(bucket.list_keys, "it has bid")
        writer.kill()
    proxy.meddle = lambda request: None
    eshuf.run(*command)
    assert hidden_names(bucket) == HIDDEN


@pytest.mark.parametrize("fault", ["unknown error in a success", "nothing in a success"])
def test_completing_an_upload_is_repeated_after_any_failure(eshuf, proxy, bucket, tmp_path, fault):
    records, faults = lines(10_000), iter([fault])
    proxy.meddle = lambda r: (
        next(faults, None) if r.command == "POST" and "uploadId" in r.path else None
    )
    path = write_records(tmp_path / "a.txt", records)
    eshuf.run("shuffle", path, "-o", bucket.url("out"), "--seed=1", "--shards=1")
    assert not list(faults)
    assert_output(bucket.download("out/", tmp_path / "out"), records, 1, shard_count=1)


def test_a_store_may_refuse_to_say_that_a_key_is_missing(eshuf, proxy, bucket, tmp_path):
    def meddle(request):
        key = request.path.split("/", 2)[-1]
        return "deny" if request.command == "HEAD" and key not in bucket.list_keys() else None

    proxy.meddle = meddle
    path = write_records(tmp_path / "a.txt", lines(5))
    eshuf.run("shuffle", path, "-o", bucket.url("out"))
    eshuf.run("verify", bucket.url("out"))
    proxy.meddle = lambda request: "deny" if request.command == "HEAD" else None
    assert "403" in eshuf.fail("verify", bucket.url("out"))
    proxy.meddle = lambda request: "deny"
    assert "AccessDenied" in eshuf.fail("verify", bucket.url("out"))


def test_verify_has_no_more_readers_than_it_may_use_cores(eshuf, proxy, bucket, tmp_path):
    path = write_records(tmp_path / "a.txt", lines(50))
    eshuf.run("shuffle", path, "-o", bucket.url("out"), "--shards=16")
    asked = []

    def note(request):
        if "shard-" in request.path:
            asked.append(request.path)

    proxy.meddle = note
    eshuf.run("verify", bucket.url("out"), under=["taskset", "-c", min(os.sched_getaffinity(0))])
    assert asked == sorted(asked) != []
