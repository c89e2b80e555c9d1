"""What no compiler checks in the sources."""

import re
from collections import defaultdict

from harness import ROOT

DEFINITION = re.compile(r"^(?:class|struct) (\w+)(?: final)? [:{]", re.MULTILINE)


def test_no_two_headers_define_classes_of_one_name():
    """The linker would silently give both the inline functions of one."""
    headers = defaultdict(list)
    for header in (ROOT / "src").rglob("*.h"):
        for name in DEFINITION.findall(header.read_text()):
            headers[name].append(header.name)
    assert headers["Error"] == ["error.h"]
    assert {name: places for name, places in headers.items() if len(places) > 1} == {}


def test_no_test_file_imports_another():
    """What they share belongs in a module beside the harness."""
    files = (ROOT / "tests").rglob("test_*.py")
    assert [f.name for f in files if re.search(r"(?m)^(from|import) test_", f.read_text())] == []
