"""The Rust client, in the process `crates/client/examples/conformance_driver.rs`."""

from __future__ import annotations

import json
import os
import subprocess
from pathlib import Path

from .driver import Driver, Endpoint, Step


class RustDriver(Driver):
    def __init__(self, endpoint: Endpoint, session: str | None) -> None:
        binary = Path(os.environ["LATCHDB_BINARY"]).parent / "examples/conformance_driver"
        assert binary.exists(), f"{binary} is missing: run `cargo build -p latchdb-client --examples`"
        self._process = subprocess.Popen(binary, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self._session = session or "new"
        self._write_line(
            {
                "address": endpoint.replica.resp_address,
                "ca_file": endpoint.ca_file,
                "auth_token": endpoint.auth_token,
                "session": self._session,
            }
        )

    def run_command(self, step: Step) -> object:
        return self.time_command(step)[0]

    def time_command(self, step: Step) -> tuple[object, float]:
        """The process measures the time, so that it excludes the pipes."""
        assert self._process.stdout is not None
        self._write_line(step)
        reply = json.loads(self._process.stdout.readline())
        self._session = reply["session"]
        return reply["result"], reply["seconds"]

    def export_session(self) -> str:
        return self._session

    def close_connection(self) -> None:
        self._process.communicate()

    def _write_line(self, value: Step) -> None:
        print(json.dumps(value), file=self._process.stdin, flush=True)
