"""The README's known issues and the tests that are expected to fail name the same bugs."""

import ast
import functools
import re

from harness import ROOT

KNOWN_ISSUES = (ROOT / "README.md").read_text().split("\n## Known issues\n")[1]


def named_in(text):
    return set(re.findall(r"\b(test_\w+|OpenBug\.\w+)", text))


def count_marks(tree):
    names = (getattr(node, "id", getattr(node, "attr", None)) for node in ast.walk(tree))
    return sum(name in ("open_bug", "xfail") for name in names)


def marked_in_python(source):
    """The functions that are expected to fail, for all of their parameters or for some."""
    tree = ast.parse(source)
    marks = {
        function.name: sum(map(count_marks, function.decorator_list))
        for function in ast.walk(tree)
        if isinstance(function, ast.FunctionDef) and function.name.startswith("test_")
    }
    assert count_marks(tree) == sum(marks.values()), "put each mark in a decorator of its test"
    return {name for name, count in marks.items() if count}


def marked_in_cpp(source):
    names = re.findall(r"^TEST\(OpenBug,\s+(\w+)\)", source, re.MULTILINE)
    expects_failure = "EXPECT_NONFATAL_FAILURE(" in source
    assert expects_failure == bool(names), "a test that expects a failure is in the suite OpenBug"
    return {f"OpenBug.{name}" for name in names}


@functools.cache
def expected_failures():
    found = set()
    for file in ROOT.glob("tests/**/test_*.py"):
        found |= marked_in_python(file.read_text())
    for file in [*ROOT.glob("sim/**/*_test.cc"), *ROOT.glob("src/**/*_test.cc")]:
        found |= marked_in_cpp(file.read_text())
    return found


def test_each_expected_failure_is_a_known_issue():
    assert expected_failures() - named_in(KNOWN_ISSUES) == set()


def test_each_test_that_the_readme_names_is_expected_to_fail():
    assert named_in(KNOWN_ISSUES) - expected_failures() == set()


def test_each_known_issue_is_one_line_that_names_a_test_or_says_that_it_has_none():
    lines = KNOWN_ISSUES[KNOWN_ISSUES.index("### ") :].splitlines()
    form = r"|### .+|- .+\. <!-- (no test|(test_\w+ ?|OpenBug\.\w+ ?)+) -->"
    assert [line for line in lines if not re.fullmatch(form, line)] == []


def test_each_kind_of_mark_is_found():
    source = """
@open_bug("why")
def test_a(): ...
@pytest.mark.parametrize("n", [1, pytest.param(2, marks=pytest.mark.xfail)])
def test_b(n): ...
@pytest.mark.large
def test_c(): ...
"""
    assert marked_in_python(source) == {"test_a", "test_b"}
    source = "TEST(Good, A) {}\nTEST(OpenBug, B) { EXPECT_NONFATAL_FAILURE(b()); }"
    assert marked_in_cpp(source) == {"OpenBug.B"}
