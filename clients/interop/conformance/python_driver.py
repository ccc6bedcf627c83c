"""The named methods of both Python clients."""

from __future__ import annotations

import asyncio
import inspect
from typing import Any, ClassVar, cast

import latchdb

from .driver import Driver, Endpoint, Step, decode_byte_strings, encode_byte_fields

_METHODS = {
    "tally": "tally_event",
    "max": "raise_max",
    "min": "lower_min",
    "sadd": "add_member",
    "score": "submit_score",
    "fill": "fill_slot",
    "seal": "seal_key",
    "writer": "create_writer",
    "atleast": "check_at_least",
    "atmost": "check_at_most",
    "contains": "check_contains",
    "progress": "get_progress",
    "top": "get_top_scores",
    "reached": "get_reached_members",
    "above": "count_members_above",
    "standings_top": "get_keyspace_top_scores",
    "standings_above": "count_keys_above",
    "filled": "get_filled_slots",
    "final": "get_final",
    "rank": "get_rank",
    "conflicts": "get_conflicts",
    "disputed": "get_disputed_slots",
    "outcome": "get_outcome",
    "rule": "submit_ruling",
}
_CONSTANT_RESULTS: dict[type, object] = {
    type(None): "ok",
    latchdb.Yes: "yes",
    latchdb.NotYetKnown: "not_yet_known",
    latchdb.Never: {"error": "NEVER"},
    latchdb.Conflict: {"error": "CONFLICT"},
}


def _split_step(step: Step) -> tuple[str, Step]:
    fields = {"bound" if name == "threshold" else name: value for name, value in step.items()}
    return fields.pop("command"), fields


def _build_condition(command: str, fields: Step) -> latchdb.Condition:
    if command in ("allof", "anyof"):
        operands = [_build_condition(*_split_step(condition)) for condition in fields["conditions"]]
        return latchdb.AllOf(*operands) if command == "allof" else latchdb.AnyOf(*operands)
    if command == "contains":
        return latchdb.Contains(**fields)
    return latchdb.AtLeast(**fields) if command == "atleast" else latchdb.AtMost(**fields)


def _convert_value(value: latchdb.FinalValue) -> object:
    if isinstance(value, dict):
        return [[name, _convert_value(element)] for name, element in value.items()]
    return [] if value is None else value


def _convert_answer(command: str, answer: object) -> object:
    command = command.removeprefix("standings_")
    match answer:
        case latchdb.Writer():
            return {"writer_id": answer.writer_id}
        case latchdb.Sealed():
            return {"final": _convert_value(answer.value)}
        case latchdb.Page():
            return {"page": _convert_value(answer.value), "next_cursor": answer.next_cursor or 0}
        case latchdb.ReachedPage():
            return {"page": _convert_value({**answer.members}), "next_cursor": int(answer.next_cursor or 0)}
        case dict():
            return {command: _convert_value(answer)}
        case int() if command == "above":
            return {"progress": answer}
        case latchdb.Rank():
            return {"rank": [answer.rank, answer.score]}
        case latchdb.FeedPage():
            events = [[event.key, event.event_id, event.position] for event in answer.events]
            return {"cursor": answer.cursor, "events": events}
        case list() if command == "conflicts":
            return {"conflicts": [[slot.index, slot.candidates] for slot in answer]}
        case int() | list():
            return {command: answer}
    return _CONSTANT_RESULTS[type(answer)]


class _PythonDriver(Driver):
    _client_type: ClassVar[type[latchdb.Client | latchdb.AsyncClient]]
    _writers: ClassVar[dict[int, latchdb.Writer]] = {}
    """Steps name a writer by its ID alone, even after they have connected to another replica."""

    def __init__(self, endpoint: Endpoint, session: str | None) -> None:
        options = latchdb.ClientOptions(
            ca_file=endpoint.ca_file,
            auth_token=endpoint.auth_token,
            max_retry_count=0,
            connect_timeout_seconds=60,
            silence_timeout_seconds=60,
        )
        self._client = self._client_type(endpoint.replica.resp_address, options).create_session(session)
        self._loop = asyncio.new_event_loop()

    def run_command(self, step: Step) -> object:
        command, fields = _split_step(encode_byte_fields(step))
        try:
            answer = self._call_command(command, fields)
        except latchdb.CommandError as error:
            return {"error": error.code}
        if isinstance(answer, latchdb.Writer):
            self._writers[answer.writer_id] = answer
        return decode_byte_strings(_convert_answer(command, answer))

    def export_session(self) -> str:
        return self._client.export_session()

    def close_connection(self) -> None:
        self._call_method("close")
        self._loop.close()

    def _call_command(self, command: str, fields: Step) -> object:
        wait = {"wait_seconds": fields.pop("wait_ms") / 1000} if "wait_ms" in fields else {}
        if command == "incrby":
            dot = latchdb.Dot(self._writers[fields.pop("writer_id")], fields.pop("sequence"))
            return self._call_method("submit_update", update=latchdb.Increment(**fields, dot=dot))
        if command == "rule":
            fields["slots"] = {slot["index"]: slot["value"] for slot in fields["slots"]}
        if command == "feedack":
            return self._call_method("submit_update", update=latchdb.FeedAck(**fields))
        if command == "feed":
            cursor = fields.pop("cursor", "").encode("latin-1")
            return self._call_method("submit_query", query=latchdb.Feed(**fields, cursor=cursor), **wait)
        if command in ("allof", "anyof"):
            return self._call_method("submit_query", query=_build_condition(command, fields), **wait)
        if command == "standings_reached":
            return cast("latchdb.ReachedPage", self._call_method("get_standings_page", **fields)).members
        if command == "reached" and fields.pop("descending", False):
            return self._call_method("get_leading_members", **fields)
        if command == "rank" and "member" not in fields:
            return self._call_method("get_key_rank", **fields, **wait)
        if command == "reached" and "cursor" in fields:
            fields["cursor"] = str(fields["cursor"])
        return self._call_method(f"get_{command}_page" if "cursor" in fields else _METHODS[command], **fields, **wait)

    def _call_method(self, name: str, **arguments: Any) -> object:  # noqa: ANN401
        result = getattr(self._client, name)(**arguments)
        return self._loop.run_until_complete(result) if inspect.iscoroutine(result) else result


class BlockingDriver(_PythonDriver):
    _client_type = latchdb.Client


class AsyncioDriver(_PythonDriver):
    _client_type = latchdb.AsyncClient
