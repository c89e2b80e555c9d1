"""What a cluster does around a mixture. tests/order/test_mixtures.py checks its bytes."""

import json
from concurrent.futures import ThreadPoolExecutor

import mix_reference
import pytest
from format_files import tar

import eshuf
import made_up
from harness import Team, new_name, wait_until, write_records

REPEATS = ["0.4", "2.5"]
FLAGS = [
    "--repeat",
    ",".join(REPEATS),
    "--holdout",
    "0.05",
    "--holdout-by",
    "content",
    "--consumed",
    "0.9,0.2",
]
MIXTURE = {"repeats": REPEATS, "holdout": "0.05", "holdout_by": "content", "consumed": [0.9, 0.2]}


@pytest.fixture(scope="module")
def sources():
    return [made_up.prose(50_000), made_up.typical(4000)]


@pytest.fixture(scope="module")
def paths(sources, tmp_path_factory):
    folder = tmp_path_factory.mktemp("sources")
    return [write_records(folder / f"{n}.txt", source) for n, source in enumerate(sources)]


@pytest.fixture(scope="module")
def output(sources):
    return mix_reference.mix(sources, "7", **MIXTURE)


def add(cluster, name, paths, *flags):
    names = [f"{name}-{n}" for n in range(len(paths))]
    for each, path in zip(names, paths, strict=True):
        cluster.run("dataset", "add", each, path, *flags)
    return names


@pytest.fixture(scope="module")
def names(cluster, paths):
    return add(cluster, new_name(), paths)


@pytest.fixture(scope="module")
def job(cluster, names):
    return cluster.shuffle(*names, "--seed", 7, *FLAGS)


def files_in(folder):
    return {path.name: path.read_bytes() for path in folder.iterdir()}


def test_every_way_out_gives_the_files_of_one_machine(cluster, job, paths, output, tmp_path):
    cluster.run("shuffle", *paths, "-o", tmp_path / "alone", "--seed", 7, *FLAGS)
    cluster.run("get", job, "-o", tmp_path / "got")
    cluster.run("export", job, tmp_path / "exported")
    expected = files_in(tmp_path / "alone")
    assert files_in(tmp_path / "got") == files_in(tmp_path / "exported") == expected
    assert cluster.run("manifest", job) == expected["_manifest.json"]
    assert cluster.run("cat", job) == b"".join(output)
    cluster.run("verify", job)


def test_datasets_left_in_place(cluster, name, paths, output):
    job = cluster.shuffle(*add(cluster, name, paths, "--in-place"), "--seed", 7, *FLAGS)
    assert cluster.run("cat", job) == b"".join(output)


def test_a_dry_run_estimates_what_the_status_then_says_exactly(cluster, name, paths, output):
    names = add(cluster, name, paths)
    preview = cluster.json("submit", *names, *FLAGS, "--dry-run")
    assert b"about" in cluster.run("submit", *names, *FLAGS, "--dry-run")
    assert not any(names == job["datasets"] for job in cluster.json("jobs")["jobs"])
    submitted = cluster.attempt("submit", *names, *FLAGS, "--seed", 7, "--wait")
    job = submitted.stdout.decode().strip()
    status = cluster.json("status", job)
    assert (preview["estimated"], status["estimated"]) == (True, False)
    assert [status["records"], status["bytes"]] == [len(output), sum(map(len, output))]
    plain = cluster.json("submit", *names, "--wait")
    assert status["bytes_moved"]["read"] == plain["bytes_moved"]["read"]
    for guess, truth in zip(preview["sources"], status["sources"], strict=True):
        assert guess == pytest.approx(truth, rel=0.03)
    for table in (submitted.stderr, cluster.run("status", job).decode()):
        assert [names[1], "2.5", str(status["sources"][1]["records"])] in [
            line.split()[:3] for line in table.splitlines()
        ]


