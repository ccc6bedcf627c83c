"""What the drivers have in common."""

from __future__ import annotations

import time
from abc import ABC, abstractmethod
from dataclasses import dataclass
from typing import Any

from latchdb.testing import Replica

Step = dict[str, Any]

UPDATE_COMMANDS = {"tally", "incrby", "max", "min", "sadd", "score", "fill", "seal", "rule", "feedack"}
BYTE_FIELDS = {"key", "event_id", "member", "at", "value"}
"""Each character of a string in these fields is one byte, as in Latin-1."""


@dataclass(frozen=True)
class Endpoint:
    replica: Replica
    ca_file: str
    auth_token: str | None


class Driver(ABC):
    """Makes one attempt per command at one replica, in the session of the token `session`, or in none."""

    @abstractmethod
    def __init__(self, endpoint: Endpoint, session: str | None) -> None: ...

    @abstractmethod
    def run_command(self, step: Step) -> object: ...

    @abstractmethod
    def export_session(self) -> str | None: ...

    @abstractmethod
    def close_connection(self) -> None: ...

    def time_command(self, step: Step) -> tuple[object, float]:
        """Returns the result and the elapsed seconds."""
        start_time = time.perf_counter()
        result = self.run_command(step)
        return result, time.perf_counter() - start_time


def encode_byte_fields(step: Step) -> Step:
    """Converts the byte strings of `step` to `bytes`."""

    def encode_field(name: str, value: object) -> object:
        if isinstance(value, list):
            return [encode_field(name, element) for element in value]
        if isinstance(value, dict):
            return encode_byte_fields(value)
        return value.encode("latin-1") if isinstance(value, str) and name in BYTE_FIELDS else value

    return {name: encode_field(name, value) for name, value in step.items()}


def decode_byte_strings(result: object) -> object:
    """Converts all `bytes` in a result to the suite's byte strings."""
    if isinstance(result, list):
        return [decode_byte_strings(element) for element in result]
    if isinstance(result, dict):
        return {name: decode_byte_strings(value) for name, value in result.items()}
    return result.decode("latin-1") if isinstance(result, bytes) else result
