"""The Python package without PyTorch: every format from every place, batches, jobs and faults."""

import filecmp
import itertools
import json
import os
import pickle
import shutil
import socket
import subprocess
import sys
import threading
import time

import numpy as np
import pytest
from epochs import commit, make_records
from plain_epochs import client_of, plain_batches, shuffled_folder
from s3_server import ACCESS_KEY, SECRET_KEY, Bucket, Minio, Proxy
from sample_inputs import INPUTS

import made_up
import reference
from eshuf import (
    Batches,
    Client,
    CorruptError,
    QuotaError,
    RefusedError,
    UnavailableError,
    open_folder,
)
from eshuf.net import api, connections
from eshuf.read import cluster_epoch as cluster_reader
from eshuf.read import folder_epoch, stores, stretches
from harness import PATIENCE_S, ROOT, Team, new_name, wait_until, write_records


def decoded(epoch, records):
    values = map(epoch.decode, records)
    return [value.tolist() if isinstance(value, np.ndarray) else value for value in values]


def global_batches(epoch, size, tail, ranks, consumed=0):
    shares = [Batches(epoch, size, tail=tail, rank=rank, ranks=ranks) for rank in range(ranks)]
    steps = list(zip(*(share.read(consumed) for share in shares), strict=True))
    assert {share.count(consumed) for share in shares} == {len(steps)}
    assert all(max(map(len, step)) - min(map(len, step)) <= 1 for step in steps)
    return [list(itertools.chain(*step)) for step in steps]


@pytest.mark.parametrize("kind", INPUTS)
def test_each_format_is_the_same_from_a_cluster_and_from_folders(cluster, name, tmp_path, kind):
    pytest.importorskip("zstandard")
    file_name, content, values, flags = INPUTS[kind]()
    source = write_records(tmp_path / file_name, [content])
    cluster.run("dataset", "add", name, source, *flags)
    job = client_of(cluster).submit(name, seed=7, epoch=2, shards=3)
    epochs = [job.wait()]
    for compress in ([], ["--compress", "zstd"]):
        local, got = (tmp_path / f"{way}{len(compress)}" for way in ("local", "got"))
        order = ["--seed", 7, "--epoch", 2, "--shards", 3]
        cluster.run("shuffle", source, "-o", local, *order, *flags, *compress)
        cluster.run("get", job.name, "-o", got, *compress)
        names = sorted(os.listdir(local))  # noqa: PTH208
        assert filecmp.cmpfiles(local, got, names, shallow=False) == (names, [], [])
        epochs.append(open_folder(got))

    expected = reference.shuffle(values, 7, 2)
    for epoch in epochs:
        assert (epoch.digest, epoch.header) == (epochs[0].digest, epochs[1].header)
        assert decoded(epoch, epoch) == expected
        batches = global_batches(epoch, 70, "short", ranks=3, consumed=123)
        assert decoded(epoch, itertools.chain(*batches)) == expected[123:]


@pytest.mark.parametrize("kind", INPUTS)
def test_a_state_fits_any_number_of_shards(cluster, name, tmp_path, kind):
    def batches_of(shards):
        folder = tmp_path / str(shards)
        cluster.run("shuffle", source, "-o", folder, "--seed=7", "--shards", shards, *flags)
        return Batches(open_folder(folder), 70, tail="short")

    file_name, content, values, flags = INPUTS[kind]()
    source = write_records(tmp_path / file_name, [content])
    cluster.run("dataset", "add", name, source, *flags)
    epoch = client_of(cluster).submit(name, seed=7, shards=3).wait()
    state = Batches(epoch, 70, tail="short").state(123)
    for batches in map(batches_of, [1, 151]):  # The second has shards of 9 records and of 10.
        rest = itertools.chain(*batches.read(batches.consumed_in(state)))
        assert decoded(batches.epoch, rest) == reference.shuffle(values, 7)[123:]


