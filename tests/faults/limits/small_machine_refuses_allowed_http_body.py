"""An idle replica with 512 MiB of memory accepts an HTTP body that is within the documented 4 MiB.

Steps: start a region in a mocked cgroup with `memory.max` at 512 MiB. Its only client posts 50,000 updates in a body of 2.7 MB, and
retries for 5 s. CONTROL=1 has 1 GiB.
Promises: C12, and docs/http.md ("A body must be `application/json` of at most 4 MiB").
Expected: the updates are acknowledged.

Tags: promise
"""

import json

from harness import Cluster, Verdict, run_checks, wait_until
from mock_environment import IS_CONTROL, enable_mocks, write_cgroup_files

UPDATE_COUNT = 50_000


def check_request(cluster: Cluster) -> Verdict:
    write_cgroup_files(enable_mocks(cluster), {"memory.max": 1 << 30 if IS_CONTROL else 512 << 20})
    cluster.start_regions("eu", "--no-proxy", schema='keyspaces.best.type = "max"')
    body = {"updates": [{"command": "max", "key": f"best:{index}", "value": 1000} for index in range(UPDATE_COUNT)]}
    errors = []

    def post_updates() -> bool:
        try:
            errors.append(json.loads(cluster.send_http_request("eu-1", "/v1/updates", body)).get("error"))
        except ConnectionError as error:
            errors.append(repr(error))
        return errors[-1] is None

    is_acknowledged = wait_until(post_updates, 5)
    return Verdict(is_acknowledged, f"attempt {len(errors)} with {len(json.dumps(body))} bytes has error {errors[-1]}")


run_checks(check_request)
