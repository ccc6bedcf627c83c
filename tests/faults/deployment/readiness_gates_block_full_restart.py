"""A region starts under an orchestrator that gates on the readiness probe, as a StatefulSet does by default.

Steps: take the probe from deploy/helm/latchdb/templates/replicas.yaml, and kill all three replicas. First check (`OrderedReady`): start each only
once the previous one passes it. Second check (a headless Service): start all, but let a host name resolve only once its
replica passes it. Third check: start a new cluster on empty volumes under both gates, and run `bootstrap`.
CONTROL=1 has neither gate, like `podManagementPolicy: Parallel` and `publishNotReadyAddresses: true`.
Promise: G8, docs/deployment.md#kubernetes.
Expected: all replicas pass `/ready` within 30 s.

Tags: hang
"""

import re
from pathlib import Path

from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from mock_environment import IS_CONTROL, NamedRegion

TIMEOUT_SECONDS = 30
[PROBE_PATH] = re.findall(
    r"readinessProbe:\s+httpGet: \{ path: (/\w+)", Path("deploy/helm/latchdb/templates/replicas.yaml").read_text()
)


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
        if IS_CONTROL or len(list_probed_names(region)) == started_count:
            cluster.start_replicas(*EU_NAMES[started_count : started_count + 1])
        return routable_count == len(EU_NAMES)

    holds = wait_until(start_next_replica, TIMEOUT_SECONDS)
    return Verdict(holds, f"with an ordered start, {len(list_routable_names(region))} of 3 pass /ready")


def check_gated_names(cluster: Cluster) -> Verdict:
    region = create_stopped_region(cluster)

    def publish_routable_names() -> bool:
        names = list_routable_names(region)
        region.publish_names(*(EU_NAMES if IS_CONTROL else list_probed_names(region)))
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
        region.publish_names(*(EU_NAMES if IS_CONTROL else EU_NAMES[:index]))
        cluster.start_replicas(name)
        if not IS_CONTROL and not wait_until(lambda: name in list_probed_names(region), TIMEOUT_SECONDS):
            return Verdict(False, f"{name} of a new cluster does not pass {PROBE_PATH}")
    region.publish_names(*EU_NAMES)
    cluster.run_latchdb("bootstrap", "--cluster-directory", "output")
    holds = wait_until(lambda: region.are_ready(*EU_NAMES), TIMEOUT_SECONDS)
    return Verdict(holds, f"after bootstrap, {len(list_routable_names(region))} of 3 pass /ready")


run_checks(check_ordered_start, check_gated_names, check_first_start)
