"""Open bugs of runs whose sources change."""

import contextlib

import pytest
from open_bugs import open_bug, the_bug

from eshuf import Client, RefusedError, open_folder
from harness import write_records


@open_bug("a folder has no digest of its sources, and its audit sees only what it took")
def test_a_takedown_outlasts_a_change_among_the_records_that_a_folder_lacks(eshuf, tmp_path):
    records = [b"web %d\n" % number for number in range(100)]
    source = write_records(tmp_path / "web.txt", records)
    takedown = write_records(tmp_path / "takedown", [f"{source}:3".encode()])
    shuffle = "shuffle", source, "--seed=1", "-o"
    eshuf.run(*shuffle, tmp_path / "0", "--repeat=0.1", "--exclude", takedown)
    other = records.index(max({*records} - {*open_folder(tmp_path / "0")}))
    records[3], records[other] = records[other], records[3]
    write_records(source, records)
    if (
        eshuf.attempt(*shuffle, tmp_path / "1", "--epoch=1", "--after", tmp_path / "0").returncode
        == 0
    ):
        with the_bug():
            assert b"web 3\n" not in [*open_folder(tmp_path / "1")]


def numbered(word, count, first=0):
    return [f"{word} {number}\n".encode() for number in range(first, count)]


@open_bug("a stage is compared only with the names and repeats of the one before it")
@pytest.mark.parametrize("how", ["mixture", "rest", "team", "weights"])
def test_a_later_stage_does_not_go_on_in_changed_data(cluster, name, how):
    web, code = f"{name}-web", f"{name}-code"
    cluster.run("dataset", "add", web, "-", input=b"".join(numbered("web", 1000)))
    cluster.run("dataset", "add", code, "-", input=b"".join(numbered("code", 10)))
    client = Client(cluster.url, cluster.token)

    def stage(names, number, **options):
        epoch = next(client.epochs(names, [number], seed=1, **options))
        return {x for x in epoch if x.startswith(b"web")}, epoch.match

    before, then = {"repeat": [0.25]}, {"repeat": [0.25, 1]}
    if how == "weights":
        before, then = {"weights": [1], "records": 250}, {"weights": [25, 1], "records": 260}
    used, match = stage(web, 0, **({"mixture": [before]} if how == "mixture" else before))
    if how == "rest":
        _, match = stage(code, 1, match=match)
    later = [f"admin/{web}" if how == "team" else web, code], 1 + (how == "rest")
    assert not used & stage(*later, match=match, **then)[0]
    cluster.run("dataset", "rm", web)
    cluster.run("dataset", "add", web, "-", input=b"".join(numbered("web", 1000, -1)))
    with contextlib.suppress(RefusedError):
        taken, _ = stage(*later, match=match, **then)
        with the_bug():
            assert not used & taken