def test_the_default_count_of_shards_follows_the_mixture(cluster, name, tmp_path):
    names = add(cluster, name, [write_records(tmp_path / "a.txt", made_up.with_sizes([2**20] * 8))])
    assert cluster.json("submit", *names, "--repeat", 100, "--dry-run")["shards"] == 4
    counts = {
        seed: len(mix_reference.appearances([range(8)], seed, repeats=["32.01"]))
        for seed in range(100)
    }
    for seed in (min(counts, key=counts.get), max(counts, key=counts.get)):
        request = ["submit", *names, "--repeat", "32.01", "--seed", seed, "--no-spare", "--wait"]
        status = cluster.json(*request)
        assert status["shards"] == (1 if counts[seed] == 256 else 2)
        assert cluster.json(*request)["job"] == status["job"]
        cluster.run("rm", status["job"])
    assert min(counts.values()) == 256 < max(counts.values())


def test_locate_names_the_record_of_the_input(cluster, job, names, sources):
    order = mix_reference.appearances(sources, "7", **MIXTURE)
    for position, (number, source, index) in enumerate(order[:30]):
        found = cluster.json("locate", job, position)
        assert found["record"] == source * len(sources[0]) + index
        assert [found["dataset"], found["record_in_file"]] == [names[source], index]
        assert found["number"] == number
        assert found["appearance"] == source * (number - len(sources[0])) // len(sources[1])


def test_the_audit_follows_the_mixture(cluster, job, paths, output, tmp_path):
    cluster.run("get", job, "-o", tmp_path / "out")
    for target in ([job], [job, "--input", *paths], [tmp_path / "out", "--input", *paths]):
        report = cluster.json("audit", *target)
        assert (report["ok"], report["records"]) == (True, len(output))
        assert not any(finding["unusual"] for finding in report["statistics"])
        assert report["statistics"]
    assert "audit failed" in cluster.fail("audit", job, "--input", *reversed(paths))
    assert "sources had" in cluster.fail("audit", job, "--input", paths[0])


def test_the_audit_minds_exactly_the_chosen_records(eshuf, tmp_path):
    records = [b"%04d\n" % n for n in range(20)]
    path, out = write_records(tmp_path / "in.txt", records), tmp_path / "out"
    eshuf.run(
        "shuffle",
        path,
        "-o",
        out,
        "--seed",
        7,
        "--repeat",
        1.5,
        "--holdout",
        0.3,
        "--holdout-by",
        "position",
    )
    chosen = mix_reference.mix([records], "7", repeats=["1.5"], holdout="0.3")
    assert {chosen.count(record) for record in records} == {0, 1, 2}
    for changed in records:
        write_records(path, [b"else\n" if record == changed else record for record in records])
        passed = eshuf.attempt("audit", out, "--input", path).returncode == 0
        assert passed == (changed not in chosen)


def test_the_audit_knows_the_keys_of_repeated_samples(cluster, name, tmp_path):
    path = write_records(tmp_path / "a.tar", [tar((f"{n}.txt", b"x" * n) for n in range(50))])
    job = cluster.shuffle(*add(cluster, name, [path]), "--repeat", 2.5)
    assert cluster.json("audit", job)["ok"]
    assert cluster.json("audit", job, "--input", path)["ok"]


def test_a_mixture_is_a_request_and_a_series_of_its_own(cluster, name, tmp_path):
    names = add(cluster, name, [write_records(tmp_path / "a.txt", made_up.typical(100))])

    def submit(*flags, epoch=0):
        return cluster.shuffle(*names, "--seed", 1, "--keep-last", 1, "--epoch", epoch, *flags)

    held_out = ["--holdout", "0.1", "--holdout-by", "content"]
    mixtures = [[], ["--repeat", 2], ["--repeat", 0.5], held_out, [*held_out, "--only-holdout"]]
    mixtures.append([*held_out[:-1], "position"])
    # In one series, a later epoch would push an earlier one out.
    jobs = [submit(*flags, epoch=epoch) for epoch, flags in enumerate(mixtures)]
    assert len(set(jobs)) == len(mixtures)
    assert submit("--repeat", 1) == jobs[0]
    assert submit("--weights", 3, "--records", 200, epoch=1) == jobs[1]
    assert submit("--repeat", 0.5, "--consumed", 1, epoch=2) == jobs[2]
    jobs[3], replaced = submit(*held_out, "--consumed", 0.5, epoch=6), jobs[3]
    wait_until(lambda: cluster.request("GET", f"/v1/jobs/{replaced}").status == 404, "it goes")
    assert [cluster.request("GET", f"/v1/jobs/{job}").status for job in jobs] == [200] * 6
    assert len({submit(*flags, epoch=7) for flags in mixtures}) == len(mixtures)


