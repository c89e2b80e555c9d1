"""s3:// as input and output, against a real S3 server and through a proxy that adds faults."""

import collections
import gzip
import json
import os
import random
import re
import signal
import sys
import threading
import time
import uuid
import zlib
from concurrent.futures import ThreadPoolExecutor

import pytest
from s3_server import ACCESS_KEY, KEYS, SECRET_KEY, Bucket, Minio, Proxy, hold, is_setting
from token_files import documents, index_of

import reference
from eshuf import open_folder
from harness import Eshuf, assert_output, logged, wait_until, write_records


@pytest.fixture(scope="session")
def minio(tmp_path_factory):
    server = Minio(tmp_path_factory.mktemp("minio"))
    yield server
    server.stop()


@pytest.fixture
def bucket(minio):
    return Bucket(minio, f"test-{uuid.uuid4()}")


@pytest.fixture(autouse=True)
def proxy(minio, monkeypatch, tmp_path):
    """Every process that a test starts has the proxy as its endpoint, and no credentials."""
    with Proxy(minio.address) as proxy:
        for variable in [name for name in os.environ if is_setting(name)]:
            monkeypatch.delenv(variable)
        monkeypatch.setenv("HOME", str(tmp_path))
        monkeypatch.setenv("AWS_ENDPOINT_URL", proxy.url)
        monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
        yield proxy
        proxy.shutdown()


@pytest.fixture
def eshuf(proxy):
    return Eshuf(**KEYS)


@pytest.fixture
def s3_cluster(proxy, start_cluster, monkeypatch):
    """A cluster whose workers have credentials."""
    for variable, value in KEYS.items():
        monkeypatch.setenv(variable, value)
    return start_cluster()


def lines(count, tag="r"):
    chance = random.Random(tag)
    return [b"%s %d %s\n" % (tag.encode(), i, b"x" * chance.randrange(2000)) for i in range(count)]


def fill(bucket):
    """A large object, a compressed one and a small one under in/. Returns their records."""
    large, packed, small = lines(24_000, "a"), lines(3000, "b"), lines(3, "c")
    bucket.put("in/a.txt", b"".join(large))
    bucket.put("in/b.txt.gz", gzip.compress(b"".join(packed), 1))
    bucket.put("in/c.txt", b"".join(small))
    return large + packed + small


def add_faults(proxy):
    """Requests meet each fault that can befall their method, and then succeed."""
    faults = {
        "GET": ["throttle", "cut the answer", "lose the answer"],
        "HEAD": ["throttle", "lose the answer"],
        "PUT": ["throttle", "flip a bit", "lose the answer"],
        "POST": ["error in a success", "lose the answer"],
        "DELETE": ["throttle", "lose the answer"],
    }
    tries = collections.Counter()

    def meddle(request):
        key = (request.command, request.path)
        tries[key] += 1
        fault = [*faults[request.command], None][min(tries[key] - 1, len(faults[request.command]))]
        return None if fault == "flip a bit" and request.headers["content-length"] == "0" else fault

    proxy.meddle = meddle
    return {fault for some in faults.values() for fault in some}


def hidden_names(bucket):
    return [key[key.index("/.") + 1 :] for key in bucket.list_keys() if "/." in key]


@pytest.mark.sanitized
def test_shuffle_reads_and_writes_objects_through_every_fault(eshuf, proxy, bucket, tmp_path):
    records = fill(bucket)
    faults = add_faults(proxy)
    eshuf.run("shuffle", bucket.url("in"), "-o", bucket.url("out"), "--seed=1", "--shards=2")
    assert {fault for _, _, fault in proxy.requests} > faults
    assert any("partNumber=2" in path for _, path, _ in proxy.requests)
    writes = [path for method, path, _ in proxy.requests if method in ("PUT", "POST")]
    assert writes[-1].endswith("/out/manifest.json")
    assert hidden_names(bucket) == [".huggingface.yaml"]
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


def use_credential_process(folder, minio, seconds):
    """It assumes a role, and needs more memory than a worker has. Returns its log."""
    script = f"""
import botocore.session, datetime, json, sys
room = bytearray(100_000_000)
open(sys.argv[1], "a").write("run\\n")
sts = botocore.session.Session().create_client(
    "sts", "us-east-1", endpoint_url="http://{minio.address}",
    aws_access_key_id="{ACCESS_KEY}", aws_secret_access_key="{SECRET_KEY}")
keys = sts.assume_role(RoleArn="arn:xxx:xxx:xxx:xxxx", RoleSessionName="test")["Credentials"]
end = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds={seconds})
print(json.dumps(keys | {{"Version": 1, "Expiration": end.isoformat()}}))
"""
    program, log = write_records(folder / "my keys.py", [script.encode()]), folder / "runs"
    config = f'[default]\ncredential_process = {sys.executable} "{program}" {log}\n'
    write_records(folder / ".aws" / "config", [config.encode()])
    return log


