"""A takedown from `locate` names the records that it counts, and never hits others."""

import json
import os

import pytest
from run_lab import SEED, Lab, lines

from eshuf import Batches, Bookmark, RefusedError
from harness import write_records

OLD, NEW = lines(range(10, 300)), lines(range(300))
WRONG = "would hit the wrong ones"


@pytest.fixture
def lab(cluster, tmp_path):
    return Lab(cluster, tmp_path)


def submit(lab, *arguments):
    return lab.team.json("submit", *arguments, "--seed", SEED, "--wait", cwd=lab.folder)["job"]


def take_down(lab, job, positions="50:70"):
    return write_records(lab.folder / "list", [lab.run("locate", job, positions, "--exclusions")])


def replace(lab, records):
    lab.run("dataset", "rm", "web")
    lab.add(web=records)


@pytest.mark.parametrize("replaced", ["before locate", "after locate"])
def test_a_takedown_from_a_replaced_dataset_is_refused(lab, replaced):
    lab.add(web=OLD, code=lines(range(500, 600)))
    job = submit(lab, "web", "--run=main")
    path = take_down(lab, job)
    replace(lab, NEW)
    if replaced == "before locate":
        take_down(lab, job)
    asked = "--seed", SEED, "--epoch=1", "--exclude", path
    for mix in ["web"], ["web", "--dry-run"], ["web", "--weights=1"], ["code", "web"]:
        assert all(WRONG in each for each in lab.refusals(*mix, *asked))
    for command in ["submit", "--run=main"], ["shuffle", "--cluster", "-o", "out"]:
        assert WRONG in lab.team.fail(*command, "web", *asked, cwd=lab.folder)
    located = [origin["exclusion"] for origin in lab.client.job(job).wait().locate(50, 70)]
    for exclude in path, located, [*located, "web:3"]:
        with pytest.raises(RefusedError, match=WRONG):
            lab.client.submit("web", seed=SEED, exclude=exclude)
        for mixture in None, [{"datasets": "code"}, {}]:
            with pytest.raises(RefusedError, match=WRONG):
                next(lab.client.epochs("web", [0, 1], seed=SEED, exclude=exclude, mixture=mixture))


@pytest.mark.parametrize("mix", [[], ["--weights=1"], ["--repeat=1.5"]])
def test_a_takedown_outlasts_a_reload_and_gives_the_job_of_plain_lines(lab, mix):
    lab.add(web=OLD)
    job = submit(lab, "web")
    bad = {*lab.run("cat", job).splitlines(keepends=True)[50:70], OLD[3]}
    path = take_down(lab, job)
    path.write_text(path.read_text() + "web:3\n")
    replace(lab, OLD)
    later, output = lab.make(["web"], *mix, "--exclude", path)
    assert {*output.splitlines(keepends=True)} == {*OLD} - bad
    plain = lab.listing(("web", OLD.index(record)) for record in bad)
    assert submit(lab, "web", *mix, "--exclude", plain) == later
    for mixture in None, [{}]:
        [epoch] = lab.client.epochs("web", [0], seed=SEED, exclude=path, mixture=mixture)
        assert len(epoch) == len(OLD) - len(bad)


def test_a_long_list_with_both_kinds_of_line_has_one_hash(lab):
    records = lines(range(12_000))
    lab.add(web=records)
    path = take_down(lab, submit(lab, "web"), "0:11000")
    path.write_text(path.read_text() + "".join(f"web:{i}\n" for i in range(100)))
    job, _ = lab.make(["web"], "--repeat=0.5", "--exclude", path, audit=["--exclude", path])
    assert lab.client.submit("web", seed=SEED, repeat=[0.5], exclude=path).name == job
    after = "shuffle", "web", "--seed", SEED, "--epoch=1", "--exclude", path, "--after", lab.out
    lab.run(*after, "-o", "next")
    replace(lab, records[::-1])
    assert all(WRONG in each for each in lab.refusals("web", "--exclude", path))


def test_a_list_of_two_versions_is_refused(lab):
    lab.add(web=OLD)
    old = take_down(lab, submit(lab, "web")).read_text()
    replace(lab, NEW)
    path = take_down(lab, submit(lab, "web"))
    path.write_text(path.read_text() + old)
    assert all("versions of one source" in x for x in lab.refusals("web", "--exclude", path))
    with pytest.raises(ValueError, match="versions of one source"):
        lab.client.submit("web", seed=SEED, exclude=path)


