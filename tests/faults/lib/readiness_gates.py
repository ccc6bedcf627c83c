"""Restarts a region under the two gates that an orchestrator can put on a readiness probe."""

from harness import EU_NAMES, Cluster, Verdict, require_equal, wait_until
from mock_environment import NamedRegion

TIMEOUT_SECONDS = 30


def create_stopped_region(cluster: Cluster) -> NamedRegion:
    region = NamedRegion(cluster)
    region.start_replicas()
    require_equal(region.execute_command(region.get_address("eu-1"), "TALLY", "wins:ada", 1), "OK", "TALLY")
    cluster.kill_replicas(*EU_NAMES)
    return region


def list_routable_names(region: NamedRegion) -> list[str]:
    return [name for name in EU_NAMES if region.get_status(name).get("is_routable")]


def list_probed_names(region: NamedRegion, probe_path: str) -> list[str]:
    return [name for name in EU_NAMES if region.fetch_path(name, probe_path, {}) is not None]


def check_ordered_start(probe_path: str, is_gated: bool, cluster: Cluster) -> Verdict:
    region = create_stopped_region(cluster)

    def start_next_replica() -> bool:
        started_count, routable_count = len(cluster.processes), len(list_routable_names(region))
        if not is_gated or len(list_probed_names(region, probe_path)) == started_count:
            cluster.start_replicas(*EU_NAMES[started_count : started_count + 1])
        return routable_count == len(EU_NAMES)

    holds = wait_until(start_next_replica, TIMEOUT_SECONDS)
    return Verdict(holds, f"with an ordered start, {len(list_routable_names(region))} of 3 pass /ready")


def check_gated_names(probe_path: str, is_gated: bool, cluster: Cluster) -> Verdict:
    region = create_stopped_region(cluster)

    def publish_routable_names() -> bool:
        names = list_routable_names(region)
        region.publish_names(*(list_probed_names(region, probe_path) if is_gated else EU_NAMES))
        return len(names) == len(EU_NAMES)

    publish_routable_names()
    cluster.start_replicas(*EU_NAMES)
    holds = wait_until(publish_routable_names, TIMEOUT_SECONDS)
    return Verdict(holds, f"with gated names, {len(list_routable_names(region))} of 3 pass /ready")
