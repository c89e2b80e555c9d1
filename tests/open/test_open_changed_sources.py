"""Open bugs of runs whose sources change."""

from open_bugs import open_bug, the_bug

from eshuf import open_folder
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
