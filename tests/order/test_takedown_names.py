"""A takedown reaches the source that it names, or the request is refused."""

import json

import pytest

from eshuf import Client, RefusedError, open_folder
from harness import add_team, write_records


@pytest.mark.parametrize("where", ["submit", "shuffle"])
@pytest.mark.parametrize("number", [3, 4])
def test_a_takedown_beside_a_recipe_is_applied_or_refused(cluster, name, tmp_path, number, where):
    en, de = f"{name}-en", f"{name}-de"
    for each in en, de:
        (tmp_path / each).write_text("".join(f"{each} {i}\n" for i in range(100)))
        cluster.run("dataset", "add", each, tmp_path / each)
    takedown, recipe, out = tmp_path / "takedown.txt", tmp_path / "recipe.json", tmp_path / "out"
    takedown.write_text(f"{en}:3\n")
    job = cluster.shuffle(en, de, "--seed", 1, "--exclude", takedown)
    recipe.write_bytes(cluster.run("recipe", job))
    takedown.write_text(f"{en}:3\n{de}:{number}\n")  # Its translation must go too.
    more = ["--wait"] if where == "submit" else ["-o", out]
    again = cluster.attempt(where, "--recipe", recipe, "--exclude", takedown, *more)
    if again.returncode != 0:
        assert "recipe" in again.stderr
        return
    if where == "submit":
        cluster.run("get", again.stdout.decode().strip(), "-o", out)
    assert f"{de} {number}" not in (out / "shard-00000.txt").read_text().splitlines()


def lines(word, count):
    return "".join(f"{word} {i}\n" for i in range(count))


def assert_out_or_refused(result, out):
    if result.returncode != 0:
        assert "has other records" in result.stderr
        return
    assert "web 3" not in (out / "shard-00000.txt").read_text().splitlines()


@pytest.mark.parametrize("rests", [True, False, "and is removed"])
@pytest.mark.parametrize(("suffix", "folder"), [("-web", "crawl"), ("-c4.en", "{web}")])
def test_a_changed_source_keeps_its_takedown(cluster, name, tmp_path, rests, suffix, folder):
    web, code = name + suffix, name + "-code"
    (data := tmp_path / folder.format(web=web)).mkdir()
    (data / "0.txt").write_text(lines("web", 100))
    (tmp_path / "code.txt").write_text(lines("code", 100))
    (tmp_path / "list").write_text(f"{web}:3\n")
    cluster.run("dataset", "add", web, data)
    cluster.run("dataset", "add", code, tmp_path / "code.txt")
    job = cluster.shuffle(web, code, "--seed", 1, "--exclude", tmp_path / "list")
    job = cluster.shuffle(
        *[code] if rests else [web, code], "--seed", 1, "--epoch", 1, "--after", job
    )
    (data / "0.txt").write_text(lines("web", 101))
    if rests == "and is removed":
        cluster.run("dataset", "rm", web)
        cluster.run("dataset", "add", web, "-", input=b"The name is used again.\n")
    out = tmp_path / "out"
    result = cluster.attempt(
        "shuffle", data, tmp_path / "code.txt", "--seed", 1, "--epoch", 2, "--after", job, "-o", out
    )
    assert_out_or_refused(result, out)


@pytest.mark.parametrize("glob", ["", "*.txt", "**/*.txt", "part-0-b.txt", "*-b.txt"])
def test_a_folder_that_is_written_again_keeps_its_takedown(cluster, name, tmp_path, glob):
    old = write_records(tmp_path / "crawl/part-0-a.txt", [lines("web", 100).encode()])
    cluster.run("dataset", "add", name, old.parent)
    (tmp_path / "list").write_text(f"{name}:3\n")
    job = cluster.shuffle(name, "--seed", 1, "--exclude", tmp_path / "list")
    old.rename(old.with_name("part-0-b.txt")).write_text(lines("web", 101))
    after = "--seed=1", "--epoch=1", "--after", job, "-o", tmp_path / "out"
    shuffle = "shuffle", f"{old.parent}/{glob}", *after
    if "-b" in glob:  # It covers none of the earlier paths.
        assert "that no input equals" in cluster.fail(*shuffle)
    else:
        assert "has other records" in cluster.fail(*shuffle, "--new-sources")


