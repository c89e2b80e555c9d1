"""Every relative link of the manual leads to a file, and to a heading if it names one."""

import re

import pytest

from harness import ROOT

PAGES = sorted([*ROOT.glob("*.md"), *ROOT.glob("docs/**/*.md")])


def prose(page):
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(), flags=re.MULTILINE | re.DOTALL)


def anchors(page):
    """GitHub's names for the page's headings."""
    headings = re.findall(r"^#+ (.*)", prose(page), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def broken_links(page):
    for link in re.findall(r"\]\(([^):]+)\)", prose(page)):
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        if not target.exists() or (anchor and anchor not in anchors(target)):
            yield link


@pytest.mark.parametrize("page", PAGES, ids=lambda page: str(page.relative_to(ROOT)))
def test_links_resolve(page):
    assert list(broken_links(page)) == []


def test_broken_links_are_found(tmp_path):
    page = tmp_path / "page.md"
    page.write_text("# A `word`, too\n[a](#a-word-too) [b](page.md#other) [c](gone.md)\n")
    assert list(broken_links(page)) == ["page.md#other", "gone.md"]


def test_the_readme_lists_every_page():
    listed = set(re.findall(r"\]\(docs/([^)#]+\.md)", prose(ROOT / "README.md")))
    assert listed == {page.name for page in ROOT.glob("docs/*.md")} | {"internals/README.md"}


def test_the_index_of_the_internals_lists_every_other_page():
    index = ROOT / "docs/internals/README.md"
    listed = set(re.findall(r"\]\(([^)#/]+\.md)", prose(index)))
    assert listed | {index.name} == {page.name for page in index.parent.glob("*.md")}
