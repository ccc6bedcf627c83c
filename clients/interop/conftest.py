from __future__ import annotations

import os
from pathlib import Path

import pytest

os.environ.setdefault("LATCHDB_BINARY", str(Path(__file__).parents[2] / "target/debug/latchdb"))


def pytest_terminal_summary(terminalreporter: pytest.TerminalReporter) -> None:
    """Prints the `timing` property of each test that has one."""
    for report in terminalreporter.stats.get("passed", []):
        for name, value in report.user_properties:
            if name == "timing":
                terminalreporter.write_line(value)
