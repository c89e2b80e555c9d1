"""Fails if code in src/ has a literal duration, instead of one from runtime/base/times.h."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

SOURCES = Path(__file__).resolve().parent.parent / "src"
# The bases, and S3's client, whose times all follow from how stores behave.
EXEMPT = ("runtime/base/times.h", "records/s3/")

NOT_CODE = re.compile(r'//[^\n]*|R"(\w*)\(.*?\)\1"|"(?:\\.|[^"\\\n])*"|(?<!\w)\'\\?.\'', re.S)
# Zero, the least steps of a timer, a second as a factor or divisor, and what is marked as fixed.
ALLOWED = re.compile(
    r"(?<![\w.'])(?:0m?s|1[mu]s)\b|[*/] 1s\b|\b1s \*|Duration\(1s\) [*/]"
    r"|\bFixedDuration(?: k\w+ =[^;]*|\{[^}]*)"
)
LITERAL = re.compile(
    r"\b\d[\d.']*(?:[num]?s|min|h)\b"
    r"|\b(?:Duration|(?:nano|micro|milli)?seconds|minutes|hours|days)(?: k\w+)?[({]\d[\d.']*[)}]"
)


def literals(text: str) -> Iterator[tuple[int, str]]:
    """Each literal duration that is not allowed, and the number of its line."""
    for ignored in (NOT_CODE, ALLOWED):
        text = ignored.sub(lambda match: " " + "\n" * match[0].count("\n"), text)
    for match in LITERAL.finditer(text):
        yield text.count("\n", 0, match.start()) + 1, match[0]


def violations() -> Iterator[str]:
    for path in sorted(p for p in SOURCES.rglob("*") if p.suffix in (".h", ".cc")):
        name = str(path.relative_to(SOURCES))
        if not name.startswith(EXEMPT) and not name.endswith("_test.cc"):
            for line, literal in literals(path.read_text()):
                yield f"src/{name}:{line}: derive {literal} from a time in runtime/base/times.h"


if __name__ == "__main__":
    sys.exit("\n".join(violations()) or None)
