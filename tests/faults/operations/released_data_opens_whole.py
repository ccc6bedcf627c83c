"""The data directories and backups of storage and backup version 2 give the answers that their release gave.

Steps: for an original and a restored cluster that lib/release_fixtures.py wrote with release 0.2.0, start the data
directories, restart them, activate the newest wire version, and restore the backup.
Expected: each time, every replica has the recorded replies and rows, and a redelivered event or increment counts once.
"""

import json
import shutil
from functools import partial
from pathlib import Path

from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from release_fixtures import read_contents

FIXTURE_DIRECTORY = Path(__file__).resolve().parents[3] / "crates/latchdb/tests/fixtures/version-2"


def install_fixture(cluster, fixture_directory):
    """The members keep the addresses of this run."""
    cluster.start_regions("eu", "--no-proxy", "--set", f"settings.memory_limit_bytes={256 << 20}")
    cluster.kill_replicas(*EU_NAMES)
    cluster.delete_data(*EU_NAMES)
    for name in EU_NAMES:
        directory = cluster.get_directory(name)
        genesis = json.loads((fixture_directory / "genesis.json").read_text())
        genesis["members"] = json.loads((directory / "genesis.json").read_text())["members"]
        (directory / "genesis.json").write_text(json.dumps(genesis))
        (directory / "join-catalog.bin").unlink(missing_ok=True)
        shutil.copytree(fixture_directory / name, directory / "data")


def list_differences(cluster, expected):
    differences = []

    def refresh_differences():
        contents = {name: read_contents(cluster, name) for name in EU_NAMES}
        differences[:] = [(name, key) for name in EU_NAMES for key in expected if contents[name][key] != expected[key]]
        return not differences

    wait_until(refresh_differences, 20)
    return differences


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
            if alarms := [alarm for name in EU_NAMES for alarm in cluster.get_status(name)["alarms"]]:
                return Verdict(False, f"{fixture_name}, after the {step}: alarms {alarms}")
        cluster.require_replies(["eu-1"], ("TALLY", "wins:bob", 0), "OK")
        if differences := list_differences(cluster, expected):
            return Verdict(False, f"{fixture_name}, after the {step}: these differ: {differences}")
    return Verdict(True, f"{fixture_name}: {len(expected['export'])} rows and {len(expected) - 1} replies are equal")


run_checks(partial(check_fixture, "original"), partial(check_fixture, "restored"))
