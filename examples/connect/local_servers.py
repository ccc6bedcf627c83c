"""Runs temporary NATS and PostgreSQL servers on loopback ports."""

from __future__ import annotations

import contextlib
import os
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import TypeVar

T = TypeVar("T")


def wait_until(get_result: Callable[[], T], description: str, timeout_seconds: float = 60) -> T:
    """Returns the first true result of `get_result`."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := get_result()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout_seconds} s until {description}")
        time.sleep(0.05)
    return result


def reserve_port() -> int:
    """Returns a port in the state TIME_WAIT: a server can bind it, and the kernel gives it to no other socket."""
    with socket.create_server(("127.0.0.1", 0)) as listener, socket.create_connection(listener.getsockname()):
        listener.accept()[0].close()
        return int(listener.getsockname()[1])


def is_listening(port: int) -> bool:
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", port)) == 0


def find_program(name: str) -> str:
    """Searches the PATH, and the directories in which Debian installs servers."""
    directories = [os.environ["PATH"], "/usr/sbin", *map(str, Path("/usr/lib/postgresql").glob("*/bin"))]
    if (path := shutil.which(name, path=os.pathsep.join(directories))) is None:
        raise FileNotFoundError(f"{name} is not installed")
    return path


@contextlib.contextmanager
def run_process(command: Sequence[str | Path], user: str | None = None) -> Iterator[subprocess.Popen[bytes]]:
    """Stops the process with SIGINT at the end."""
    with subprocess.Popen(command, user=user, cwd="/" if user else None) as process:
        try:
            yield process
        finally:
            process.send_signal(signal.SIGINT)


@contextlib.contextmanager
def start_nats(directory: Path, port: int, *arguments: str | Path) -> Iterator[str]:
    """Yields the URL of a JetStream server that keeps its data and log in `directory`."""
    command = [find_program("nats-server"), "--jetstream", "--addr", "127.0.0.1", "--port", str(port)]
    with run_process([*command, "--store_dir", directory, "--log", directory / "nats.log", *arguments]):
        wait_until(lambda: is_listening(port), "nats-server listens")
        yield f"nats://127.0.0.1:{port}"


@contextlib.contextmanager
def start_postgres(port: int, *files: Path, arguments: Sequence[str] = ()) -> Iterator[str]:
    """Yields the URL of an empty database without a password. `files` are copied into its data directory."""
    # PostgreSQL refuses to run as root.
    user = "nobody" if os.geteuid() == 0 else None
    with tempfile.TemporaryDirectory(prefix="postgres-") as directory:
        shutil.chown(directory, user or os.geteuid())
        command = [find_program("initdb"), "--username=postgres", "--auth=trust", "--encoding=UTF8", "--no-locale"]
        subprocess.run([*command, "--no-sync", directory], check=True, stdout=subprocess.DEVNULL, user=user, cwd="/")
        for file in files:
            shutil.chown(shutil.copy(file, directory), user or os.geteuid())
        command = [find_program("postgres"), "-D", directory, "-k", directory, "-h", "127.0.0.1", "-p", str(port)]
        with run_process([*command, "--log-min-messages=panic", *arguments], user):
            probe = [find_program("pg_isready"), "--quiet", "--host=127.0.0.1", f"--port={port}", "--username=postgres"]
            wait_until(lambda: subprocess.run(probe, check=False).returncode == 0, "PostgreSQL accepts connections")
            yield f"postgresql://postgres@127.0.0.1:{port}/postgres"
