"""An exclusion is applied or its request is refused, and a changed run repeats nothing."""

import collections
import gzip
import json
import random

import mix_reference
import numpy as np
import pytest
from run_lab import SEED, Lab, files_in, lines

import eshuf
from harness import write_records

WEB = lines(f"web {n}" for n in range(40))
CODE = lines(f"code {n}" for n in range(30))


@pytest.fixture
def lab(cluster, tmp_path):
    return Lab(cluster, tmp_path)


def reload(lab, **sources):
    for name in sources:
        lab.run("dataset", "rm", name)
    lab.add(**sources)


def after(job, epoch):
    return f"--after={job}", f"--epoch={epoch}"


@pytest.mark.parametrize("between", [None, "code", "copy"])
def test_a_source_that_was_loaded_again_is_refused(lab, between):
    lab.add(web=WEB, code=CODE, copy=WEB)
    job = lab.make(["web"], "--exclude", lab.listing([("web", 3)]))[0]
    if between:
        job = lab.make([between], *after(job, 1), *["--new-sources"] * (between == "code"))[0]
        job = lab.make([between], *after(job, 2))[0]
    reload(lab, web=[*WEB, b"one more\n"])
    flags = [f"--seed={SEED}", *after(job, 3)]
    errors = [
        *lab.refusals("web", *flags),
        lab.team.fail("submit", f"{lab.team.name}/w*", *flags),
        lab.team.fail("shuffle", lab.folder / "web", "-o", lab.folder / "out", *flags),
        lab.team.fail("shuffle", "web", "-o", "out", "--new-sources", *flags, cwd=lab.folder),
    ]
    assert all("web has other records" in error for error in errors), errors
    lab.add(anew=[*WEB, b"one more\n"])
    assert len(lab.make(["anew"], *flags[1:], "--new-sources")[1].splitlines()) == 41
    reload(lab, web=WEB)
    assert WEB[3] not in lab.make(["web"], *flags[1:])[1]


def test_a_former_name_is_known_after_a_job_that_was_there_already(lab):
    lab.add(web=WEB, copy=WEB)
    lab.client.submit("copy", seed=1, epoch=1, exclude=["copy:3"])
    first = lab.client.submit("web", seed=1, exclude=["web:3"])
    second = lab.client.submit("copy", seed=1, epoch=1, after=first)
    reload(lab, web=[*WEB, b"one more\n"])
    with pytest.raises(eshuf.RefusedError, match="has other records"):
        lab.client.submit("web", seed=1, epoch=2, after=second)


def test_a_changed_file_is_refused_at_another_path(lab):
    lab.run("dataset", "add", "web", write_records(lab.folder / "crawl.txt", WEB))
    job = lab.client.submit("web", seed=1, exclude=["web:3"]).name
    (lab.folder / "crawl.txt").unlink()
    (lab.folder / "moved").mkdir()
    for name, cause in ("web.txt", "has other records"), ("crawl.txt", "that no input equals"):
        path = write_records(lab.folder / "moved" / name, [*WEB, b"one more\n"])
        error = lab.team.fail("shuffle", path, "-o", lab.folder / "x", "--seed=1", *after(job, 1))
        assert cause in error


def test_a_new_source_may_have_a_file_named_as_one_of_a_moved_source(lab):
    lab.run("dataset", "add", "web", write_records(lab.folder / "old/web/part-0.txt", WEB))
    job = lab.client.submit("web", seed=1, exclude=["web:3"]).name
    (lab.folder / "old").rename(lab.folder / "new")
    write_records(lab.folder / "code/part-0.txt", CODE)
    lab.run("shuffle", "new/web", "code", "-o", "out", "--seed=1", *after(job, 1))
    assert sorted(eshuf.open_folder(lab.folder / "out")) == sorted(WEB[:3] + WEB[4:] + CODE)


@pytest.mark.parametrize(("excluded", "repeat"), [([("web", 3)], 1), ([], 0.5)])
def test_a_folder_that_cannot_tell_a_new_source_from_a_changed_one_is_refused(
    lab, excluded, repeat
):
    lab.add(web=WEB, code=CODE, new=lines(range(5)))
    job = lab.make(["web"], "--exclude", lab.listing(excluded), f"--repeat={repeat}")[0]
    lab.make(["code"], *after(job, 1), "--new-sources")
    flags = ["-o", "out", f"--seed={SEED}", *after(lab.out, 2)]
    assert "but not its name" in lab.team.fail("shuffle", "code", "new", *flags, cwd=lab.folder)
    lab.run("shuffle", "code", "new", "--dry-run", "--new-sources", *flags)
    lab.run("shuffle", "code", "new", "web", *flags)
    assert (WEB[3] in list(eshuf.open_folder(lab.folder / "out"))) == (not excluded)


