"""Writes journal/bugs/INDEX.md from the title and the header of each entry."""

import re
import sys
from pathlib import Path

BUGS = Path(__file__).resolve().parent.parent / "journal" / "bugs"
SEVERITIES = ("loss", "wrong answer", "leak", "failure", "minor")
HEADER = re.compile(
    rf"# (?P<title>.+)\n\nSeverity: (?P<severity>{'|'.join(SEVERITIES)})\. "
    r"(?:Fixed in (?P<release>\d+\.\d+\.\d+)|(?P<state>Open|Not changed))\.\n"
)
INTRODUCTION = """# Index of the bugs

`python3 scripts/index_bugs.py` writes this page. [The overview](README.md) explains its columns.
"""


def table(area: Path) -> str:
    """The entries of one folder, with the worst first."""
    rows = []
    for entry in set(area.glob("*.md")) - {area / "README.md"}:
        header = HEADER.match(entry.read_text())
        if not header:
            sys.exit(f"{entry} lacks a line such as 'Severity: loss. Fixed in 0.6.0.'")
        link = f"[{header['title']}]({area.name}/{entry.name})"
        fixed = header["release"] or header["state"].lower()
        row = f"| {link} | {header['severity']} | {fixed} |\n"
        rows.append((SEVERITIES.index(header["severity"]), entry.name, row))
    return "| bug | severity | fixed in |\n|---|---|---|\n" + "".join(r[2] for r in sorted(rows))


def index(bugs: Path) -> str:
    for stray in set(bugs.glob("*.md")) - {bugs / "README.md", bugs / "INDEX.md"}:
        sys.exit(f"{stray} belongs in the folder of its area")
    areas = sorted(path for path in bugs.iterdir() if path.is_dir())
    return INTRODUCTION + "".join(f"\n## {area.name}\n\n{table(area)}" for area in areas)


if __name__ == "__main__":
    (BUGS / "INDEX.md").write_text(index(BUGS))
