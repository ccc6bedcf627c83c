"""Starts and restores the fixtures that release_fixtures.py wrote, and compares their contents."""

import json
import shutil
from pathlib import Path

from fault_steps import IS_CONTROL
from harness import EU_NAMES, Cluster, Verdict, require_equal, wait_until
from release_fixtures import REMOTE_QUERY, read_contents

FIXTURE_DIRECTORY = Path(__file__).resolve().parents[3] / "crates/latchdb/tests/fixtures"
AUDIT_TIMEOUT_SECONDS = 5


def install_fixture(cluster: Cluster, fixture_directory: Path, regions: str = "eu") -> None:
    """The members keep the addresses of this run."""
    cluster.start_regions(regions, "--no-proxy", "--set", f"settings.memory_limit_bytes={256 << 20}")
    cluster.kill_replicas(*cluster.replicas)
    cluster.delete_data(*EU_NAMES)
    for name in EU_NAMES:
        directory = cluster.get_directory(name)
        genesis = json.loads((fixture_directory / "genesis.json").read_text())
        genesis["members"] = json.loads((directory / "genesis.json").read_text())["members"]
        (directory / "genesis.json").write_text(json.dumps(genesis))
        (directory / "join-catalog.bin").unlink(missing_ok=True)
        shutil.copytree(fixture_directory / name, directory / "data")


def list_differences(cluster: Cluster, expected: dict[str, object]) -> list[tuple[str, str]]:
    differences: list[tuple[str, str]] = []

    def refresh_differences() -> bool:
        contents = {name: read_contents(cluster, name) for name in EU_NAMES}
        differences[:] = [(name, key) for name in EU_NAMES for key in expected if contents[name][key] != expected[key]]
        return not differences

    wait_until(refresh_differences, 20)
    return differences


def list_unexpected_alarms(cluster: Cluster) -> list[str]:
    """Returns every alarm that a status shows from now until each replica has verified two copies."""
    alarms: list[str] = []

    def has_two_copies() -> bool:
        statuses = [cluster.get_status(name) for name in EU_NAMES]
        alarms.extend(alarm for status in statuses for alarm in status["alarms"] if alarm not in alarms)
        return all(status["redundancy"] == "two_copies" for status in statuses)

    if not wait_until(has_two_copies, AUDIT_TIMEOUT_SECONDS):
        alarms.append(f"two copies are not verified after {AUDIT_TIMEOUT_SECONDS} s")
    return alarms


def check_fixture(fixture_name: str, cluster: Cluster) -> Verdict:
    fixture_directory = FIXTURE_DIRECTORY / fixture_name
    expected = json.loads((fixture_directory / "contents.json").read_text())
    retry = json.loads((fixture_directory / "retry.json").read_text())
    install_fixture(cluster, fixture_directory)
    for step in ("start", "restart", "activation", "restore"):
        if step == "restore":
            cluster.restore_backup(str(fixture_directory / "cluster.backup"), *EU_NAMES)
        cluster.kill_replicas(*cluster.processes)
        cluster.start_replicas(*EU_NAMES)
        cluster.require_readiness(*EU_NAMES)
        if step == "activation":
            version = cluster.get_status("eu-1")["newest_wire_version"]
            cluster.run_latchdb("replica", "activate-version", version, at="eu-1")
        if step != "restore":
            require_equal(cluster.wait_for_replies(["eu-1"], retry, "OK"), ["OK"], "the retried increment")
            if alarms := list_unexpected_alarms(cluster):
                return Verdict(False, f"{fixture_name}, after the {step}: alarms {alarms}")
        cluster.require_replies(["eu-1"], ("TALLY", "wins:bob", 0), "OK")
        if differences := list_differences(cluster, expected):
            return Verdict(False, f"{fixture_name}, after the {step}: these differ: {differences}")
    return Verdict(True, f"{fixture_name}: {len(expected['export'])} rows and {len(expected) - 1} replies are equal")


def check_remote_files(fixture_name: str, cluster: Cluster) -> Verdict:
    install_fixture(cluster, FIXTURE_DIRECTORY / fixture_name, regions="eu,us")
    if IS_CONTROL:
        for path in cluster.directory.glob("cluster/**/data/remote-*"):
            path.unlink()
    cluster.start_replicas(*EU_NAMES)
    is_serving = wait_until(lambda: all(cluster.get_status(name).get("is_serving") for name in EU_NAMES), 120)
    require_equal(is_serving, True, "region eu serves")
    return cluster.check_replies(EU_NAMES, REMOTE_QUERY, None if IS_CONTROL else 1)
