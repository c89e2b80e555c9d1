"""A request is refused if shared files or exclusions would upset its shares without a word."""

import pytest
from run_lab import Lab, lines

from eshuf import RefusedError
from harness import write_records

WEB = lines(f"web {n}" for n in range(100))
CODE = lines(f"code {n}" for n in range(100))


@pytest.fixture
def lab(cluster, tmp_path):
    return Lab(cluster, tmp_path)


@pytest.fixture
def days(lab):
    """A folder that has grown, and was loaded each day."""
    for day, records in enumerate([WEB, CODE]):
        write_records(lab.folder / f"crawl/day{day}.txt", records)
        lab.run("dataset", "add", f"day-{day}", "crawl")
    return lab


def test_datasets_that_share_a_file_are_refused(days):
    days.add(other=lines(["other"]))
    for request in ["day-*"], ["day-1", "day-0", "--dry-run"], ["day-*", "other", "--weights=99,1"]:
        assert "crawl/day0.txt" in days.team.fail("submit", *request)
    for options in {}, {"mixture": [{}]}:
        with pytest.raises(RefusedError, match=r"day0\.txt"):
            next(days.client.epochs("day-*", [0], seed=1, **options))


def test_a_file_is_known_through_a_link(days):
    (days.folder / "latest.txt").symlink_to("crawl/day1.txt")
    days.run("dataset", "add", "latest", "latest.txt")
    assert "latest.txt" in days.team.fail("submit", "day-1", "latest")


def test_shared_files_can_be_asked_for(days):
    for request in ["day-*", "--several-sets"], ["day-0", "day-1", "--repeat=1,1"]:
        assert days.team.json("submit", *request, "--wait")["records"] == 300
    assert len(days.client.submit(["day-0", "day-0"], seed=1).wait()) == 200
    for options in {}, {"mixture": [{}]}:
        epoch = next(days.client.epochs("day-*", [0], seed=1, several_sets=True, **options))
        assert len(epoch) == 300
    recipe = days.client.submit("day-*", seed=1, several_sets=True).recipe()
    assert len(days.client.submit(recipe=recipe).wait()) == 300


def test_a_path_that_held_other_data_is_not_shared(lab):
    for name, word in ("a", "one"), ("b", "two"):
        lab.run("dataset", "add", name, write_records(lab.folder / "next.txt", lines([word])))
    assert len(lab.client.submit(["a", "b"], seed=1).wait()) == 2


def test_a_file_that_was_written_again_is_shared(lab):
    for name in "a", "b":
        write_records(lab.folder / "crawl/code.txt", CODE)
        write_records(lab.folder / "crawl/web.txt", WEB)
        lab.run("dataset", "add", name, "crawl")
    assert "crawl/code.txt" in lab.team.fail("submit", "a", "b")


def test_a_first_epoch_may_exclude_a_tenth_of_a_weighted_source(lab):
    lab.add(web=WEB, code=CODE)
    tenth, more = (lab.listing(("web", n) for n in range(count)) for count in (10, 11))
    lab.make(["web", "code"], "--weights=70,30", "--exclude", tenth)
    for error in lab.refusals("web", "code", "--weights=70,30", "--exclude", more):
        assert "11 of its 100 records" in error
        assert "--repeat" in error
    lab.make(["web", "code"], "--repeat=1.4,0.6", "--exclude", more)


def test_sources_that_share_a_weight_count_together(lab):
    lab.add(web1=WEB, web2=lines(range(900)), code=CODE)
    options = {"seed": 1, "weights": [70, 30], "exclude": {"web1": range(90)}}
    lab.client.submit(["web*", "code"], **options).wait()
    with pytest.raises(RefusedError, match="--repeat"):
        lab.client.submit(["web*", "code"], **options | {"exclude": {"web2": range(101)}})


def test_a_takedown_stops_no_run_that_has_begun(lab):
    lab.add(web=WEB, code=CODE)
    names, request = ["web", "code"], ["--seed=42", "--weights=70,30", "--run=main", "--wait"]
    takedown = "--exclude", lab.listing(("web", n) for n in range(90))
    first = lab.team.json("submit", *names, *request)["job"]
    again = lab.team.json("submit", *names, *request, *takedown)["job"]
    lab.client.submit(recipe=lab.client.job(again).recipe()).wait()
    for place in ["--epoch=1"], ["--epoch=1", f"--after={first}:5"], ["--consumed=0.5,0.5"]:
        lab.make(names, "--weights=70,30", *takedown, *place)


@pytest.mark.parametrize("amounts", [{"weights": [7, 3]}, {"mixture": [{"weights": [7, 3]}] * 2}])
def test_python_refuses_only_a_new_run(lab, amounts):
    lab.add(web=WEB, code=CODE)

    def epoch(number, **options):
        return next(lab.client.epochs(["web", "code"], [number], seed=1, **amounts, **options))

    takedown = {"web": range(90)}
    with pytest.raises(RefusedError, match="--repeat"):
        epoch(0, exclude=takedown)
    for resumed in epoch(0, exclude=takedown, match=epoch(0).match), epoch(1, exclude=takedown):
        assert {*resumed} & {*WEB} == {*WEB[90:]}
