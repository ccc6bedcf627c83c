"""A region starts under an orchestrator that gates on the readiness probe, unless the chart turns those gates off.

Steps: take the probe and the gates from deploy/helm/latchdb/templates/replicas.yaml, and kill all three replicas. First check: without
`podManagementPolicy: Parallel`, start each only once the previous one passes the probe. Second check: start all, but without
`publishNotReadyAddresses: true`, let a host name resolve only once its replica passes it. Third check: start a new cluster on empty
volumes under the same gates, and run `bootstrap`. CONTROL=1 has neither gate.
Promise: G8, docs/deployment.md#kubernetes.
Expected: all replicas pass `/ready` within 30 s.

Tags: hang
"""

import re
from pathlib import Path

from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from mock_environment import IS_CONTROL, NamedRegion

TIMEOUT_SECONDS = 30
CHART_TEXT = Path("deploy/helm/latchdb/templates/replicas.yaml").read_text()
[PROBE_PATH] = re.findall(r"readinessProbe:\s+httpGet: \{ path: (/\w+)", CHART_TEXT)
IS_START_GATED = not IS_CONTROL and "\n  podManagementPolicy: Parallel\n" not in CHART_TEXT
ARE_NAMES_GATED = not IS_CONTROL and "\n  publishNotReadyAddresses: true\n" not in CHART_TEXT


def create_stopped_region(cluster: Cluster) -> NamedRegion:
    region = NamedRegion(cluster)
    region.start_replicas()
    require_equal(region.execute_command(region.get_address("eu-1"), "TALLY", "wins:ada", 1), "OK", "TALLY")
    cluster.kill_replicas(*EU_NAMES)
    return region


def list_routable_names(region: NamedRegion) -> list[str]:
    return [name for name in EU_NAMES if region.get_status(name).get("is_routable")]


def list_probed_names(region: NamedRegion) -> list[str]:
    return [name for name in EU_NAMES if region.fetch_path(name, PROBE_PATH, {}) is not None]


def check_ordered_start(cluster: Cluster) -> Verdict:
    region = create_stopped_region(cluster)

    def start_next_replica() -> bool:
        started_count, routable_count = len(cluster.processes), len(list_routable_names(region))
        if not IS_START_GATED or len(list_probed_names(region)) == started_count:
            cluster.start_replicas(*EU_NAMES[started_count : started_count + 1])
        return routable_count == len(EU_NAMES)

    holds = wait_until(start_next_replica, TIMEOUT_SECONDS)
    return Verdict(holds, f"with an ordered start, {len(list_routable_names(region))} of 3 pass /ready")


def check_gated_names(cluster: Cluster) -> Verdict:
    region = create_stopped_region(cluster)

    def publish_routable_names() -> bool:
        names = list_routable_names(region)
        region.publish_names(*(list_probed_names(region) if ARE_NAMES_GATED else EU_NAMES))
        return len(names) == len(EU_NAMES)

    publish_routable_names()
    cluster.start_replicas(*EU_NAMES)
    holds = wait_until(publish_routable_names, TIMEOUT_SECONDS)
    return Verdict(holds, f"with gated names, {len(list_routable_names(region))} of 3 pass /ready")


def check_first_start(cluster: Cluster) -> Verdict:
    region = NamedRegion(cluster)
    for index, name in enumerate(EU_NAMES):
        config_path, volume_path = cluster.replicas[name]["config_file"], cluster.directory / f"volume-{name}"
        volume_path.mkdir()
        text = re.sub("permit_file.*", "", config_path.read_text())
        config_path.write_text(re.sub("data_directory.*", f'data_directory = "{volume_path}/data"', text))
        region.publish_names(*(EU_NAMES[:index] if ARE_NAMES_GATED else EU_NAMES))
        cluster.start_replicas(name)
        path = PROBE_PATH if IS_START_GATED or ARE_NAMES_GATED else "/health"
        if not wait_until(lambda: region.fetch_path(name, path, {}) is not None, TIMEOUT_SECONDS):
            return Verdict(False, f"{name} of a new cluster does not pass {path}")
    region.publish_names(*EU_NAMES)
    cluster.run_latchdb("bootstrap", "--cluster-directory", "output")
    holds = wait_until(lambda: region.are_ready(*EU_NAMES), TIMEOUT_SECONDS)
    return Verdict(holds, f"after bootstrap, {len(list_routable_names(region))} of 3 pass /ready")


run_checks(check_ordered_start, check_gated_names, check_first_start)
