"""An idle replica with 256 MiB of memory accepts an HTTP body with many short arrays that is within the documented 4 MiB.

Steps: start a region in a mocked cgroup with `memory.max` at 256 MiB. Its only client posts a body of 3.8 MB, in which each
update has an `at` of two segments, three times. CONTROL=1 has 2 GiB.
Promises: C12, and docs/http.md ("A body must be `application/json` of at most 4 MiB").
Expected: the updates are acknowledged.

Tags: promise
"""

import contextlib
import http.client
import json

from harness import Cluster, Verdict, require_equal, run_checks
from mock_environment import IS_CONTROL, enable_mocks, write_cgroup_files

UPDATE = {"command": "max", "key": "best:ada", "at": ["a", "b"], "value": 1}
UPDATE_COUNT, ATTEMPT_COUNT = 64_000, 3


def post_updates(cluster: Cluster, update_count: int) -> int:
    """Returns the HTTP status."""
    body = json.dumps({"updates": [UPDATE] * update_count}, separators=(",", ":"))
    with contextlib.closing(http.client.HTTPConnection(cluster.replicas["eu-1"]["http_address"], timeout=30)) as client:
        with contextlib.suppress(ConnectionError):  # An error can precede the end of the body.
            client.request("POST", "/v1/updates", body, {"Content-Type": "application/json"})
        return client.getresponse().status


def check_request(cluster: Cluster) -> Verdict:
    write_cgroup_files(enable_mocks(cluster), {"memory.max": 2 << 30 if IS_CONTROL else 256 << 20})
    cluster.start_regions("eu", "--no-proxy", schema='keyspaces.best.type = "map(map(max))"')
    require_equal(post_updates(cluster, 1), 200, "status of one update")
    statuses = [post_updates(cluster, UPDATE_COUNT) for _ in range(ATTEMPT_COUNT)]
    require_equal(set(statuses) - {200, 429}, set(), "other statuses")
    return Verdict(200 in statuses, f"{UPDATE_COUNT} updates get the statuses {statuses}, expected 200")


run_checks(check_request)