def test_a_credential_process_is_run_once_and_again_when_its_keys_are_refused(
    proxy, bucket, tmp_path
):
    records, log = fill(bucket), use_credential_process(tmp_path, bucket.server, 3600)
    proxy.meddle = lambda request: (
        "expire" if "shard-" in request.path and log.read_text() == "run\n" else None
    )
    Eshuf().run("shuffle", bucket.url("in"), "-o", bucket.url("out"), "--seed=1", "--shards=1")
    assert log.read_text() == "run\n" * 2
    assert_output(bucket.download("out/", tmp_path / "out"), records, 1, shard_count=1)


def test_small_workers_run_a_credential_process(start_cluster, bucket, tmp_path):
    fill(bucket)
    use_credential_process(tmp_path, bucket.server, 3600)
    cluster = start_cluster()
    assert cluster.json("dataset", "add", "data", bucket.url("in"))["read_by"] == "workers"
    cluster.run("export", cluster.shuffle("data", "--seed=1"), bucket.url("out"))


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
            hold(proxy, lambda: len(ended) == 3)

    def amend(request, status, headers, answer):
        ended.extend(re.findall(r"partNumber=(\d+)", request.path))
        return status, headers, answer

    proxy.meddle, proxy.amend = meddle, amend
    path = write_records(tmp_path / "a.txt", records)
    eshuf.run("shuffle", path, "-o", bucket.url("out"), "--seed=1", "--shards=1")
    assert ended[3] == "1"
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


@pytest.mark.sanitized
def test_workers_load_and_export_objects_through_every_fault(s3_cluster, proxy, bucket, tmp_path):
    records = fill(bucket)
    add_faults(proxy)
    assert s3_cluster.json("dataset", "add", "data", bucket.url("in/"))["read_by"] == "workers"
    job = s3_cluster.shuffle("data", "--seed=1", "--shards=2")
    s3_cluster.run("export", job, bucket.url("out"))
    writes = [path for method, path, _ in proxy.requests if method in ("PUT", "POST")]
    assert writes[-1].endswith("/out/manifest.json")
    out = bucket.download("out/", tmp_path / "out")
    assert_output(out, records, 1, shard_count=2)
    assert json.loads(s3_cluster.run("manifest", job)) == json.loads(
        (out / "manifest.json").read_bytes()
    )


def test_workers_read_and_write_megatrons_indexes(s3_cluster, bucket, tmp_path):
    records = documents(25_000, eos=None)
    bucket.put("in/a.bin", b"".join(records))
    bucket.put("in/a.idx", index_of(records))
    assert s3_cluster.json("dataset", "add", "data", bucket.url("in/a"))["read_by"] == "workers"
    s3_cluster.run("export", s3_cluster.shuffle("data", "--seed=1"), bucket.url("out"))
    s3_cluster.run("verify", bucket.url("out"))
    out, shuffled = bucket.download("out/", tmp_path / "out"), reference.shuffle(records, 1)
    assert (out / "shard-00000.bin").read_bytes() == b"".join(shuffled)
    assert (out / "shard-00000.idx").read_bytes() == index_of(shuffled)
    s3_cluster.run("shuffle", bucket.url("in/"), "-o", bucket.url("local"), "--seed=1")
    same = list(open_folder(bucket.url("local"))) == shuffled
    assert same


def test_workers_meet_every_fault_of_a_read_themselves(s3_cluster, proxy, bucket):
    """The client goes round the proxy, or its sample of the records would use the faults up."""
    records = fill(bucket)
    add_faults(proxy)
    direct = s3_cluster.environment | {"AWS_ENDPOINT_URL": f"http://{bucket.server.address}"}
    added = s3_cluster.json("dataset", "add", "data", bucket.url("in/"), env=direct)
    assert added["read_by"] == "workers"
    met = {fault for method, path, fault in proxy.requests if method == "GET" and "/in/" in path}
    assert met == {"throttle", "cut the answer", "lose the answer", None}
    job = s3_cluster.shuffle("data", "--seed=1")
    assert s3_cluster.run("cat", job) == b"".join(reference.shuffle(records, 1))


