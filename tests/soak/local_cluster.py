"""Controls a `latchdb cluster` through the command line, as an operator would."""

import json
import shutil
import subprocess
from pathlib import Path
from typing import Any

import redis


class CommandFailedError(Exception):
    """A `latchdb` command exited with a status other than 0."""


def read_output(process: subprocess.Popen[str]) -> str:
    """Waits for `process`, and returns its standard output if it has succeeded."""
    output, errors = process.communicate()
    if process.returncode != 0:
        raise CommandFailedError(f"{str(process.args)[:200]} exited with {process.returncode}: {output}{errors}")
    return output


class LocalCluster:
    def __init__(self, binary: Path, output_directory: Path) -> None:
        self.binary, self.output_directory = binary, output_directory
        self.directory = output_directory / "cluster"
        self.manifest_path = self.directory / "cluster.json"
        self.replicas: dict[str, dict[str, Any]] = {}
        output_directory.mkdir(parents=True)

    def run_latchdb(self, *arguments: object, at: str | None = None) -> str:
        """Runs a command in the output directory, addressed to replica `at`."""
        address = ["--address", self.replicas[at]["resp_address"]] if at else []
        return read_output(self.start_latchdb(*arguments, *address))

    def start_latchdb(self, *arguments: object, stdin: int | None = None) -> subprocess.Popen[str]:
        command, pipe = [str(self.binary), *map(str, arguments)], subprocess.PIPE
        return subprocess.Popen(command, cwd=self.output_directory, stdin=stdin, stdout=pipe, stderr=pipe, text=True)

    def run_action(self, *arguments: object) -> str:
        return self.run_latchdb("cluster", "--directory", self.directory, *arguments)

    def write_file(self, name: str, text: str) -> Path:
        path = self.output_directory / name
        path.write_text(text)
        return path

    def start_regions(self, regions: str, replica_count: int, *options: object) -> None:
        self.run_action("start", "--regions", regions, "--replicas-per-region", replica_count, *options)
        self.replicas = {replica["name"]: replica for replica in json.loads(self.manifest_path.read_text())["replicas"]}

    def get_data_directory(self, name: str) -> Path:
        return Path(self.replicas[name]["config_file"]).parent / "data"

    def replace_disk(self, name: str, old_copy: Path | None = None) -> None:
        """Gives the stopped replica `name` an empty data directory, or `old_copy`."""
        shutil.rmtree(self.get_data_directory(name))
        if old_copy:
            shutil.copytree(old_copy, self.get_data_directory(name))

    def connect_client(self, name: str, **options: Any) -> Any:  # noqa: ANN401
        """Returns a redis-py client that has its default options, and does not convert replies."""
        host, port = self.replicas[name]["resp_address"].rsplit(":", 1)
        client = redis.Redis(host, int(port), decode_responses=True, **options)
        client.response_callbacks.clear()
        return client

    def run_commands(self, name: str, *commands: str) -> list[Any]:
        """Sends `commands` as one pipeline of a new session, and raises the first error reply."""
        with self.connect_client(name) as client:
            pipeline = client.pipeline(transaction=False)
            for command in ("SESSION NEW", *commands):
                pipeline.execute_command(*command.split())
            return list(pipeline.execute())[1:]
