"""The HTTP API, whose items have the same fields as the suite's commands."""

from __future__ import annotations

import base64
import http.client
import json
import ssl
from typing import Any

from .driver import UPDATE_COMMANDS, Driver, Endpoint, Step, decode_byte_strings, encode_byte_fields
from .openapi import OpenApiDocument

_DECIMAL_STRING_FIELDS = {"amount", "writer_id", "sequence", "value", "score", "threshold", "cursor"}


def _build_item(step: Step) -> Step:
    def convert_field(name: str, value: object) -> object:
        if isinstance(value, list):
            return [convert_field(name, element) for element in value]
        if isinstance(value, dict):
            return _build_item(value)
        if isinstance(value, bytes):
            return value.decode() if value.isascii() else {"base64": base64.b64encode(value).decode()}
        return str(value) if name in _DECIMAL_STRING_FIELDS else value

    return {name: convert_field(name, value) for name, value in step.items() if name != "wait_ms"}


def _parse_bytes(value: str | dict[str, str]) -> bytes:
    return value.encode() if isinstance(value, str) else base64.b64decode(value["base64"])


def _convert_value(value: str | list[Any] | None) -> object:
    if isinstance(value, str):
        return int(value)
    return [
        [_parse_bytes(element["name"]), _convert_value(element["value"])]
        if isinstance(element, dict) and "name" in element
        else _parse_bytes(element)
        for element in value or []
    ]


def _convert_result(result: dict[str, Any]) -> object:
    match result["status"]:
        case "acknowledged":
            return "ok"
        case "yes" | "not_yet_known":
            return result["status"]
        case "never" | "conflict":
            return {"error": result["status"].upper()}
        case "progress":
            return {"progress": int(result["lower_bound"])}
        case "top":
            return {"top": list(map(int, result["scores"]))}
        case "reached":
            page = [[_parse_bytes(entry["member"]), int(entry["lower_bound"])] for entry in result["members"]]
            is_paged = "next_cursor" in result
            return {"page": page, "next_cursor": int(result["next_cursor"])} if is_paged else {"reached": page}
        case "filled" | "disputed":
            return {result["status"]: result["indexes"]}
        case "final" if "next_cursor" in result:
            return {"page": _convert_value(result["value"]), "next_cursor": int(result["next_cursor"])}
        case "final":
            return {"final": _convert_value(result["value"])}
        case "rank":
            return {"rank": [int(result["rank"]), int(result["score"])]}
        case "conflicts":
            return {"conflicts": [[slot["index"], _convert_value(slot["candidates"])] for slot in result["slots"]]}
        case "feed":
            events = [
                [_parse_bytes(event["key"]), event["event_id"], event.get("position")] for event in result["events"]
            ]
            return {"cursor": result["cursor"], "events": events}
    return {"error": result["error"]["code"]}


class HttpDriver(Driver):
    def __init__(self, endpoint: Endpoint, session: str | None) -> None:
        context = ssl.create_default_context(cafile=endpoint.ca_file)
        self._connection = http.client.HTTPSConnection(endpoint.replica.http_address, timeout=120, context=context)
        self._headers = {"Content-Type": "application/json"}
        if endpoint.auth_token is not None:
            self._headers["Authorization"] = f"Bearer {endpoint.auth_token}"
        self._session = session
        self.document = OpenApiDocument(self._connection)

    def run_command(self, step: Step) -> object:
        if step["command"] == "writer":
            return {"writer_id": int(self._post_json("/v1/writers", {})["writer_id"])}
        items = [_build_item(encode_byte_fields(step))]
        if step["command"] in UPDATE_COMMANDS:
            reply = self._post_json("/v1/updates", {"updates": items, "after": self._session})
        else:
            body = {"queries": items, "after": self._session, "wait_ms": step.get("wait_ms", 0)}
            reply = self._post_json("/v1/queries", body)
        if "results" not in reply:
            return {"error": reply["error"]["code"]}
        self._session = reply["token"]
        return decode_byte_strings(_convert_result(reply["results"][0]))

    def export_session(self) -> str | None:
        return self._session

    def close_connection(self) -> None:
        self._connection.close()

    def send_request(self, path: str, body: dict[str, Any] | None) -> http.client.HTTPResponse:
        method, content = ("GET", None) if body is None else ("POST", json.dumps(body).encode())
        self._connection.request(method, path, content, self._headers)
        return self._connection.getresponse()

    def _post_json(self, path: str, body: dict[str, Any]) -> dict[str, Any]:
        response = self.send_request(path, body)
        reply = self.document.read_valid_reply(path, response)
        assert isinstance(reply, dict)
        assert (response.status == 200) == ("error" not in reply), f"status {response.status} with the body {reply}"
        return reply
