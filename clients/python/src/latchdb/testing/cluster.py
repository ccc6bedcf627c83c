"""Runs a local cluster. It needs the `latchdb` executable."""

from __future__ import annotations

import contextlib
import json
import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from ..options import ClientOptions

_COMMAND_TIMEOUT_SECONDS = 180
_LOG_TAIL_LINE_COUNT = 15


@dataclass(frozen=True)
class Replica:
    name: str
    region: str
    resp_address: str
    http_address: str
    shard: int = 0


class LocalCluster:
    """A cluster that `latchdb cluster start` created in `directory`."""

    def __init__(self, directory: Path, binary: str | None = None) -> None:
        """The default `binary` is `$LATCHDB_BINARY`, or else `latchdb` on the `PATH`."""
        self.directory = directory
        self.binary = binary or os.environ.get("LATCHDB_BINARY", "latchdb")

    def run_command(self, *arguments: str) -> str:
        """Runs `latchdb` with `arguments`, and returns its output. Raises `RuntimeError` if it fails."""
        command = [self.binary, *arguments]
        process = subprocess.run(command, capture_output=True, text=True, timeout=_COMMAND_TIMEOUT_SECONDS, check=False)
        if process.returncode != 0:
            raise RuntimeError(f"{command} exited with {process.returncode}: {process.stderr}")
        return process.stdout

    def run_action(self, action: str, *arguments: str) -> None:
        """Runs an action of `latchdb cluster`, such as `kill`, `restart`, `partition` or `heal`."""
        self.run_command("cluster", action, "--directory", str(self.directory), *arguments)

    def list_replicas(self, *names: str) -> list[Replica]:
        """Returns the replicas with these replica or region names, in the order of `names`. The default is all."""
        replicas = [
            Replica(entry["name"], entry["region"], entry["resp_address"], entry["http_address"], entry.get("shard", 0))
            for entry in json.loads(self._read_manifest())["replicas"]
        ]
        for name in names:
            if not any(name in (replica.name, replica.region) for replica in replicas):
                raise ValueError(f"no replica or region is named {name!r}")
        return [replica for name in names for replica in replicas if name in (replica.name, replica.region)] or replicas

    def list_addresses(self, *names: str) -> list[str]:
        """Returns the RESP addresses of `list_replicas`."""
        return [replica.resp_address for replica in self.list_replicas(*names)]

    def build_client_options(self) -> ClientOptions:
        """Returns options with the credentials of a cluster that has TLS."""
        manifest = json.loads(self._read_manifest())
        auth_token = manifest["token_file"] and Path(manifest["token_file"]).read_text().strip()
        return ClientOptions(ca_file=manifest["ca_file"], auth_token=auth_token)

    def print_log_tails(self) -> None:
        for path in sorted(self.directory.glob("logs/*.log")):
            lines = path.read_text(errors="replace").splitlines()[-_LOG_TAIL_LINE_COUNT:]
            print(f"--- {path.name} ---", *lines, sep="\n", file=sys.stderr)

    def _read_manifest(self) -> str:
        return (self.directory / "cluster.json").read_text()


@contextlib.contextmanager
def start_cluster(
    schema_file: str | os.PathLike[str],
    regions: Sequence[str] = ("local",),
    *,
    arguments: Sequence[str] = (),
    binary: str | None = None,
) -> Iterator[LocalCluster]:
    """Runs three replicas per region in a temporary directory. `arguments` go to `latchdb cluster start`."""
    with tempfile.TemporaryDirectory(prefix="latchdb-") as directory:
        cluster = LocalCluster(Path(directory) / "cluster", binary)
        try:
            cluster.run_action("start", "--schema", os.fspath(schema_file), "--regions", ",".join(regions), *arguments)
            yield cluster
        except Exception:
            cluster.print_log_tails()
            raise
        finally:
            if (cluster.directory / "cluster.json").exists():
                cluster.run_action("stop")
