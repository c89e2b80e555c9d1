"""The manual lists exactly the codes that the program has."""

import re

from harness import ROOT


def names_in(source, pattern):
    names = re.findall(pattern, (ROOT / "src" / source).read_text())
    assert names
    return names


def listed_under(heading):
    """The names in the first column of the manual's one table with that heading."""
    manual = "\n".join(page.read_text() for page in (ROOT / "docs").glob("*.md"))
    (rows,) = re.findall(rf"(?m)^\| {heading} \|.*\n((?:\|.*\n)+)", manual)
    cells = [row.split("|")[1] for row in rows.splitlines()]
    return [name for cell in cells for name in re.findall(r"`(\w+)`", cell)]


def test_the_codes_of_errors():
    of_kinds = names_in("runtime/base/error.cc", r'return "(\w+)";')
    of_causes = names_in("runtime/base/error_codes.h", r'"(\w+)"}')
    assert sorted(listed_under("error codes")) == sorted(of_kinds + of_causes)


def test_the_codes_of_problems():
    codes = names_in("cluster/coordinator/api/health_codes.h", r'"(\w+)"}')
    assert sorted(listed_under("problem codes")) == sorted(codes)
