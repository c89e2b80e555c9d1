"""--exclude and --after give the reference's bytes, on a cluster and on one machine."""

import collections
import gzip
import hashlib
import itertools
import json
import pickle
import random
import re

import mix_reference
import pytest
from format_files import samples, tar
from run_lab import SEED, Lab, lines

import eshuf
import made_up
import reference
from harness import ROOT, write_records


@pytest.fixture
def lab(cluster, tmp_path):
    return Lab(cluster, tmp_path)


@pytest.mark.sanitized
def test_the_published_outputs(lab):
    page = (ROOT / "docs/internals/order.md").read_text()
    rows = re.findall(r"^\| ([A-Z]) \| `(.*)` \| ([\d ]+) \|$", page, re.MULTILINE)
    assert len(rows) == 6
    digits, jobs, runs = lines(range(10)), {}, {}
    lab.add(digits=digits)
    write_records(lab.folder / "list", lines(["digits:3", "digits:6"]))
    for name, flags, output in rows:
        given = dict(itertools.pairwise(flags.split()))
        before, _, position = given.get("--after", "").partition(":")
        run = pickle.loads(runs[before]) if before else mix_reference.Run(SEED)
        if before:
            run.stop(int(position) if position else None)
        repeats = [given["--repeat"]] if "--repeat" in given else None
        excluded = [(0, 3), (0, 6)] if "--exclude" in given else []
        assert run.epoch([digits], int(given["--epoch"]), repeats, excluded) == lines(
            output.split()
        )
        arguments = re.sub("[A-Z]", lambda letter: jobs[letter[0]], flags).split()
        jobs[name] = lab.expect(lines(output.split()), ["digits"], *arguments)
        runs[name] = pickle.dumps(run)
    assert page.rsplit("```json\n")[-1].split("```")[0] in lab.run("manifest", jobs["D"]).decode()


@pytest.mark.parametrize("seed", range(6))
def test_a_run_that_changes_in_every_way(lab, seed):
    dice = random.Random(seed)
    sources = {"web": made_up.prose(20_000), "code": made_up.typical(3000), "few": lines(range(7))}
    lab.add(**sources)
    holdout = [(0, None), ("0.1", "content"), ("0.2", "position")][seed % 3]
    run = mix_reference.Run(SEED, *holdout)
    flags = ["--holdout", holdout[0], "--holdout-by", holdout[1]] if holdout[0] else []
    for epoch in range(seed, seed + 6):
        names = dice.sample(sorted(sources), dice.choice([1, 2, 3, 3]))
        repeats = dice.choice(
            [None, *[dice.choices(["0.01", "0.3", "1", "2.5"], k=len(names))] * 2]
        )
        excluded = [(0, dice.randrange(len(sources[names[0]]))) for _ in range(dice.choice([0, 3]))]
        flags += ["--epoch", epoch, "--exclude", lab.listing((names[of], i) for of, i in excluded)]
        flags += ["--repeat", ",".join(repeats)] if repeats else []
        output = run.epoch([sources[name] for name in names], epoch, repeats, excluded)
        job = lab.expect(output, names, *flags)
        position = dice.choice([None, 0, len(output), *[dice.randint(0, len(output))] * 5])
        run.stop(position)
        flags = ["--after", job if position is None else f"{job}:{position}"]


def test_one_machine_goes_on_after_its_own_folders(eshuf, tmp_path):
    sources = {name: made_up.typical(20_000, seed) for seed, name in enumerate("abc")}
    for name, records in sources.items():
        write_records(tmp_path / name, records)
    write_records(tmp_path / "long", lines(f"b:{i}" for i in range(15_000)))
    write_records(tmp_path / "more", lines(["c:5"]))
    run = mix_reference.Run(SEED)
    for epoch, (names, repeats, excluded, flags, position) in enumerate(
        [
            ("ab", None, [], "", 7000),
            ("abc", None, [(1, i) for i in range(15_000)], "--after=0:7000 --exclude=long", 123),
            (
                "abc",
                [2, 0.3, 0.1],
                [(2, 5)],
                "--after=1:123 --repeat=2,.3,.1 --exclude=long --exclude=more",
                None,
            ),
            ("abc", None, [], "--after=2 --exclude=long --exclude=more", None),
        ]
    ):
        options = [f"--seed={SEED}", f"--epoch={epoch}", *flags.split()]
        eshuf.run("shuffle", *names, "-o", epoch, *options, cwd=tmp_path)
        expected = run.epoch([sources[name] for name in names], epoch, repeats, excluded)
        same = (tmp_path / f"{epoch}/shard-00000.txt").read_bytes() == b"".join(expected)
        assert same, epoch
        run.stop(position)
    for names in "bac", "ab":
        error = eshuf.fail("shuffle", *names, "-o", "out", *options, cwd=tmp_path)
        assert "2 was not made of these inputs" in error