def test_an_export_of_many_shards_goes_on_after_a_refusal(s3_cluster, proxy, bucket, tmp_path):
    records = lines(500)
    s3_cluster.run("dataset", "add", "data", write_records(tmp_path / "a.txt", records))
    job = s3_cluster.shuffle("data", "--seed=1", "--shards=70")
    proxy.meddle = lambda request: "deny" if "shard-00060" in request.path else None
    assert "AccessDenied" in s3_cluster.fail("export", job, bucket.url("out"))
    assert "out/manifest.json" not in bucket.list_keys()
    proxy.meddle = lambda request: None
    proxy.requests.clear()
    s3_cluster.run("export", job, bucket.url("out"))
    assert sum(method == "PUT" and "shard-" in path for method, path, _ in proxy.requests) < 70
    assert hidden_names(bucket) == [".huggingface.yaml"]
    assert_output(bucket.download("out/", tmp_path / "out"), records, 1, shard_count=70)


class Poller:
    """Repeats one request for an export, as a program without an `id` does."""

    def __init__(self, cluster, job, folder):
        self.cluster, self.path, self.folder = cluster, f"/v1/jobs/{job}/export", folder
        self.answers = 0

    def ask(self, base=""):
        answer = self.cluster.request("POST", base + self.path, {"path": self.folder})
        self.answers += 1
        return json.loads(answer.body)["state"]

    def follow(self):
        while (state := self.ask()) == "running":
            pass
        return state


@pytest.mark.parametrize("older_runs", [1, 2])
def test_an_export_is_done_only_by_a_check_that_began_after_its_first_request(
    s3_cluster, proxy, bucket, tmp_path, older_runs
):
    records = lines(50)
    s3_cluster.run("dataset", "add", "data", write_records(tmp_path / "a.txt", records))
    job = s3_cluster.shuffle("data", "--seed=1", "--shards=1")
    s3_cluster.run("export", job, bucket.url("out"))
    early, late = (Poller(s3_cluster, job, bucket.url("out")) for _ in range(2))
    held, released = [], threading.Event()

    def hold_runs_that_have_checked_and_now_tidy_up(request):
        if (
            request.command == "DELETE"
            and ".eshuf-export" in request.path
            and not released.is_set()
        ):
            held.append(request.path)
            is_last = len(held) == older_runs
            wait_until(released.is_set if is_last else lambda: early.answers, "it may go on")

    proxy.meddle = hold_runs_that_have_checked_and_now_tidy_up
    with ThreadPoolExecutor(2) as pool:
        first = pool.submit(early.follow)
        wait_until(lambda: len(held) == older_runs, "a run has found the folder whole")
        shard = b"".join(reference.shuffle(records, 1))
        bucket.put("out/shard-00000.txt", shard[:-1] if older_runs == 2 else shard.upper())
        second = pool.submit(late.follow)
        wait_until(lambda: late.answers, "the later caller has met that run")
        released.set()
        assert second.result() == "done"
        assert_output(bucket.download("out/", tmp_path / "out"), records, 1, shard_count=1)
        assert first.result() == "done"


def test_a_caller_that_never_meets_the_end_of_an_export_is_told_of_it_and_reads_nothing_twice(
    s3_cluster, proxy, bucket, tmp_path
):
    s3_cluster.run("dataset", "add", "data", write_records(tmp_path / "a.txt", lines(50)))
    job = s3_cluster.shuffle("data", "--seed=1", "--shards=3")
    s3_cluster.run("export", job, bucket.url("out"))
    poller, released = Poller(s3_cluster, job, bucket.url("out")), threading.Event()
    bases = [f"http://{coordinator.address}" for coordinator in s3_cluster.coordinators]

    def reads():
        return sum(method == "GET" and "shard-" in path for method, path, _ in proxy.requests)

    assert reads() == 0
    ended = logged(s3_cluster.folder, "export_ended")
    proxy.meddle = lambda request: wait_until(released.is_set, "all have been asked") and None
    assert [poller.ask(base) for base in bases] == ["running"] * len(bases)
    released.set()
    wait_until(lambda: logged(s3_cluster.folder, "export_ended") == ended + len(bases), "all end")
    assert [poller.ask(base) for base in bases] == ["done"] * len(bases)
    assert reads() == 3 * len(bases)


