"""Validates HTTP replies against the OpenAPI document that the replica serves."""

from __future__ import annotations

import http.client
import json

from jsonschema import Draft202012Validator


class OpenApiDocument:
    def __init__(self, connection: http.client.HTTPConnection) -> None:
        connection.request("GET", "/openapi.json")
        self._document = json.load(connection.getresponse())

    def list_paths(self) -> set[str]:
        return set(self._document["paths"])

    def read_valid_reply(self, path_template: str, response: http.client.HTTPResponse) -> object:
        """Returns the body, or the first message of a stream. Raises if its status, type or content is undocumented."""
        [operation] = self._document["paths"][path_template].values()
        documented = operation["responses"].get(str(response.status)) or operation["responses"]["default"]
        content_type = response.headers.get_content_type()
        match content_type:
            case "application/json":
                body = json.load(response)
            case "text/event-stream":
                body = json.loads(next(line for line in response if line.startswith(b"data:")).removeprefix(b"data:"))
            case _:
                body = response.read().decode()
        schema = documented["content"][content_type]["schema"]
        Draft202012Validator({**schema, "components": self._document["components"]}).validate(body)
        return body