@pytest.mark.parametrize("other", [b"a,b\n1,2\n3,5\n", b"a,b\n3,4\n1,2\n", b"a,c\n1,2\n3,4\n"])
def test_other_data_of_the_same_size_has_another_order(eshuf, tmp_path, other):
    def order_of(text, shards):
        folder = tmp_path / f"{text.hex()}-{shards}"
        eshuf.run("shuffle", "-", "-o", folder, "--seed=1", "--format=csv", shards, input=text)
        return open_folder(folder).order

    own = order_of(b"a,b\n1,2\n3,4\n", "--shards=1")
    assert order_of(b"a,b\n1,2\n3,4\n", "--shards=3") == own != order_of(other, "--shards=1")


@pytest.mark.parametrize("tail", ["drop", "pad", "short"])
@pytest.mark.parametrize("count", [0, 1, 5, 24, 29])
def test_global_batches_are_the_same_for_any_ranks_from_any_position(eshuf, tmp_path, count, tail):
    records = made_up.typical(count)
    epoch = open_folder(shuffled_folder(eshuf, tmp_path, records))
    order = reference.shuffle(records, 7)
    for ranks, consumed in itertools.product([1, 2, 5, 12], range(count + 1)):
        expected = plain_batches(order, 12, tail, consumed)
        assert global_batches(epoch, 12, tail, ranks, consumed) == expected


@pytest.fixture(scope="module")
def large(cluster, tmp_path_factory):
    records = make_records(60_000)
    return commit(cluster, tmp_path_factory.mktemp("in"), new_name(), records)


@pytest.mark.parametrize(("size", "ranks"), [(7, 1), (64, 16), (1000, 7), (45_000, 2)])
def test_ranks_share_an_epoch_of_many_segments(cluster, large, tmp_path, size, ranks):
    cluster.run("get", large.job, "-o", tmp_path / "out")
    for epoch in client_of(cluster).job(large.job).wait(), open_folder(tmp_path / "out"):
        same = global_batches(epoch, size, "pad", ranks, 31) == plain_batches(
            large.order, size, "pad", 31
        )
        assert same


def test_resuming_reads_nothing_that_came_before(eshuf, tmp_path):
    records = made_up.typical(9000)
    folder = shuffled_folder(eshuf, tmp_path, records)
    (folder / "shard-00000.txt").unlink()
    with (folder / "shard-00001.txt").open("r+b") as file:
        file.write(bytes(300_000))
    assert list(open_folder(folder).records(5000)) == reference.shuffle(records, 7)[5000:]


def test_a_state_of_another_epoch_is_refused(eshuf, tmp_path):
    first, second = (
        Batches(
            open_folder(shuffled_folder(eshuf, tmp_path / str(n), [b"a\n"] * 9, "--epoch", n)),
            2,
            tail="drop",
        )
        for n in range(2)
    )
    assert first.consumed_in(json.loads(json.dumps(first.state(4)))) == 4
    with pytest.raises(ValueError, match="not of this epoch"):
        second.consumed_in(first.state(4))


@pytest.mark.parametrize("read", [iter, lambda epoch: Batches(epoch, 2, tail="short").read()])
def test_a_read_that_has_failed_never_ends_as_if_it_were_whole(eshuf, tmp_path, read):
    folder = shuffled_folder(eshuf, tmp_path, made_up.typical(10))
    records = read(open_folder(folder))
    shard = max(folder.glob("shard-*"))
    shard.write_bytes(bytes(shard.stat().st_size))
    for _ in range(2):
        with pytest.raises(CorruptError):
            list(records)


def test_a_read_can_be_closed_as_a_generator_can(eshuf, tmp_path):
    records = iter(open_folder(shuffled_folder(eshuf, tmp_path, made_up.typical(10))))
    next(records)
    records.close()
    assert list(records) == []