def test_the_quota_counts_what_the_mixture_takes(cluster, name, tmp_path):
    team = Team(cluster, name, cluster.json("team", "add", name, "--max-stored", "150kB")["token"])
    team.run(
        "dataset", "add", "a", write_records(tmp_path / "a.txt", made_up.with_sizes([100] * 1000))
    )
    assert "quota" in team.fail("submit", "a")
    taken = team.json("submit", "a", "--repeat", 0.3, "--wait")["bytes"]
    assert team.json("team", "list")["teams"][0]["stored_bytes"] == 100_000 + taken
    assert "quota" in team.fail("submit", "a", "--repeat", 0.3)


def test_python_and_http_take_numbers_as_they_are_written(cluster, names, sources):
    client = eshuf.Client(cluster.url, cluster.token)
    sizes = [sum(map(len, source)) for source in sources]
    repeats = mix_reference.repeats_for([0.7, 1 / 3], sizes, 2_000_000)
    options = {"weights": [0.7, 1 / 3], "size": "2MB", "holdout": 1e-2, "holdout_by": "position"}
    shown = client.dry_run(names, **options)["sources"]
    assert [source["repeat"] for source in shown] == list(map(float, repeats))
    for number, epoch in enumerate(client.epochs(names, range(2), seed=3, **options)):
        batches = eshuf.Batches(epoch, 100, tail="short", rank=0, ranks=1).read()
        read = [record for batch in batches for record in batch]
        assert read == mix_reference.mix(sources, "3", number, repeats=repeats, holdout="0.01")
    for wrong in ({"repeat": 2}, {"repeat": []}, {"weights": [1, None]}, {"only_holdout": "yes"}):
        refusal = cluster.request("POST", "/v1/jobs", {"datasets": names, "seed": 1} | wrong)
        assert (refusal.status, next(iter(wrong)).encode() in refusal.body) == (400, True)


def test_python_goes_on_after_what_was_consumed(cluster, name):
    add_lines(cluster, name, 500)
    client = eshuf.Client(cluster.url, cluster.token)
    first = client.submit(name, seed=3, repeat=[0.3]).wait()
    second = client.submit(name, seed=3, epoch=1, repeat=[0.7], consumed=[0.3]).wait()
    assert sorted(map(int, [*first, *second])) == list(range(500))
    summed = client.submit(name, seed=3, epoch=1, repeat=[0.7], consumed=[0.1 + 0.2]).wait()
    assert summed.digest == second.digest
    with pytest.raises(ValueError, match="same place"):
        next(client.epochs(name, range(2), seed=3, consumed=[0.3]))


def add_lines(cluster, name, count):
    cluster.run("dataset", "add", name, "-", input=b"".join(b"%d\n" % n for n in range(count)))


def test_a_pattern_stands_for_the_same_datasets_throughout_a_run(cluster, name):
    for suffix, count in [("-a", 100), ("-b", 200), ("other", 300)]:
        add_lines(cluster, name + suffix, count)
    client = eshuf.Client(cluster.url, cluster.token)
    names, options = [f"{name}-*", f"{name}other"], {"seed": 1, "weights": [3, 1]}
    expected = [client.submit(names, epoch=n, **options).wait().digest for n in range(3)]
    epochs = client.epochs(names, range(3), **options)
    digests = [next(epochs).digest]
    add_lines(cluster, f"{name}-c", 400)
    assert digests + [epoch.digest for epoch in epochs] == expected


def test_a_run_never_moves_to_another_dataset_of_the_same_name(cluster, name, tmp_path):
    cluster.run("dataset", "add", name, write_records(tmp_path / "a.txt", made_up.typical(10)))
    epochs = eshuf.Client(cluster.url, cluster.token).epochs(name, range(3), seed=1)
    next(epochs)
    cluster.run("dataset", "rm", name)
    cluster.run("dataset", "add", name, write_records(tmp_path / "b.txt", made_up.typical(20)))
    with pytest.raises(eshuf.RefusedError, match="was replaced"):
        next(epochs)
    assert {job["records"] for job in cluster.json("jobs", "--dataset", name)["jobs"]} == {10}


