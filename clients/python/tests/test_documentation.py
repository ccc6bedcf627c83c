"""Runs and type-checks the examples in the documentation."""

from __future__ import annotations

import re
import subprocess
import sys
from pathlib import Path

import pytest

from latchdb.testing import start_cluster

REPOSITORY = Path(__file__).parents[3]
MANUAL = REPOSITORY / "docs/python-client.md"


def extract_code(document: Path, language: str) -> str:
    blocks = re.findall(rf"^```{language}\n(.*?)^```$", document.read_text(), re.DOTALL | re.MULTILINE)
    assert blocks, f"{document} has no {language} block"
    return "\n".join(blocks)


@pytest.mark.parametrize("document", [MANUAL, REPOSITORY / "clients/python/README.md"], ids=lambda path: path.name)
def test_examples_run_and_pass_type_checking(document: Path, tmp_path: Path) -> None:
    schema_file = tmp_path / "schema.toml"
    schema_file.write_text(extract_code(MANUAL, "toml"))
    with start_cluster(schema_file) as cluster:
        addresses = cluster.list_addresses()
        code = re.sub(r"127\.0\.0\.1:700(\d)", lambda match: addresses[int(match[1])], extract_code(document, "python"))
        (tmp_path / "example.py").write_text(code)
        subprocess.run([sys.executable, "-W", "error", "example.py"], cwd=tmp_path, check=True)
    subprocess.run([sys.executable, "-m", "mypy", "--strict", "example.py"], cwd=tmp_path, check=True)