@pytest.mark.parametrize("command", ["shuffle", "export"])
def test_an_upload_whose_first_answer_was_lost_is_aborted_through_faults(
    s3_cluster, proxy, bucket, tmp_path, command
):
    source = write_records(tmp_path / "a.txt", lines(20_000))
    add_faults(proxy)
    if command == "shuffle":
        s3_cluster.run("shuffle", source, "-o", bucket.url("out"), "--shards=2")
    else:
        s3_cluster.run("dataset", "add", "data", source)
        s3_cluster.run("export", s3_cluster.shuffle("data", "--shards=2"), bucket.url("out"))
    for shard in "out/shard-00000.txt", "out/shard-00001.txt":
        assert ("POST", f"/{bucket.name}/{shard}?uploads=", "lose the answer") in proxy.requests
        assert not bucket.unfinished_uploads(shard)


def test_an_export_aborts_uploads_that_began_after_their_shard_was_written(
    s3_cluster, proxy, bucket, tmp_path
):
    def begin_as_a_worker_that_is_then_killed(request):
        if is_put(request, "manifest.json"):
            bucket.server.call("POST", f"/{bucket.name}/out/shard-00000.txt", uploads="")

    s3_cluster.run("dataset", "add", "data", write_records(tmp_path / "a.txt", lines(10_000)))
    proxy.meddle = begin_as_a_worker_that_is_then_killed
    s3_cluster.run("export", s3_cluster.shuffle("data", "--shards=1"), bucket.url("out"))
    assert not bucket.unfinished_uploads("out/shard-00000.txt")


@pytest.mark.parametrize("conditional", [True, False])
def test_an_export_never_replaces_a_shard_where_the_store_can_see_to_it(
    s3_cluster, proxy, bucket, tmp_path, conditional
):
    records, unconditional = lines(20_000), []
    s3_cluster.run("dataset", "add", "data", write_records(tmp_path / "a.txt", records))

    def meddle(request):
        if "if-none-match" in request.headers:
            return None if conditional else "not implemented"
        makes_object = ("uploadId" in request.path) == (request.command == "POST")
        if "shard-" in request.path and request.command in ("PUT", "POST") and makes_object:
            unconditional.append(request.path)
        return None

    proxy.meddle = meddle
    for shards in (1, 4):
        job = s3_cluster.shuffle("data", "--seed=1", "--shards", shards)
        s3_cluster.run("export", job, bucket.url(f"out{shards}"))
        out = bucket.download(f"out{shards}/", tmp_path / f"out{shards}")
        assert_output(out, records, 1, shard_count=shards)
    assert any("uploadId" in path for _, path, _ in proxy.requests)
    assert len(unconditional) == (0 if conditional else 5)


def test_the_workers_credentials_serve_a_team_only_under_its_roots(s3_cluster, bucket):
    bucket.put("ours/a.txt", b"a\n")
    bucket.put("ours-not/a.txt", b"b\n")
    token = s3_cluster.json("team", "add", "team", "--root", bucket.url("ours"))["token"]
    team = {"env": s3_cluster.environment | {"ESHUF_TOKEN": token}}
    for name, reader in (("ours", "workers"), ("ours-not", "client")):
        assert (
            s3_cluster.json("dataset", "add", name, bucket.url(name), **team)["read_by"] == reader
        )
    job = s3_cluster.json("submit", "ours", "--seed=1", "--wait", **team)["job"]
    assert "root" in s3_cluster.fail("export", job, bucket.url("ours-not/out"), **team)


def test_the_client_reads_what_the_workers_cannot(start_cluster, bucket, tmp_path):
    cluster = start_cluster()
    cluster.environment |= KEYS
    records = fill(bucket)
    assert cluster.json("dataset", "add", "data", bucket.url("in"))["read_by"] == "client"
    cluster.run("get", cluster.shuffle("data", "--seed=1"), "-o", tmp_path / "out")
    assert_output(tmp_path / "out", records, 1)


def test_the_client_reads_an_object_that_needs_more_memory_than_workers_have(s3_cluster, bucket):
    raw_block = (2 << 3 | 1).to_bytes(3, "little") + b"a\n"
    bucket.put("a.txt.zst", b"\x28\xb5\x2f\xfd\x00" + bytes([(27 - 10) << 3]) + raw_block)
    added = s3_cluster.json("dataset", "add", "data", bucket.url("a.txt.zst"))
    assert (added["read_by"], added["records"]) == ("client", 1)