@pytest.mark.parametrize("glob", ["data/web/*.txt", "{}/l*/web/*.txt", "{}/data/**/web-*.txt"])
def test_a_glob_keeps_its_takedown_beside_another_source(cluster, name, tmp_path, glob):
    inputs = {f"{name}-w": glob.format(tmp_path), f"{name}-c": "data/code"}
    for each in "code", "web":
        old = write_records(tmp_path / f"data/{each}/{each}-a.txt", [lines(each, 100).encode()])
    (tmp_path / "link").symlink_to("data")
    for dataset, given in inputs.items():
        cluster.run("dataset", "add", dataset, given, cwd=tmp_path)
    (tmp_path / "list").write_text(f"{name}-w:3\n")
    job = cluster.shuffle(*inputs, "--seed=1", "--exclude", tmp_path / "list")
    shuffle = "shuffle", *inputs.values(), "--seed=1", "--epoch=1", "--after", job, "-o"
    new = old.rename(old.with_name("web-b.txt"))
    cluster.run(*shuffle, "same", cwd=tmp_path)
    new.write_text(lines("web", 101))
    assert "has other records" in cluster.fail(*shuffle, "changed", "--new-sources", cwd=tmp_path)


def test_a_glob_with_two_stars_can_be_a_new_source(cluster, name, tmp_path):
    for each in "web", "maths":
        write_records(tmp_path / f"data/2026/{each}-a.txt", [lines(each, 100).encode()])
    cluster.run("dataset", "add", name, tmp_path / "data/**/web-*.txt")
    job = cluster.shuffle(name, "--seed=1", "--repeat=0.5")
    after = "--seed=1", "--epoch=1", "--after", job, "-o", tmp_path / "out"
    cluster.run("shuffle", tmp_path / "data/**/maths-*.txt", *after, "--new-sources")
    assert (tmp_path / "out/shard-00000.txt").read_text().count("maths") == 100


@pytest.mark.parametrize("is_shared", [True, False])
def test_locate_gives_lines_that_exclude_that_record(cluster, name, tmp_path, is_shared):
    owner, reader = add_team(cluster, f"{name}-a"), add_team(cluster, f"{name}-b")
    for team in owner, reader:
        lines = "".join(f"{team.name} {i}\n" for i in range(100))
        team.run("dataset", "add", "web", "-", input=lines.encode())
    owner.run("share", "dataset", "web", reader.name)
    theirs = f"{owner.name}/web"
    job = owner.shuffle("web") if is_shared else reader.shuffle(theirs)
    if is_shared:
        owner.run("share", "job", job, reader.name)
    unwanted = reader.run("cat", job).splitlines()[0]
    (tmp_path / "list").write_bytes(reader.run("locate", job, "0:1", "--exclusions"))
    flags = "--seed", 1, "--epoch", 1, "--after", job, "--exclude", tmp_path / "list", "--wait"
    second = reader.json("submit", theirs, "web", *flags)["job"]
    assert unwanted not in reader.run("cat", second).splitlines()
    assert [source["name"] for source in json.loads(reader.run("recipe", job))["sources"]] == [
        theirs
    ]


@pytest.mark.parametrize("count", [10_001, 10_000])
def test_a_run_goes_on_after_a_folder_whose_source_rests(cluster, name, tmp_path, count):
    web, code = f"{name}-web", f"{name}-code"
    for each in web, code:
        (tmp_path / each).write_text("".join(f"{each} {i}\n" for i in range(20_000)))
        cluster.run("dataset", "add", each, tmp_path / each)
    (tmp_path / "list").write_text("".join(f"{web}:{i}\n" for i in range(count)))
    job = cluster.shuffle(web, code, "--seed=1", "--exclude", tmp_path / "list")
    job = cluster.shuffle(code, "--seed=1", "--epoch=1", "--after", job)
    cluster.run("get", job, "-o", tmp_path / "e1")
    command = "shuffle", code, "--seed=1", "--epoch=2", "--after=e1", "-o", "e2"
    results = [cluster.attempt(*command, *more, cwd=tmp_path) for more in ([], ["--exclude=list"])]
    assert any(each.returncode == 0 for each in results), [each.stderr for each in results]
    cluster.run(
        "shuffle",
        code,
        web,
        "--seed=1",
        "--epoch=3",
        "--after=e2",
        "--exclude=list",
        "-o",
        "e3",
        cwd=tmp_path,
    )
    assert len((tmp_path / "e3/shard-00000.txt").read_text().splitlines()) == 40_000 - count