def test_exclusions_hold_under_a_second_name(lab):
    lab.add(web=WEB, copy=WEB)
    listed = lab.listing([("web", 3)])
    job = lab.make(["web"], "--exclude", listed)[0]
    for names in ["copy", "web"], ["web", "copy"], ["web", "web"]:
        output = lab.make(names, *after(job, 1))[1]
        assert sorted(output.splitlines(keepends=True)) == sorted(2 * (WEB[:3] + WEB[4:]))
    for flags in [], ["--dry-run"], ["--weights=1,2"]:
        errors = lab.refusals("web", "copy", "--exclude", listed, *flags)
        assert all("web and copy have the same records" in error for error in errors)
    both = lab.listing([("web", 3), ("copy", 3)])
    job, output = lab.make(["web", "copy"], "--exclude", both)
    assert WEB[3] not in output
    recipe = lab.client.job(job).recipe()
    del recipe["mix"]["sources"][1]["excluded"]  # As 0.4.0 could make it.
    assert len(lab.client.submit(recipe=recipe).wait()) == 79


def test_no_number_of_an_epoch_comes_twice(lab):
    lab.add(web=WEB)
    job = lab.make(["web"], *after(lab.make(["web"])[0], 1))[0]
    errors = lab.refusals("web", f"--seed={SEED}", f"--after={job}")
    assert all("such as --epoch 2" in error for error in errors)


def test_a_folder_keeps_its_starts_or_is_refused(lab):
    lab.add(web=WEB)
    seen, flags = collections.Counter(), []
    for epoch, repeat in enumerate([0.5, 1, 0.5]):
        lab.run("shuffle", "web", "-o", f"e{epoch}", "--seed=1", f"--repeat={repeat}", *flags)
        seen.update(eshuf.open_folder(lab.folder / f"e{epoch}"))
        flags = after(f"e{epoch}", epoch + 1)
    assert seen == dict.fromkeys(WEB, 2)
    card = lab.folder / "e1/.huggingface.yaml"
    card.write_text(card.read_text().partition("# eshuf mix")[0])  # As 0.4.0 wrote it.
    error = lab.team.fail("shuffle", "web", "-o", "x", "--seed=1", *after("e1", 2), cwd=lab.folder)
    assert "does not say where its sources started" in error


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        ("web --exclude lists/a.txt lists/_b.txt", "its own --exclude"),
        ("--exclude lists/a.txt misspelt.gz web", "misspelt.gz looks like a list"),
        ("web titled --exclude lists/a.txt", "titled is among the inputs"),
        ("web --exclude lists/*.txt", "passed over for their names"),
        ("web misspelt.gz --exclude ./misspelt.gz", "misspelt.gz is among the inputs"),
        ("web old.gz --exclude lists/a.txt", "old.gz is among the inputs"),
        ("web --exclude lists", "passed over for their names"),
        ("all --exclude all/gone.txt", "all/gone.txt is among the inputs"),
    ],
)
def test_no_list_is_passed_over_or_taken_for_data(eshuf, tmp_path, arguments, cause):
    files = {"web/a.txt": b"".join(WEB), "lists/a.txt": b"web:3\n", "lists/_b.txt": b"web:17\n"}
    files |= {"all/a.txt": b"".join(WEB), "all/gone.txt": b"all:3", "titled": b"Gone\nweb:5\n"}
    files["old.gz"] = gzip.compress(b"web:1\n")
    for name, content in (files | {"misspelt.gz": gzip.compress(b"wbe:1\n")}).items():
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_bytes(content)
    assert cause in eshuf.fail("shuffle", "-o", "out", *arguments.split(), cwd=tmp_path)


def test_empty_lists_and_hidden_files_exclude_nothing(lab):
    lab.add(web=WEB)
    (lab.folder / "lists").mkdir()
    write_records(lab.folder / "lists/a.txt", [b"web:3"])
    with write_records(lab.folder / "lists/.gitkeep", []).open() as empty:
        for exclude in empty, (line for line in ""):
            assert len(lab.client.submit("web", seed=1, exclude=exclude).wait()) == 40
    for lists in "lists", "lists/*":
        assert len(lab.make(["web"], "--exclude", lists)[1].splitlines()) == 39