@pytest.mark.parametrize("flags", [[], ["--compress", "zstd"]])
def test_a_damaged_folder_never_gives_a_wrong_record(eshuf, tmp_path, flags):
    pytest.importorskip("zstandard")
    records = made_up.typical(2000)
    folder = shuffled_folder(eshuf, tmp_path, records, *flags)
    order, refusals = reference.shuffle(records, 7), 0
    for path in [folder / "_index", *folder.glob("shard-00001*")]:
        good = path.read_bytes()
        places = range(0, len(good), max(1, len(good) // 150))
        flipped = (good[:at] + bytes([good[at] ^ 4]) + good[at + 1 :] for at in places)
        for damaged in itertools.chain(flipped, [good[:-5], b""]):
            path.write_bytes(damaged)
            got = []
            try:
                got.extend(open_folder(folder))
                assert len(got) == len(order)
            except (CorruptError, RefusedError):
                refusals += 1
            assert got == order[: len(got)]
        path.write_bytes(good)
    assert refusals > 250


def test_a_folder_without_a_manifest_is_refused(tmp_path):
    with pytest.raises(RefusedError, match=r"has no _manifest\.json"):
        open_folder(tmp_path)


def test_an_epoch_is_read_from_s3_through_faults(eshuf, tmp_path, monkeypatch, request):
    pytest.importorskip("botocore")
    minio = Minio(tmp_path)
    request.addfinalizer(minio.stop)
    bucket, records = Bucket(minio, "epochs"), made_up.typical(20_000)
    for path in shuffled_folder(eshuf, tmp_path, records, "--compress", "zstd").iterdir():
        bucket.put(f"a b/{path.name}", path.read_bytes())
    for variable in [name for name in os.environ if name.startswith("AWS_")]:
        monkeypatch.delenv(variable)
    with Proxy(minio.address) as proxy:
        settings = {"AWS_ACCESS_KEY_ID": ACCESS_KEY, "AWS_SECRET_ACCESS_KEY": SECRET_KEY}
        settings |= {"AWS_ENDPOINT_URL": proxy.url, "AWS_EC2_METADATA_DISABLED": "true"}
        for variable, value in (settings | {"HOME": str(tmp_path)}).items():
            monkeypatch.setenv(variable, value)
        faults = ["throttle"] * 7 + [
            "cut the answer",
            None,
            "lose the answer",
            None,
            "cut the answer",
        ]
        proxy.meddle = lambda _: faults.pop(0) if faults else None
        batches = global_batches(open_folder(bucket.url("a b")), 300, "drop", 2, 4321)
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", "expired")
        stores._s3_client.cache_clear()
        with pytest.raises(RefusedError, match="InvalidAccessKeyId"):
            open_folder(bucket.url("a b"))
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", ACCESS_KEY)
        assert len(open_folder(bucket.url("a b"))) == len(records)
        with pytest.raises(RefusedError, match="NoSuchKey"):
            open_folder(bucket.url("nothing"))
        proxy.shutdown()
    assert not faults
    assert batches == plain_batches(reference.shuffle(records, 7), 300, "drop", 4321)


def test_the_next_epoch_is_shuffled_while_this_one_is_in_use(cluster, name, tmp_path):
    records = made_up.typical(500)
    cluster.run("dataset", "add", name, write_records(tmp_path / "in.txt", records))

    def committed():
        jobs = json.loads(cluster.request("GET", "/v1/jobs").body)["jobs"]
        return {x["epoch"] for x in jobs if x["datasets"] == [name] and x["state"] == "committed"}

    numbers = []
    for epoch in client_of(cluster).epochs(name, range(3, 6), seed="s", keep_last=2):
        wait_until(lambda: min(epoch.number + 1, 5) in committed(), "the next one is there")  # noqa: B023
        assert list(epoch) == reference.shuffle(records, "s", epoch.number)
        numbers.append(epoch.number)
    assert numbers == [3, 4, 5]


def test_a_run_reads_on_after_another_run_has_pushed_its_epoch_out(cluster, name, tmp_path):
    records = made_up.typical(500)
    cluster.run("dataset", "add", name, write_records(tmp_path / "in.txt", records))

    def numbers():
        jobs = json.loads(cluster.request("GET", "/v1/jobs").body)["jobs"]
        return {job["epoch"] for job in jobs if job["datasets"] == [name]}

    slow = client_of(cluster).epochs(name, range(3), seed="s", keep_last=2)
    first = next(slow)
    head = list(first.records(0, 200))
    list(client_of(cluster).epochs(name, [8, 9], seed="s", keep_last=2))
    wait_until(lambda: numbers() == {8, 9}, "the first run's epochs are removed")
    in_loader = pickle.loads(pickle.dumps(first))
    assert head + list(in_loader.records(200)) == reference.shuffle(records, "s", 0)
    assert list(map(list, slow)) == [reference.shuffle(records, "s", n) for n in (1, 2)]

    wait_until(lambda: 0 not in numbers(), "the first epoch is removed again")
    cluster.run("dataset", "rm", name)
    cluster.run("dataset", "add", name, write_records(tmp_path / "new.txt", records[1:]))
    with pytest.raises(RefusedError, match="was replaced"):
        list(first)


def test_a_read_only_token_trains_on_the_jobs_that_exist(cluster, name, tmp_path):
    team, records = (
        Team(cluster, name, cluster.json("team", "add", name)["token"]),
        [b"a\n", b"b\n"],
    )
    team.run("dataset", "add", "web", write_records(tmp_path / "in.txt", records))
    for number in range(2):
        team.run("submit", "web", "--seed", 42, "--epoch", number)
    token = team.json("team", "token", name, "--read-only")["token"]
    epochs = Client(cluster.url, token).epochs("web", range(3), seed=42, keep_last=2)
    for number in range(2):
        assert list(next(epochs)) == reference.shuffle(records, 42, number)
    with pytest.raises(RefusedError, match="read-only"):
        next(epochs)
    assert team.json("jobs")["total"] == 2


def test_a_read_only_token_that_asks_for_spares_gets_no_job_without(cluster, name, tmp_path):
    team = Team(cluster, name, cluster.json("team", "add", name)["token"])
    team.run("dataset", "add", "web", write_records(tmp_path / "in.txt", [b"a\n"]))
    writer = Client(cluster.url, team.token)
    reader = Client(cluster.url, team.json("team", "token", name, "--read-only")["token"])
    without = writer.submit("web", seed=1, spare=False)
    assert reader.submit("web", seed=1).name == without.name
    with pytest.raises(RefusedError, match="no such job"):
        reader.submit("web", seed=1, spare=True)
    spared = writer.submit("web", seed=1, keep_last=2)
    assert reader.submit("web", seed=1, spare=True).name == spared.name


def test_training_goes_on_within_a_quota_of_two_epochs(cluster, name, tmp_path):
    records = made_up.typical(100)
    quota = 3 * sum(map(len, records)) + 1
    team = Team(cluster, name, cluster.json("team", "add", name, "--max-stored", quota)["token"])
    team.run("dataset", "add", "web", write_records(tmp_path / "in.txt", records))
    epochs = Client(cluster.url, team.token).epochs("web", range(5), seed=1, keep_last=2)
    assert list(map(list, epochs)) == [reference.shuffle(records, 1, n) for n in range(5)]
    with pytest.raises(QuotaError):
        next(Client(cluster.url, team.token, patience_seconds=0).epochs("web", [0], seed=2))


@pytest.mark.parametrize(("kept", "wanted"), [([8, 9], 3), ([8, 3], 4)])
def test_a_full_quota_removes_no_epoch_that_keep_last_keeps(cluster, name, tmp_path, kept, wanted):
    records = made_up.typical(100)
    quota = 3 * sum(map(len, records)) + 1
    team = Team(cluster, name, cluster.json("team", "add", name, "--max-stored", quota)["token"])
    team.run("dataset", "add", "web", write_records(tmp_path / "in.txt", records))
    jobs = [
        Client(cluster.url, team.token).submit("web", seed=1, epoch=n, keep_last=2) for n in kept
    ]
    for job in jobs:
        job.wait()
    client = Client(cluster.url, team.token, patience_seconds=2)
    with pytest.raises(QuotaError):
        next(client.epochs("web", [wanted], seed=1, keep_last=2))
    assert {job.status()["state"] for job in jobs} == {"committed"}


def test_a_resumed_run_frees_the_epochs_of_its_first_process(cluster, name, tmp_path):
    records = made_up.typical(100)
    quota = 5 * sum(map(len, records)) + 1
    team = Team(cluster, name, cluster.json("team", "add", name, "--max-stored", quota)["token"])
    team.run("dataset", "add", "web", write_records(tmp_path / "in.txt", records))
    client = Client(cluster.url, team.token, patience_seconds=PATIENCE_S)
    others = [
        client.submit("web", seed=1, keep_last=2, repeat=[0.5]),
        client.submit("web", seed=2, keep_last=2, repeat=[0.5]),
        client.submit("web", seed=1),
    ]
    for job in others:
        job.wait()
    for first in 0, 1, 3, 5:
        epochs = itertools.islice(client.epochs("web", range(first, 7), seed=1, keep_last=2), 2)
        assert list(map(list, epochs)) == [reference.shuffle(records, 1, first + n) for n in (0, 1)]
    assert {job.status()["state"] for job in others} == {"committed"}


@pytest.mark.parametrize("options", [{}, {"expire_after_seconds": 3600}])
def test_a_removed_epoch_is_shuffled_again_without_keep_last(cluster, name, tmp_path, options):
    records = made_up.typical(100)
    cluster.run("dataset", "add", name, write_records(tmp_path / "in.txt", records))
    client = client_of(cluster)
    [epoch] = client.epochs(name, [0], seed=1, **options)
    client.submit(name, seed=1, **options).remove()
    wait_until(
        lambda: list(epoch) == reference.shuffle(records, 1) and jobs_on(cluster, name),
        "the reader has had it shuffled again",
    )


def jobs_on(cluster, dataset):
    return cluster.json("jobs", "--dataset", dataset)["jobs"]


@pytest.mark.parametrize(
    "other", [{"repeat": [3]}, {"holdout": 0.5, "holdout_by": "position", "only_holdout": True}]
)
def test_a_run_on_a_pattern_takes_nothing_from_another_job(cluster, name, other):
    for suffix in "ab":
        cluster.run("dataset", "add", f"{name}-{suffix}", "-", "--format=lines", input=b"a\n" * 20)
    client = client_of(cluster)
    client.submit(f"{name}-a", seed=1, epoch=1, **other).wait()
    assert [*map(len, client.epochs(f"{name}-*", [1, 2], seed=1))] == [40, 40]


@pytest.mark.parametrize("number", [0, 1])
def test_a_resumed_run_keeps_what_its_pattern_matched(cluster, name, number):
    digests, match = set(), None
    for suffix in "ab":
        cluster.run("dataset", "add", f"{name}-{suffix}", "-", "--format=lines", input=b"a\n")
        [epoch] = client_of(cluster).epochs(f"{name}-*", [number], seed=1, match=match)
        digests.add(epoch.digest)
        match = json.loads(json.dumps(epoch.match))
    assert len(digests) == 1
    assert jobs_on(cluster, f"{name}-b") == []
    with pytest.raises(ValueError, match="a run with other datasets, amounts"):
        next(client_of(cluster).epochs(f"{name}-*", [number], seed=1, repeat=[2], match=match))


def test_a_wait_ends_at_its_timeout_although_no_coordinator_answers():
    with socket.create_server(("127.0.0.1", 0)) as silent:
        client = Client(f"127.0.0.1:{silent.getsockname()[1]}", "token", patience_seconds=20)
        with pytest.raises(TimeoutError, match="no coordinator"):
            client.job("any").wait(0)


def test_decode_drops_no_column(eshuf, tmp_path):
    source = write_records(tmp_path / "in.csv", [b"a,b,b,,\n", b"1,x,y,,\n", b"2,x,x,,\n"])
    eshuf.run("shuffle", source, "-o", tmp_path / "out", "--seed", 7)
    epoch = open_folder(tmp_path / "out")
    differing, alike = sorted(epoch)
    assert epoch.decode(alike) == {"a": "2", "b": "x", "": ""}
    with pytest.raises(ValueError, match="two columns named 'b'"):
        epoch.decode(differing)


def test_refusals_name_their_cause(cluster, name, tmp_path):
    with pytest.raises(RefusedError, match=name):
        client_of(cluster).submit(name, seed=1)
    with pytest.raises(RefusedError, match="401"):
        Client(cluster.url, "wrong").submit(name, seed=1)
    job = commit(cluster, tmp_path, name, made_up.typical(10)).job
    epoch = client_of(cluster).job(job).wait()
    cluster.run("rm", job)
    with pytest.raises(RefusedError, match="404"):
        wait_until(lambda: not list(epoch), "the read is refused")


@pytest.mark.parametrize("harm", ["kill", "pause"])
def test_reading_outlasts_a_worker_and_a_coordinator(start_cluster, tmp_path, monkeypatch, harm):
    monkeypatch.setattr(cluster_reader, "_WINDOWS_AHEAD", 0)
    monkeypatch.setattr(cluster_reader, "_AVOID_SECONDS", 7200)
    monkeypatch.setattr(cluster_reader, "_LISTED_FIRST", 4096)
    cluster = start_cluster(coordinators=3)
    stored = commit(cluster, tmp_path, "data", make_records(60_000))
    epoch = client_of(cluster).job(stored.job).wait()
    records = iter(epoch)
    got = [next(records)]
    # The victim is made to look better than all others.
    workers = {worker["url"]: worker["name"] for worker in cluster.json("workers")["workers"]}
    listing = json.loads(cluster.request("GET", f"/v1/jobs/{stored.job}/segments").body)
    url = listing["segments"][-1]["holders"][0]
    [victim] = [worker for worker in cluster.workers if worker.name == workers[url]]
    epoch._avoid_until |= dict.fromkeys(workers.keys() - {url}, time.monotonic() + 3600)
    getattr(victim, harm)()
    cluster.coordinators[0].kill()
    got.extend(records)
    assert url in epoch._avoid_until
    same = got == stored.order
    assert same


def test_a_frozen_holder_is_given_up_once_and_on_the_clusters_word(
    start_cluster, tmp_path, monkeypatch
):
    cluster = start_cluster(workers=4)
    records = make_records(20_000)
    cluster.run("dataset", "add", "data", write_records(tmp_path / "data.txt", records))
    job = client_of(cluster).submit("data", seed=1, spare=False)
    epoch = job.wait()
    listing = json.loads(cluster.request("GET", f"/v1/jobs/{job.name}/segments").body)
    [frozen] = listing["segments"][-1]["holders"]
    asked, request = [], cluster_reader.request

    def noting(url, *arguments):
        asked.append(url.startswith(f"{frozen}/"))
        return request(url, *arguments)

    monkeypatch.setattr(cluster_reader, "request", noting)
    for name in ("_SILENCE_SECONDS", "_SOLE_SILENCE_SECONDS", "_SPARELESS_LISTING_SECONDS"):
        monkeypatch.setattr(cluster_reader, name, 3600)
    for module, name in (stretches, "_REQUEST_BYTES"), (cluster_reader, "_WINDOW_BYTES_MAX"):
        monkeypatch.setattr(module, name, sum(map(len, records)) // 200)
    read = iter(epoch)
    got = [next(read)]
    [name] = (each["name"] for each in cluster.json("workers")["workers"] if each["url"] == frozen)
    next(worker for worker in cluster.workers if worker.name == name).pause()
    asked.clear()
    same = [*got, *read] == reference.shuffle(records, "1")
    assert same
    # Only what was under way together, and the same again if the first word came too early.
    assert 0 < sum(asked) <= 12 < len(asked) / 5


def test_with_no_copy_left_reading_fails_and_does_not_end_short(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    stored = commit(cluster, tmp_path, "data", made_up.typical(100))
    epoch = client_of(cluster, patience_seconds=1).job(stored.job).wait()
    cluster.workers[0].kill()
    with pytest.raises(UnavailableError):
        list(epoch)


def test_an_answer_damaged_on_its_way_is_fetched_again(cluster, large, monkeypatch):
    request, damaged = cluster_reader.request, []

    def damage_the_first_three(*arguments):
        answer = request(*arguments)
        damaged.append(len(damaged) < 3)
        return (
            answer._replace(body=answer.body[:-9] + b"?" + answer.body[-8:])
            if damaged[-1]
            else answer
        )

    monkeypatch.setattr(cluster_reader, "request", damage_the_first_three)
    same = list(client_of(cluster).job(large.job).wait()) == large.order
    assert same
    assert any(damaged)


def test_the_token_goes_to_learned_coordinators_over_tls_too(monkeypatch):
    asked = []

    def answer_once_at_each_address(url, *_):
        asked.append(url.partition("/v1")[0])
        if asked.count(asked[-1]) > 1:
            raise UnavailableError("gone")
        return connections.Answer(200, {"Eshuf-Coordinators": "a:1,b:2"}, b"{}")

    monkeypatch.setattr(api, "request", answer_once_at_each_address)
    job = Client("https://a:1", "token").job("1")
    assert [job.status(), job.status()] == [{}, {}]
    assert asked == ["https://a:1", "https://a:1", "https://b:2"]


def test_pip_installs_it_from_a_wheel_and_from_a_git_url(tmp_path):
    pytest.importorskip("pip")
    source = tmp_path / "source"
    shutil.copytree(ROOT / "python", source / "python", ignore=shutil.ignore_patterns("__py*"))
    shutil.copytree(ROOT / "docs", source / "docs")
    shutil.copy(ROOT / "pyproject.toml", source)
    for words in ("init -q", "add .", "-c user.name=t -c user.email=t@t commit -qm t"):
        subprocess.run(["git", *words.split()], cwd=source, check=True)

    def pip(verb, *words):
        offline = ["--no-index", "--no-build-isolation", "--disable-pip-version-check", "-q"]
        subprocess.run([sys.executable, "-m", "pip", verb, *offline, *words], check=True)

    pip("wheel", source, "--wheel-dir", tmp_path)
    for number, origin in enumerate([*tmp_path.glob("eshuf-*-any.whl"), f"git+file://{source}"]):
        target = tmp_path / str(number)
        pip("install", origin, "--target", target)
        subprocess.run(
            [sys.executable, "-S", "-c", "from eshuf import Client"], cwd=target, check=True
        )
        assert (target / "eshuf/py.typed").exists()
    assert number == 1


def test_a_slow_disk_gets_many_small_reads_at_once(eshuf, tmp_path, monkeypatch):
    def read_slowly(store, name, ranges):
        """After the first, no read ends until eight have begun."""
        time.sleep(2 * folder_epoch._SLOW_DISK_SECONDS)
        if (name, ranges[0][0]) != (epoch.shards[0].name, 0):
            if next(numbers) == 7:
                met.set()
            assert met.wait(PATIENCE_S)
        return read_each(store, name, ranges)

    records = [b"%01023d\n" % number for number in range(8192)]
    epoch = open_folder(shuffled_folder(eshuf, tmp_path, records))
    numbers, met, read_each = itertools.count(), threading.Event(), stores.DiskStore.read_each
    monkeypatch.setattr(stores.DiskStore, "read_each", read_slowly)
    monkeypatch.setattr(folder_epoch, "_READ_BYTES", 1)
    batches = Batches(epoch, 512, tail="drop", rank=0, ranks=64).read()
    order = reference.shuffle(records, 7)
    assert [*batches] == [order[first : first + 8] for first in range(0, 8192, 512)]