def write_both(folder, names, count):
    for each in names:
        (folder / f"{each}.txt").write_text(lines(each, count))


def test_after_a_folder_an_unknown_name_cannot_borrow_a_named_list(eshuf, tmp_path):
    write_both(tmp_path, ["en", "de"], 20_000)
    for file, source in ("first", "en.txt"), ("second", "./de.txt"):
        (tmp_path / file).write_text("".join(f"{source}:{i}\n" for i in range(10_001)))
    command = "shuffle", "en.txt", "de.txt", "--seed=1", "--exclude=first"
    eshuf.run(*command, "-o", "e0", cwd=tmp_path)
    more = "--exclude=second", "--epoch=1", "--after=e0", "-o", "e1"
    assert "none of the sources" in eshuf.fail(*command, *more, cwd=tmp_path)


@pytest.mark.parametrize("alone", [False, True])
def test_beside_a_recipe_an_unknown_name_cannot_borrow_a_list(cluster, name, tmp_path, alone):
    write_both(tmp_path, names := [f"{name}-en", f"{name}-de"], 100)
    for each in names:
        cluster.run("dataset", "add", each, tmp_path / f"{each}.txt")
    (listed := tmp_path / "list").write_text(first := f"{names[0]}:3\n")
    job = cluster.shuffle(*names, "--seed=1", "--exclude", listed)
    (tmp_path / "recipe").write_bytes(cluster.run("recipe", job))
    listed.write_text(f"{'' if alone else first}{tmp_path}/{names[1]}.txt:3\n")
    for command in ["shuffle", "-o", "out"], ["submit"]:
        said = cluster.fail(*command, "--recipe=recipe", "--exclude=list", cwd=tmp_path)
        assert "the recipe excludes other records" in said


def test_a_folder_without_fingerprints_needs_records_of_a_source_with_exclusions(eshuf, tmp_path):
    records = [b"web %d\n" % i for i in range(1000)]
    inputs = (
        write_records(tmp_path / "web.txt", records),
        write_records(tmp_path / "b.txt", [b"b\n"]),
    )
    takedown = write_records(tmp_path / "takedown", [f"{inputs[0]}:3".encode()])

    def shuffle(epoch, *options):
        return (
            "shuffle",
            *inputs,
            "--seed=1",
            "--epoch",
            epoch,
            "-o",
            tmp_path / str(epoch),
            *options,
        )

    eshuf.run(*shuffle(0, "--exclude", takedown, "--repeat=0.000000001,1"))
    eshuf.run(*shuffle(1, "--exclude", takedown, "--repeat=0.01,1"))
    eshuf.run(*shuffle(2, "--after", tmp_path / "1"))
    write_records(inputs[0], sorted(records))
    for folder in tmp_path / "0", tmp_path / "1":
        assert "not made of these inputs" in eshuf.fail(*shuffle(3, "--after", folder))
        (folder / "_sources").unlink()  # 0.5.0 wrote none.
    assert "only a part of its input 1" in eshuf.fail(*shuffle(3, "--after", tmp_path / "0"))
    assert "not made of these inputs" in eshuf.fail(*shuffle(3, "--after", tmp_path / "1"))


def test_a_takedown_outlasts_a_new_version_under_a_new_name(cluster, name, tmp_path):
    cluster.run("dataset", "add", name, "-", input=lines("web", 100).encode())
    cluster.run("dataset", "add", f"{name}-v2", "-", input=lines("web", 101).encode())
    (tmp_path / "list").write_text(f"{name}:3\n")
    first = cluster.shuffle(name, "--seed=1", "--exclude", tmp_path / "list")
    request = f"{name}-v2", "--seed=1", "--epoch=1", "--after", first
    assert "--new-sources" in cluster.fail("submit", *request)
    second = cluster.shuffle(*request, "--new-sources")
    assert len(cluster.run("cat", second).splitlines()) == 101

    client, options = Client(cluster.url, cluster.token), {"seed": 1, "epoch": 1, "after": first}
    with pytest.raises(RefusedError, match="new_sources"):
        client.submit(f"{name}-v*", **options)
    assert client.submit(f"{name}-v*", new_sources=True, **options).name == second


