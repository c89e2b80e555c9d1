"""docs/known-issues.md, the tests that are expected to fail and the README name the same bugs."""

import ast
import functools
import re

from harness import ROOT

KNOWN_ISSUES = (ROOT / "docs/known-issues.md").read_text()
README = (ROOT / "README.md").read_text()
NO_TEST = "No test shows it."


def entries(text):
    """The items of the text's lists, each on one line."""
    return [" ".join(item.split()) for item in re.findall(r"^- .*(?:\n  .*)*", text, re.MULTILINE)]


def section(text, heading):
    return text.split(f"\n## {heading}\n")[1].split("\n## ")[0]


def named_in(entry):
    return set(re.findall(r"`(test_\w+|OpenBug\.\w+)`", entry))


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


def test_each_test_that_the_page_names_is_expected_to_fail():
    assert named_in(KNOWN_ISSUES) - expected_failures() == set()


def test_each_known_issue_names_a_test_or_says_that_it_has_none():
    unclear = [e for e in entries(KNOWN_ISSUES) if bool(named_in(e)) == e.endswith(NO_TEST)]
    assert unclear == []


def test_the_readme_counts_the_known_issues():
    assert re.findall(r"\[(\d+) open bugs?\]", README) == [str(len(entries(KNOWN_ISSUES)))]


def test_the_readme_has_a_line_for_each_loss_wrong_answer_and_leak():
    worst = entries(section(KNOWN_ISSUES, "Losses, wrong answers and leaks"))
    assert len(entries(section(README, "Open losses, wrong answers and leaks"))) == len(worst)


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
