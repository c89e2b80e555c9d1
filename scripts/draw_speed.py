"""Draws docs/images/speed.png from the peers in docs/performance.md. Needs scripts/tools."""

import re
from pathlib import Path

from matplotlib.figure import Figure

DOCS = Path(__file__).resolve().parent.parent / "docs"
ROW = re.compile(r"^\| ([^|]+) \| ([\d.]+) \([^|]+ \| (\w+) \| ([\d.]+) \(", re.MULTILINE)


def main() -> None:
    rows = ROW.findall((DOCS / "performance.md").read_text())
    figure = Figure(figsize=(8, 0.7 + 0.7 * len(rows)), layout="constrained")
    axes = figure.subplots()
    for place, (_, ours, tool, theirs) in enumerate(rows):
        bars = axes.barh(
            [place - 0.19, place + 0.19],
            [float(ours), float(theirs)],
            height=0.36,
            color=["tab:blue", "lightgray"],
        )
        axes.bar_label(bars, [f"eshuf {ours} s", f"{tool} {theirs} s"], padding=4)
    axes.set_yticks(range(len(rows)), [row[0].replace(" on ", "\non ") for row in rows])
    axes.set(xlabel="seconds for one shuffle; shorter is better", xmargin=0.25)
    axes.invert_yaxis()
    axes.spines[["top", "right"]].set_visible(False)
    figure.savefig(DOCS / "images/speed.png", dpi=100)


if __name__ == "__main__":
    main()
