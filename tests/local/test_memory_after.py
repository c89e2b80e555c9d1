"""--memory also holds while `shuffle --after` checks the earlier folder."""

from harness import write_records


def test_shuffle_after_a_folder_stays_within_its_memory(eshuf, tmp_path):
    source = write_records(tmp_path / "a.txt", (b"%d\n" % n for n in range(2_000_000)))
    eshuf.run("shuffle", source, "-o", tmp_path / "0", "--seed=1")
    flags = ["--seed=1", "--epoch=1", "--memory=32MB", "--after", tmp_path / "0"]
    peak = tmp_path / "peak"
    eshuf.run("shuffle", source, "-o", tmp_path / "1", *flags, under=["time", "-qf%M", "-o", peak])
    assert 1024 * int(peak.read_text()) <= 32e6