@pytest.mark.parametrize("writer", ["shuffle", "get", "export"])
def test_a_folder_knows_the_records_that_it_did_not_take(cluster, name, tmp_path, writer):
    records = lines("web", 100).encode().splitlines(keepends=True)
    write_records(tmp_path / name, records)
    (tmp_path / "list").write_text(f"{name}:3\n")
    request = name, "--seed=1", "--repeat=0.1", "--exclude", tmp_path / "list"
    if writer == "shuffle":
        cluster.run("shuffle", *request, "-o", "e0", cwd=tmp_path)
    else:
        cluster.run("dataset", "add", name, tmp_path / name)
        to = ["-o"] if writer == "get" else []
        cluster.run(writer, cluster.shuffle(*request), *to, tmp_path / "e0")
    next_one = "shuffle", name, "--seed=1", "--epoch=1", "--after=./e0", "-o"
    cluster.run(*next_one, "same", cwd=tmp_path)
    assert records[3] not in [*open_folder(tmp_path / "same")]

    other = records.index(max({*records} - {*open_folder(tmp_path / "e0")}))
    records[3], records[other] = records[other], records[3]
    write_records(tmp_path / name, records)
    assert "not made of these inputs" in cluster.fail(*next_one, "changed", cwd=tmp_path)


@pytest.mark.parametrize("repeat", [0.1, 1])
@pytest.mark.parametrize("by", ["exclusion", "position", "content"])
def test_a_folder_without_fingerprints_is_followed_only_if_nothing_can_come_back(
    eshuf, tmp_path, by, repeat
):
    (tmp_path / "web").write_text(lines("web", 100))
    (tmp_path / "list").write_text("web:3\n")
    omit = ["--exclude=list"] if by == "exclusion" else ["--holdout=0.2", f"--holdout-by={by}"]
    eshuf.run("shuffle", "web", "--seed=1", f"--repeat={repeat}", *omit, "-o", "e0", cwd=tmp_path)
    next_one = "shuffle", "web", "--seed=1", "--epoch=1", "--after=./e0", "-o"
    eshuf.run(*next_one, "expected", cwd=tmp_path)
    (tmp_path / "e0/_sources").unlink()  # 0.5.0 wrote none.
    is_unproven = repeat < 1
    if is_unproven:
        assert "--same-sources" in eshuf.fail(*next_one, "e1", cwd=tmp_path)
    eshuf.run(*next_one, "e1", *["--same-sources"] * is_unproven, cwd=tmp_path)
    assert [*open_folder(tmp_path / "e1")] == [*open_folder(tmp_path / "expected")]
    assert (tmp_path / "e1/_sources").exists()


def test_a_folder_without_fingerprints_hides_no_change_among_the_records_to_come(eshuf, tmp_path):
    (tmp_path / "web").write_text(lines("web", 100))
    common = "shuffle", "web", "--seed=1", "--repeat=0.5"
    eshuf.run(*common, "-o", "e0", cwd=tmp_path)
    (tmp_path / "e0/_sources").unlink()
    used = (tmp_path / "e0/shard-00000.txt").read_text().splitlines(keepends=True)
    records = lines("web", 100).splitlines(keepends=True)
    (tmp_path / "web").write_text("".join(x if x in used else used[0] for x in records))
    refusal = eshuf.fail(*common, "--epoch=1", "--after=./e0", "-o", "e1", cwd=tmp_path)
    assert "--same-sources" in refusal


def test_a_later_phase_does_not_take_a_new_version_in_silence(cluster, name):
    for each, count in (name, 100), (f"{name}-v2", 101):
        cluster.run("dataset", "add", each, "-", input=lines("web", count).encode())
    omit = {"exclude": {name: [3]}}

    def epochs(numbers, said, **options):
        mixture = [{}, {"datasets": f"{name}-v2"} | said, {"datasets": f"{name}-v2"}]
        client = Client(cluster.url, cluster.token)
        return client.epochs(name, numbers, seed=1, mixture=mixture, **options)

    run = epochs(range(3), {}, **omit)
    match = next(run).match
    for refused in run, epochs([2], {}, match=match, **omit):
        with pytest.raises(RefusedError, match="new_sources"):
            next(refused)
    assert len([*epochs([1, 2], {"new_sources": True}, match=match, **omit)]) == 2
    assert len([*epochs([1, 2], {}, match=match, new_sources=True, **omit)]) == 2
    assert [*map(len, epochs(range(3), {}))] == [100, 101, 101]
