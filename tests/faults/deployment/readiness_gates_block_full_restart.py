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
from functools import partial
from pathlib import Path

from harness import EU_NAMES, Cluster, Verdict, run_checks, wait_until
from mock_environment import IS_CONTROL, NamedRegion
from readiness_gates import TIMEOUT_SECONDS, check_gated_names, check_ordered_start, list_routable_names

CHART_TEXT = Path("deploy/helm/latchdb/templates/replicas.yaml").read_text()
[PROBE_PATH] = re.findall(r"readinessProbe:\s+httpGet: \{ path: (/\w+)", CHART_TEXT)
IS_START_GATED = not IS_CONTROL and "\n  podManagementPolicy: Parallel\n" not in CHART_TEXT
ARE_NAMES_GATED = not IS_CONTROL and "\n  publishNotReadyAddresses: true\n" not in CHART_TEXT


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


run_checks(
    partial(check_ordered_start, PROBE_PATH, IS_START_GATED),
    partial(check_gated_names, PROBE_PATH, ARE_NAMES_GATED),
    check_first_start,
)
