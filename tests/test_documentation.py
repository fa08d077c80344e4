"""The generated reference matches the code, and the links of the manual resolve."""

import re
from pathlib import Path

import pytest

from docs.generate_reference import build_pages, read_comment

ROOT = Path(__file__).parents[1]
PAGES = sorted([ROOT / "README.md", ROOT / "CHANGELOG.md", *ROOT.glob("docs/**/*.md"), *ROOT.glob("journal/README.md")])


class Example:
    # A description
    # on two lines.
    described: int
    undescribed: int


def read_prose(path):
    return re.sub(r"```.*?```", "", path.read_text(encoding="utf-8"), flags=re.DOTALL)


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", read_prose(path), re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def is_link_valid(page, link):
    file_name, _, anchor = link.partition("#")
    target = page.parent / file_name if file_name else page
    return target.exists() and (not anchor or anchor in list_anchors(target))


def test_generated_reference_is_current():
    pages = build_pages()
    stale_names = [path.name for path, text in pages.items() if path.read_text(encoding="utf-8") != text]
    assert not stale_names, f"run `make docs` and commit the result; these pages differ from the code: {stale_names}"


def test_field_is_described_only_by_the_comment_directly_above_it():
    assert read_comment(Example, "described") == "A description on two lines."
    with pytest.raises(ValueError, match=r"undescribed in .* needs a comment"):
        read_comment(Example, "undescribed")


def test_relative_links_resolve():
    broken_links = [
        f"{page.relative_to(ROOT)}: {link}"
        for page in PAGES
        for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", read_prose(page))
        if not is_link_valid(page, link)
    ]
    assert not broken_links, "\n".join(broken_links)