def test_the_client_reads_a_csv_whose_header_is_too_long_for_a_request(s3_cluster, bucket):
    header = b",".join(b"column_%d" % i for i in range(10_000))
    bucket.put("a.csv", header + b"\n" + b"1," * 9999 + b"1\n")
    added = s3_cluster.json("dataset", "add", "data", bucket.url("a.csv"))
    assert (added["read_by"], added["records"]) == ("client", 1)


def test_tls_is_checked_and_fits_in_a_small_worker(
    start_cluster, proxy, bucket, monkeypatch, tmp_path
):
    certificate = proxy.use_tls(tmp_path)
    for variable, value in (KEYS | {"AWS_ENDPOINT_URL": proxy.url}).items():
        monkeypatch.setenv(variable, value)
    assert "certificate" in Eshuf().fail("shuffle", bucket.url(), "-o", tmp_path / "out")

    monkeypatch.setenv("AWS_CA_BUNDLE", str(certificate))
    cluster = start_cluster(workers=1)
    records = lines(60_000)
    bucket.put("in/a.txt", b"".join(records))
    cluster.run("dataset", "add", "first", bucket.url("in"))
    job = cluster.shuffle("first", "--seed=1", "--shards=4")
    cluster.run("export", job, bucket.url("out"), "--compress=zstd")
    assert cluster.json("dataset", "add", "again", bucket.url("out"))["read_by"] == "workers"
    assert cluster.workers[0].peak_rss_bytes() <= 64_000_000


def is_put(request, name):
    return request.command == "PUT" and name in request.path


@pytest.mark.parametrize("name", ["shard-00001", "manifest.json"])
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
    if name != "manifest.json":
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
    assert hidden_names(bucket) == [".huggingface.yaml"]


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


def add_job(cluster, tmp_path, records, shards):
    cluster.run("dataset", "add", "data", write_records(tmp_path / "a.txt", records))
    return cluster.shuffle("data", "--seed=1", "--shards", shards)


def export_behind_a_late_upload(s3_cluster, proxy, bucket, tmp_path, late):
    """It comes just before the next export's upload of that name, and a shard has the same size."""
    records, uploads = lines(50), []
    wrong = add_job(s3_cluster, tmp_path, records, shards=1)
    right = s3_cluster.shuffle("data", "--seed=2", "--shards=1")

    def meddle(request):
        if is_put(request, late):
            uploads.append(request)
            if len(uploads) == 1:
                hold(proxy, lambda: len(uploads) > 1)
            elif len(uploads) == 2:
                hold(proxy, lambda: any(late in key for key in bucket.list_keys()))

    proxy.meddle = meddle
    with s3_cluster.start("export", wrong, bucket.url("out")) as first:
        wait_until(lambda: uploads, "the upload is under way")
        for key in bucket.list_keys():
            bucket.server.call("DELETE", f"/{bucket.name}/{key}")
        second = s3_cluster.attempt("export", right, bucket.url("out"))
        first.communicate()
    return first, second, right


@pytest.mark.xfail(strict=True, reason="S3 cannot stop an upload that is on its way")
def test_a_late_manifest_does_not_stop_the_next_export(s3_cluster, proxy, bucket, tmp_path):
    _, second, _ = export_behind_a_late_upload(s3_cluster, proxy, bucket, tmp_path, "manifest.json")
    assert second.returncode == 0


@pytest.mark.parametrize("late", ["shard-00000", "_index", ".huggingface", "manifest.json"])
def test_a_late_upload_never_becomes_part_of_the_next_export(
    s3_cluster, proxy, bucket, tmp_path, late
):
    first, second, right = export_behind_a_late_upload(s3_cluster, proxy, bucket, tmp_path, late)
    if late == "manifest.json":
        assert "another manifest" in second.stderr
        assert "manifest says" in s3_cluster.fail("verify", bucket.url("out"))
        return
    assert (first.returncode, second.returncode) == (1, 0), second.stderr
    s3_cluster.run("get", right, "-o", tmp_path / "got")
    out = bucket.download("out/", tmp_path / "out")
    for path in (tmp_path / "got").iterdir():
        assert (out / path.name).read_bytes() == path.read_bytes(), path.name


def test_an_export_to_a_path_that_lists_nothing_writes_nothing(s3_cluster, bucket, tmp_path):
    bucket.put("web/shard-00001.txt", b"mine\n")
    job = add_job(s3_cluster, tmp_path, lines(50), shards=2)
    assert "doubled slash" in s3_cluster.fail("export", job, bucket.url("/web"))
    assert bucket.list_keys() == ["web/shard-00001.txt"]


