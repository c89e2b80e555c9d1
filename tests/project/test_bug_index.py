"""The index of journal/bugs/ is what its script makes of the entries."""

import runpy

import pytest

from harness import ROOT

index = runpy.run_path(str(ROOT / "scripts/index_bugs.py"))["index"]


def test_the_index_is_current():
    bugs = ROOT / "journal/bugs"
    is_current = (bugs / "INDEX.md").read_text() == index(bugs)
    assert is_current, "run `python3 scripts/index_bugs.py`"


def test_the_worst_come_first(tmp_path):
    (tmp_path / "jobs").mkdir()
    (tmp_path / "jobs/README.md").write_text("# Lessons\n")
    (tmp_path / "jobs/a.md").write_text("# Slow\n\nSeverity: minor. Open.\n")
    (tmp_path / "jobs/b.md").write_text("# Gone\n\nSeverity: loss. Fixed in 0.3.0.\n")
    assert index(tmp_path).splitlines()[-2:] == [
        "| [Gone](jobs/b.md) | loss | 0.3.0 |",
        "| [Slow](jobs/a.md) | minor | open |",
    ]


@pytest.mark.parametrize("name", ["stray.md", "jobs/bare.md"])
def test_an_entry_without_an_area_or_a_header_is_named(tmp_path, name):
    (tmp_path / "jobs").mkdir()
    (tmp_path / name).write_text("# A bug\n\nIt failed.\n")
    with pytest.raises(SystemExit, match=name):
        index(tmp_path)
