"""Runs one payer process for a shard, and replaces it in another region when it crashes."""

from __future__ import annotations

import signal
import subprocess
import sys
import threading
from pathlib import Path

from payer import CRASH_POINTS

from latchdb.testing import LocalCluster


class PayerSupervisor(threading.Thread):
    """The first payers are made to crash, one at each of `CRASH_POINTS`."""

    def __init__(self, cluster: LocalCluster, regions: list[str], ledger_path: Path, shard: tuple[int, int]) -> None:
        super().__init__()
        self._cluster = cluster
        self._regions = regions
        self._ledger_path = ledger_path
        self._shard = shard
        self._stop_event = threading.Event()

    def run(self) -> None:
        for generation, crash_point in enumerate([*CRASH_POINTS, None]):
            with subprocess.Popen(self._build_command(generation, crash_point)) as process:
                while process.poll() is None and not self._stop_event.wait(0.02):
                    pass
                process.terminate()
            if process.returncode != -signal.SIGKILL:
                return

    def stop_payer(self) -> None:
        self._stop_event.set()
        self.join()

    def _build_command(self, generation: int, crash_point: str | None) -> list[str]:
        region = self._regions[(self._shard[0] + generation) % len(self._regions)]
        command = [sys.executable, str(Path(__file__).with_name("payer.py")), "--ledger", str(self._ledger_path)]
        command += ["--name", f"payer-{self._shard[0]}.{generation}@{region}", "--shard", *map(str, self._shard)]
        command += [] if crash_point is None else ["--crash-point", crash_point]
        return command + self._cluster.list_addresses(region)