def test_what_is_left_out_is_never_sent_and_what_is_lost_is_rebuilt(start_cluster, tmp_path):
    sources = [made_up.typical(100_000), made_up.prose(2000)]
    cluster = start_cluster(workers=5)
    paths = [write_records(tmp_path / f"{n}.txt", source) for n, source in enumerate(sources)]
    names = add(cluster, "data", paths)
    job = cluster.shuffle(*names, "--seed", 7, "--repeat", "0.1,3.5", *FLAGS[2:], "--no-spare")
    output = b"".join(mix_reference.mix(sources, "7", **MIXTURE | {"repeats": ["0.1", "3.5"]}))

    def spilled():
        workers = json.loads(cluster.request("GET", "/v1/workers").body)["workers"]
        return sum(worker["bytes_spilled"] for worker in workers)

    # Only runs are sent, and workers this small write all of theirs to disk.
    wait_until(lambda: spilled() > 0.6 * len(output), "the workers have reported")
    assert spilled() < 1.1 * len(output)
    max(cluster.workers, key=lambda worker: len(list(worker.dir.glob(f"blobs/{job}/*")))).wipe()
    assert cluster.run("cat", job) == output


@pytest.mark.parametrize("equal", [0, 3000])
def test_a_holdout_by_content_that_is_counted_first_is_rebuilt(start_cluster, equal):
    """With many equal records that are held out, it is far larger than is likely."""
    source = [b"%d\n" % number for number in range(50_000)]
    draws = mix_reference.holdout_draws(source, "content")
    source += [source[draws.index(min(draws))]] * equal
    mixture = {"holdout": "0.0002", "holdout_by": "content", "only_holdout": True}
    expected = b"".join(mix_reference.mix([source], "7", repeats=["40"], **mixture))
    assert expected

    cluster = start_cluster(workers=3)
    cluster.run("dataset", "add", "data", "-", input=b"".join(source))
    flags = ["--repeat=40", "--holdout=0.0002", "--holdout-by=content", "--only-holdout"]
    job = cluster.shuffle("data", "--seed=7", "--no-spare", *flags)
    same = cluster.run("cat", job) == expected
    assert same
    for worker in cluster.workers:
        worker.kill()
    for segment in cluster.folder.glob(f"worker-*/blobs/{job}/s-*"):
        segment.unlink()
    cluster.up()
    same = cluster.run("cat", job) == expected
    assert same


def test_a_pattern_names_two_thousand_datasets(start_cluster, tmp_path):
    cluster = start_cluster()
    days = [[b"%d %d\n" % (day, n) for n in range(1 + day % 7)] for day in range(2000)]
    code = made_up.prose(300)

    def add_one(name, records):
        cluster.run("dataset", "add", name, write_records(tmp_path / name, records))

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(add_one, [f"day-{day:04}" for day in range(2000)], days))
    add_one("code", code)
    cluster.run("dataset", "add", "day-unfinished", tmp_path / "code", "--part", "0/2")

    job = cluster.shuffle("day-*", "code", "--seed", 7, "--weights", "3,1", "--records", 5000)
    sizes = [sum(map(len, days)), len(code)]
    shared, own = mix_reference.repeats_for([3, 1], sizes, 5000)
    output = mix_reference.mix([*days, code], "7", repeats=[*[shared] * 2000, own])
    assert cluster.run("cat", job) == b"".join(output)
    names = [f"day-{day:04}" for day in range(2000)]
    assert cluster.json("status", job)["datasets"] == [*names, "code"]
    plain = cluster.shuffle(*names, "--seed", 7)
    assert cluster.shuffle("day-[01]???", "--seed", 7) == plain
    for words in (["day-000*", "day-0003"], ["day-0003", "day-000[0-4]", "day-000*"]):
        assert sorted(cluster.json("submit", *words, "--dry-run")["datasets"]) == names[:10]
    assert "no dataset matches night-*" in cluster.fail("submit", "night-*")
    assert "3 value(s) for 2001" in cluster.fail("submit", "day-*", "code", "--repeat", "1,2,3")

    cluster.run("dataset", "rm", "day-0000")
    cluster.run("rm", plain)
    cluster.workers[0].wipe()
    assert cluster.run("cat", job) == b"".join(output)
    cluster.run("rm", job)