@pytest.mark.parametrize("kind", ["plain", "located"])
def test_a_list_may_name_a_source_that_an_epoch_leaves_out(lab, kind):
    code = lines(range(500, 600))
    lab.add(web=OLD, code=code, other=lines(range(700, 800)))
    first = submit(lab, "web", "code")
    [digest] = lab.client.dry_run("code")["dataset_digests"]
    source = "code" if kind == "plain" else f"code@digest={digest}"
    after = "--epoch=1", "--after", first, "--exclude"
    second, _ = lab.make(["web"], *after, lab.listing([("web", 5), (source, 7)]))
    _, output = lab.make(["web", "code"], "--epoch=2", "--after", second)
    assert {*output.splitlines(keepends=True)} == {*OLD, *code} - {OLD[5], code[7]}
    for names, line, cause in [
        (["web"], (source, 100), "no record 100"),
        (["web"], ("cdoe", 7), "none of the sources"),
        (["web"], (f"code@digest={1:016}", 7), WRONG),
        (["web", "other"], (source, 7), "--new-sources"),
    ]:
        refusals = lab.refusals(*names, "--seed", SEED, *after, lab.listing([line]))
        assert all(cause in each for each in refusals)


@pytest.mark.parametrize("earlier", [None, ["web:3"]])
def test_a_resume_after_a_takedown_in_mid_epoch_is_told_how_to_go_on(lab, earlier):
    lab.add(web=NEW)
    bookmark = Bookmark()
    [epoch] = lab.client.epochs("web", [0], seed=SEED, exclude=earlier)
    seen = [*next(iter(bookmark.follow(Batches(epoch, 100, tail="drop"))))]
    saved = json.loads(json.dumps(bookmark.state_dict()))
    bookmark = Bookmark()
    bookmark.load_state_dict(saved)
    grown = [*(earlier or []), epoch.locate(150, 151)[0]["exclusion"]]
    [moved] = lab.client.epochs("web", [0], seed=SEED, exclude=grown, match=bookmark.match)
    lab.client.submit("web", seed=SEED, exclude=earlier).remove()
    with pytest.raises(ValueError, match=r'excluded now.*after="JOB:100"'):
        list(bookmark.follow(Batches(moved, 100, tail="drop")))
    (job := lab.client.submit("web", seed=SEED, exclude=earlier)).wait()
    rest = lab.client.submit(
        "web", seed=SEED, epoch=1, after=f"{job.name}:100", exclude=grown
    ).wait()
    assert sorted([*seen, *rest, epoch[150]]) == sorted(epoch)


def test_a_phase_does_not_swap_a_dataset_that_is_held_out_by_position_in_silence(lab):
    lab.add(web=OLD, newer=NEW)
    held_out = {"seed": SEED, "holdout": 0.2, "holdout_by": "position"}
    swap = [{}, {"datasets": "newer"}]
    with pytest.raises(RefusedError, match=r"epoch 1 .* held out by position.*new_sources"):
        next(lab.client.epochs("web", range(2), mixture=swap, **held_out))
    run = lab.client.epochs("web", range(2), mixture=swap.__getitem__, **held_out)
    match = next(run).match
    with pytest.raises(RefusedError, match="new_sources"):
        next(run)
    swap[1]["new_sources"] = True
    assert len([*lab.client.epochs("web", [1], mixture=swap, match=match, **held_out)]) == 1
    by_content = held_out | {"holdout_by": "content"}
    assert [*lab.client.epochs("web", [1], mixture=[{}, {"datasets": "newer"}], **by_content)]


def test_a_takedown_of_a_dataset_that_a_past_phase_dropped_has_a_way_on(lab):
    lab.add(web=OLD, newer=NEW)
    swap = [{}, {"datasets": "newer"}, {"datasets": "newer"}]
    *_, last = lab.client.epochs("web", range(2), seed=SEED, mixture=swap)
    resumed = {"seed": SEED, "mixture": swap, "match": last.match, "exclude": ["web:3"]}
    with pytest.raises(RefusedError, match=r"epoch 1 .*new_sources"):
        next(lab.client.epochs("web", [2], **resumed))
    swap[1]["new_sources"] = True
    assert len(next(lab.client.epochs("web", [2], **resumed))) == len(NEW)


def test_the_unchanged_files_of_a_folder_that_was_written_again_do_not_come_twice(lab):
    for day, (name, changed) in enumerate([("monday", range(10, 20)), ("tuesday", range(20, 40))]):
        same = write_records(lab.folder / "in/a.txt", lines(range(10)))
        os.utime(same, (day, day))
        write_records(lab.folder / "in/b.txt", lines(changed))
        lab.run("dataset", "add", name, "in")
    refusal = lab.team.fail("submit", "monday", "tuesday")
    assert "in/a.txt" in refusal
    assert "--several-sets" in refusal
    assert lab.team.json("submit", "monday", "tuesday", "--several-sets", "--wait")["records"] == 50
