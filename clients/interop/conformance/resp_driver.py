"""Plain RESP commands. RESP2 keeps its session on the connection, and RESP3 passes it with `AFTER`."""

from __future__ import annotations

import socket
import ssl
from typing import Any, ClassVar

from .driver import UPDATE_COMMANDS, Driver, Endpoint, Step, decode_byte_strings, encode_byte_fields

_POSITIONAL_FIELDS = ("trigger", "group", "key", "event_id", "member", "index", "amount", "value", "score", "threshold")
_OPTIONS = {
    "DOT": ("writer_id", "sequence"),
    "SHARD": ("shard_index", "shard_count"),
    "CURSOR": ("cursor",),
    "COUNT": ("count",),
    "WAIT": ("wait_ms",),
}
_CODES_WITH_TOKEN = {"NEVER", "CONFLICT", "SEALED", "RETIRED", "DUPLICATE"}


class _ReplyError(Exception):
    pass


def _list_arguments(step: Step) -> list[object]:
    command = step["command"].removeprefix("standings_")
    standings_prefix = ["STANDINGS", step["keyspace"]] if "keyspace" in step else ["PROGRESS", step.get("key")]
    if command == "top":
        return [*standings_prefix, "TOP", step["count"]]
    arguments = [step["command"].upper(), *(step[name] for name in _POSITIONAL_FIELDS if name in step)]
    if command in ("reached", "above"):
        arguments = [*standings_prefix, command.upper(), step["score"]]
    arguments += [slot[name] for slot in step.get("slots", []) for name in ("index", "value")]
    if "conditions" in step:
        arguments.append(len(step["conditions"]))
        arguments += [argument for condition in step["conditions"] for argument in _list_arguments(condition)]
    arguments += [argument for segment in step.get("at", []) for argument in ("AT", segment)]
    for option, names in _OPTIONS.items():
        if names[0] in step:
            arguments += [option, *(step[name] for name in names if name in step)]
    return arguments + [name.upper() for name in ("unranked", "descending") if step.get(name)]


def _convert_reply(step: Step, reply: Any) -> object:  # noqa: ANN401 (its shape depends on the command)
    command = step["command"].removeprefix("standings_")
    if reply is None:
        return "not_yet_known"
    if command in UPDATE_COMMANDS:
        return {0 if command == "sadd" else "OK": "ok"}[reply]
    if command == "feed":
        return {"cursor": reply[0], "events": [[*event, None][:3] for event in reply[1]]}
    if command == "outcome":
        return {"final": reply}
    if command == "above":
        return {"progress": reply}
    if command in ("final", "reached") and "cursor" in step:
        return {"page": reply[1], "next_cursor": int(reply[0])}
    if command in ("progress", "top", "reached", "filled", "disputed", "final", "rank", "conflicts"):
        return {command: reply}
    return {1: "yes"}[reply]


class _RespDriver(Driver):
    _version: ClassVar[int]

    def __init__(self, endpoint: Endpoint, session: str | None) -> None:
        host, _, port = endpoint.replica.resp_address.rpartition(":")
        context = ssl.create_default_context(cafile=endpoint.ca_file)
        self._socket = context.wrap_socket(socket.create_connection((host, int(port)), 120), server_hostname=host)
        self._input = self._socket.makefile("rb")
        self._session = session
        self._has_connection_session = self._version == 2 and None not in (endpoint.auth_token, session)
        if endpoint.auth_token is not None:
            self._send_command("HELLO", self._version, "AUTH", "default", endpoint.auth_token)
        if self._has_connection_session:
            self._send_command("SESSION", session)

    def run_command(self, step: Step) -> object:
        has_after = not (self._has_connection_session or self._session is None)
        try:
            if step["command"] == "writer":
                return {"writer_id": int(self._send_command("WRITER"))}
            reply = self._send_command(
                *_list_arguments(encode_byte_fields(step)), *["AFTER", self._session] * has_after
            )
        except _ReplyError as error:
            words = str(error).split()
            if has_after and words[0] in _CODES_WITH_TOKEN:
                self._session = words[-1]
            return {"error": words[0]}
        if has_after and reply is not None:
            reply, self._session = reply[0], reply[1].decode()
        return decode_byte_strings(_convert_reply(step, reply))

    def export_session(self) -> str | None:
        return str(self._send_command("SESSION").decode()) if self._has_connection_session else self._session

    def close_connection(self) -> None:
        self._input.close()
        self._socket.close()

    def _send_command(self, *arguments: object) -> Any:  # noqa: ANN401
        values = [argument if isinstance(argument, bytes) else str(argument).encode() for argument in arguments]
        self._socket.sendall(b"*%d\r\n" % len(values) + b"".join(b"$%d\r\n%b\r\n" % (len(v), v) for v in values))
        return self._read_reply()

    def _read_reply(self) -> object:
        line = self._input.readline().decode().removesuffix("\r\n")
        if line == ("$-1" if self._version == 2 else "_"):
            return None
        if line[0] == "-":
            raise _ReplyError(line[1:])
        if line[0] == "+":
            return line[1:]
        if line[0] == ":":
            return int(line[1:])
        if line[0] == "$":
            return self._input.read(int(line[1:]) + 2)[:-2]
        return [self._read_reply() for _ in range(int(line[1:]) * {"*": 1, "%": 2}[line[0]])]


class Resp2Driver(_RespDriver):
    _version = 2


class Resp3Driver(_RespDriver):
    _version = 3
