"""Runs `conformance/suite.json` through every interface. `docs/testing.md` describes its format."""

from __future__ import annotations

import contextlib
import json
import statistics
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from conformance.driver import Driver, Endpoint, Step
from conformance.http_driver import HttpDriver
from conformance.python_driver import AsyncioDriver, BlockingDriver
from conformance.resp_driver import Resp2Driver, Resp3Driver
from conformance.rust_driver import RustDriver

import latchdb
from latchdb.errors import ERROR_TYPES
from latchdb.testing import LocalCluster, start_cluster

DIRECTORY = Path(__file__).with_name("conformance")
SUITE = json.loads((DIRECTORY / "suite.json").read_text())
DRIVERS: dict[str, type[Driver]] = {
    "rust": RustDriver,
    "python-blocking": BlockingDriver,
    "python-asyncio": AsyncioDriver,
    "http": HttpDriver,
    "resp2": Resp2Driver,
    "resp3": Resp3Driver,
}
HARNESS_FIELDS = {"expected", "until_expected", "inexpressible_in"}
TIMEOUT_SECONDS = 60
TIMED_COMMAND_COUNT = 300


def start_suite_cluster(case: Step) -> contextlib.AbstractContextManager[LocalCluster]:
    schema_file = DIRECTORY / case.get("schema_file", "schema.toml")
    return start_cluster(schema_file, ["eu", "us"], arguments=["--tls", *case["cluster_arguments"]])


def get_token_file(cluster: LocalCluster, token_name: str) -> Path:
    return cluster.directory / f"deployment/secrets/{token_name}.token"


def build_endpoint(cluster: LocalCluster, replica_name: str, token_name: str | None = "admin") -> Endpoint:
    auth_token = token_name and get_token_file(cluster, token_name).read_text().strip()
    return Endpoint(cluster.list_replicas(replica_name)[0], str(cluster.build_client_options().ca_file), auth_token)


@contextlib.contextmanager
def open_driver(interface: str, endpoint: Endpoint, session: str | None) -> Iterator[Driver]:
    driver = DRIVERS[interface](endpoint, session)
    try:
        yield driver
    finally:
        driver.close_connection()


class CaseRunner:
    def __init__(self, cluster: LocalCluster, interface: str, stack: contextlib.ExitStack) -> None:
        self._cluster = cluster
        self._interface = interface
        self._stack = stack
        self._driver: Driver | None = None
        self._variables: dict[str, object] = {}
        self._event_ids: dict[tuple[str, str], str] = {}

    def run_step(self, step: Step) -> str | None:
        """Returns a description of the mismatch, if there is one."""
        if "connect" in step:
            endpoint = build_endpoint(self._cluster, step["connect"], step.get("auth_token", "admin"))
            session = step.get("session", "new" if self._driver is None else self._driver.export_session())
            self._driver = self._stack.enter_context(open_driver(self._interface, endpoint, session))
        elif "cluster" in step:
            self._cluster.run_action(*step["cluster"])
        elif "schema" in step:
            endpoint = build_endpoint(self._cluster, "eu-1")
            arguments = ["--address", endpoint.replica.resp_address, "--ca-file", endpoint.ca_file]
            arguments += ["--token-file", str(get_token_file(self._cluster, "admin"))]
            self._cluster.run_command("schema", *step["schema"], "--yes", *arguments)
        elif "fill_window" in step:
            self._send_increments(range(*step["fill_window"]))
        elif "comment" not in step and self._interface not in step.get("inexpressible_in", []):
            deadline = time.monotonic() + (TIMEOUT_SECONDS if step.get("until_expected") else 0)
            while (result := self._run_command(step)) != step["expected"]:
                if time.monotonic() >= deadline:
                    return f"{json.dumps(step)} returned {json.dumps(result)}"
                time.sleep(0.05)
        return None

    def _send_increments(self, sequences: range) -> None:
        writer = latchdb.Writer(int(str(self._variables["writer_id"])), "eu")
        increments = [latchdb.Increment("shots:filler", dot=latchdb.Dot(writer, sequence)) for sequence in sequences]
        with latchdb.Client(self._cluster.list_addresses("eu-1"), self._cluster.build_client_options()) as client:
            client.submit_updates(increments)

    def _run_command(self, step: Step) -> object:
        """Returns the result without the parts that differ between runs."""
        assert self._driver is not None
        command = {name: value for name, value in step.items() if name not in HARNESS_FIELDS}
        command |= {name: self._variables[name] for name, value in command.items() if value == f"${name}"}
        match result := self._driver.run_command(command):
            case {"writer_id": int(writer_id)}:
                self._variables["writer_id"] = writer_id
                return "ok"
            case {"cursor": cursor, "events": list(events)}:
                self._variables["cursor"] = cursor
                for key, event_id, _ in events:
                    assert self._event_ids.setdefault((step["trigger"], key), event_id) == event_id
                assert len(set(self._event_ids.values())) == len(self._event_ids), "two events share an event_id"
                return {"events": sorted(key if position is None else [position, key] for key, _, position in events)}
        return result