def test_a_worker_that_the_store_refuses_stops_no_export(s3_cluster, proxy, bucket, tmp_path):
    records, faults = lines(50), iter(["deny"] * (len(s3_cluster.workers) - 1))
    job = add_job(s3_cluster, tmp_path, records, shards=1)
    wait_until(lambda: s3_cluster.attempt("health").returncode == 0, "all workers are heard")
    proxy.meddle = lambda request: next(faults, None) if is_put(request, "shard-") else None
    s3_cluster.run("export", job, bucket.url("out"))
    assert not list(faults)
    assert_output(bucket.download("out/", tmp_path / "out"), records, 1, shard_count=1)


def test_an_export_waits_for_workers_that_do_not_see_its_folder_yet(
    s3_cluster, proxy, bucket, tmp_path
):
    records, faults = lines(50), iter(["miss"] * len(s3_cluster.workers))
    job = add_job(s3_cluster, tmp_path, records, shards=1)
    proxy.meddle = lambda request: next(faults, None) if is_put(request, "shard-") else None
    s3_cluster.run("export", job, bucket.url("out"))
    assert not list(faults)


def test_an_export_gives_up_although_some_worker_is_always_trying(
    start_cluster, proxy, bucket, monkeypatch, tmp_path
):
    for variable, value in (KEYS | {"AWS_MAX_ATTEMPTS": "1"}).items():
        monkeypatch.setenv(variable, value)
    cluster, uploads = start_cluster(workers=2), []
    job = add_job(cluster, tmp_path, lines(50), shards=2)

    def fail_once_the_next_has_begun(request):
        if not is_put(request, "shard-"):
            return None
        uploads.append(request)
        hold(proxy, lambda: uploads[-1] is not request)
        return "throttle"

    proxy.meddle = fail_once_the_next_has_begun
    assert "stands still" in cluster.fail("export", job, bucket.url("out"))
    uploads.append(None)


@pytest.mark.large
def test_an_export_outlives_a_failure_late_in_a_long_shard(s3_cluster, proxy, bucket, tmp_path):
    records, faults = lines(250_000), iter(["miss"])
    job = add_job(s3_cluster, tmp_path, records, shards=1)
    slow = iter(range(7 * 4))  # Four parts are sent at once.

    def meddle(request):
        if not is_put(request, "partNumber"):
            return None
        if next(slow, None) is None:
            return next(faults, None)
        end = time.monotonic() + 19
        return hold(proxy, lambda: time.monotonic() > end)

    proxy.meddle = meddle
    s3_cluster.run("export", job, bucket.url("out"))
    assert not list(faults)
    assert_output(bucket.download("out/", tmp_path / "out"), records, 1, shard_count=1)


def test_a_failure_is_kept_for_a_caller_that_is_away(s3_cluster, proxy, bucket, tmp_path):
    poller = Poller(s3_cluster, add_job(s3_cluster, tmp_path, lines(5), 1), bucket.url("out"))

    def deny_once_the_caller_has_left(request):
        if not is_put(request, "shard-"):
            return None
        hold(proxy, lambda: poller.answers)
        return "deny"

    proxy.meddle = deny_once_the_caller_has_left
    assert poller.ask() == "running"
    wait_until(lambda: logged(s3_cluster.folder, "export_ended"), "it has failed")
    proxy.meddle = lambda request: None
    assert poller.ask() == "failed"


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


def test_throttling_outlasts_the_attempts_of_a_shuffle_and_of_a_load(
    eshuf, s3_cluster, proxy, bucket, tmp_path
):
    records, refused = lines(100), collections.Counter()

    def meddle(request):
        if request.command == "HEAD" or not request.path.endswith(("a.txt", "-00000.txt")):
            return None
        refused[request.path] += 1
        return "throttle" if refused[request.path] <= 12 else None

    proxy.meddle = meddle
    for folder in "one", "two":
        bucket.put(f"{folder}/a.txt", b"".join(records))
    local = write_records(tmp_path / "local.txt", records)
    with ThreadPoolExecutor() as pool:
        runs = [
            pool.submit(eshuf.json, "shuffle", bucket.url("one"), "-o", tmp_path / "out"),
            pool.submit(s3_cluster.json, "dataset", "add", "data", bucket.url("two")),
        ]
        written = eshuf.attempt("shuffle", local, "-o", bucket.url("out"))
        assert (written.returncode, written.stderr.count("the store is busy")) == (0, 1)
        assert [run.result()["records"] for run in runs] == [100] * 2
    assert [count > 12 for count in refused.values()] == [True] * 3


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