def test_lists_as_windows_saves_them(lab):
    write_records(lab.folder / "café😊", records := lines(range(9000)))
    text = "".join(f"café😊:{n}\r\n" for n in range(1, 9000))
    for encoding in "utf-16-le", "utf-16-be", "utf-8":
        (lab.folder / "list").write_bytes(2 * f"\ufeff{text}".encode(encoding))
        lab.run("shuffle", "--exclude", "list", "café😊", "-o", encoding)
        assert list(eshuf.open_folder(lab.folder / encoding)) == records[:1]
    lab.add(web=WEB)
    path = write_records(lab.folder / "list", ["\ufeffweb:3\r\n\ufeffweb:17\r\n".encode()])
    assert len(lab.client.submit("web", seed=1, exclude=path).wait()) == 38
    write_records(path, [b"web:3\rweb:17\r"])
    assert len(lab.make(["web"], "--exclude", path)[1].splitlines()) == 38
    write_records(path, [b"web:3\n", "web:17\r\n".encode("utf-16-le")])
    assert all("UTF-16" in error for error in lab.refusals("web", "--exclude", path))
    with pytest.raises(ValueError, match="UTF-16"):
        lab.client.submit("web", seed=1, exclude=path)


def test_arguments_that_would_be_misread_are_refused(lab):
    import pandas as pd
    import torch

    lab.add(web=WEB, code=CODE)
    mask = [n > 30 for n in range(40)]
    masks = mask, np.array(mask), torch.tensor(mask), np.uint8(mask), list(torch.tensor(mask))
    for options, cause in [
        *(({"exclude": {"web": each}}, "mask") for each in masks),
        ({"exclude": {"web": dict(enumerate(mask))}}, "list of numbers"),
        ({"exclude": {"web": b"17"}}, "list of numbers"),
        ({"exclude": {"web": [1.5]}}, "whole number"),
        ({"exclude": [3]}, "SOURCE:NUMBER"),
        ({"exclude": iter([])}, "used up"),
        ({"datasets": {"web": 0.9, "code": 0.1}}, "weights="),
        ({"datasets": {"web", "code"}}, "a set's order"),
        ({"weights": {1}}, "a set's order"),
        ({"weights": pd.Series({"web": 1})}, "labels"),
        ({"epoch": True}, "whole number"),
        *(({"seed": each}, "a seed is") for each in (torch.tensor(1), 1.0, b"1", object())),
    ]:
        with pytest.raises(ValueError, match=cause):
            lab.client.submit(**{"datasets": "web", "seed": 1} | options)
    with pytest.raises(ValueError, match="a seed is"):
        next(lab.client.epochs("web", [0], seed=None))
    with pytest.raises(ValueError, match="a set's order"):
        next(lab.client.epochs("web", [0], seed=1, mixture=[{"datasets": {"web", "code"}}]))
    job = lab.client.submit("web", seed=1, exclude={"web": range(31, 40)})
    with pytest.raises(ValueError, match="mask"):
        job.wait().__getitems__(mask)
    for numbers in np.flatnonzero(mask), torch.tensor(mask).nonzero():
        options = {"seed": np.int64(1), "epoch": np.int64(0), "repeat": np.ones(1)}
        assert lab.client.submit("web", exclude={"web": numbers}, **options).name == job.name


def test_exclusions_hold_in_every_phase(lab):
    lab.add(web=WEB, copy=WEB, code=CODE)
    phases = [{}, {"datasets": f"{lab.team.name}/web"}, {"datasets": "co*"}]

    def run(mixture, *exclude):
        epochs = lab.client.epochs("w*", range(3), seed=1, mixture=mixture, exclude=exclude)
        return [sorted(epoch) for epoch in epochs]

    for mixture in phases, phases.__getitem__:
        expected = [sorted(WEB[1:]), sorted(WEB[1:]), sorted(WEB[1:] + CODE[1:])]
        assert run(mixture, "web:0", "code:0") == expected
        for line in "w*:0", "wbe:0":
            with pytest.raises(eshuf.RefusedError, match="none of the run's datasets"):
                run(mixture, line)
    for mixture in [{}] * 3, lambda _: {}, [{}, {}, {"datasets": "others/code"}]:
        with pytest.raises(eshuf.RefusedError, match="none of the run's datasets"):
            run(mixture, "code:0")


def test_a_run_of_phases_matches_each_pattern_once(lab):
    lab.add(web=WEB, code=CODE)
    phases = [{"repeat": [0.3]}, {"datasets": ["w*", "c*"], "weights": [1, 2]}, {"datasets": "c*"}]

    def run(first, match=None):
        match = json.loads(json.dumps(match))
        return lab.client.epochs("w*", range(first, 3), seed=1, mixture=phases, match=match)

    whole = list(run(0))
    lab.add(web2=lines(range(50)), code2=lines(range(60)))
    assert [list(each) for each in run(1, whole[1].match)] == [list(each) for each in whole[1:]]
    with pytest.raises(ValueError, match="patterns of epoch 1"):
        next(run(2, whole[0].match))
    with pytest.raises(ValueError, match="without a process group"):
        eshuf.Batches(whole[0], 2, tail="drop", rank=0, ranks=2).rank()
    assert eshuf.Batches(next(run(0, whole[0].match)), 2, tail="drop", rank=0, ranks=2).rank()