@pytest.mark.parametrize("interface", DRIVERS)
@pytest.mark.parametrize("case_name", SUITE)
def test_interface_returns_the_expected_results(case_name: str, interface: str) -> None:
    with start_suite_cluster(SUITE[case_name]) as cluster, contextlib.ExitStack() as stack:
        runner = CaseRunner(cluster, interface, stack)
        mismatches = [mismatch for step in SUITE[case_name]["steps"] if (mismatch := runner.run_step(step)) is not None]
        assert not mismatches, "\n".join(mismatches)


def test_suite_expects_every_error_code() -> None:
    results = [step.get("expected") for case in SUITE.values() for step in case["steps"]]
    assert [error_type.code for error_type in ERROR_TYPES if {"error": error_type.code} not in results] == []


@pytest.fixture(scope="module")
def cluster() -> Iterator[LocalCluster]:
    with start_suite_cluster({"cluster_arguments": ["--round-trip-ms", "200"]}) as started_cluster:
        yield started_cluster


def test_session_carries_writes_between_interfaces_and_regions(cluster: LocalCluster) -> None:
    session: str | None = "new"
    for index, interface in enumerate([*DRIVERS, "rust"]):
        with open_driver(interface, build_endpoint(cluster, ["eu-1", "us-1"][index % 2]), session) as driver:
            assert driver.run_command({"command": "atleast", "key": "points:relay", "threshold": index}) == "yes"
            assert driver.run_command({"command": "tally", "key": "points:relay", "event_id": str(index)}) == "ok"
            session = driver.export_session()


@pytest.mark.parametrize("interface", DRIVERS)
def test_sequential_commands_are_correct_and_timed(
    cluster: LocalCluster, interface: str, record_property: Callable[[str, object], None]
) -> None:
    durations: dict[str, list[float]] = {"tally": [], "atleast": []}
    with open_driver(interface, build_endpoint(cluster, "eu-1"), "new") as driver:
        for count in range(1, TIMED_COMMAND_COUNT + 1):
            steps: list[tuple[str, Step, str]] = [
                ("tally", {"event_id": str(count)}, "ok"),
                ("atleast", {"threshold": count}, "yes"),
            ]
            for command, fields, expected in steps:
                result, seconds = driver.time_command({"command": command, "key": f"points:{interface}", **fields})
                assert result == expected
                durations[command].append(seconds * 1e6)
    columns = [
        f"{command} p50 {statistics.median(values):6.0f} us, p99 {statistics.quantiles(values, n=100)[98]:6.0f} us"
        for command, values in durations.items()
    ]
    record_property("timing", f"{interface:16}" + "    ".join(columns))


@pytest.mark.parametrize("token_name", ["admin", None])
def test_every_http_path_replies_as_documented(token_name: str | None) -> None:
    bodies: dict[str, Step | None] = {
        "/health": None,
        "/ready": None,
        "/status": None,
        "/metrics": None,
        "/v1/writers": {},
        "/v1/admin": {"request": "get_schema"},
        "/v1/updates": {"updates": [{"command": "tally", "key": "wins:ada", "event_id": "a", "amount": "1000"}]},
        "/v1/queries": {"queries": [{"command": "progress", "key": "wins:ada"}], "after": "new"},
        "/v1/feeds/{trigger}/{group}": None,
    }
    with start_suite_cluster({"cluster_arguments": []}) as cluster:
        for path, body in bodies.items():
            # A replica may close a connection whose request it has refused without reading the body.
            driver = HttpDriver(build_endpoint(cluster, "eu-1", token_name), None)
            assert driver.document.list_paths() == set(bodies)
            response = driver.send_request(path.format(trigger="prize", group="payer?after=new"), body)
            reply = driver.document.read_valid_reply(path, response)
            assert response.status == (200 if token_name or path in ("/health", "/ready") else 401), reply
            driver.close_connection()
