"""What no compiler checks in the sources."""

import ast
import graphlib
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


def test_the_python_package_has_no_circle_of_imports():
    """Imports within functions and for type checkers count too."""
    files = (ROOT / "python").rglob("*.py")
    trees = {".".join(f.relative_to(ROOT / "python").with_suffix("").parts): f for f in files}
    imports = {
        module: {
            name
            for node in ast.walk(ast.parse(file.read_text()))
            if isinstance(node, ast.ImportFrom)
            for name in (node.module, *(f"{node.module}.{each.name}" for each in node.names))
            if name in trees
        }
        for module, file in trees.items()
    }
    order = [*graphlib.TopologicalSorter(imports).static_order()]
    assert order.index("eshuf.errors") < order.index("eshuf.torch")


def test_no_test_file_imports_another():
    """What they share belongs in a module beside the harness."""
    files = (ROOT / "tests").rglob("test_*.py")
    assert [f.name for f in files if re.search(r"(?m)^(from|import) test_", f.read_text())] == []