@pytest.mark.parametrize(
    ("datasets", "options"), [("w*", {}), ("web", {}), ("web", {"mixture": [{}, {}]})]
)
def test_a_resumed_run_refuses_a_dataset_with_other_records(lab, datasets, options):
    lab.add(web=WEB)
    options = options | {"seed": 1, "exclude": ["web:3"]}
    match = next(lab.client.epochs(datasets, [0], **options)).match
    reload(lab, web=WEB)
    assert len(next(lab.client.epochs(datasets, [1], match=match, **options))) == 39
    reload(lab, web=[b"first\n", *WEB])
    with pytest.raises(eshuf.RefusedError, match="web was replaced"):
        next(lab.client.epochs(datasets, [1], match=match, **options))


def test_a_resumed_run_may_exclude_more_and_keeps_its_match(lab):
    lab.add(web=WEB)
    match = next(lab.client.epochs("w*", [0], seed=1)).match
    lab.add(web2=CODE)
    resumed = next(lab.client.epochs("w*", [1], seed=1, match=match, exclude=["web:0"]))
    assert sorted(resumed) == sorted(WEB[1:])


def test_a_resumed_run_of_phases_removes_its_own_earlier_epochs(lab):
    lab.add(web=WEB)
    options = {"seed": 1, "keep_last": 2}
    changes = {"consumed": [0.5]}, {"exclude": ["web:1"]}, {"keep_last": 5}
    others = [lab.client.submit("web", repeat=[0.1], **options | each) for each in changes]
    phases = [{"repeat": [0.1 * 2**n]} for n in range(4)]
    for number in range(4):
        next(lab.client.epochs("web", [number], mixture=phases, **options))
    assert sorted(job["epoch"] for job in lab.team.json("jobs")["jobs"]) == [0, 0, 0, 2, 3]
    for other in others:
        other.wait()


@pytest.mark.parametrize("seed", range(8))
def test_random_chains_give_the_models_records_in_every_way(lab, seed):
    """Jobs by the command and by Python, folders after jobs and after folders, and `mixture=`."""
    dice, model = random.Random(seed), mix_reference.Run(SEED)
    stops, rests = seed % 2, seed // 2 % 2  # `mixture=` cannot do the one, nor folders the other.
    sources = [lines(f"{kind} {n}" for n in range(60)) for kind in "abc"]
    names, chosen, job, position = list("abc"), [0], None, ""
    lab.add(**dict(zip(names, sources, strict=True)))
    phases, gone, match = [], [], None
    for epoch in range(6):
        changed, change = dice.choice(chosen), dice.choice(["rename", "reload", "alter"])
        if change == "rename":
            names[changed] += "x"
            lab.add(**{names[changed]: sources[changed]})
        elif job:
            if change == "alter":
                reload(lab, **{names[changed]: sources[changed][::-1]})
                errors = lab.refusals(*names, f"--seed={SEED}", *after(job + position, epoch))
                assert all("has other records" in error for error in errors)
            reload(lab, **{names[changed]: sources[changed]})
        count = dice.randint(1, 3)
        chosen = dice.sample(range(3), count) if rests else list(range(max(count, len(chosen))))
        used = [names[each] for each in chosen]
        repeats = dice.choice([None, dice.choices(["0.3", "0.5", "1", "2.5"], k=len(used))])
        excluded = [(dice.randrange(len(used)), dice.randrange(60))] * (dice.random() < epoch / 8)
        expected = model.epoch([sources[each] for each in chosen], epoch, repeats, excluded)

        listed = lab.listing((used[of], i) for of, i in excluded)
        flags = [f"--epoch={epoch}", f"--exclude={listed}"]
        flags += ["--repeat", ",".join(repeats)] if repeats else []
        earlier = job and job + position
        job = lab.expect(expected, used, *flags, *[f"--after={earlier}"] * bool(epoch))
        options = {"seed": SEED, "epoch": epoch, "repeat": repeats, "exclude": listed}
        assert lab.client.submit(used, after=earlier, **options).name == job
        if not rests:
            flags += [f"--after=e{epoch - 1}{position}"] * bool(epoch)
            lab.run("shuffle", *used, "-o", f"e{epoch}", f"--seed={SEED}", *flags)
            assert files_in(lab.folder / f"e{epoch}") == files_in(lab.out)
        if not stops:
            phases.append({"datasets": used, "repeat": repeats})
            gone += listed.read_text().split()
            options = {"seed": SEED, "mixture": phases, "exclude": gone, "match": match}
            resumed = next(lab.client.epochs("a", [epoch], **options))
            assert list(resumed) == expected
            match = resumed.match
        stop = dice.choice([None, dice.randint(0, len(expected))]) if stops else None
        model.stop(stop)
        position = "" if stop is None else f":{stop}"
