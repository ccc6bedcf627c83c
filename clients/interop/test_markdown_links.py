"""Checks that every relative link in the repository's Markdown files names an existing file and heading."""

from __future__ import annotations

import functools
import re
import subprocess
from pathlib import Path

REPOSITORY = Path(__file__).parents[2]


def read_without_code_blocks(path: Path) -> str:
    return re.sub(r"^ *```.*?^ *```$", "", path.read_text(), flags=re.DOTALL | re.MULTILINE)


@functools.cache
def list_anchors(path: Path) -> set[str]:
    """Returns the anchors that GitHub generates for the headings of `path`."""
    headings = re.findall(r"^#+ (.*)$", read_without_code_blocks(path), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


def list_broken_links(path: Path) -> list[str]:
    text = re.sub(r"`[^`\n]*`", "", read_without_code_blocks(path))
    broken_links = []
    for link in re.findall(r"\]\((?!\w+:)([^)\s]+)\)", text):
        relative_path, _, anchor = link.partition("#")
        target = path.parent / relative_path if relative_path else path
        if not target.exists() or (anchor and target.suffix == ".md" and anchor not in list_anchors(target)):
            broken_links.append(link)
    return broken_links


def test_reports_a_missing_file_and_a_missing_heading(tmp_path: Path) -> None:
    page = tmp_path / "page.md"
    page.write_text("# The `init` step\n[a](#the-init-step) [b](page.md#other) [c](other.md) [d](https://example.com)")
    assert list_broken_links(page) == ["page.md#other", "other.md"]


def test_every_relative_link_resolves() -> None:
    names = subprocess.check_output(["git", "ls-files", "*.md"], cwd=REPOSITORY, text=True).splitlines()
    assert "README.md" in names
    assert [f"{name}: {link}" for name in names for link in list_broken_links(REPOSITORY / name)] == []
