"""A refusal has the same reason code in RESP, in HTTP and in the Python library.

Steps: with a memory limit of 8 MiB, add members to a set until that is refused. Then add one through each interface.
Promise: docs/commands.md#reason-codes.
Expected: each reports `memory_limit`.

Tags: promise, no_control
"""

import json
import os

from harness import Cluster, Verdict, import_client, require_equal, run_checks, wait_until
from resp import Error

latchdb = import_client()


def check_reasons(cluster: Cluster) -> Verdict:
    options = ["--no-proxy", "--set", f"settings.memory_limit_bytes={8 << 20}"]
    cluster.start_regions("eu", *options, schema='keyspaces.badges.type = "set"')
    connection, replies = cluster.open_session("eu-1"), []

    def is_refusing() -> bool:
        replies[:] = connection.execute_pipeline([("SADD", "badges:a", os.urandom(1000)) for _ in range(1000)])
        return replies[-1] == Error("OVERLOADED")

    require_equal(wait_until(is_refusing, 20), True, "a refusal")
    request = {"updates": [{"command": "sadd", "key": "badges:a", "member": "http"}]}
    reasons = {
        "resp": replies[-1].message.partition(" [reason=")[2].removesuffix("]"),
        "http": json.loads(cluster.send_http_request("eu-1", "/v1/updates", request))["error"].get("reason"),
    }
    with latchdb.Client([cluster.get_address("eu-1")], latchdb.ClientOptions(max_retry_count=0)) as client:
        try:
            client.add_member("badges:a", "python")
        except latchdb.OverloadedError as error:
            reasons["python"] = error.reason
    return Verdict(list(reasons.values()) == ["memory_limit"] * 3, f"the reasons are {reasons}")


run_checks(check_reasons)