def test_the_rest_of_an_epoch_and_all_of_a_new_source(lab):
    web, code, new = (made_up.typical(4000, seed) for seed in range(3))
    lab.add(web=web, code=code, new=new, renamed=[gzip.compress(b"".join(web))])
    order = reference.shuffle(web + code, SEED, 3)
    job = lab.expect(order, ["web", "code"], "--epoch=3")
    gone = next(web.index(record) for record in order[5000:] if record in web)
    flags = ["--epoch=4", f"--after={job}:5000", "--exclude", lab.listing([("renamed", gone)])]
    rest, output = lab.make(["new", "code", "renamed"], *flags)
    assert sorted([*output.splitlines(), *web[gone].splitlines()]) == sorted(
        b"".join(order[5000:] + new).splitlines()
    )
    report = [(x["repeat"], x.get("excluded")) for x in lab.team.json("status", rest)["sources"]]
    assert report == [(1, None), (0.375, None), (0.375, 1)]
    assert lab.make(["new", "code", "renamed"], *flags)[0] == rest
    assert lab.make(["new", "code", "renamed"], *flags[:2])[0] != rest


def test_new_weights_repeat_nothing_before_all_has_come(lab):
    lab.add(a=lines(f"a{n}" for n in range(20_000)), b=lines(f"b{n}" for n in range(20_000)))
    job, first = lab.make("ab", "--weights=9,1", "--records=20000")
    flags = ["--weights=2,3", "--records=30000", "--epoch=1", f"--after={job}:10000"]
    second = lab.make("ab", *flags)[1].split()
    assert sum(word[:1] == b"a" for word in second) == pytest.approx(12_000, rel=0.03)
    assert len(second) == pytest.approx(30_000, rel=0.03)
    seen = collections.Counter(first.split()[:10_000] + second)
    assert {seen[b"a%d" % n] for n in range(20_000)} == {1, 2}
    assert {seen[b"b%d" % n] for n in range(20_000)} == {0, 1}


def test_after_a_whole_epoch_is_the_job_of_consumed(lab):
    lab.add(a=lines(range(100)))
    first = lab.client.submit("a", seed=SEED, repeat=[0.3])
    options = {"seed": SEED, "epoch": 1, "repeat": [0.7]}
    after = lab.client.submit("a", after=first, **options)
    assert after.name == lab.client.submit("a", consumed=[0.3], **options).name


def test_samples_whose_first_appearance_was_given(lab):
    lab.add(**{"a.tar": [tar([(f"d/{n}.txt", b"%d" % n) for n in range(200)])]})
    job, first = lab.make(["a.tar"], "--repeat=2", "--holdout=0.3", "--holdout-by=content")
    rest = lab.make(["a.tar"], "--epoch=1", f"--after={job}:100")[1]
    texts = [
        [members["txt"] for _, members in samples(each + bytes(1024))] for each in (first, rest)
    ]
    assert sorted(texts[0][100:]) == sorted(texts[1])


def test_what_locate_prints_is_left_out_and_the_others_keep_their_order(lab):
    lab.add(a=lines(range(500)), b=lines(range(500, 1000)))
    job, output = lab.make("ab")
    order = output.splitlines(keepends=True)
    listed = lab.run("locate", job, "100:140", "--exclusions")
    as_saved = b"\xef\xbb\xbf" + (listed + b"\n" + listed).replace(b"\n", b" \r\n").strip()
    path = write_records(lab.folder / "list.csv", [as_saved])
    without = lab.expect(order[:100] + order[140:], "ab", "--exclude", path)
    by_name = collections.defaultdict(set)
    for origin in lab.client.job(job).wait().locate(100, 140):
        by_name[origin["dataset"]].add(origin["record_in_dataset"])
    wide = write_records(lab.folder / "wide", [as_saved.decode("utf-8-sig").encode("utf-16")])
    assert lab.make("ab", "--exclude", wide)[0] == without
    for exclude in path, str(wide), iter(listed.decode().split()), by_name:
        assert lab.client.submit(["a", "b"], seed=SEED, exclude=exclude).name == without
    body = {"datasets": ["a", "b"], "seed": SEED, "exclude": listed.decode().split()}
    assert json.loads(lab.team.request("POST", "/v1/jobs", body).body)["job"] == without
    piped = lab.run("submit", "a", "b", "--seed", SEED, "--exclude=-", input=listed)
    assert piped.decode().strip() == without
    assert lab.make("ab", "--exclude", lab.listing([]))[0] == job


def test_a_long_list_is_named_by_its_hash_and_passed_on(lab):
    records = lines(range(300_000))
    lab.add(a=records)
    gone = random.Random(1).sample(range(len(records)), 100_000)
    path, run = lab.listing(("a", i) for i in gone), mix_reference.Run(SEED)
    output = run.epoch([records], 0, excluded=[(0, i) for i in gone])
    job = lab.expect(output, "a", "--exclude", path, audit=["--exclude", path])
    [source] = lab.team.json("manifest", job)["mix"]["sources"]
    text = b"".join(lines(sorted(gone)))
    assert source["excluded"] == {"records": 100_000, "sha256": hashlib.sha256(text).hexdigest()}
    assert "--exclude" in lab.team.fail("audit", lab.out, "--input", lab.folder / "a")
    assert lab.client.submit("a", seed=SEED, exclude={"a": gone}).name == job

    run.stop(1000)
    more = lab.listing([("a", last := int(output[-1]))])
    rest = run.epoch([records], 1, excluded=[(0, last)])
    flags = ["--epoch=1", f"--after={job}:1000", "--exclude", more]
    sequel = lab.expect(rest, "a", *flags, audit=["--exclude", path, "--exclude", more])
    lab.run("rm", job)
    assert lab.team.json("submit", "a", "--seed", SEED, *flags)["job"] == sequel
    assert "no job" in lab.team.fail("submit", "a", "--seed", SEED, *flags[:2])


@pytest.mark.parametrize(
    ("line", "cause"),
    [
        ("17", "line 2: '17' is not SOURCE:NUMBER"),
        ("a:-1", "is not SOURCE:NUMBER"),
        ("wbe:3", "'wbe' are to be excluded, but that is none of the sources: a"),
        ("a:10", "a has no record 10"),
        (f"a:{2**60}", f"a has no record {2**60}"),
    ],
)
def test_a_wrong_list_is_refused(lab, line, cause):
    lab.add(a=lines(range(10)))
    write_records(lab.folder / "list", lines(["a:1", line]))
    assert all(cause in error for error in lab.refusals("a", "--exclude=list"))
    with pytest.raises((ValueError, eshuf.RefusedError), match=cause.removeprefix("line 2: ")):
        lab.client.submit("a", seed=1, exclude=[line])


def test_an_epoch_that_cannot_follow_is_refused(lab, cluster):
    lab.add(a=lines(range(10)))
    first = lab.make("a", "--holdout=0.3", "--holdout-by=position")[0]
    job = lab.make("a", "--epoch=1", f"--after={first}:4")[0]
    for flags, cause in [
        (f"--seed=7 --epoch=2 --after={job}", "needs the same seed, which is 42"),
        (f"--seed=42 --epoch=1 --after={job}", "such as --epoch 2"),
        (f"--seed=42 --after={job}:1", "such as --epoch 2"),
        (f"--seed=42 --epoch=2 --after={job}:6", "which has 5 records"),
        (f"--seed=42 --epoch=2 --after={job}:half", "JOB:POSITION"),
        (f"--seed=42 --epoch=2 --after={job} --consumed=1", "not both"),
        (f"--seed=42 --epoch=2 --after={job} --holdout=0.1 --holdout-by=position", "holdout"),
        (f"--seed=42 --epoch=2 --after={'0' * 16}", "no job"),
    ]:
        assert all(cause in error for error in lab.refusals("a", *flags.split())), flags
    other = Lab(cluster, lab.folder)
    other.add(a=lines(range(10)))
    assert all("no job" in x for x in other.refusals("a", "--seed=42", f"--after={job}"))
    for what in "recipe", "exclusions":
        assert other.team.request("GET", f"/v1/jobs/{job}/{what}").status == 404


def test_each_epoch_of_a_run_has_its_own_mixture_and_replays_nothing(lab):
    a, b = lines(range(500)), lines(range(500, 1000))
    lab.add(a=a, b=b, copy=b)
    phases = [
        {"weights": [3, 1], "records": 200},
        {"datasets": "cop*", "repeat": [0.4]},
        {"repeat": [0.7, 0.5]},
    ]

    def run(numbers, mixture):
        options = {"seed": 3, "mixture": mixture, "keep_last": 2, "exclude": ["a:0"]}
        for epoch in lab.client.epochs(["a", "b"], numbers, **options):
            yield list(pickle.loads(pickle.dumps(epoch)))

    epochs = list(run(range(3), phases))
    assert sorted(itertools.chain(*epochs)) == sorted(a[1:] + b)
    assert sorted(job["epoch"] for job in lab.team.json("jobs")["jobs"]) == [1, 2]
    assert list(run([2], lambda number: phases[number])) == epochs[2:]
    with pytest.raises(ValueError, match="none for epoch 3"):
        list(run([3], phases))
    with pytest.raises(ValueError, match="Give `mixture`"):
        next(lab.client.epochs("a", range(2), seed=3, after="0" * 16))
